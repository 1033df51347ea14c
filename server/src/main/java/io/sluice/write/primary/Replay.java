package io.sluice.write.primary;

import io.sluice.binary.CorruptDataException;
import io.sluice.error.SluiceException;
import io.sluice.index.document.Amendment;
import io.sluice.index.document.IndexedBy;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryBudget;
import io.sluice.write.Document;
import io.sluice.write.StoredValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a new primary from its base toward the end of its predecessor's log. Several threads parse and index, each id's
 * writes on one of them, and the caller's thread then notes the writes in order.
 */
final class Replay {
    private static final Logger LOG = LoggerFactory.getLogger(Replay.class);

    /** Writes wait for a replay, so it gets threads sooner than a load does. */
    private static final int BYTES_FOR_A_THREAD = 256 << 10;

    private static final int GROUPS_FOR_A_THREAD = 8;
    private static final int BYTES_AT_ONCE = 8 << 20;

    /** On a short disk it goes in smaller pieces, each flushed, down to this. */
    private static final int LEAST_BYTES_AT_ONCE = 128 << 10;

    private static final class Step {
        final Logged write;
        final Mappings.Versioned mapping;

        /** The mapping that it was acknowledged under is gone, so this is the newest. */
        final boolean lenient;

        IndexedBy indexedBy = IndexedBy.UNKNOWN;

        Step(Logged write, Mappings.Versioned mapping, boolean lenient) {
            this.write = write;
            this.mapping = mapping;
            this.lenient = lenient;
        }
    }

    private Replay() {}

    static void run(
            List<byte[]> records,
            Mappings mappings,
            ShardDocuments documents,
            WriteLedger ledger,
            PrimaryMemory memory,
            MemoryBudget budget,
            ReplayDisk disk,
            long nowMillis)
            throws IOException {
        long inBase = ledger.lastRecord();
        List<Step> steps = new ArrayList<>();
        long stepBytes = 0;
        for (byte[] bytes : records) {
            LogRecord record = LogRecord.parse(bytes);
            if (record.number() <= inBase) continue;
            Mappings.Versioned named = namedBy(record, mappings);
            Mappings.Versioned mapping = named != null ? named : mappings.require(record.mappingVersion());
            ledger.record(record, nowMillis);
            ledger.usedMapping(mapping.version());
            for (Logged write : record.written()) {
                if (!write.scope().isDocument()) continue;
                if (ledger.hasGap() && write.edits() != null) {
                    applyInRoom(steps, documents, memory, budget, disk);
                    steps.clear();
                    if (!followsItsDocument(write.document().id(), write.edits(), documents)) continue;
                }
                steps.add(new Step(write, mapping, named == null));
            }
            // Release 0.1.0 could put 64 MB in one slot, which is too much to take up at once.
            stepBytes += bytes.length;
            if (stepBytes < BYTES_AT_ONCE) continue;
            applyInRoom(steps, documents, memory, budget, disk);
            steps.clear();
            stepBytes = 0;
        }
        applyInRoom(steps, documents, memory, budget, disk);
    }

    /** Edits that were made to a lost version of a document are lost with it. On another they would give one that never was. */
    private static boolean followsItsDocument(String id, LoggedEdits change, ShardDocuments documents)
            throws IOException {
        Document present = documents.find(id, false);
        if (present != null && present.revision().seqNo() == change.editedSeqNo()) return true;
        LOG.warn("the change to [{}] is given up, since it may build on a write that was", id);
        return false;
    }

    /**
     * Null if the record is of release 0.1.0, which named no definition, or if an earlier release stored its definition with other
     * text than it had accepted, so that it does not compile. The writes then come back once the settings are mended.
     */
    private static Mappings.@Nullable Versioned namedBy(LogRecord record, Mappings mappings) throws IOException {
        try {
            return record.namesItsDefinition() ? mappings.exactly(record.definition()) : null;
        } catch (SluiceException e) {
            if (e.status() != 400) throw e;
            LOG.warn("a log record's definition cannot be used, so the newest takes its place: {}", e.reason());
            return null;
        }
    }

    private static void applyInRoom(
            List<Step> steps, ShardDocuments documents, PrimaryMemory memory, MemoryBudget budget, ReplayDisk disk)
            throws IOException {
        long bytes = steps.stream()
                .map(step -> step.write.document())
                .mapToLong(document ->
                        Batch.DISK_BYTES_FOR_ANY_WRITE + document.id().length() + document.sourceBytes())
                .sum();
        if (steps.isEmpty() || disk.tryCover(bytes)) {
            apply(steps, documents, memory, budget);
            return;
        }
        if (steps.size() == 1 || bytes <= LEAST_BYTES_AT_ONCE) throw disk.refusalOf(bytes);
        applyInRoom(steps.subList(0, steps.size() / 2), documents, memory, budget, disk);
        applyInRoom(steps.subList(steps.size() / 2, steps.size()), documents, memory, budget, disk);
    }

