package io.sluice.search.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What a search body needs beyond {@link JsonOptions}. */
public final class Options {
    private Options() {}

    /** The owner is the object's name in errors. */
    public static JsonOptions of(String owner, JsonNode object) {
        return JsonOptions.ofSearch(object, "[" + owner + "]", SluiceException::parsing);
    }

    /** A string, number or boolean, or null if it is absent. */
    public static @Nullable JsonNode scalar(JsonOptions options, String name) {
        return options.text(name) == null ? null : options.get(name);
    }

    /** One of the choices, in lower case, or null if it is absent. */
    public static @Nullable String choice(JsonOptions options, String name, String... choices) {
        String text = options.text(name);
        if (text == null) return null;
        String lower = text.toLowerCase(Locale.ROOT);
        if (!List.of(choices).contains(lower)) throw options.invalid(name, "must be one of " + List.of(choices));
        return lower;
    }
}
