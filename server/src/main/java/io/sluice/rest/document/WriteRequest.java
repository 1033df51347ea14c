package io.sluice.rest.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.access.Scope;
import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.StoredScripts;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexTarget;
import io.sluice.indices.metadata.Bodies;
import io.sluice.json.JsonSize;
import io.sluice.json.RawJson;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.RestRequest;
import io.sluice.script.Script;
import io.sluice.write.Checks;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import io.sluice.write.StoredValues;
import io.sluice.write.WriteCondition;
import io.sluice.write.route.WriteRouter;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One write, from a URL or from a bulk's lines. A wrong value fails it alone. */
final class WriteRequest extends DocumentRequest {
    private static final String INITIAL = "external_initial";
    private static final String UNTOUCHED = "if_untouched_since_term";

    enum Verb {
        INDEX,
        CREATE,
        UPDATE,
        DELETE;

        final String label = name().toLowerCase(Locale.ROOT);

        static @Nullable Verb named(String label) {
            for (Verb verb : values()) {
                if (verb.label.equals(label)) return verb;
            }
            return null;
        }
    }

    /** What OpenSearch's own clients send for a create's version, a sequence number and a term that are not set. */
    private static final long ONLY_IF_ABSENT = -4;

    private static final long NO_SEQ_NO = -2;
    private static final long NO_TERM = 0;

    /** Three of the day-long flushes of a Kafka sink. Clients give up far sooner. */
    private static final Duration LONGEST_RETRYING = Duration.ofDays(3);

    /** What a URL says of an update, which its body may overrule. */
    boolean docAsUpsert;

    boolean detectNoop = true;

    /** The id of the script that an update runs, if that is a stored one. */
    @Nullable
    String storedScript;

    /** The indices whose documents its sender may read. */
    Scope readable = Scope.ALL;

    private final MemoryClaim memory;
    private Verb verb;
    private Operation.Action action = new Operation.Delete();
    private WriteCondition condition = WriteCondition.NONE;
    private @Nullable Long version;
    private String versionType = "internal";
    private @Nullable Long ifSeqNo;
    private @Nullable Long ifPrimaryTerm;
    private @Nullable Long untouchedSince;
    private boolean requireAlias;
    private boolean hasGeneratedId;

    WriteRequest(Verb verb, MemoryClaim memory) {
        this.memory = memory;
        this.verb = verb;
    }

    /** Whether its answer can tell of what the document held. A script can, by its outcome or its error. */
    boolean reads() {
        return action instanceof Operation.Scripted
                || (verb == Verb.UPDATE && sourceFilter != null && sourceFilter.enabled());
    }

    Verb verb() {
        return verb;
    }

    /** Sets an option by its name in a bulk's action line, and returns false if there is no such option. */
    boolean set(String name, String value) {
        try {
            switch (name) {
                case "_index" -> index = value;
                case "_id" -> id = value;
                case "routing" -> routing = value;
                case "version" -> version = Checks.unless(Checks.ANY_VERSION, RestRequest.parseNumber(name, value));
                case "version_type" -> versionType = value.equals(INITIAL) ? value : Checks.versionType(value);
                case "if_seq_no" -> ifSeqNo = Checks.unless(NO_SEQ_NO, RestRequest.parseNumber(name, value));
                case "if_primary_term" -> ifPrimaryTerm = Checks.unless(NO_TERM, RestRequest.parseNumber(name, value));
                case UNTOUCHED -> untouchedSince = RestRequest.parseNumber(name, value);
                case "if_untouched_since_switch" -> {
                    Formats.requireLevel(Formats.LINEAGE_LEVEL, name);
                    if (Bodies.parseFlag(name, value)) untouchedSince = WriteCondition.THE_SWITCH;
                }
                case "require_alias" -> requireAlias = value.isEmpty() || Bodies.parseFlag(name, value);
                case "op_type" -> setOpType(value);
                // An update reads and writes in one step, so it never has a conflict to retry.
                case "retry_on_conflict" -> RestRequest.parseNumber(name, value);
                case "pipeline" -> {
                    if (!value.equals("_none"))
                        throw SluiceException.illegalArgument("pipeline with id [" + value + "] does not exist");
                }
                default -> {
                    return false;
                }
            }
        } catch (SluiceException e) {
            fail(e);
        }
        return true;
    }

