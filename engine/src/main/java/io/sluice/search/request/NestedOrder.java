package io.sluice.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.index.document.Families;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.Descent;
import io.sluice.search.syntax.Options;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which nested objects give a document its value for a sort.
 *
 * @param steps outermost first. The objects are those of the last, and lie in one that passes each filter before it
 * @param maxChildren how many of those that have a value are looked at
 */
public record NestedOrder(List<Step> steps, int maxChildren) {
    public record Step(String path, @Nullable JsonNode filter) {}

    /** Null if the sort key's options have none. */
    static @Nullable NestedOrder parse(JsonOptions key) {
        JsonNode definition = key.get("nested");
        String oldPath = key.text("nested_path");
        JsonNode oldFilter = key.get("nested_filter");
        if (definition != null && (oldPath != null || oldFilter != null))
            throw SluiceException.illegalArgument("Setting both nested_path/nested_filter and nested not allowed");
        if (definition == null)
            return oldPath == null ? null : new NestedOrder(List.of(new Step(oldPath, oldFilter)), Integer.MAX_VALUE);
        List<Step> steps = new ArrayList<>();
        int maxChildren = Integer.MAX_VALUE;
        while (definition != null) {
            JsonOptions options = Options.of("nested", definition);
            String path = options.requireText("path");
            if (!Descent.isInside(
                    path, steps.isEmpty() ? Families.ROOT : steps.getLast().path()))
                throw options.invalid("path", "must lie inside the path around it");
            if (steps.isEmpty()) maxChildren = options.integer("max_children", maxChildren, 0, Integer.MAX_VALUE);
            steps.add(new Step(path, options.get("filter")));
            definition = options.get("nested");
            options.finish();
        }
        return new NestedOrder(List.copyOf(steps), maxChildren);
    }
}
