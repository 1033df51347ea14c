package io.sluice.write.primary;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.RawJson;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
import io.sluice.mapping.Schema;
import io.sluice.write.Condition;
import io.sluice.write.Document;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.Outcome.Result;
import java.util.List;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;

/** What one write does to the document that it finds. Deciding reads nothing else and changes nothing. */
sealed interface Decision {
    /** Nothing is written. */
    record Answer(Outcome outcome) implements Decision {}

    /** A write that lacks only its sequence number. A delete has no source and no fields. */
    record Write(
            Result result,
            long version,
            @Nullable String routing,
            byte @Nullable [] source,
            List<IndexableField> fields)
            implements Decision {}

    /** A write that has to wait until the mapping has its new fields. */
    record NeedsMapping(String id, long version, @Nullable String routing, byte[] source, ObjectNode addition)
            implements Decision {}

    /** Decides a write, given the document, its delete marker, or null if there is neither. */
    static Decision of(Operation operation, @Nullable Document current, Schema schema) {
        try {
            return switch (operation.action()) {
                case Operation.Index index -> index(operation, index.source(), current, schema);
                case Operation.Update update -> update(operation, update, current, schema);
                case Operation.Delete _ -> delete(operation, current);
                case Operation.Get _ -> throw SluiceException.illegalArgument("a batch cannot both read and write");
            };
        } catch (SluiceException e) {
            return new Answer(new Outcome.Failed(e));
        }
    }

    private static Decision index(Operation operation, byte[] source, @Nullable Document current, Schema schema) {
        if (!operation.condition().allows(current))
            return new Answer(operation.condition().conflictWith(current));
        return put(operation, operation.routing(), source, current, schema);
    }

    private static Decision update(
            Operation operation, Operation.Update update, @Nullable Document current, Schema schema) {
        byte[] old = current == null ? null : current.source();
        if (current == null || old == null) {
            byte[] upsert = update.upsert();
            return upsert == null ? new Answer(new Outcome.Missing()) : index(operation, upsert, current, schema);
        }
        if (!operation.condition().allows(current))
            return new Answer(operation.condition().conflictWith(current));
        RawJson merged = PartialUpdate.merge(RawJson.of(old), RawJson.of(update.changes()));
        if (merged == null && update.detectNoop()) {
            return new Answer(new Outcome.Written(Result.NOOP, current.revision(), update.returnSource() ? old : null));
        }
        return put(operation, current.routing(), merged == null ? old : merged.toBytes(), current, schema);
    }

    /** Deleting nothing still leaves a marker: the delete may have overtaken the write that it is meant to undo. */
    private static Decision delete(Operation operation, @Nullable Document current) {
        Condition condition = operation.condition();
        if (!condition.allows(current)) return new Answer(condition.conflictWith(current));
        return new Write(
                exists(current) ? Result.DELETED : Result.NOT_FOUND,
                condition.versionAfter(current),
                null,
                null,
                List.of());
    }

    private static Decision put(
            Operation operation, @Nullable String routing, byte[] source, @Nullable Document current, Schema schema) {
        Operation.requireWithinLimit(operation.id(), source.length);
        long version = operation.condition().versionAfter(current);
        return switch (DocumentParser.parse(schema, operation.id(), source)) {
            case ParsedDocument.Fields parsed ->
                new Write(exists(current) ? Result.UPDATED : Result.CREATED, version, routing, source, parsed.fields());
            case ParsedDocument.NeedsMapping needed ->
                new NeedsMapping(operation.id(), version, routing, source, needed.addition());
        };
    }

    private static boolean exists(@Nullable Document current) {
        return current != null && !current.deleted();
    }
}