    private void setOpType(String value) {
        if (verb == Verb.INDEX && value.equals("create")) verb = Verb.CREATE;
        if (!value.equals(verb.label)) {
            throw SluiceException.illegalArgument(
                    "opType must be " + (verb == Verb.INDEX ? "'create' or 'index'" : "'" + verb.label + "'")
                            + ", found: [" + value + "]");
        }
    }

    /** Takes the body, after every option, and checks the whole. A delete's body is empty. Throws a 429, which is the request's. */
    void finish(RawJson body) {
        if (outcome != null) return;
        try {
            if (index == null) throw SluiceException.invalid("index is missing");
            if (id != null) Checks.id(id);
            Operation.requireWithinLimit(String.valueOf(id), body.length());
            action = switch (verb) {
                case INDEX, CREATE -> new Operation.Index(source(body));
                case UPDATE -> UpdateBody.parse(body, this);
                case DELETE -> action;
            };
            if (verb == Verb.CREATE && version != null && version == ONLY_IF_ABSENT) version = null;
            condition = condition();
            if (id == null) id = generateId();
        } catch (SluiceException e) {
            // If it failed alone, later items would overtake the client's retry of it.
            if (UnsentWrites.isPassing(e)) throw e;
            fail(e);
        }
    }

    /** Parses a part of its body, if there is room. The next item may use that room again. */
    JsonNode tree(RawJson part) {
        long bytes = JsonSize.of(part.toBytes()).treeBytes();
        memory.add(bytes);
        memory.spare(bytes);
        return part.tree();
    }

    private static byte[] source(RawJson body) {
        if (body.isObject()) return body.toBytes();
        String problem = body.length() == 0 ? "document is empty" : "a document must be a JSON object";
        throw SluiceException.mapping("failed to parse, " + problem);
    }

    private String generateId() {
        if (verb == Verb.UPDATE || verb == Verb.DELETE) throw SluiceException.invalid("id is missing");
        if (version != null || ifSeqNo != null)
            throw SluiceException.invalid("an id must be provided if version type or value are set");
        condition = WriteCondition.ABSENT;
        hasGeneratedId = true;
        return GeneratedIds.next();
    }

    /** See {@link MergedShares}. */
    void spareOtherShardsDocument() {
        condition = new WriteCondition(WriteCondition.Kind.OWN_SHARD, 0, 0);
    }

    private WriteCondition condition() {
        boolean external = !versionType.equals("internal");
        boolean compare = ifSeqNo != null || ifPrimaryTerm != null;
        if (untouchedSince != null && version != null && verb != Verb.UPDATE && !external && !compare)
            return leftBehind(untouchedSince, version);
        if (verb == Verb.CREATE) {
            if (external)
                throw SluiceException.invalid("create operations only support internal versioning. use index instead");
            if (version != null)
                throw SluiceException.invalid("create operations do not support explicit versions. use index instead");
            if (compare)
                throw SluiceException.invalid("create operations do not support compare and set. use index instead");
            return untouchedSince == null ? WriteCondition.ABSENT : untouchedSince(untouchedSince);
        }
        if (untouchedSince != null)
            throw SluiceException.invalid(UNTOUCHED + " is for a create, or an index or delete with only a [version]");
        if (external ? verb == Verb.UPDATE : version != null) {
            throw SluiceException.invalid(
                    "internal versioning can not be used for optimistic concurrency control. Please use `if_seq_no` and `if_primary_term` instead");
        }
        if (!external) return compare ? compareAndSet() : WriteCondition.NONE;
        if (compare) throw SluiceException.invalid("compare and write operations can not use versioning");
        if (version == null || version < 0) {
            throw SluiceException.invalid("illegal version value [" + (version == null ? Checks.ANY_VERSION : version)
                    + "] for version type [" + versionType.toUpperCase(Locale.ROOT) + "]");
        }

        return new WriteCondition(
                switch (versionType) {
                    case "external" -> WriteCondition.Kind.EXTERNAL;
                    case INITIAL -> WriteCondition.Kind.EXTERNAL_INITIAL;
                    default -> WriteCondition.Kind.EXTERNAL_GTE;
                },
                version,
                0);
    }

