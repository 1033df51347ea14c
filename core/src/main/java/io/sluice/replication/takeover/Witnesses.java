package io.sluice.replication.takeover;

import io.sluice.blob.Priority;
import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutVersion;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.replication.message.Messages;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.takeover.WitnessInquiry.Heard;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.SafetyTimes;
import io.sluice.runtime.Signal;
import io.sluice.schema.Fixed64;
import io.sluice.schema.OneField;
import io.sluice.schema.Records;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps outside the bucket how long each log has been. A bucket that has lost a log's last slots is just as a crash could have
 * left it, so only this tells the two apart. A writer's witnesses are its own node and two more, in other zones if there are any.
 * What they say is a lower bound, and {@link WitnessReceipts} has when it is exact. For fibers only.
 */
public final class Witnesses {

    private static final int TOLD = 2;

    /** The controller may have been passed over, and others may have joined or returned since. */
    private static final int ASKED = TOLD + 3;

    private static final long PATIENCE_MILLIS = 500;

    /** The others hold the time of the start. */
    private static final int TOKEN_BITS_FOR_QUESTIONS = 20;

    private final NodeContext node;
    private final LogLengths lengths;

    /** The writers that this process has heard from. The notes of an earlier one may not all have reached the disk. */
    private final Set<String> followed = new HashSet<>();

    private final Signal laidOut;
    private @Nullable WitnessReceipts ownWriter;

    /** Goes with each receipt. It changes when a takeover asks, and with each run, which cannot know what the last was asked. */
    private long token;

    private record Note(String writer, long slots) {}

    private record Receipt(@Fixed64 long token) {}

    private LayoutVersion chosenIn = LayoutVersion.NONE;
    private List<String> chosen = List.of();

    public Witnesses(NodeContext node) {
        this.node = node;
        this.lengths = new LogLengths(node, followed::remove);
        this.token = node.fibers().wallMillis() << TOKEN_BITS_FOR_QUESTIONS;
        this.laidOut = new Signal(node.fibers());
    }

    /** Returns once it knows what earlier runs of this node noted. */
    public void start() {
        lengths.start();
        node.transport()
                .register(
                        Messages.SLOTS_STORED,
                        (_, request) -> node.fibers().supply(() -> {
                            Note note = Records.fromBytes(request, Note.class);
                            hear(note.writer(), note.slots());
                            return Records.toBytes(new Receipt(token));
                        }));
        node.transport()
                .register(
                        Messages.SLOTS_WITNESSED,
                        (_, request) -> node.fibers().supply(() -> Records.toBytes(heardOf(OneField.string(request)))));
        node.cluster().onChange(_ -> laidOut.raise());
        node.fibers().start(this::followLayouts);
    }

    /** A witness that is new or has returned would otherwise know nothing until the next write. */
    private void followLayouts() {
        while (true) {
            laidOut.await(ownWriter != null && ownWriter.lacksOne() ? PATIENCE_MILLIS : Fibers.FOREVER);
            if (ownWriter != null && node.cluster().layout().isAlive(node.name())) ownWriter.tellAgain();
        }
    }

    /** This node has a new writer, which tells of no slots yet. */
    public WitnessReceipts begin(String writer) {
        ownWriter = new WitnessReceipts(node.fibers(), this, writer);
        ownWriter.tell(0);
        return ownWriter;
    }

    /** The other witnesses of this node's writer, as the layout is now. */
    List<String> chosen() {
        Layout layout = node.cluster().layout();
        if (!LayoutVersion.of(layout).equals(chosenIn)) {
            chosen = choose(node.name(), layout);
            chosenIn = LayoutVersion.of(layout);
        }
        return chosen;
    }

    long token() {
        return token;
    }

    /** Gives the token of the receipt. */
    CompletableFuture<Long> send(String witness, String writer, long slots) {
        return node.transport()
                .call(witness, Messages.SLOTS_STORED, Records.toBytes(new Note(writer, slots)), Messages.TIMEOUT)
                .thenApply(reply -> Records.fromBytes(reply, Receipt.class).token());
    }

