package io.sluice.write.primary;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.index.document.Amendment.Edit;
import io.sluice.index.document.IndexedBy;
import io.sluice.index.writer.DocLocation;
import io.sluice.write.Outcome;
import io.sluice.write.Outcome.Result;
import java.util.List;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;

/** What one write does to the document that it finds. {@link Decider} says which. */
sealed interface Decision {
    /** The length of the source that it holds. */
    default int sourceBytes() {
        byte[] source = switch (this) {
            case Write write -> write.source();
            case Amend amend -> amend.source();
            case Unsettled unsettled -> unsettled.source();
            case Answer _ -> null;
        };
        return source == null ? 0 : source.length;
    }

    /** Nothing is written. */
    record Answer(Outcome outcome) implements Decision {}

    /** A write that lacks only its sequence number. A delete has no source and no fields.
     *
     * @param docs how many Lucene documents the fields make
     * @param reroutes whether it replaces a document that had another routing key
     * @param replaced where the document that it replaces was found, if in a segment
     */
    record Write(
            Result result,
            long version,
            @Nullable String routing,
            byte @Nullable [] source,
            List<IndexableField> fields,
            int docs,
            IndexedBy indexedBy,
            boolean reroutes,
            @Nullable DocLocation replaced)
            implements Decision {
        /** Whether no document has its id. */
        boolean findsNothing() {
            return result == Result.CREATED || result == Result.NOT_FOUND;
        }
    }

    /**
     * A write whose edits make the same of the indexed document as indexing its new source would.
     *
     * @param source null if nobody needs it
     */
    record Amend(
            @Nullable DocLocation place, long editedSeqNo, long version, byte @Nullable [] source, List<Edit> edits)
            implements Decision {}

    /** A write whose fate the new fields of earlier writes may change. */
    sealed interface Unsettled extends Decision {
        String id();

        long version();

        @Nullable
        String routing();

        byte[] source();
    }

    /** A write that has to wait until the mapping has its new fields. */
    record NeedsMapping(String id, long version, @Nullable String routing, byte[] source, ObjectNode addition)
            implements Unsettled {}

    /** A write that this mapping refuses. One with more fields may not: {@code [1, "large"]} maps no field, but fits a text. */
    record Unfit(String id, long version, @Nullable String routing, byte[] source, SluiceException cause)
            implements Unsettled {}
}