    private WriteCondition untouchedSince(long term) {
        Formats.requireLevel(Formats.TAGGED_LEVEL, UNTOUCHED);
        if (id == null || term <= 0) throw SluiceException.invalid(UNTOUCHED + " needs an id, and a term above 0");
        return WriteCondition.untouchedSince(term);
    }

    private WriteCondition leftBehind(long term, long given) {
        Formats.requireLevel(Formats.LINEAGE_LEVEL, UNTOUCHED + " with a version");
        if (given < 0) throw SluiceException.invalid("illegal version value [" + given + "]");
        return WriteCondition.untouchedSince(untouchedSince(term).term(), given);
    }

    private WriteCondition compareAndSet() {
        if (ifSeqNo == null)
            throw SluiceException.invalid("ifSeqNo is unassigned, but primary term is [" + ifPrimaryTerm + "]");
        if (ifSeqNo < 0)
            throw SluiceException.illegalArgument("sequence numbers must be non negative. got [" + ifSeqNo + "].");
        if (ifPrimaryTerm == null || ifPrimaryTerm <= 0)
            throw SluiceException.invalid(
                    "ifSeqNo is set, but primary term is [" + (ifPrimaryTerm == null ? 0 : ifPrimaryTerm) + "]");
        if (action instanceof Operation.Change change && change.upsert() != null) {
            throw SluiceException.invalid("compare and write operations can not be used with upsert");
        }
        return new WriteCondition(WriteCondition.Kind.SEQ_NO, ifSeqNo, ifPrimaryTerm);
    }

    boolean wasSaved() {
        return outcome instanceof Outcome.Written
                || (outcome instanceof Outcome.Failed failed
                        && failed.cause().type().equals(SluiceException.AFTER_SAVING));
    }

    boolean mayHaveBeenSaved() {
        return outcome instanceof Outcome.Failed(SluiceException cause) && WriteRouter.mayHaveBeenSaved(cause);
    }

    boolean isUnavailable() {
        return outcome instanceof Outcome.Failed(SluiceException cause) && cause.status() == 503;
    }

    /** Whether it was refused for good before it reached any document. */
    boolean wasTurnedAway() {
        return item == null
                && outcome instanceof Outcome.Failed(SluiceException cause)
                && !UnsentWrites.isPassing(cause);
    }

    boolean addsEachTime() {
        return hasGeneratedId || action instanceof Operation.Scripted;
    }

    /** Whether a second try does the same as the first. One with a condition would be told of a conflict with itself. */
    boolean isPlain() {
        return !addsEachTime()
                && (condition.kind() == WriteCondition.Kind.NONE || condition.kind() == WriteCondition.Kind.OWN_SHARD);
    }

    /** Whether a conflict tells its client only that the index has this version or a later one. */
    boolean isVersioned() {
        return condition.kind() == WriteCondition.Kind.EXTERNAL
                || (condition.kind() == WriteCondition.Kind.EXTERNAL_GTE && !condition.isUntouchedSince());
    }

    /**
     * Whether no retry can apply it again once it is saved. Its version stops that only while a later delete's marker lasts, and
     * {@code external_gte} would overwrite a later write of the same version.
     */
    boolean staysRefusedOnceSaved() {
        return condition.kind() == WriteCondition.Kind.EXTERNAL
                && item != null
                && item.index().keepDeletes().compareTo(LONGEST_RETRYING) >= 0;
    }

