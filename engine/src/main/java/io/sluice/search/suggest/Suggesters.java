package io.sluice.search.suggest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.search.syntax.Options;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code suggest} of a search body. Immutable. */
public final class Suggesters {
    private static final Suggesters NONE = new Suggesters(List.of());
    private static final int MAX_SUGGESTERS = 100;

    private record Named(String name, String type, Suggester.Basics basics, Suggester suggester) {}

    private final List<Named> members;

    private Suggesters(List<Named> members) {
        this.members = members;
    }

    public static Suggesters parse(@Nullable JsonNode definitions) {
        if (definitions == null) return NONE;
        JsonOptions options = Options.of("suggest", definitions);
        if (definitions.size() > MAX_SUGGESTERS) throw options.error("may have at most " + MAX_SUGGESTERS + " entries");
        String text = options.text("text");
        return new Suggesters(definitions
                .propertyStream()
                .filter(entry -> !entry.getKey().equals("text"))
                .map(entry -> named(entry.getKey(), Options.of(entry.getKey(), entry.getValue()), text))
                .sorted(Comparator.comparing(Named::name))
                .toList());
    }

    private static Named named(String name, JsonOptions outer, @Nullable String sharedText) {
        String own = outer.text(outer.get("prefix") != null ? "prefix" : "text");
        String text = own != null ? own : sharedText;
        String type = Stream.of("term", "phrase", TermVectors.NAME)
                .filter(kind -> outer.get(kind) != null)
                .findFirst()
                .orElse("completion");
        JsonNode body = outer.get(type);
        outer.finish();
        if (body == null) throw outer.error("needs a [term], [phrase] or [completion] suggester");
        if (text == null) throw SluiceException.illegalArgument("The required text option is missing");
        JsonOptions options = Options.of(type, body);
        var named = new Named(
                name,
                type,
                Suggester.Basics.parse(text, options),
                switch (type) {
                    case "term" -> new TermSuggester(new Speller(options));
                    case "phrase" -> new PhraseSuggester(options);
                    case TermVectors.NAME -> new TermVectors(options);
                    default ->
                        new CompletionSuggester(
                                options.flag("skip_duplicates", false), FuzzyPrefix.Rules.parse(options.get("fuzzy")));
                });
        options.finish();
        return named;
    }

    public boolean isEmpty() {
        return members.isEmpty();
    }

    /** Writes what one node's shards propose. */
    public void write(List<SuggestShard> shards, Encoder out) throws IOException {
        for (Named member : members) {
            List<List<Suggestion>> found = member.suggester().suggest(member.basics(), shards);
            out.optional(
                    found.isEmpty() ? null : Suggestion.merge(found, member.suggester()),
                    (merged, to) -> to.list(merged, Suggestion::writeTo));
        }
    }

    /** Reads that from the start of each node's part, and writes an answer's {@code suggest}, if the search has any. */
    public void render(
            List<Decoder> parts, boolean typedKeys, boolean totalAsInt, LongConsumer memory, JsonGenerator json)
            throws IOException {
        if (isEmpty()) return;
        json.writeObjectFieldStart("suggest");
        for (Named member : members) {
            List<List<Suggestion>> found = new ArrayList<>();
            for (Decoder part : parts) {
                List<Suggestion> ofNode = part.optional(in -> in.list(Suggestion::readFrom));
                if (ofNode == null) continue;
                memory.accept(ofNode.stream().mapToLong(Suggestion::memoryBytes).sum());
                found.add(ofNode);
            }
            json.writeArrayFieldStart(typedKeys ? member.type() + "#" + member.name() : member.name());
            for (Suggestion merged : Suggestion.merge(found, member.suggester()))
                merged.render(member.suggester().order(), member.basics().size(), totalAsInt, json);
            json.writeEndArray();
        }
        json.writeEndObject();
    }
}
