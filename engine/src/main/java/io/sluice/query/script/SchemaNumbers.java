package io.sluice.query.script;

import io.sluice.error.SluiceException;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedGeoPoint;
import io.sluice.script.batch.DocNumbers;
import io.sluice.script.batch.Expression;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;

/** A script's {@code doc} in a batch, as {@link DocField} has it for one document. */
record SchemaNumbers(Schema schema) implements DocNumbers {
    @Override
    public Type typeOf(String name) {
        MappedField field = schema.field(name);
        if (field == null) return Type.UNMAPPED;
        try {
            return switch (DocField.kindOf(field)) {
                case WHOLE -> Type.WHOLE;
                case DECIMAL -> Type.DECIMAL;
                case FLAG -> Type.FLAG;
                case DATE -> Type.DATE;
                case PLACE -> ((MappedGeoPoint) field).isSortable() ? Type.PLACE : Type.OTHER;
                case TEXT -> field.docValues() == MappedField.DocValues.KEYWORD ? Type.KEYWORD : Type.OTHER;
                case UNSIGNED -> Type.OTHER;
            };
        } catch (SluiceException noDocValues) {
            // The script fails only if it gets that far.
            return Type.OTHER;
        }
    }

    private MappedField mapped(String name) {
        return Objects.requireNonNull(schema.field(name));
    }

    @Override
    public Expression count(String field) {
        return new DocInput.Count(mapped(field)).expression();
    }

    @Override
    public Expression first(String field) {
        return new DocInput.First(mapped(field)).expression();
    }

    @Override
    public Expression metresTo(String field, double latitude, double longitude) {
        return new DocInput.Metres((MappedGeoPoint) mapped(field), latitude, longitude).expression();
    }

    @Override
    public Expression among(String field, List<String> texts, boolean firstOnly) {
        // No keyword has half a surrogate pair, which would be encoded as another character.
        List<BytesRef> whole = texts.stream()
                .filter(UnicodeUtil::validUTF16String)
                .map(BytesRef::new)
                .toList();
        return new DocInput.Among(mapped(field), whole, firstOnly).expression();
    }
}
