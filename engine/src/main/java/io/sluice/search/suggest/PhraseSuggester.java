package io.sluice.search.suggest;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.AnalyzedWord;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.suggest.Suggestion.Proposal;
import io.sluice.search.suggest.WordGenerator.Candidate;
import io.sluice.search.syntax.Options;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import org.apache.lucene.analysis.shingle.ShingleFilter;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.jspecify.annotations.Nullable;

/** Proposes whole phrases. Each is judged by how like the typed words its own are, and by how often the shard has them together. */
final class PhraseSuggester implements Suggester {
    private static final int MAX_WORDS = 100;
    private static final int MAX_MARK_LENGTH = 1_000;
    private static final Comparator<Phrase> WORST_FIRST = Comparator.comparingDouble(Phrase::score)
            .thenComparing(
                    (one, other) -> Arrays.compare(other.words.toArray(), one.words.toArray(), Scalars::compare));

    private final List<WordGenerator> generators = new ArrayList<>();
    private final Smoothing smoothing;
    private final @Nullable Collation collation;
    private final String separator;

    /** What goes before and after corrected words, or nothing if they are not marked. */
    private final List<String> marks;

    /** How likely a word is meant as it is typed. */
    private final float trust;

    private final float confidence;
    private final float maxErrors;

    /** 0 for that of the analyzer's shingles. */
    private final int gramSize;

    private final int wordLimit;
    private final boolean onlyWords;

    private record Phrase(List<String> words, double score) {}

    PhraseSuggester(JsonOptions options) {
        for (JsonNode generator : options.list("direct_generator")) generators.add(WordGenerator.parse(generator));
        if (generators.isEmpty())
            generators.add(WordGenerator.parse(Json.object().put("field", options.requireText("field"))));
        smoothing = Smoothing.parse(options.get("smoothing"));
        JsonNode collate = options.get("collate");
        collation = collate == null ? null : Collation.parse(collate);
        separator = options.text("separator", " ");
        marks = marks(options.get("highlight"));
        if (separator.length() + String.join("", marks).length() > MAX_MARK_LENGTH)
            throw options.error("has a [separator] and tags of more than " + MAX_MARK_LENGTH + " characters");
        trust = (float) options.number("real_word_error_likelihood", 0.95);
        confidence = (float) options.number("confidence", 1);
        maxErrors = (float) options.number("max_errors", 0.5);
        if (trust <= 0 || maxErrors <= 0 || confidence < 0)
            throw options.error("needs real_word_error_likelihood > 0, max_errors > 0 and confidence >= 0");
        gramSize = options.get("gram_size") == null ? 0 : options.integer("gram_size", 1, 1, Integer.MAX_VALUE);
        wordLimit = options.integer("token_limit", 10, 1, MAX_WORDS);
        onlyWords = options.flag("force_unigrams", true);
    }

    private static List<String> marks(@Nullable JsonNode highlight) {
        if (highlight == null) return List.of();
        JsonOptions options = Options.of("highlight", highlight);
        List<String> marks = List.of(options.requireText("pre_tag"), options.requireText("post_tag"));
        options.finish();
        return marks;
    }

    @Override
    public Comparator<Proposal> order() {
        return Comparator.comparingDouble(Proposal::score).reversed().thenComparing(Proposal::text);
    }

    @Override
    public List<Suggestion> suggest(Basics basics, SuggestShard shard) throws IOException {
        List<AnalyzedWord> words = shard.words(basics.text(), basics.field(), basics.analyzer());
        var counts = new GramCounts(shard, basics.field(), separator);
        List<List<Candidate>> places = counts.total == 0 ? List.of() : places(words, counts, basics, shard);
        List<Proposal> options = new ArrayList<>();
        double cutoff = Double.MIN_VALUE;
        if (!places.isEmpty()) {
            int longest = words.stream()
                    .filter(PhraseSuggester::isShingle)
                    .mapToInt(AnalyzedWord::span)
                    .max()
                    .orElse(1);
            var walk = new Walk(places, counts, gramSize > 0 ? gramSize : longest, basics.shardSize());
            cutoff = walk.cutoff;
            for (Phrase phrase : walk.best()) {
                String text = String.join(separator, phrase.words());
                boolean finds = collation == null || collation.finds(text, shard);
                boolean shown = collation != null && collation.prune();
                if (finds || shown)
                    options.add(new Proposal(
                            text,
                            (float) phrase.score(),
                            0,
                            marks.isEmpty() ? null : marked(phrase.words(), places),
                            shown ? finds : null,
                            null));
            }
        }
        return List.of(new Suggestion(basics.text(), 0, basics.text().length(), cutoff, options));
    }

    private static boolean isShingle(AnalyzedWord word) {
        return word.type().equals(ShingleFilter.DEFAULT_TOKEN_TYPE);
    }

