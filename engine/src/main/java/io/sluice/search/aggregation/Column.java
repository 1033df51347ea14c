package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.function.Consumer;
import org.apache.lucene.index.LeafReaderContext;

/** A field's values in one shard, as bucket keys. */
sealed interface Column permits KeywordColumn, NumberColumn, NumberTextColumn {
    Cursor open(LeafReaderContext segment) throws IOException;

    /** The key that a value in a request stands for. */
    Object keyOf(JsonNode value);

    /** Passes each key in the segment, those of deleted documents too, at least once. */
    void forEachKey(LeafReaderContext segment, Consumer<Object> action) throws IOException;

    /** Reads one segment, in document order. */
    interface Cursor {
        /** Moves to a document and returns how many values it has. They come in order. */
        int advance(int doc) throws IOException;

        Object nextKey() throws IOException;
    }
}
