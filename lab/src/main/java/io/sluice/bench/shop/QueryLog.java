package io.sluice.bench.shop;

import io.sluice.bench.traffic.Seeds;
import io.sluice.bench.traffic.Zipf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Millions of strings that shoppers type, each computed from its rank. A string has words of one listing's title, so words occur
 * together in searches as they do in the catalog. The popular ones are short.
 */
final class QueryLog {
    private static final Zipf POPULARITY = new Zipf(50_000_000, 10, 0.9);
    private static final int POPULAR = 20_000;
    private static final List<Integer> LENGTHS = List.of(1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 3, 4);
    private static final int SHORT_LENGTHS = 7;
    private static final int SHORTEST_MISSPELLED = 4;

    /** @param wanted a listing like the one that the shopper has in mind */
    record Wish(ShopListing wanted, List<String> words, TypedText.Matching matching) {}

    private final ShopCatalog catalog;
    private final Goods goods;

    QueryLog(ShopCatalog catalog) {
        this.catalog = catalog;
        this.goods = catalog.goods();
    }

    Wish next(RandomGenerator shopper) {
        int rank = POPULARITY.next(shopper);
        SplittableRandom random = Seeds.random(Seeds.derive(catalog.seed(), -3), rank);
        ShopListing wanted = catalog.listing(random.nextInt(catalog.size()), ListingVersion.LOADED);
        int[] title = wanted.pitch().title();
        int choice = random.nextInt(100);
        int count = LENGTHS.get(random.nextInt(rank < POPULAR ? SHORT_LENGTHS : LENGTHS.size()));
        if (choice < 5 && title.length > 1) {
            int length = Math.clamp(count, 2, Math.min(3, title.length));
            int start = random.nextInt(title.length - length + 1);
            List<String> phrase = spell(Arrays.copyOfRange(title, start, start + length));
            if (phrase.size() == length) return new Wish(wanted, phrase, TypedText.Matching.PHRASE);
        }
        int[] chosen = choose(title, count, wanted.category(), random);
        // Some ask for a thing that nobody sells.
        if (chosen.length > 1 && random.nextInt(10) == 0)
            chosen[0] = choose(goods.pitch(wanted.category(), random).title(), 1, wanted.category(), random)[0];
        List<String> words = spell(chosen);
        if (choice >= 5 && choice < 8) return new Wish(wanted, misspell(words, random), TypedText.Matching.FUZZY);
        if (choice >= 8 && choice < 10) words = misspell(words, random);
        TypedText.Matching matching = switch (random.nextInt(5)) {
            case 0, 1 -> TypedText.Matching.TITLE;
            case 2, 3 -> TypedText.Matching.BEST_FIELD;
            default -> TypedText.Matching.ACROSS_FIELDS;
        };
        return new Wish(wanted, words, matching);
    }

    /** What a shopper might type for some listing of that category. */
    List<String> wordsFor(int category, int count, RandomGenerator random) {
        return spell(choose(goods.pitch(category, random).title(), count, category, random));
    }

    /** Draws by appeal without replacement, as a race of exponential times, and keeps the title's order. */
    private int[] choose(int[] title, int count, int category, RandomGenerator random) {
        double[] times = Arrays.stream(title)
                .mapToDouble(word -> random.nextExponential() / goods.appeal(word, category))
                .toArray();
        double last = Arrays.stream(times).sorted().toArray()[Math.min(count, title.length) - 1];
        return IntStream.range(0, title.length)
                .filter(i -> times[i] <= last)
                .map(i -> title[i])
                .toArray();
    }

    private List<String> spell(int[] words) {
        return Arrays.stream(words).distinct().mapToObj(goods.lexicon()::spell).toList();
    }

    /** Drops, doubles, replaces or swaps a letter in one word. */
    static List<String> misspell(List<String> words, RandomGenerator random) {
        int which = random.nextInt(words.size());
        String word = words.get(which);
        if (word.length() < SHORTEST_MISSPELLED || !word.matches("[a-z]+")) return words;
        StringBuilder typo = new StringBuilder(word);
        int at = random.nextInt(1, word.length() - 1);
        switch (random.nextInt(4)) {
            case 0 -> typo.deleteCharAt(at);
            case 1 -> typo.insert(at, word.charAt(at));
            case 2 -> typo.setCharAt(at, (char) ('a' + random.nextInt(26)));
            default -> typo.deleteCharAt(at).insert(at + 1, word.charAt(at));
        }
        List<String> typed = new ArrayList<>(words);
        typed.set(which, typo.toString());
        return typed.stream().distinct().toList();
    }
}
