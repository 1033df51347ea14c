package io.sluice.mapping;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sluice.index.document.Families;
import io.sluice.json.RawJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/**
 * Where a nested document is in its root's source.
 *
 * @param root the root's document, in the segment
 * @param steps outermost first
 */
public record NestedPlace(int root, List<Step> steps) {
    /** An object, by its path from the object of the step before, and its place among those at that path. */
    public record Step(String field, int offset) {}

    /** Null for a root. */
    public static @Nullable NestedPlace of(LeafReader segment, int doc, Schema schema) throws IOException {
        Families families = Descent.familiesOf(segment);
        if (families == null || families.roots().get(doc)) return null;
        List<Step> steps = new ArrayList<>();
        int child = doc;
        for (String path = families.levelOf(doc, segment); !path.isEmpty(); ) {
            String outer = schema.levelOf(path);
            Descent descent = new Descent(families.at(outer, segment), families.at(path, segment));
            int parent = descent.parentFrom(child);
            int offset = descent.children().cardinality(descent.firstChildOf(parent), child);
            steps.addFirst(new Step(path.substring(outer.isEmpty() ? 0 : outer.length() + 1), offset));
            child = parent;
            path = outer;
        }
        return new NestedPlace(child, steps);
    }

    /** A source with nothing but this object, at its full path, which is how filters, fields and highlights name its values. */
    public byte[] alone(byte[] source) {
        if (source.length == 0) return source;
        RawJson object = RawJson.ofValid(source);
        for (Step step : steps) {
            List<RawJson> siblings = new ArrayList<>();
            collect(object, step.field(), siblings);
            object = siblings.get(step.offset());
        }
        for (String name : names().reversed()) object = RawJson.object(Map.of(name, object));
        return object.toBytes();
    }

    /** The object in what a filter has left of {@link #alone}. */
    public byte[] unwrapped(byte[] filtered) {
        RawJson object = RawJson.ofValid(filtered);
        for (String name : names()) object = object.members().getOrDefault(name, RawJson.of("{}"));
        return object.toBytes();
    }

    private List<String> names() {
        List<String> names = new ArrayList<>(2);
        for (Step step : steps) Collections.addAll(names, step.field().split("\\.", -1));
        return names;
    }

    /** Adds the objects at a path, in the order in which they were indexed. */
    private static void collect(RawJson value, String path, List<RawJson> found) {
        if (value.isArray()) {
            for (RawJson element : value.elements()) collect(element, path, found);
        } else if (value.isObject() && path.isEmpty()) {
            found.add(value);
        } else if (value.isObject()) {
            value.members().forEach((name, member) -> {
                if (path.equals(name)) collect(member, "", found);
                else if (path.startsWith(name + '.')) collect(member, path.substring(name.length() + 1), found);
            });
        }
    }

    public void writeTo(JsonGenerator json) throws IOException {
        for (Step step : steps) {
            json.writeObjectFieldStart("_nested");
            json.writeStringField("field", step.field());
            json.writeNumberField("offset", step.offset());
        }
        for (int i = 0; i < steps.size(); i++) json.writeEndObject();
    }
}