    /**
     * The most slots that any witness knows the writer to have stored. Its head is sealed. Once this returns, the writer acknowledges no
     * slot that it stores later, even if the store loses the seal of its log.
     */
    public long ask(Head head) {
        long sealedAt = node.now();
        WitnessInquiry inquiry = new WitnessInquiry(node.fibers(), head, witness -> call(witness, head.writer()));
        inquiry.onAnswer(node.name(), heardOf(head.writer()));
        Layout layout = node.cluster().layout();
        Stream<String> witnesses = possibleWitnesses(head, layout);
        // Only a lone writer of release 0.5.0 acknowledges more than such a head counts.
        if (inquiry.headStandsIn())
            inquiry.ask(witnesses.filter(layout::isAlive).toList(), PATIENCE_MILLIS);
        else inquiry.ask(witnesses.toList(), SafetyTimes.WITNESS_AWAITED);
        long lookExpiresAt = sealedAt + SafetyTimes.BETWEEN_SEALS;
        if (!inquiry.hasWarnedWriter() && node.now() < lookExpiresAt && hasStoredASlot(head))
            node.fibers().sleep(Math.max(0, lookExpiresAt - node.now()));
        return inquiry.slots();
    }

    /** The usual ones, those that may have stood in for them, those that the head names, and the writer's own node. */
    private static Stream<String> possibleWitnesses(Head head, Layout layout) {
        String home = Keys.nodeOf(head.writer());
        Head.Testimony testimony = head.testimony();
        // If its node is unknown, the disks may have come back under any names.
        long standIns = layout.nodes().containsKey(home) ? ASKED : Long.MAX_VALUE;
        return Stream.of(
                        of(home, layout, _ -> true).limit(ASKED),
                        of(home, layout, Layout.Member::alive).limit(standIns),
                        testimony == null ? Stream.<String>empty() : testimony.reliable().stream(),
                        Stream.of(home))
                .flatMap(names -> names)
                .filter(name -> layout.nodes().containsKey(name))
                .distinct();
    }

    /** A writer that has not looks at its head after the first. */
    private boolean hasStoredASlot(Head head) {
        return head.logStart() > 0
                || node.bucket().requests(Priority.URGENT, () -> true).getStart(Keys.log(head.writer(), 0), 1) != null;
    }

    private CompletableFuture<Heard> call(String witness, String writer) {
        return node.transport()
                .call(
                        witness,
                        Messages.SLOTS_WITNESSED,
                        OneField.of(writer),
                        Duration.ofMillis(SafetyTimes.WITNESS_AWAITED))
                .thenApply(reply -> Records.fromBytes(reply, Heard.class));
    }

    private Heard heardOf(String writer) {
        token++;
        return new Heard(lengths.of(writer), followed.contains(writer));
    }

    /**
     * A writer that is cut off together with a witness goes on relying on it, and its takeover waits for that witness in vain. A failover
     * that must also wait for an election can least afford that, so the controller is passed over, unless it alone is in another zone.
     */
    private static List<String> choose(String home, Layout layout) {
        List<String> usual = of(home, layout, Layout.Member::alive).limit(TOLD).toList();
        List<String> others = of(home, layout, it -> it.alive() && !it.name().equals(layout.controller()))
                .limit(TOLD)
                .toList();
        boolean asGood =
                others.size() == usual.size() && leavesZone(home, others, layout) == leavesZone(home, usual, layout);
        return asGood ? others : usual;
    }

    private static boolean leavesZone(String home, List<String> witnesses, Layout layout) {
        return Stream.concat(Stream.of(home), witnesses.stream())
                        .flatMap(name -> Stream.ofNullable(layout.nodes().get(name)))
                        .map(Layout.Member::zone)
                        .distinct()
                        .count()
                > 1;
    }

    /** The other nodes, in the order of names from that one on: the first of each other zone, then of its own, then the second. */
    private static Stream<String> of(String home, Layout layout, Predicate<Layout.Member> eligible) {
        Layout.Member own = layout.nodes().get(home);
        Map<String, Integer> turnsByZone = new HashMap<>();
        if (own != null) turnsByZone.put(own.zone(), 1);
        Map<String, Integer> turns = new LinkedHashMap<>();
        Stream.of(layout.nodes().tailMap(home), layout.nodes().headMap(home))
                .flatMap(part -> part.values().stream())
                .filter(other -> eligible.test(other) && !other.name().equals(home))
                .forEachOrdered(other -> turns.put(other.name(), turnsByZone.merge(other.zone(), 2, Integer::sum)));
        return turns.entrySet().stream().sorted(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
    }

    void hear(String writer, long slots) {
        followed.add(writer);
        lengths.hear(writer, slots);
    }
}
