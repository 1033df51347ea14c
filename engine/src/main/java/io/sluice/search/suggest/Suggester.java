package io.sluice.search.suggest;

import io.sluice.json.JsonOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One parsed suggester. It is immutable and knows no mapping. */
interface Suggester {
    int MAX_SIZE = 1_000;
    int MAX_TEXT_LENGTH = 32_000;

    /** The options that every kind has. */
    record Basics(String text, String field, @Nullable String analyzer, int size, int shardSize) {
        static Basics parse(String text, JsonOptions options) {
            if (text.length() > MAX_TEXT_LENGTH)
                throw options.error("has a text of more than " + MAX_TEXT_LENGTH + " characters");
            int size = options.integer("size", 5, 1, MAX_SIZE);
            return new Basics(
                    text,
                    options.requireText("field"),
                    options.text("analyzer"),
                    size,
                    options.integer("shard_size", Math.max(size, 5), 1, MAX_SIZE));
        }
    }

    List<Suggestion> suggest(Basics basics, SuggestShard shard) throws IOException;

    /** What each of one node's shards proposes. Options that cannot be shown may be left out. */
    default List<List<Suggestion>> suggest(Basics basics, List<SuggestShard> shards) throws IOException {
        List<List<Suggestion>> found = new ArrayList<>();
        for (SuggestShard shard : shards) found.add(suggest(basics, shard));
        return found;
    }

    /** Equal for the options of several shards that are shown as one. */
    default Object identityOf(Suggestion.Proposal option) {
        return option.text();
    }

    /** The best first. */
    Comparator<Suggestion.Proposal> order();
}
