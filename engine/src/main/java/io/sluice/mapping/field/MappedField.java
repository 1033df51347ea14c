package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * One field: how its values are indexed, and so how they are found. Immutable. Indexing and the query methods throw
 * {@link IllegalArgumentException} for a value that does not fit, and the caller decides what the client is told.
 */
public abstract non-sealed class MappedField implements Mapped {
    /** Lists a document's fields that have neither doc values nor norms to show that they exist. */
    public static final String FIELD_NAMES = "_field_names";

    /** The types that heed the index's {@code ignore_malformed}, though they have no such parameter. */
    private static final Set<String> LENIENT_BY_INDEX =
            Set.of("boolean", "keyword", "text", "match_only_text", "rank_feature");

    /** How values are kept for sorting and aggregating. */
    public enum DocValues {
        NONE,
        /** Sorted-set doc values of UTF-8 bytes. */
        KEYWORD,
        /** Sorted-numeric doc values that are the values themselves: whole numbers, dates and booleans. */
        LONG,
        /** Sorted-numeric doc values in the values' order, which {@link #decode} turns back into the values. */
        DOUBLE,
        /** The same, for whole numbers that only {@link #exact} gives in full. */
        UNSIGNED
    }

    final boolean indexed;
    private final boolean stored;
    private final boolean lenientByIndex;
    private final String name;
    private final String type;
    private final ObjectNode definition;
    private final List<MappedField> subfields;
    private final List<String> copyTo;
    private final @Nullable JsonNode nullValue;

    MappedField(FieldSpec spec) {
        JsonOptions options = spec.options();
        name = spec.name();
        type = spec.type();
        subfields = spec.subfields();
        lenientByIndex = spec.rules().ignoreMalformed() && LENIENT_BY_INDEX.contains(type);
        definition = options.changed();
        indexed = !type.equals("binary") && options.flag("index", true);
        copyTo = options.texts("copy_to");
        if (!copyTo.isEmpty()) copyTo.forEach(definition.putArray("copy_to")::add);
        nullValue = this instanceof MappedText || options.text("null_value") == null ? null : options.get("null_value");
        // Values are always read back from the source, so this only decides what stored_fields shows.
        stored = options.flag("store", false);
        JsonNode meta = options.get("meta");
        if (meta != null && !(meta.isObject() && meta.valueStream().allMatch(JsonNode::isTextual))) {
            throw options.invalid("meta", "must be an object of strings");
        }
        if (meta != null && !meta.isEmpty()) definition.set("meta", meta);
    }

    /** The full, dotted name, which is also the Lucene field's. */
    public final String name() {
        return name;
    }

    public final boolean stored() {
        return stored;
    }

    /** As in the mapping, such as {@code keyword}. */
    public final String type() {
        return type;
    }

    @Override
    public final ObjectNode definition() {
        return definition;
    }

    public abstract DocValues docValues();

    /** The kind of doc values, or a 400 that says why the field cannot be sorted or aggregated. */
    public final DocValues requireDocValues() {
        if (docValues() != DocValues.NONE) return docValues();
        throw SluiceException.illegalArgument(
                switch (this) {
                    case MappedText _ ->
                        "Text fields are not optimised for sorting and aggregations. Use a keyword field instead of ["
                                + name + "], or map it with [fielddata] in a new index";
                    case MappedOpaque _, MappedRange _ ->
                        "sorts, aggregations, score functions and [docvalue_fields] do not support " + this;
                    default ->
                        "Can't sort or aggregate on " + this + " because it has no doc values that could be used";
                });
    }

    public double decode(long docValue) {
        return (double) docValue;
    }

    /** A range's bound at the precision of this field's values, so that a value which was written like it is equal to it. */
    public double roundBound(double bound) {
        return bound;
    }

    /** For whole numbers: a {@link Long} if it fits one, and else a {@link java.math.BigInteger}. */
    public Number exact(long docValue) {
        return docValue;
    }

    /** For fields with numeric doc values. A null pattern or zone means the field's own. */
    public ValueFormat format(@Nullable String pattern, @Nullable String timeZone) {
        throw SluiceException.illegalArgument(this + " has no numeric values");
    }

    /** If not, only doc values can answer a query. */
    public final boolean indexed() {
        return indexed;
    }

    public final boolean searchable() {
        return indexed || docValues() != DocValues.NONE;
    }

    public abstract Query termQuery(String value, LongSupplier nowMillis);

    /** Matches any of the values, with a constant score. */
    public abstract Query termsQuery(List<String> values, LongSupplier nowMillis);

    public abstract Query rangeQuery(Bounds bounds, LongSupplier nowMillis);

    public Query existsQuery() {
        return showsExistence()
                ? new FieldExistsQuery(name)
                : new ConstantScoreQuery(new TermQuery(new Term(FIELD_NAMES, name)));
    }

    @Override
    public final String toString() {
        return "field [" + name + "] of type [" + type + "]";
    }

    /**
     * Adds the Lucene fields for one JSON value, which may be null. Subfields and copies are the caller's job.
     *
     * @return whether the value exists although it made no field. The caller then lists the field's name in {@link #FIELD_NAMES}
     */
    public final boolean index(JsonToken token, String text, List<IndexableField> out) {
        if (!isNull(token, text)) return indexAndList(token, text, out);
        return nullValue != null && indexAndList(nullValue.asToken(), nullValue.asText(), out);
    }

    private boolean indexAndList(JsonToken token, String text, List<IndexableField> out) {
        int before = out.size();
        indexValue(token, text, out);
        if (out.size() == before) return mayHoldUnindexedValues() && !isTooLong(text);
        if (!showsExistence()) out.add(listing(name));
        return false;
    }

    /** The Lucene field that says that a document has a value for the field of that name. */
    public static IndexableField listing(String name) {
        return new StringField(FIELD_NAMES, name, Field.Store.NO);
    }

    /** Whether a value can exist without making a Lucene field, as one that is only stored does. */
    public boolean mayHoldUnindexedValues() {
        return stored && !searchable();
    }

    /** Whether {@code ignore_above} leaves the value out. */
    public boolean isTooLong(String text) {
        return false;
    }

    /** The text that {@link #index} takes a source's value for, or null if it leaves the value out. */
    public @Nullable String indexedText(JsonNode value) {
        if (value.isObject() && !takesObjects()) return null;
        if (!isNull(value.asToken(), value.asText())) return isSkipped(value) ? null : value.asText();
        return nullValue == null ? null : nullValue.asText();
    }

    /** Whether {@code ignore_malformed} leaves out a value of an accepted document. */
    public final boolean isSkipped(JsonNode value) {
        if (!ignoresMalformed()) return false;
        try {
            indexValue(value.asToken(), value.isObject() ? value.toString() : value.asText(), new ArrayList<>());
            return false;
        } catch (IllegalArgumentException _) {
            return true;
        }
    }

    /** Whether it has a {@link #format}, with doc values or without. */
    public final boolean isNumeric() {
        return this instanceof MappedNumber || this instanceof MappedBoolean;
    }

    abstract void indexValue(JsonToken token, String text, List<IndexableField> out);

    boolean isNull(JsonToken token, String text) {
        return token == JsonToken.VALUE_NULL;
    }

    boolean showsExistence() {
        return docValues() != DocValues.NONE;
    }

    public boolean isDecimal() {
        return this instanceof MappedNumber number && number.kind() == DocValues.DOUBLE;
    }

    /** Whether an object is one value, which {@link #index} is given as its JSON text. */
    public boolean takesObjects() {
        return false;
    }

    /** Any value fits a keyword or a text, so those skip only objects, and only if they are {@link #lenientByIndex}. */
    public boolean ignoresMalformed() {
        return lenientByIndex && !(this instanceof MappedTerms);
    }

    public final boolean lenientByIndex() {
        return lenientByIndex;
    }

    public final List<MappedField> subfields() {
        return subfields;
    }

    public final List<String> copyTo() {
        return copyTo;
    }

    /** A {@link #termsQuery} for a type whose values cannot be put into one set. */
    final Query anyTermQuery(List<String> values, LongSupplier nowMillis) {
        var any = new BooleanQuery.Builder();
        for (String value : values) any.add(termQuery(value, nowMillis), BooleanClause.Occur.SHOULD);
        return new ConstantScoreQuery(any.build());
    }

    final void requireSearchable() {
        if (!searchable())
            throw new IllegalArgumentException("Cannot search on field [" + name + "] since it is not indexed");
    }
}