    /** A delete does so only to leave the marker of an external version. */
    boolean createsIndex() {
        return !requireAlias && (verb != Verb.DELETE || version != null);
    }

    /** Checks {@code require_alias}, given what the name stands for, or null if nothing. */
    void checkAlias(@Nullable IndexTarget target) {
        if (requireAlias
                && verb != Verb.DELETE
                && (target == null || target.aliases().isEmpty())) {
            fail(new SluiceException(
                    404,
                    SluiceException.INDEX_NOT_FOUND,
                    "no such index [" + index + "] and [require_alias] request flag is [true] and [" + index
                            + "] is not an alias"));
        }
    }

    @Override
    Operation operation(String checkedId, @Nullable String checkedRouting, Catalog catalog) {
        return new Operation(
                checkedId,
                checkedRouting,
                condition,
                action instanceof Operation.Scripted given
                        ? completed(given, catalog)
                        // A [noop] would confirm a guess.
                        : action instanceof Operation.Update update && isBlind()
                                ? new Operation.Update(update.changes(), update.upsert(), false, false)
                                : action);
    }

    /** Whether it is merged with a document that its sender may not read. */
    private boolean isBlind() {
        return verb == Verb.UPDATE && index != null && !readable.covers(index);
    }

    private Operation.Scripted completed(Operation.Scripted given, Catalog catalog) {
        Script script = given.script();
        if (storedScript != null) {
            String source = catalog.scripts().source(storedScript);
            if (source == null)
                throw SluiceException.illegalArgument("failed to execute script: "
                        + StoredScripts.missing(storedScript).reason());
            script = new Script(source, script.params());
        }
        return new Operation.Scripted(
                script,
                given.upsert(),
                given.runsOnUpsert(),
                given.returnSource(),
                Objects.requireNonNull(index),
                given.nowMillis(),
                given.seed(),
                false);
    }

    @Override
    @Nullable
    SluiceException error() {
        return switch (Objects.requireNonNull(outcome)) {
            case Outcome.Written _, Outcome.Found _ -> null;
            case Outcome.Missing _ ->
                new SluiceException(404, "document_missing_exception", "[" + id + "]: document missing");
            case Outcome.Conflict conflict -> WriteCondition.conflict(id, condition.explain(conflict));
            case Outcome.Failed failed ->
                item != null && isBlind() ? StoredValues.withheldFrom(failed.cause()) : failed.cause();
        };
    }

    /**
     * Writes the fields of an answer that is no error, and returns its status. An update has no source to show if it was retried and
     * its document had changed again by then, since a receipt holds none.
     */
    int writeFields(JsonGenerator out, boolean forcedRefresh) throws IOException {
        Outcome.Written written = (Outcome.Written) Objects.requireNonNull(outcome);
        Revision revision = written.revision();
        boolean noop = written.result() == Outcome.Result.NOOP;
        out.writeStringField("_index", index);
        out.writeStringField("_id", id);
        out.writeNumberField("_version", revision.version());
        out.writeStringField("result", written.result().name().toLowerCase(Locale.ROOT));
        if (forcedRefresh && !noop) out.writeBooleanField("forced_refresh", true);
        DocumentAnswers.writeShards(out, noop ? 0 : 1);
        DocumentAnswers.writeSeqNo(out, revision);
        byte[] source = written.source();
        if (revision.equals(Revision.NONE)) {
            out.writeObjectFieldStart("get");
            out.writeBooleanField("found", false);
            out.writeEndObject();
        } else if (source != null && sourceFilter != null) {
            out.writeObjectFieldStart("get");
            DocumentAnswers.writeSeqNo(out, revision);
            out.writeBooleanField("found", true);
            DocumentAnswers.writeSource(out, sourceFilter.apply(shownSource.apply(source)));
            out.writeEndObject();
        }
        return switch (written.result()) {
            case CREATED -> 201;
            case NOT_FOUND -> 404;
            case UPDATED, DELETED, NOOP -> 200;
        };
    }
}
