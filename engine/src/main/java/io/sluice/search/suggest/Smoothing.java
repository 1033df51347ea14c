package io.sluice.search.suggest;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.JsonOptions;
import io.sluice.search.syntax.Options;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** How likely a word is after the one or two before it, though the shard may never have seen them together. */
sealed interface Smoothing {
    default double alone(GramCounts counts, String word) throws IOException {
        return (1 + counts.of(word)) / (double) (counts.total + counts.distinct);
    }

    double afterOne(GramCounts counts, String last, String word) throws IOException;

    double afterTwo(GramCounts counts, String first, String last, String word) throws IOException;

    static Smoothing parse(@Nullable JsonNode definition) {
        if (definition == null) return new Backoff(Backoff.USUAL_DISCOUNT);
        JsonOptions outer = Options.of("smoothing", definition);
        if (definition.size() != 1) throw outer.error("must name exactly one model");
        String model = definition.fieldNames().next();
        JsonOptions options = Options.of(model, outer.require(model));
        Smoothing smoothing = switch (model) {
            case "stupid_backoff" -> new Backoff(options.number("discount", Backoff.USUAL_DISCOUNT));
            case "laplace" -> new Laplace(options.number("alpha", 0.5));
            case "linear", "linear_interpolation" -> Linear.read(options);
            default -> throw outer.error("does not support [" + model + "]");
        };
        options.finish();
        return smoothing;
    }

    /** Falls back on a shorter shingle, at a discount. */
    record Backoff(double discount) implements Smoothing {
        /** A float, as in OpenSearch. The difference decides between phrases that are equally likely. */
        private static final double USUAL_DISCOUNT = 0.4f;

        private static final double NEARLY_NONE = 1e-11;

        @Override
        public double afterOne(GramCounts counts, String last, String word) throws IOException {
            double pairs = counts.of(last, word);
            return pairs == 0 ? discount * alone(counts, word) : pairs / (counts.of(last) + NEARLY_NONE);
        }

        @Override
        public double afterTwo(GramCounts counts, String first, String last, String word) throws IOException {
            double pairs = counts.of(last, word);
            if (pairs == 0) return discount * alone(counts, word);
            double triples = counts.of(first, last, word);
            return triples == 0 ? discount * afterOne(counts, last, word) : triples / (pairs + NEARLY_NONE);
        }
    }

    /** Adds a little to every count. */
    record Laplace(double alpha) implements Smoothing {
        @Override
        public double alone(GramCounts counts, String word) throws IOException {
            return share(counts, counts.of(word), (double) counts.total);
        }

        @Override
        public double afterOne(GramCounts counts, String last, String word) throws IOException {
            return share(counts, counts.of(last, word), counts.of(last));
        }

        @Override
        public double afterTwo(GramCounts counts, String first, String last, String word) throws IOException {
            return share(counts, counts.of(first, last, word), counts.of(last, word));
        }

        private double share(GramCounts counts, double part, double whole) {
            return (alpha + part) / (whole + alpha * (double) counts.distinct);
        }
    }

    /** A weighted mean over the lengths of shingle. */
    record Linear(double ofThree, double ofTwo, double ofOne) implements Smoothing {
        private static Linear read(JsonOptions options) {
            var linear = new Linear(
                    options.number("trigram_lambda", 0),
                    options.number("bigram_lambda", 0),
                    options.number("unigram_lambda", 0));
            if (Math.abs(linear.ofThree + linear.ofTwo + linear.ofOne - 1) > 0.001
                    || Math.min(linear.ofThree, Math.min(linear.ofTwo, linear.ofOne)) < 0)
                throw options.error("needs lambdas that are not negative and sum to 1");
            return linear;
        }

        @Override
        public double afterOne(GramCounts counts, String last, String word) throws IOException {
            return ofTwo * (counts.of(last, word) / (0.5 + counts.of(last))) + ofOne * alone(counts, word);
        }

        @Override
        public double afterTwo(GramCounts counts, String first, String last, String word) throws IOException {
            // OpenSearch looks these words up backwards.
            return ofThree * (counts.of(word, last, first) / (1 + counts.of(word, last)))
                    + afterOne(counts, last, word);
        }
    }
}
