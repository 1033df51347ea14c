package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.index.document.Amendment;
import io.sluice.index.document.Amendment.Edit;
import io.sluice.index.document.IndexedBy;
import io.sluice.index.document.MetadataFields;
import io.sluice.json.RawJson;
import io.sluice.mapping.CutInput;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
import io.sluice.mapping.Schema;
import io.sluice.mapping.SourceEdits;
import io.sluice.script.Rewrite;
import io.sluice.write.Document;
import io.sluice.write.Lineage;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.Outcome.Result;
import io.sluice.write.Revision;
import io.sluice.write.WriteCondition;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;

/**
 * Decides what writes do under one version of the mapping. Deciding reads nothing else and changes nothing.
 *
 * @param mayAmend if not, every write is indexed whole
 * @param copies if the writes are a rebuild's
 */
record Decider(
        Schema schema,
        long mappingVersion,
        boolean mayAmend,
        Lineage lineage,
        @Nullable CopyRules copies,
        SincePromotion sincePromotion) {
    /** A whole document whose length has changed by more is not worth comparing with the one that it replaces. */
    private static final int MAX_GROWTH_BYTES = 64;

    /** A source with less room than this to grow must be read before each change, in case that takes it past the limit. */
    private static final int ROOM_TO_GROW_BYTES = 1 << 20;

    /**
     * What an update says, if it only gives values to top-level fields that can be amended. If the document has one value
     * in each and all of them change, its source can add nothing to the decision.
     */
    @Nullable
    List<Edit> plainEditsOf(Operation operation) {
        return mayAmend && operation.action() instanceof Operation.Update update && !update.returnSource()
                ? SourceEdits.ofTopLevel(update.changes(), schema)
                : null;
    }

    boolean isCurrent(LatestDocument held) {
        long rules = held.indexedBy().rules();
        return rules == schema.fingerprint() || rules == mappingVersion;
    }

    /** Decides an update with {@link #plainEditsOf plain edits} of a {@link #isCurrent current} document. */
    Decision amend(Operation operation, LatestDocument held, List<Edit> edits) {
        WriteCondition condition = operation.condition();
        if (!condition.allows(held.document())) return new Decision.Answer(condition.conflictWith(held.document()));
        try {
            return new Decision.Amend(held.place(), held.seqNo(), condition.versionAfter(held.document()), null, edits);
        } catch (SluiceException e) {
            return new Decision.Answer(new Outcome.Failed(e));
        }
    }

    /** What goes with the fields that a mapping has made of a source. */
    static IndexedBy indexedBy(Schema schema, int sourceBytes, List<IndexableField> fields) {
        boolean hasRoom = sourceBytes < Operation.MAX_SOURCE_BYTES - ROOM_TO_GROW_BYTES;
        return new IndexedBy(hasRoom ? schema.fingerprint() : IndexedBy.NEVER_CURRENT, schema.shapeOf(fields));
    }

    /** Whether {@link #decide} would use the source of the document that it finds. */
    boolean wantsSource(Operation operation) {
        return copies != null
                || operation.action() instanceof Operation.Change
                || (mayAmend
                        && operation.action() instanceof Operation.Index
                        && operation.condition().kind() != WriteCondition.Kind.ABSENT);
    }

    /** Decides a write, given the document, its delete marker, or null if there is neither. A script pays the account. */
    Decision decide(Operation operation, @Nullable LatestDocument held, ScriptAccount account) {
        Outcome passedOver = copies == null ? null : copies.answer(operation, documentOf(held), schema);
        if (passedOver != null) return new Decision.Answer(passedOver);
        try {
            return switch (operation.action()) {
                case Operation.Index index -> index(operation, index.source(), held);
                case Operation.Update update -> update(operation, update, held);
                case Operation.Scripted scripted -> scripted(operation, scripted, held, account);
                case Operation.Delete _ -> delete(operation, documentOf(held));
                case Operation.Get _ -> throw SluiceException.illegalArgument("a batch cannot both read and write");
            };
        } catch (SluiceException e) {
            return new Decision.Answer(new Outcome.Failed(e));
        }
    }

    private Decision index(Operation operation, byte[] source, @Nullable LatestDocument held) {
        Document current = documentOf(held);
        WriteCondition condition = operation.condition();
        sincePromotion.check(operation, current);
        if (!condition.allows(current)) return new Decision.Answer(condition.conflictWith(current));
        byte[] old =
                current == null || !Objects.equals(current.routing(), operation.routing()) ? null : current.source();
        return put(operation, operation.routing(), source, held, old == null ? null : editsOfResent(old, source));
    }

    /**
     * For an update that changes nothing. A write that another region has left behind must not undo what it has confirmed, so a document from
     * before the promotion is written once more. It keeps its version, which a feed's next one may exceed by just 1.
     */
    private Decision unchanged(
            Operation operation, @Nullable LatestDocument held, Document current, boolean returnSource) {
        byte[] source = Objects.requireNonNull(current.source());
        if (!sincePromotion.isUntouched(current.revision()))
            return new Decision.Answer(
                    new Outcome.Written(Result.NOOP, current.revision(), returnSource ? source : null));
        WriteCondition sameVersion = WriteCondition.copied(current.revision().version());
        Decision again = put(
                new Operation(operation.id(), operation.routing(), sameVersion, operation.action()),
                current.routing(),
                source,
                held,
                null);
        // Clients learn from the result whether their script has done anything.
        return again instanceof Decision.Write write
                ? new Decision.Write(
                        Result.NOOP,
                        write.version(),
                        write.routing(),
                        write.source(),
                        write.fields(),
                        write.docs(),
                        write.indexedBy(),
                        write.reroutes(),
                        write.replaced())
                : again;
    }

    /** Many feeds send a whole listing again for a new price. The old source is empty if it was not read. */
    private @Nullable List<Edit> editsOfResent(byte[] old, byte[] source) {
        if (!mayAmend || old.length == 0 || Math.abs(old.length - source.length) > MAX_GROWTH_BYTES) return null;
        int firstChange = Arrays.mismatch(old, source);
        if (firstChange < 0) return List.of();
        if (!SourceEdits.mayChangeAt(old, firstChange, schema)) return null;
        try {
            List<Edit> edits = SourceEdits.between(
                    RawJson.ofValid(old).members(), RawJson.of(source).members(), schema, false);
            return edits != null && Arrays.equals(Amendment.edited(old, edits), source) ? edits : null;
        } catch (SluiceException malformed) {
            // Indexing it gives the error that clients expect.
            return null;
        }
    }

    private Decision update(Operation operation, Operation.Update update, @Nullable LatestDocument held) {
        Document current = documentOf(held);
        byte[] old = current == null ? null : current.source();
        if (current == null || old == null) {
            byte[] upsert = update.upsert();
            return upsert == null ? new Decision.Answer(new Outcome.Missing()) : index(operation, upsert, held);
        }
        if (!operation.condition().allows(current))
            return new Decision.Answer(operation.condition().conflictWith(current));
        Map<String, RawJson> members = RawJson.ofValid(old).members();
        Map<String, RawJson> merged = new LinkedHashMap<>(members);
        PartialUpdate.Change change = PartialUpdate.mergeInto(merged, RawJson.ofValid(update.changes()));
        if (change != PartialUpdate.Change.MEANING && update.detectNoop())
            return unchanged(operation, held, current, update.returnSource());
        return put(
                operation,
                current.routing(),
                change == PartialUpdate.Change.NONE
                        ? old
                        : RawJson.object(merged).toBytes(),
                held,
                mayAmend ? SourceEdits.between(members, merged, schema, true) : null);
    }

    /** As in OpenSearch, an {@code op} that makes no sense for the document does nothing. */
    private Decision scripted(
            Operation operation, Operation.Scripted scripted, @Nullable LatestDocument held, ScriptAccount account) {
        Document current = documentOf(held);
        byte[] old = current == null ? null : current.source();
        if (current == null || old == null) {
            byte[] upsert = scripted.upsert();
            if (upsert == null) return new Decision.Answer(new Outcome.Missing());
            if (!scripted.runsOnUpsert()) return index(operation, upsert, held);
            Rewrite created = account.run(scripted, operation.id(), null, upsert);
            return created.op().equals("create")
                    ? index(operation, created.source(), held)
                    : new Decision.Answer(new Outcome.Written(Result.NOOP, Revision.NONE, null));
        }
        if (!operation.condition().allows(current))
            return new Decision.Answer(operation.condition().conflictWith(current));
        Rewrite rewrite = account.run(scripted, operation.id(), current, old);
        return switch (rewrite.op()) {
            case "index" ->
                put(
                        operation,
                        current.routing(),
                        rewrite.changesSource() ? rewrite.source() : old,
                        held,
                        mayAmend ? SourceEdits.between(rewrite.before(), rewrite.after(), schema, true) : null);
            case "delete" -> delete(operation.condition(), current);
            default -> unchanged(operation, held, current, scripted.returnSource());
        };
    }

    private Decision delete(Operation operation, @Nullable Document current) {
        WriteCondition condition = operation.condition();
        sincePromotion.check(operation, current);
        if (condition.kind() == WriteCondition.Kind.OWN_SHARD
                && current != null
                && lineage.keptApart(operation, current))
            return new Decision.Answer(new Outcome.Written(Result.NOT_FOUND, current.revision(), null));
        return delete(copies == null ? condition : copies.ofMarker(condition, current), current);
    }

    /** Deleting nothing still leaves a marker: the delete may have overtaken the write that it is meant to undo. */
    private static Decision delete(WriteCondition condition, @Nullable Document current) {
        if (!condition.allows(current)) return new Decision.Answer(condition.conflictWith(current));
        return new Decision.Write(
                exists(current) ? Result.DELETED : Result.NOT_FOUND,
                condition.versionAfter(current),
                null,
                null,
                List.of(),
                0,
                IndexedBy.UNKNOWN,
                false,
                null);
    }

    /**
     * A document that an older mapping indexed is parsed all the same, since today's might make other fields of it.
     *
     * @param edits what makes the new source of the old, or null if it cannot be amended
     */
    private Decision put(
            Operation operation,
            @Nullable String routing,
            byte[] source,
            @Nullable LatestDocument held,
            @Nullable List<Edit> edits) {
        Operation.requireWithinLimit(operation.id(), source.length);
        Document current = documentOf(held);
        long version = operation.condition().versionAfter(current);
        if (held != null && edits != null && isCurrent(held))
            return new Decision.Amend(held.place(), held.seqNo(), version, source, edits);
        ParsedDocument parsed;
        try {
            parsed = DocumentParser.parse(schema, operation.id(), source);
        } catch (SluiceException e) {
            if (e.status() != 400) throw e;
            return new Decision.Unfit(operation.id(), version, routing, source, e);
        }
        if (copies == null)
            CutInput.requireNoNew(parsed, schema, operation.id(), current == null ? null : current.source());
        return switch (parsed) {
            case ParsedDocument.Fields(var fields, var _) -> {
                IndexedBy today = indexedBy(schema, source.length, fields);
                if (held != null && edits != null && held.indexedBy().shape() == today.shape())
                    yield new Decision.Amend(held.place(), held.seqNo(), version, source, edits);
                Result result = exists(current) ? Result.UPDATED : Result.CREATED;
                boolean reroutes = current != null && !current.deleted() && !Objects.equals(current.routing(), routing);
                yield new Decision.Write(
                        result,
                        version,
                        routing,
                        source,
                        fields,
                        MetadataFields.docsIn(fields),
                        today,
                        reroutes,
                        held == null ? null : held.place());
            }
            case ParsedDocument.NeedsMapping needed ->
                new Decision.NeedsMapping(operation.id(), version, routing, source, needed.addition());
        };
    }

    private static @Nullable Document documentOf(@Nullable LatestDocument held) {
        return held == null ? null : held.document();
    }

    private static boolean exists(@Nullable Document current) {
        return current != null && !current.deleted();
    }
}