    /** For each place in the phrase the word that was typed, and then those that might replace it. */
    private List<List<Candidate>> places(List<AnalyzedWord> words, GramCounts counts, Basics basics, SuggestShard shard)
            throws IOException {
        List<List<Candidate>> places = new ArrayList<>();
        for (AnalyzedWord word : words) {
            if (onlyWords && isShingle(word)) continue;
            if (word.increment() > 0 || !word.type().equals(SynonymGraphFilter.TYPE_SYNONYM) || places.isEmpty())
                places.add(new ArrayList<>(List.of(new Candidate(word.text(), 1, 0))));
            else if (counts.of(word.text()) > 0)
                places.getLast()
                        .add(new Candidate(
                                word.text(),
                                trust,
                                trust * (counts.of(word.text()) + 1) / (double) (counts.total + 1)));
        }
        if (places.isEmpty() && !words.isEmpty())
            throw SluiceException.illegalArgument("At least one unigram is required but all tokens were ngrams");
        if (places.size() >= wordLimit) return List.of();
        long characters = basics.text().length()
                + (long) places.size()
                        * (separator.length() + String.join("", marks).length());
        RequestWork.claim(basics.shardSize() * (256 + 12 * characters));
        for (List<Candidate> place : places) {
            Map<String, Candidate> others = new HashMap<>();
            for (WordGenerator generator : generators) {
                RequestWork.claim(generator.speller().workingBytes(generator.size()));
                for (Candidate other : generator.candidates(place.getFirst().word(), trust, shard))
                    others.put(other.word(), other);
            }
            while (place.size() > 1) others.putIfAbsent(place.getLast().word(), place.removeLast());
            others.values().stream()
                    .sorted(Comparator.comparingDouble(Candidate::promise)
                            .reversed()
                            .thenComparing(Candidate::word, Scalars::compare))
                    .limit(basics.shardSize())
                    .forEachOrdered(place::add);
        }
        return places;
    }

    /** Corrected words that follow each other share their marks. */
    private String marked(List<String> words, List<List<Candidate>> places) {
        IntPredicate corrected = i -> i >= 0
                && i < words.size()
                && !words.get(i).equals(places.get(i).getFirst().word());
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < words.size(); i++) {
            if (i > 0) text.append(separator);
            if (corrected.test(i) && !corrected.test(i - 1)) text.append(marks.getFirst());
            text.append(words.get(i));
            if (corrected.test(i) && !corrected.test(i + 1)) text.append(marks.getLast());
        }
        return text.toString();
    }

    /** Tries every phrase with few enough corrections. */
    private final class Walk {
        private static final int STEPS_PER_CHECK = 1_024;

        private final List<List<Candidate>> places;
        private final GramCounts counts;
        private final int grams;
        private final int size;
        private final String[] path;
        private final PriorityQueue<Phrase> kept = new PriorityQueue<>(WORST_FIRST);
        private final double cutoff;
        private int steps;

        Walk(List<List<Candidate>> places, GramCounts counts, int grams, int size) throws IOException {
            this.places = places;
            this.counts = counts;
            this.grams = grams;
            this.size = size;
            this.path = new String[places.size()];
            double typed = 0;
            for (int i = 0; i < path.length; i++) typed += step(i, places.get(i).getFirst());
            this.cutoff = confidence > 0 ? Math.exp(typed) * confidence : Double.MIN_VALUE;
        }

        Collection<Phrase> best() throws IOException {
            from(0, Math.max(1, maxErrors >= 1 ? (int) maxErrors : Math.round(maxErrors * path.length)), 0);
            return kept;
        }

        private void from(int place, int errorsLeft, double sum) throws IOException {
            if (++steps % STEPS_PER_CHECK == 0) RequestWork.checkIn();
            if (place == path.length) {
                // OpenSearch's scores mix the two bases like this.
                double score = Math.exp(sum);
                if (!(score > cutoff)
                        || (kept.size() == size && score < kept.element().score())) return;
                kept.add(new Phrase(List.of(path), score));
                if (kept.size() > size) kept.remove();
                return;
            }
            List<Candidate> choices = places.get(place);
            for (int i = 0; i < (errorsLeft > 0 ? choices.size() : 1); i++)
                from(place + 1, i == 0 ? errorsLeft : errorsLeft - 1, sum + step(place, choices.get(i)));
        }

        /** Puts a word on the path, and returns the logarithm of how likely it is there. */
        private double step(int place, Candidate chosen) throws IOException {
            String word = chosen.word();
            path[place] = word;
            double likely = switch (Math.min(place + 1, grams)) {
                case 1 -> smoothing.alone(counts, word);
                case 2 -> smoothing.afterOne(counts, path[place - 1], word);
                default -> smoothing.afterTwo(counts, path[place - 2], path[place - 1], word);
            };
            return Math.log10((chosen.likeness() == 1 ? trust : chosen.likeness()) * likely);
        }
    }
}
