package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TreeTraversingParser;
import io.sluice.error.SluiceException;
import io.sluice.index.document.SourceVector;
import io.sluice.json.JsonOptions;
import io.sluice.vector.Space;
import io.sluice.vector.format.VectorFormat;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.KnnFloatVectorField;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;

/** One vector for each document or nested object. Every engine and method that a mapping may name gets the same structure. */
public final class MappedVector extends MappedOpaque {
    private enum Numbers {
        FLOAT,
        BYTE
    }

    private final int dimension;
    private final Space space;
    private final Numbers numbers;
    private final boolean ofLuceneEngine;
    private final FieldType luceneType;

    MappedVector(FieldSpec spec) {
        super(spec, "can be searched only with a [knn] query");
        JsonOptions options = spec.options();
        if (options.get("model_id") != null)
            throw options.error("does not support [model_id]. Give it a [dimension]: it needs no training");
        options.require("dimension");
        dimension = options.integer("dimension", 0, 1, VectorFormat.MAX_DIMENSION);
        numbers = options.choice("data_type", Numbers.FLOAT);
        space = spaceOf(options);
        options.text("mode");
        options.text("compression_level");
        JsonNode method = options.get("method");
        String engine = options.text("engine", "");
        ofLuceneEngine = (method == null ? engine : method.path("engine").asText(engine)).equalsIgnoreCase("lucene");
        options.flag("doc_values", true);
        if (!indexed || !subfields().isEmpty() || !copyTo().isEmpty() || options.get("null_value") != null)
            throw options.error("does not support [index], [fields], [copy_to] or [null_value]");
        luceneType = KnnFloatVectorField.createFieldType(dimension, space.similarity());
    }

    private static Space spaceOf(JsonOptions options) {
        String own = options.text("space_type");
        String ofMethod = spaceOfMethod(options);
        if (own != null && ofMethod != null && !own.equalsIgnoreCase(ofMethod))
            throw options.error("has one [space_type] of its own and another in its [method]");
        try {
            return Space.named(own != null ? own : Objects.requireNonNullElse(ofMethod, "l2"));
        } catch (IllegalArgumentException e) {
            throw options.error("is not valid: " + e.getMessage());
        }
    }

    private static @Nullable String spaceOfMethod(JsonOptions options) {
        JsonNode given = options.get("method");
        if (given == null) return null;
        options.changed().set("method", given);
        JsonOptions method = new JsonOptions(given, "[method]", problem -> options.error("is not valid: " + problem));
        method.text("name");
        method.text("engine");
        method.get("parameters");
        String space = method.text("space_type");
        method.finish();
        return space;
    }

    public int dimension() {
        return dimension;
    }

    public Space space() {
        return space;
    }

    /** Whether {@code max_distance} is the least inner product, as in OpenSearch's engine {@code lucene}, and not minus that. */
    public boolean takesProductForDistance() {
        return ofLuceneEngine && space == Space.INNERPRODUCT;
    }

    @Override
    boolean showsExistence() {
        return true;
    }

    @Override
    public boolean takesObjects() {
        return true;
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        throw notNumbers();
    }

    private static IllegalArgumentException notNumbers() {
        return new IllegalArgumentException("a vector must be an array of numbers");
    }

    /** Reads the array at which a source's parser stands, to its end even if it is refused. */
    public void index(JsonParser json, List<IndexableField> out) throws IOException {
        int start = (int) json.currentTokenLocation().getByteOffset();
        float[] vector = read(json);
        for (IndexableField earlier : out) {
            if (earlier.name().equals(name()))
                throw new IllegalArgumentException(
                        "a document may have only one vector in it. Use [nested] for several");
        }
        out.add(new SourceVector(name(), vector, luceneType, start));
    }

    /** What does not fit the field is a 400. */
    public float[] queryVector(JsonNode given) {
        try (JsonParser json = given.traverse()) {
            if (json.nextToken() != JsonToken.START_ARRAY) throw notNumbers();
            return read(json);
        } catch (IllegalArgumentException | IOException e) {
            throw SluiceException.illegalArgument("the query's vector does not fit " + this + ": " + e.getMessage());
        }
    }

    private float[] read(JsonParser json) throws IOException {
        float[] vector = new float[dimension];
        int count = 0;
        boolean onlyNumbers = true;
        for (JsonToken token = json.nextToken(); token != JsonToken.END_ARRAY; token = json.nextToken(), count++) {
            onlyNumbers &= token.isNumeric() || token == JsonToken.VALUE_STRING;
            if (onlyNumbers && count < dimension) vector[count] = numberAt(json);
            else json.skipChildren();
        }
        if (!onlyNumbers) throw notNumbers();
        if (count != dimension)
            throw new IllegalArgumentException(
                    "Vector dimension mismatch. Expected: " + dimension + ", Given: " + count);
        space.requireMeasurable(vector);
        for (int i = 0; numbers == Numbers.BYTE && i < dimension; i++) {
            if (vector[i] != (byte) vector[i])
                throw new IllegalArgumentException(
                        "its [data_type] takes whole numbers from -128 to 127, but one is " + vector[i]);
        }
        return vector;
    }

    private static float numberAt(JsonParser json) throws IOException {
        if (json instanceof TreeTraversingParser && json.currentToken().isNumeric()) return json.getFloatValue();
        try {
            return NumberInput.parseFloat(json.getTextCharacters(), json.getTextOffset(), json.getTextLength(), true);
        } catch (NumberFormatException _) {
            return Float.NaN;
        }
    }
}
