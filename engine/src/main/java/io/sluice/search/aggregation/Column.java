package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.function.Consumer;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** A field's values in one shard, as bucket keys. */
sealed interface Column permits KeywordColumn, NumberColumn, NumberTextColumn, ScriptTextColumn {
    Cursor open(LeafReaderContext segment) throws IOException;

    /** The key that a value in a request stands for. */
    Object keyOf(JsonNode value);

    /** Passes each key in the segment, those of deleted documents too, at least once. */
    void forEachKey(LeafReaderContext segment, Consumer<Object> action) throws IOException;

    /** Passes the keys of those documents, or of all. A script is not run on deleted ones, where it might fail. */
    static void forEachKeyOf(Cursor values, @Nullable Bits docs, LeafReaderContext segment, Consumer<Object> action)
            throws IOException {
        for (int doc = 0; doc < segment.reader().maxDoc(); doc++) {
            if (docs != null && !docs.get(doc)) continue;
            for (int left = values.advance(doc); left > 0; left--) action.accept(values.nextKey());
        }
    }

    /** Reads one segment, in document order. */
    interface Cursor {
        /** Moves to a document and returns how many values it has. They come in order. */
        int advance(int doc) throws IOException;

        Object nextKey() throws IOException;
    }
}