    private static void apply(List<Step> steps, ShardDocuments documents, PrimaryMemory memory, MemoryBudget budget)
            throws IOException {
        List<Step> whole =
                steps.stream().filter(step -> step.write.edits() == null).toList();
        long bytes = whole.stream()
                .mapToLong(step -> step.write.document().sourceBytes())
                .sum();
        int threads = Math.clamp(
                Math.max(bytes / BYTES_FOR_A_THREAD, memory.threadsFor(documents)),
                1,
                documents.helpers().size());
        List<List<Step>> groups = List.copyOf(whole.stream()
                .collect(Collectors.groupingBy(step -> Math.floorMod(
                        step.write.document().id().hashCode(), threads == 1 ? 1 : threads * GROUPS_FOR_A_THREAD)))
                .values());
        documents.indexSideBySide(groups.size(), threads, group -> {
            ReplayRoom.Lane lane = memory.replayRoom().new Lane(documents, budget);
            for (Step step : groups.get(group)) {
                lane.index(step.write.document().sourceBytes(), () -> {
                    if (step.lenient) indexLeniently(step, documents);
                    else index(step, step.write.document(), documents);
                });
            }
            lane.relieve();
        });
        ReplayRoom.Lane inOrder = memory.replayRoom().new Lane(documents, budget);
        Map<String, Long> lastWhole = new HashMap<>();
        if (whole.size() < steps.size())
            whole.forEach(step -> lastWhole.put(
                    step.write.document().id(), step.write.document().revision().seqNo()));
        for (Step step : steps) {
            Document document = step.write.document();
            if (step.write.edits() == null) {
                documents.remember(document, step.indexedBy);
            } else {
                List<Amendment.Edit> edits = step.write.edits().decode();
                // A later version is in the index already, and this one must not replace it.
                boolean overtaken = lastWhole.getOrDefault(document.id(), -1L)
                        > document.revision().seqNo();
                if (!overtaken && !inOrder.hasRoomToAmend() && indexedWhole(step, edits, documents, inOrder)) continue;
                documents.amend(document.id(), null, document.revision(), edits);
                inOrder.took(Amendment.heapBytesOf(edits));
            }
        }
        if (!whole.isEmpty()) documents.requireRoomToGoOn();
        memory.relieve(documents, true);
    }

    /**
     * A rewind replays days of changes, which never were in one heap together, and faster than merges fold them in. False if the
     * document cannot be indexed again, in which case nothing has changed.
     */
    private static boolean indexedWhole(
            Step change, List<Amendment.Edit> edits, ShardDocuments documents, ReplayRoom.Lane lane)
            throws IOException {
        Document logged = change.write.document();
        Document old = change.lenient ? null : documents.find(logged.id(), true);
        byte[] source = old == null ? null : old.source();
        if (old == null || source == null) return false;
        Document edited = new Document(logged.id(), logged.revision(), old.routing(), Amendment.edited(source, edits));
        try {
            lane.index(edited.sourceBytes(), () -> {
                index(change, edited, documents);
                documents.remember(edited, change.indexedBy);
            });
            return true;
        } catch (SluiceException | CorruptDataException | IllegalArgumentException e) {
            LOG.debug("[{}] is changed in place, since it cannot be indexed again", logged.id(), e);
            return false;
        }
    }

    private static void index(Step step, Document document, ShardDocuments documents) throws IOException {
        byte[] source = document.source();
        Schema schema = step.mapping.schema();
        ParsedDocument parsed = source == null
                ? new ParsedDocument.Fields(List.of(), Set.of())
                : DocumentParser.parse(schema, document.id(), source);
        if (!(parsed instanceof ParsedDocument.Fields fields)) {
            throw new CorruptDataException("the document at sequence number "
                    + document.revision().seqNo() + " does not fit the mapping that its log record names");
        }
        step.indexedBy = Decider.indexedBy(schema, document.sourceBytes(), fields.fields());
        documents.index(document, fields.fields(), step.indexedBy);
    }

    /** The write is kept even if the newest mapping would refuse it. */
    private static void indexLeniently(Step step, ShardDocuments documents) throws IOException {
        Document document = step.write.document();
        byte[] source = document.source();
        try {
            documents.index(
                    document,
                    source == null
                            ? List.of()
                            : DocumentParser.parseLenient(step.mapping.schema(), document.id(), source),
                    IndexedBy.UNKNOWN);
        } catch (RuntimeException e) {
            LOG.warn(
                    "the document at sequence number {} no longer fits its mapping; only its id and source are kept",
                    document.revision().seqNo(),
                    StoredValues.traceOf(e));
            documents.index(document, List.of(), IndexedBy.UNKNOWN);
        }
    }
}
