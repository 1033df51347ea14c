package io.sluice.mapping;

import com.fasterxml.jackson.core.JsonParser;
import io.sluice.error.SluiceException;
import io.sluice.index.document.Amendment.Edit;
import io.sluice.json.Json;
import io.sluice.json.JsonMembers;
import io.sluice.json.RawJson;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether two sources differ only in values that can be amended. Such a value is the one number, date or boolean of a
 * field with doc values, both before and after, and nothing else is made from it.
 */
public final class SourceEdits {
    /** Every copy keeps the text in memory. */
    private static final int MAX_VALUE_BYTES = 64;

    /** A longer update most likely has text in it, and would be parsed for nothing. */
    private static final int MAX_CHANGES_BYTES = 1024;

    /** Past this, edits take longer to apply to each hit than indexing the document again takes once. */
    private static final int MAX_EDITED_PLACE = 1_000;
    /** Each edit in the log has its field's whole path, which a source spells once for all the objects of a list. */
    private static final int MAX_PATH_BYTES_FOR_A_SOURCE_BYTE = 4;

    private final Schema schema;
    private final boolean compacts;
    private final List<Edit> edits = new ArrayList<>(4);

    /** The place of the nested object that is being compared. */
    private int child = Edit.OF_THE_ROOT;

    private SourceEdits(Schema schema, boolean compacts) {
        this.schema = schema;
        this.compacts = compacts;
    }

    /** Each source is given as its members, which are valid JSON. Null if they differ in any other way, bar order and white space. */
    public static @Nullable List<Edit> between(
            Map<String, RawJson> old, Map<String, RawJson> next, Schema schema, boolean compacts) {
        SourceEdits pass = new SourceEdits(schema, compacts);
        return pass.compare(schema.root(), old, next) && !pass.dwarfs(next) ? pass.edits : null;
    }

    /** False if no edit could change a valid source at that byte. It spares parsing two sources whose texts differ. */
    public static boolean mayChangeAt(byte[] old, int place, Schema schema) {
        if (old[0] != '{') return true;
        for (JsonMembers member = new JsonMembers(old, 0); member.next(); ) {
            if (place <= member.valueEnd())
                return !(schema.root().children().get(member.name()) instanceof MappedField field) || field.isNumeric();
        }
        return true;
    }

    private boolean dwarfs(Map<String, RawJson> source) {
        long pathBytes = 0;
        for (Edit edit : edits) pathBytes += edit.field().length();
        long sourceBytes = 0;
        for (Map.Entry<String, RawJson> member : source.entrySet())
            sourceBytes += member.getKey().length() + member.getValue().length();
        return pathBytes > MAX_PATH_BYTES_FOR_A_SOURCE_BYTE * sourceBytes;
    }

    /** Null unless a partial update, which is valid JSON, has some changes, and each gives a top-level field a value that can be amended. */
    public static @Nullable List<Edit> ofTopLevel(byte[] changes, Schema schema) {
        if (changes.length > MAX_CHANGES_BYTES) return null;
        SourceEdits pass = new SourceEdits(schema, true);
        try {
            for (Map.Entry<String, RawJson> change :
                    RawJson.ofValid(changes).members().entrySet()) {
                if (!(schema.root().children().get(change.getKey()) instanceof MappedField field
                        && pass.edit(field, change.getValue()))) return null;
            }
        } catch (SluiceException malformed) {
            return null;
        }
        return pass.edits.isEmpty() || !schema.root().enabled() ? null : pass.edits;
    }

    private boolean compare(MappedObject object, Map<String, RawJson> old, Map<String, RawJson> next) {
        if (!object.enabled() || old.size() != next.size()) return false;
        Set<String> dotted = startsOfDottedNames(old.keySet());
        for (Map.Entry<String, RawJson> member : next.entrySet()) {
            String name = member.getKey();
            RawJson was = old.get(name);
            RawJson is = member.getValue();
            if (was == null) return false;
            if (was.sameBytes(is)) continue;
            boolean amendable = switch (object.children().get(name)) {
                case MappedField field -> edit(field, is) && docValue(field, was) != null;
                // A dotted name beside the object could give one of its fields a second value.
                case MappedObject inner ->
                    !dotted.contains(name)
                            && (inner.nesting() == null ? compare(inner, was, is) : compareNested(inner, was, is));
                case null -> false;
            };
            if (!amendable) return false;
        }
        return true;
    }

    private static Set<String> startsOfDottedNames(Set<String> names) {
        Set<String> starts = new HashSet<>();
        for (String name : names) {
            int dot = name.indexOf('.');
            if (dot >= 0) starts.add(name.substring(0, dot));
        }
        return starts;
    }

    private boolean compare(MappedObject object, RawJson was, RawJson is) {
        return was.isObject() && is.isObject() && compare(object, was.members(), is.members());
    }

    /** Only at the first level, in a list of nothing but objects, is an object's place in the list its place among the documents. */
    private boolean compareNested(MappedObject object, RawJson was, RawJson is) {
        if (child != Edit.OF_THE_ROOT || !new MappedObject.Nesting(false, false).equals(object.nesting())) return false;
        if (was.isArray() != is.isArray()) return false;
        List<RawJson> old = was.isArray() ? was.elements() : List.of(was);
        List<RawJson> next = is.isArray() ? RawJson.ofValid(is.toBytes()).elements() : List.of(is);
        if (old.size() != next.size()) return false;
        for (child = 0; child < old.size(); child++) {
            RawJson before = old.get(child);
            RawJson after = next.get(child);
            if (!before.isObject()) return false;
            if (!before.sameBytes(after) && (child >= MAX_EDITED_PLACE || !compare(object, before, after)))
                return false;
        }
        child = Edit.OF_THE_ROOT;
        return true;
    }

    private boolean edit(MappedField field, RawJson is) {
        boolean alone = field.subfields().isEmpty() && field.copyTo().isEmpty() && !schema.isCopiedTo(field);
        if (!alone || !field.isNumeric() || field.docValues() == MappedField.DocValues.NONE) return false;
        Long value = docValue(field, is);
        if (value == null) return false;
        edits.add(new Edit(field.name(), value, is.toString(), compacts, child));
        return true;
    }

    /** Null unless it makes exactly one. Indexing then says what, if anything, is wrong with it. */
    private static @Nullable Long docValue(MappedField field, RawJson value) {
        if (value.length() > MAX_VALUE_BYTES || value.isObject() || value.isArray()) return null;
        List<IndexableField> made = new ArrayList<>(2);
        try (JsonParser json = Json.MAPPER.getFactory().createParser(value.toBytes())) {
            field.index(json.nextToken(), json.getText(), made);
        } catch (IOException | IllegalArgumentException | SluiceException _) {
            return null;
        }
        return made.isEmpty() ? null : made.getLast().numericValue().longValue();
    }
}
