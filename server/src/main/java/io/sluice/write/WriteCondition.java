package io.sluice.write;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * What must hold of a document for a write to be applied.
 *
 * @param value an external version, or a sequence number
 */
public record WriteCondition(Kind kind, long value, long term) {
    public static final WriteCondition NONE = new WriteCondition(Kind.NONE, 0, 0);
    public static final WriteCondition ABSENT = new WriteCondition(Kind.ABSENT, 0, 0);

    /** No document meets it. A reindex sends it in place of a copy that now belongs in another shard. */
    public static final WriteCondition MOVED = new WriteCondition(Kind.SEQ_NO, Long.MAX_VALUE, 0);

    /** Likewise for a copy that is no longer wanted, which a job counts as a no-op. */
    public static final WriteCondition LEFT_OUT = new WriteCondition(Kind.SEQ_NO, Long.MAX_VALUE, 1);

    /** In place of the term that an id is untouched since, the switch to a rebuild's target. Only its primary knows where that was. */
    public static final long THE_SWITCH = Long.MAX_VALUE - 1;

    public enum Kind {
        NONE,
        ABSENT,
        EXTERNAL,
        EXTERNAL_GTE,
        SEQ_NO,
        /** A rebuild's copy, which always gets that version. */
        COPIED,
        /** A rebuild's deletion of an older copy. The value is the fingerprint of the one state that stays. The term, unless it is 0, is the lowest version that no delete marker may keep. */
        OUTDATED,
        /** A delete that was sent to a rebuild's source. It finds no document that lay in another shard there. Only version 5 has it. */
        OWN_SHARD,
        /** An external version for an id that has no document, and no delete marker above version 0. Only version 5 has it. */
        EXTERNAL_INITIAL
    }

    public static WriteCondition copied(long version) {
        return new WriteCondition(Kind.COPIED, version, 0);
    }

    /** For a create of an id that has not been deleted in that term or a later one either. Only version 6 has it. */
    public static WriteCondition untouchedSince(long term) {
        return new WriteCondition(Kind.ABSENT, 0, term);
    }

    /** For a write that another region gave this version, to an id that has not been written or deleted in that term or a later one. Only version 7 has it. */
    public static WriteCondition untouchedSince(long term, long version) {
        return new WriteCondition(Kind.EXTERNAL_GTE, version, term);
    }

    public boolean isUntouchedSince() {
        return (kind == Kind.ABSENT || kind == Kind.EXTERNAL_GTE) && term > 0;
    }

    /** It holds of any other state than that one. */
    public static WriteCondition outdatedBy(@Nullable Document latest) {
        return latest == null
                ? new WriteCondition(Kind.OUTDATED, 0, 0)
                : new WriteCondition(
                        Kind.OUTDATED,
                        fingerprint(latest),
                        Math.max(1, latest.revision().version()));
    }

    /** Whether that marker would stop the state that outdates it from being sent again. */
    public boolean outdatesMarker(Document marker) {
        return kind == Kind.OUTDATED && term > 0 && marker.revision().version() >= term;
    }

    /** The same, but it {@linkplain #outdatesMarker outdates} no marker. */
    public WriteCondition sparingMarkers() {
        return new WriteCondition(kind, value, 0);
    }

    /** Never 0. */
    private static long fingerprint(Document document) {
        byte[] state = new Encoder()
                .number(document.revision().version())
                .optionalString(document.routing())
                .optional(document.source(), (source, out) -> out.bytes(source))
                .toBytes();
        return StringHelper.murmurhash3_x64_128(state, 0, state.length, 0)[0] >>> 1 | 1;
    }

    static WriteCondition readFrom(Decoder in) {
        return new WriteCondition(in.choice(Kind.values()), in.number(), in.number());
    }

    void writeTo(Encoder out) {
        out.number(kind.ordinal()).number(value).number(term);
    }

    /** Only a delete with such a condition can have another scope than a document's. */
    boolean isOfRebuild() {
        return kind == Kind.COPIED || kind == Kind.OUTDATED;
    }

    boolean isExternal() {
        return kind == Kind.EXTERNAL || kind == Kind.EXTERNAL_GTE || kind == Kind.EXTERNAL_INITIAL;
    }

    /** Only an external version or a term is compared with a delete marker; for the rest a deleted document is absent. */
    public boolean allows(@Nullable Document current) {
        if (current == null) return kind != Kind.SEQ_NO;
        Revision revision = current.revision();
        return switch (kind) {
            case NONE, COPIED, OWN_SHARD -> true;
            case OUTDATED -> fingerprint(current) != value;
            case ABSENT -> current.deleted() && (term == 0 || revision.term() < term);
            case EXTERNAL -> value > revision.version();
            case EXTERNAL_INITIAL -> current.deleted() && revision.version() == 0;
            case EXTERNAL_GTE -> term > 0 ? revision.term() < term : value >= revision.version();
            case SEQ_NO -> !current.deleted() && revision.seqNo() == value && revision.term() == term;
        };
    }

    public Outcome.Conflict conflictWith(@Nullable Document current) {
        return new Outcome.Conflict(
                current == null || (kind == Kind.SEQ_NO && current.deleted()) ? null : current.revision());
    }

    public long versionAfter(@Nullable Document current) {
        if (isExternal() || kind == Kind.COPIED) return value;
        if (current == null) return 1;
        if (kind == Kind.OUTDATED) return current.revision().version();
        if (current.revision().version() == Long.MAX_VALUE) {
            throw SluiceException.illegalArgument("[" + current.id() + "] is at the highest possible version");
        }
        return current.revision().version() + 1;
    }

    public static SluiceException conflict(@Nullable String id, String reason) {
        return new SluiceException(
                409, "version_conflict_engine_exception", "[" + id + "]: version conflict, " + reason);
    }

    /** Why the condition failed, in OpenSearch's words. */
    public String explain(Outcome.Conflict conflict) {
        if (equals(MOVED)) return "the document changed while it was being copied, and now belongs in another shard";
        Revision found = conflict.current();
        String required = "required seqNo [" + value + "], primary term [" + term + "]. ";
        if (found == null) return required + "but no document was found";
        String current = "current version [" + found.version() + "]";
        if (isUntouchedSince()) return "the document has been written or deleted since term [" + term + "]";
        return switch (kind) {
            case NONE, ABSENT, COPIED, OUTDATED, OWN_SHARD, EXTERNAL_INITIAL ->
                "document already exists (" + current + ")";
            case EXTERNAL -> current + " is higher or equal to the one provided [" + value + "]";
            case EXTERNAL_GTE -> current + " is higher than the one provided [" + value + "]";
            case SEQ_NO ->
                required + "current document has seqNo [" + found.seqNo() + "] and primary term [" + found.term() + "]";
        };
    }
}
