package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import java.util.Base64;
import java.util.List;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.index.IndexableField;

/** Base64 text that stays in the source. Only its presence can be searched, and only if it is stored or has doc values. */
final class MappedBinary extends MappedOpaque {
    private final boolean kept;

    MappedBinary(FieldSpec spec) {
        super(spec, "does not support searching");
        kept = spec.options().flag("doc_values", false) || stored();
    }

    @Override
    boolean showsExistence() {
        return true;
    }

    @Override
    public boolean mayHoldUnindexedValues() {
        return false;
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        if (!kept) return;
        if (token != JsonToken.VALUE_STRING) throw new IllegalArgumentException("the value is not Base64 text");
        int length = Base64.getDecoder().decode(text.replaceAll("\\s", "")).length;
        out.add(new SortedNumericDocValuesField(name(), length));
    }
}
