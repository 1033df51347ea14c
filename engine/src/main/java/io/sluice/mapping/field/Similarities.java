package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.search.similarities.BooleanSimilarity;
import org.apache.lucene.search.similarities.PerFieldSimilarityWrapper;
import org.apache.lucene.search.similarities.Similarity;

/**
 * The ways to score a term that an index's fields may name. All read the same norms, so none bears on indexing. The search for best
 * hits relies on what they share: a score never falls with frequency or rises with length, and grows no faster than the mean length.
 */
public final class Similarities {
    static final String DEFAULT = "default";
    private static final Similarity USUAL = IndexSearcher.getDefaultSimilarity();

    private final Map<String, Similarity> byName =
            new HashMap<>(Map.of("BM25", USUAL, "boolean", new BooleanSimilarity()));

    Similarities(JsonNode definitions) {
        definitions.forEachEntry((name, definition) -> {
            var options =
                    new JsonOptions(definition, "[index.similarity." + name + "]", SluiceException::illegalArgument);
            if (byName.put(name, create(options)) != null)
                throw SluiceException.illegalArgument("Cannot redefine built-in Similarity [" + name + "]");
            options.finish();
        });
        byName.putIfAbsent(DEFAULT, USUAL);
    }

    private static Similarity create(JsonOptions options) {
        String type = options.text("type", "BM25");
        if (type.equals("boolean")) return new BooleanSimilarity();
        if (!type.equalsIgnoreCase("BM25")) throw options.invalid("type", "is supported only as [BM25] or [boolean]");
        options.onlyDefault("discount_overlaps", "true");
        try {
            return new BM25Similarity((float) options.number("k1", 1.2), (float) options.number("b", 0.75));
        } catch (IllegalArgumentException e) {
            throw options.error("has an " + e.getMessage());
        }
    }

    Similarity require(String name, String field) {
        Similarity known = byName.get(name);
        if (known == null)
            throw SluiceException.mapping("Unknown Similarity type [" + name + "] for field [" + field + "]");
        return known;
    }

    /** One for a searcher of all these fields. The default also scores those that can name none, such as booleans. */
    public Similarity of(Collection<MappedField> fields) {
        Similarity fallback = byName.getOrDefault(DEFAULT, USUAL);
        Map<String, Similarity> unusual = new HashMap<>();
        for (MappedField field : fields) {
            if (field instanceof MappedTerms terms && !terms.similarity.equals(fallback))
                unusual.put(field.name(), terms.similarity);
        }
        if (unusual.isEmpty()) return fallback;
        return new PerFieldSimilarityWrapper() {
            @Override
            public Similarity get(String field) {
                return unusual.getOrDefault(field, fallback);
            }
        };
    }
}
