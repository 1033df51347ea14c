package io.sluice.replication.takeover;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobException;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Envelope;
import io.sluice.format.Stored;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A witness's notes, in memory and on its disk. One goes only when the bucket shows that no shard needs that log. For fibers only. */
final class LogLengths {
    private static final Logger LOG = LoggerFactory.getLogger(LogLengths.class);

    /** So few notes are not worth a request. */
    private static final int FEW = 32;

    /** With more than one, old notes go faster than new ones come. */
    private static final int REVIEWS_PER_NEW_WRITER = 2;

    private static final int READ_TRIES = 3;

    private final NodeContext node;
    private final Consumer<String> onForgotten;
    private final Signal changed;

    /** The writer that was heard of or reviewed last comes last. */
    private final SequencedMap<String, Long> storedSlots = new LinkedHashMap<>();

    LogLengths(NodeContext node, Consumer<String> onForgotten) {
        this.node = node;
        this.onForgotten = onForgotten;
        this.changed = new Signal(node.fibers());
    }

    /** Returns once it knows what earlier runs of this node noted. */
    void start() {
        try {
            byte[] saved = node.fibers().call(node.host()::loadLogLengths);
            if (saved.length > 0)
                Envelope.LOG_LENGTHS.decode(saved, Notes.class).storedSlots().forEach(this::note);
        } catch (UncheckedIOException | CorruptDataException e) {
            LOG.warn("cannot read how long the logs were: {}", e.getMessage());
        }
        node.fibers().start(this::keepOnDisk);
    }

    long of(String writer) {
        return storedSlots.getOrDefault(writer, 0L);
    }

    void hear(String writer, long slots) {
        if (storedSlots.size() >= FEW && !storedSlots.containsKey(writer)) {
            for (int i = 0; i < REVIEWS_PER_NEW_WRITER; i++) reviewOldest();
        }
        note(writer, slots);
    }

    private void reviewOldest() {
        String writer = Objects.requireNonNull(storedSlots.firstEntry()).getKey();
        long slots = note(writer, 0);
        node.fibers().start(() -> {
            // A slot that is noted meanwhile may be of a shard that the head did not have yet.
            if (!isUnneeded(writer) || !storedSlots.remove(writer, slots)) return;
            onForgotten.accept(writer);
            changed.raise();
        });
    }

    private boolean isUnneeded(String writer) {
        Requests requests =
                node.bucket().requests(Priority.CLEANUP, () -> true).givingUp((_, failures) -> failures >= READ_TRIES);
        try {
            return new TermExpiry(requests)
                    .isUnneeded(Stored.head(requests, writer).value());
        } catch (BlobException | CorruptDataException e) {
            LOG.debug("cannot tell whether the log of {} is needed", writer, e);
            return false;
        }
    }

    private long note(String writer, long slots) {
        long most = Math.max(slots, of(writer));
        storedSlots.putLast(writer, most);
        changed.raise();
        return most;
    }

    private record Notes(Map<String, Long> storedSlots) {}

    private void keepOnDisk() {
        while (true) {
            changed.await(Fibers.FOREVER);
            byte[] notes = Envelope.LOG_LENGTHS.encode(new Notes(storedSlots));
            try {
                node.fibers().perform(() -> node.host().saveLogLengths(notes));
            } catch (UncheckedIOException e) {
                LOG.debug("cannot note how long the logs are", e);
            }
        }
    }
}
