package io.sluice.bench.shop.model;

import io.sluice.bench.shop.Lexicon;
import io.sluice.bench.shop.ShopListing;
import io.sluice.bench.shop.TypedText;
import io.sluice.bench.shop.TypedText.Matching;
import io.sluice.bench.shop.model.FuzzyModel.Spelling;
import io.sluice.bench.shop.model.WordCounts.Prose;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Matches and scores a search's words by the definition of BM25. Any thread may call it. */
final class TextModel {
    private static final double K1 = 1.2;
    private static final double B = 0.75;
    private static final int MAX_EXPANSIONS = 50;

    /** A match. It is in doubt if it needs a spelling that its shard may have left out. */
    record Scored(Leeway score, boolean sure) {
        static final Scored WITHOUT_WORDS = new Scored(Leeway.ZERO, true);
    }

    private final TypedText text;
    /** For each typed word. */
    private final List<List<Spelling>> spellings;

    private final boolean sharesSpellings;

    TextModel(TypedText text, Lexicon lexicon) {
        this.text = text;
        this.spellings = text.words().stream()
                .map(word -> text.matching() == Matching.FUZZY
                        ? FuzzyModel.near(word, lexicon)
                        : FuzzyModel.exact(word, lexicon))
                .toList();
        this.sharesSpellings = words().distinct().count() < words().count();
    }

    IntStream words() {
        return spellings.stream().flatMap(List::stream).mapToInt(Spelling::word);
    }

    /** Every match has one of these words. */
    IntStream leadingWords(WordCounts counts) {
        if (text.matching() == Matching.ANY_WORD) return words();
        return spellings.stream().min(Comparator.comparingDouble(word -> postings(word, counts))).orElseThrow().stream()
                .mapToInt(Spelling::word);
    }

    /** Of all its words, in the fields that it searches. */
    long postings(WordCounts counts) {
        return spellings.stream().mapToLong(word -> postings(word, counts)).sum();
    }

    private long postings(List<Spelling> word, WordCounts counts) {
        double postings = 0;
        for (int shard = 0; shard < counts.shards(); shard++) {
            for (Spelling spelling : word) {
                postings +=
                        counts.textsWith(shard, Prose.TITLE, spelling.word()).least();
                if (readsSummary())
                    postings += counts.textsWith(shard, Prose.SUMMARY, spelling.word())
                            .least();
            }
        }
        return (long) postings;
    }

    boolean readsSummary() {
        return switch (text.matching()) {
            case TITLE, PHRASE, FUZZY -> false;
            case BEST_FIELD, ACROSS_FIELDS, ANY_WORD -> true;
        };
    }

    @Nullable
    Scored match(ShopListing listing, int shard, WordCounts counts) {
        Reading reading = new Reading(listing, shard, counts);
        Leeway score = switch (text.matching()) {
            case TITLE -> reading.inField(Prose.TITLE, 1);
            case BEST_FIELD, ANY_WORD ->
                better(reading.inField(Prose.TITLE, TypedText.TITLE_BOOST), reading.inField(Prose.SUMMARY, 1));
            case ACROSS_FIELDS -> reading.acrossFields();
            case PHRASE -> reading.phrase();
            case FUZZY -> reading.fuzzy();
        };
        if (score == null) return null;
        return new Scored(text.boosted() ? score.times(Math.log10(listing.sold() + 2.0)) : score, reading.sure);
    }

    private static @Nullable Leeway better(@Nullable Leeway a, @Nullable Leeway b) {
        return a == null ? b : b == null ? a : a.max(b);
    }

    /** Its methods give null where the listing does not match. */
    private final class Reading {
        final ShopListing listing;
        final int shard;
        final WordCounts counts;
        boolean sure = true;

        Reading(ShopListing listing, int shard, WordCounts counts) {
            this.listing = listing;
            this.shard = shard;
            this.counts = counts;
        }

        @Nullable
        Leeway inField(Prose prose, int boost) {
            Leeway sum = null;
            for (int i = 0; i < spellings.size(); i++) {
                int times = occurrences(prose, wordAt(i));
                if (times > 0) {
                    Leeway score = bm25(prose, times, counts.textsWith(shard, prose, wordAt(i)));
                    sum = sum == null ? score : sum.plus(score);
                } else if (text.matching() != Matching.ANY_WORD) return null;
            }
            return sum == null ? null : sum.times(boost);
        }

