package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.format.Keys;
import java.io.IOException;
import java.util.function.Consumer;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** What a script gives, as keywords. */
record ScriptTextColumn(ScriptedValues script, @Nullable String missing) implements Column {
    @Override
    public Object keyOf(JsonNode value) {
        return value.asText();
    }

    @Override
    public Cursor open(LeafReaderContext segment) throws IOException {
        return script.new Keys(segment, missing);
    }

    @Override
    public void forEachKey(LeafReaderContext segment, Consumer<Object> action) throws IOException {
        Column.forEachKeyOf(open(segment), segment.reader().getLiveDocs(), segment, action);
    }
}
