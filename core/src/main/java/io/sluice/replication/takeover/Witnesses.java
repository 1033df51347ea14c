package io.sluice.replication.takeover;

import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutVersion;
import io.sluice.error.Failures;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.replication.message.Messages;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import io.sluice.schema.Fixed64;
import io.sluice.schema.OneField;
import io.sluice.schema.Records;
import io.sluice.transport.UnreachableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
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

    /** Others may have joined or returned since, and come first now. */
    private static final int ASKED = TOLD + 2;

    private static final long PATIENCE_MILLIS = 500;

    /** The others hold the time of the start. */
    private static final int TOKEN_BITS_FOR_QUESTIONS = 20;

    /** A witness that is silent for this long counts as gone, or one cut link would hold up a failover for good. */
    static final long LONGEST_WAIT_MILLIS = 8_000;

    private final NodeContext node;
    private final LogLengths lengths;

    /** When it last heard from each. It may have missed a writer's last notes if it has started or been away since. */
    private final Map<String, Long> heardAt = new HashMap<>();

    private final Signal laidOut;
    private @Nullable WitnessReceipts ownWriter;

    /** Goes with each receipt. It changes when a takeover asks, and with each run, which cannot know what the last was asked. */
    private long token;

    private record Note(String writer, long slots) {}

    private record Receipt(@Fixed64 long token) {}

    private record Heard(long slots, boolean hasFollowed) {}

    private record Answer(String witness, long slots, boolean hasFollowed) {
        static Answer of(String witness, Heard heard) {
            return new Answer(witness, heard.slots(), heard.hasFollowed());
        }

        static Answer none(String witness) {
            return new Answer(witness, 0, false);
        }
    }

    private LayoutVersion chosenIn = LayoutVersion.NONE;
    private List<String> chosen = List.of();

    public Witnesses(NodeContext node) {
        this.node = node;
        this.lengths = new LogLengths(node, heardAt::remove);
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
            if (!node.cluster().layout().isAlive(node.name())) heardAt.clear();
            else if (ownWriter != null) ownWriter.tellAgain();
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
            chosen = of(node.name(), layout, Layout.Member::alive).limit(TOLD).toList();
            chosenIn = LayoutVersion.of(layout);
        }
        return chosen;
    }

    long token() {
        return token;
    }

    /** Gives the token of the receipt.  */
    CompletableFuture<Long> send(String witness, String writer, long slots) {

        return node.transport()
                .call(witness, Messages.SLOTS_STORED, Records.toBytes(new Note(writer, slots)), Messages.TIMEOUT)
                .thenApply(reply -> Records.fromBytes(reply, Receipt.class).token());
    }

    /** The most slots that any witness knows the writer to have stored. Its head is sealed, and their next receipts make it look. */
    public long ask(Head head) {
        String writer = head.writer();
        String home = Keys.nodeOf(writer);
        Layout layout = node.cluster().layout();
        long deadline = node.fibers().millis() + LONGEST_WAIT_MILLIS;
        // If its node is unknown, the disks may have come back under any names.
        List<String> asked = new ArrayList<>(of(home, layout, Layout.Member::alive)
                .limit(layout.nodes().containsKey(home) ? ASKED : Long.MAX_VALUE)
                .toList());
        if (layout.isAlive(home)) asked.add(home);
        // The writer's own node has failed in some way, or there would be no takeover.
        List<Answer> answers = askAll(
                asked,
                writer,
                deadline,
                witness -> !witness.equals(home) && node.cluster().layout().isAlive(witness));
        Head.Testimony testimony = head.testimony();
        Set<String> needed = new LinkedHashSet<>();
        // A node is counted out after a short silence, and these may be the only ones that know, as witnesses or
        // stand-ins.
        if (!hasFollowed(answers, home, of(home, layout, _ -> true).limit(TOLD).toList()))
            of(home, layout, _ -> true).limit(ASKED).forEach(needed::add);
        if (testimony != null && !hasFollowed(answers, home, testimony.reliable())) needed.addAll(testimony.reliable());
        needed.removeIf(
                witness -> asked.contains(witness) && node.cluster().layout().isAlive(witness));
        long known = Math.max(most(answers), most(askAll(List.copyOf(needed), writer, deadline, _ -> true)));
        return testimony == null ? known : Math.max(known, testimony.storedSlots());
    }

    /** Whether the writer's node or one of these witnesses says so. */
    private static boolean hasFollowed(List<Answer> answers, String home, List<String> witnesses) {
        return answers.stream()
                .filter(Answer::hasFollowed)
                .anyMatch(answer -> answer.witness().equals(home) || witnesses.contains(answer.witness()));
    }

    private static long most(List<Answer> answers) {
        return answers.stream().mapToLong(Answer::slots).reduce(0, Math::max);
    }

    private Heard heardOf(String writer) {
        token++;
        Long at = heardAt.get(writer);
        boolean hasFollowed = at != null && node.now() - at <= node.cluster().presentForMillis();
        return new Heard(lengths.of(writer), hasFollowed);
    }

    private List<Answer> askAll(List<String> witnesses, String writer, long deadline, Predicate<String> isAwaited) {
        List<CompletableFuture<Answer>> answers = witnesses.stream()
                .filter(witness -> !witness.equals(node.name()))
                .map(witness -> node.fibers().supply(() -> askOne(witness, writer, deadline, isAwaited)))
                .toList();
        return Stream.concat(
                        node.fibers().awaitAll(answers).stream(), Stream.of(Answer.of(node.name(), heardOf(writer))))
                .toList();
    }

    /** It asks again while there is silence, since a call may be lost, and takes the answer to any of the calls. */
    private Answer askOne(String witness, String writer, long deadline, Predicate<String> isAwaited) {
        byte[] request = OneField.of(writer);
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        do {
            var _ = node.transport()
                    .call(witness, Messages.SLOTS_WITNESSED, request, Duration.ofMillis(LONGEST_WAIT_MILLIS))
                    .whenComplete((reply, failure) -> {
                        if (failure == null) answer.complete(Answer.of(witness, Records.fromBytes(reply, Heard.class)));
                        else if (!isSilence(failure)) answer.complete(Answer.none(witness));
                    });
        } while (!node.fibers().waitFor(answer, PATIENCE_MILLIS)
                && isAwaited.test(witness)
                && node.fibers().millis() < deadline);
        return answer.getNow(Answer.none(witness));
    }

    private static boolean isSilence(Throwable failure) {
        return Failures.unwrap(failure) instanceof UnreachableException unreachable && unreachable.timedOut();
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
        heardAt.put(writer, node.now());
        lengths.hear(writer, slots);
    }
}
