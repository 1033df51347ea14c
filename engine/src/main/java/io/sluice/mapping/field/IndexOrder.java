package io.sluice.mapping.field;

import io.sluice.error.SluiceException;
import io.sluice.index.document.MetadataFields;
import io.sluice.json.JsonOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * The settings {@code index.sort.*}, which say what documents should lie together in a segment. Each document gets a key, whose bytes
 * compare as the settings ask, and segments are sorted by that. A change in place leaves the key as it was, so no answer may rest on it.
 */
public record IndexOrder(List<Level> levels) {
    /** Keywords that agree for so long lie together anyway. */
    private static final int MOST_KEY_BYTES = 512;

    private static final byte MISSING_FIRST = 0;
    private static final byte PRESENT = 1;
    private static final byte MISSING_LAST = 2;

    /** One field of the order. Of several values its greatest counts, or else its least. */
    public record Level(String field, boolean descending, boolean byGreatest, boolean missingFirst) {}

    static IndexOrder of(JsonOptions sort) {
        List<String> fields = sort.words("field");
        List<String> orders = oneForEach(fields, sort, "order");
        List<String> modes = oneForEach(fields, sort, "mode");
        List<String> missing = oneForEach(fields, sort, "missing");
        List<Level> levels = new ArrayList<>();
        for (int i = 0; i < fields.size(); i++) {
            boolean descending = isSecond(orders.get(i), "asc", "desc", "sort order");
            boolean byGreatest =
                    modes.get(i).isEmpty() ? descending : isSecond(modes.get(i), "min", "max", "index sort mode");
            levels.add(new Level(
                    fields.get(i),
                    descending,
                    byGreatest,
                    isSecond(missing.get(i), "_last", "_first", "missing value")));
        }
        return new IndexOrder(List.copyOf(levels));
    }

    /** Empty texts if it is not set. */
    private static List<String> oneForEach(List<String> fields, JsonOptions sort, String name) {
        if (sort.get(name) == null) return Collections.nCopies(fields.size(), "");
        List<String> values = sort.words(name);
        if (values.size() == fields.size()) return values;
        throw SluiceException.illegalArgument(
                "index.sort.field:" + fields + " index.sort." + name + ":" + values + ", size mismatch");
    }

    private static boolean isSecond(String value, String first, String second, String what) {
        String given = value.toLowerCase(Locale.ROOT);
        if (given.isEmpty() || given.equals(first) || given.equals(second)) return given.equals(second);
        throw SluiceException.illegalArgument(
                "Illegal " + what + ":[" + value + "], must be one of [" + first + ", " + second + "]");
    }

    /** Throws a 400 unless the mapping has each field, with values to sort by. */
    public void requireFieldsOf(Function<String, @Nullable MappedField> mapping) {
        for (Level level : levels) {
            MappedField field = mapping.apply(level.field);
            if (field == null) throw SluiceException.illegalArgument("unknown index sort field:[" + level.field + "]");
            if (field.docValues() == MappedField.DocValues.NONE)
                throw SluiceException.illegalArgument("docvalues not found for index sort field:[" + level.field + "]");
        }
    }

    /** Adds the key to a document's fields, if the index has an order. */
    public void addKeyTo(List<IndexableField> fields) {
        if (levels.isEmpty()) return;
        BytesRefBuilder key = new BytesRefBuilder();
        for (Level level : levels) append(level, valueOf(level, fields), key);
        key.setLength(Math.min(key.length(), MOST_KEY_BYTES));
        fields.add(new SortedDocValuesField(MetadataFields.ORDER_KEY, key.get()));
    }

    private static @Nullable BytesRef valueOf(Level level, List<IndexableField> fields) {
        BytesRef chosen = null;
        for (IndexableField field : fields) {
            DocValuesType type = field.fieldType().docValuesType();
            if (type == DocValuesType.NONE || !field.name().equals(level.field)) continue;
            BytesRef value = type == DocValuesType.SORTED_SET
                    ? field.binaryValue()
                    : bytesOf(field.numericValue().longValue());
            if (chosen == null || (value.compareTo(chosen) > 0) == level.byGreatest) chosen = value;
        }
        return chosen;
    }

    private static BytesRef bytesOf(long docValue) {
        byte[] bytes = new byte[Long.BYTES];
        NumericUtils.longToSortableBytes(docValue, bytes, 0);
        return new BytesRef(bytes);
    }

    /** Two zeros end a value, and a zero within it is followed by a one. So a value comes before those that it is the start of. */
    private static void append(Level level, @Nullable BytesRef value, BytesRefBuilder key) {
        if (value == null) {
            key.append(level.missingFirst ? MISSING_FIRST : MISSING_LAST);
            return;
        }
        key.append(PRESENT);
        int flip = level.descending ? -1 : 0;
        for (int i = 0; i < Math.min(value.length, MOST_KEY_BYTES); i++) {
            byte next = value.bytes[value.offset + i];
            key.append((byte) (next ^ flip));
            if (next == 0) key.append((byte) (1 ^ flip));
        }
        key.append((byte) flip);
        key.append((byte) flip);
    }
}