        /** A word counts as equally common in both fields, but for one listing more where it is the rarer. */
        @Nullable
        Leeway acrossFields() {
            Leeway sum = Leeway.ZERO;
            for (int i = 0; i < spellings.size(); i++) {
                Leeway best = null;
                for (Prose prose : Prose.values()) {
                    int times = occurrences(prose, wordAt(i));
                    if (times == 0) continue;
                    Leeway own = counts.textsWith(shard, prose, wordAt(i));
                    Leeway other = counts.textsWith(shard, Prose.values()[1 - prose.ordinal()], wordAt(i));
                    Leeway rarer = new Leeway(own.most() < other.least() ? 1 : 0, own.least() < other.most() ? 1 : 0);
                    Leeway blended = own.max(other).plus(rarer).min(counts.texts(shard, prose));
                    best = better(
                            best, bm25(prose, times, blended).times(prose == Prose.TITLE ? TypedText.TITLE_BOOST : 1));
                }
                if (best == null) return null;
                sum = sum.plus(best);
            }
            return sum;
        }

        @Nullable
        Leeway phrase() {
            int[] title = Prose.TITLE.of(listing);
            int times = 0;
            for (int start = 0; start + spellings.size() <= title.length; start++) {
                int same = 0;
                while (same < spellings.size() && title[start + same] == wordAt(same)) same++;
                if (same == spellings.size()) times++;
            }
            if (times == 0) return null;
            Leeway sum = Leeway.ZERO;
            for (int i = 0; i < spellings.size(); i++)
                sum = sum.plus(bm25(Prose.TITLE, times, counts.textsWith(shard, Prose.TITLE, wordAt(i))));
            return sum;
        }

        /** Engines differ in how they score a spelling that two typed words reach. */
        @Nullable
        Leeway fuzzy() {
            Leeway sum = Leeway.ZERO;
            for (List<Spelling> word : spellings) {
                Leeway score = anySpelling(word);
                if (score == null) return null;
                sum = sum.plus(score);
            }
            return sharesSpellings ? new Leeway(0, Float.MAX_VALUE) : sum;
        }

        /** A shard takes the first spellings that it has, and scores each as if it were the commonest of them. */
        private @Nullable Leeway anySpelling(List<Spelling> word) {
            Tally taken = new Tally();
            Leeway commonest = Leeway.ZERO;
            Leeway weight = null;
            boolean surely = false;
            for (Spelling spelling : word) {
                if (taken.leeway().least() >= MAX_EXPANSIONS) break;
                Leeway texts = counts.textsWith(shard, Prose.TITLE, spelling.word());
                if (texts.most() == 0) continue;
                boolean surelyTaken = taken.leeway().most() < MAX_EXPANSIONS;
                taken.add(texts.least() > 0);
                commonest = commonest.max(surelyTaken ? texts : texts.or(Leeway.ZERO));
                int times = occurrences(Prose.TITLE, spelling.word());
                if (times == 0) continue;
                Leeway part = saturation(Prose.TITLE, times).times(Math.max(0, spelling.likeness()));
                weight = (weight == null ? Leeway.ZERO : weight).plus(surelyTaken ? part : part.or(Leeway.ZERO));
                surely |= surelyTaken;
            }
            sure &= surely;
            return weight == null ? null : weigh(Prose.TITLE, weight, commonest);
        }

        private int wordAt(int position) {
            List<Spelling> word = spellings.get(position);
            return word.isEmpty() ? -1 : word.getFirst().word();
        }

        private int occurrences(Prose prose, int word) {
            int times = 0;
            for (int other : prose.of(listing)) times += other == word ? 1 : 0;
            return times;
        }

        private Leeway bm25(Prose prose, int times, Leeway textsWithWord) {
            return weigh(prose, saturation(prose, times), textsWithWord);
        }

        private Leeway weigh(Prose prose, Leeway saturation, Leeway textsWithWord) {
            Leeway texts = counts.texts(shard, prose);
            return new Leeway(
                    saturation.least() * Math.max(0, Math.log((texts.least() + 1) / (textsWithWord.most() + 0.5))),
                    saturation.most() * Math.log((texts.most() + 1) / (Math.max(1, textsWithWord.least()) + 0.5)));
        }

        private Leeway saturation(Prose prose, int times) {
            Leeway texts = counts.texts(shard, prose);
            Leeway total = counts.totalLength(shard, prose);
            int length = prose.of(listing).length;
            double shortestMean = Math.max(1, total.least() / texts.most());
            double longestMean = total.most() / Math.max(1, texts.least());
            return new Leeway(
                    times / (times + K1 * (1 - B + B * length / shortestMean)),
                    times / (times + K1 * (1 - B + B * length / longestMean)));
        }
    }
}
