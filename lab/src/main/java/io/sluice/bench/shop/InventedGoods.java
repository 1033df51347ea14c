package io.sluice.bench.shop;

import io.sluice.bench.traffic.Seeds;
import io.sluice.bench.traffic.Zipf;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Goods in a made-up language. A title has its brand, words common to all, words of its department and its category, a name of
 * the thing, and sometimes a model code. Some words tend to follow others, so that there are phrases.
 */
public final class InventedGoods implements Goods {
    private static final int CATEGORIES = 4_000;
    private static final int CATEGORIES_OF_A_DEPARTMENT = 125;
    private static final int COMMON_WORDS = 30_000;
    private static final int SPECIAL_WORDS = 240_000;
    private static final int BRANDS = 60_000;
    /** Like "for" and "with", these are in many titles and few searches. */
    private static final int FILLERS = 6;

    private static final int EVERYDAY_WORDS = 300;
    private static final int NAMES_OF_A_CATEGORY = 8;
    private static final int WELL_KNOWN_WORDS = 30;

    private static final Zipf CATEGORY_SIZES = new Zipf(CATEGORIES, 4, 1.05);
    private static final Zipf COMMON = new Zipf(COMMON_WORDS, 5, 1.15);
    private static final Zipf OF_A_DEPARTMENT = new Zipf(4_000, 3, 1.1);
    private static final Zipf OF_A_CATEGORY = new Zipf(600, 2, 1.2);
    private static final Zipf NAMES = new Zipf(NAMES_OF_A_CATEGORY, 1, 1.5);
    private static final Zipf BRANDS_OF_A_CATEGORY = new Zipf(1_500, 2, 1.1);
    private static final Zipf BRANDS_OF_ALL = new Zipf(BRANDS, 10, 1.05);

    private static final List<String> ONSETS =
            List.of("b c d f g h j k l m n p r s t v w z s t c m p l r bl br ch cl cr dr fl fr gr pl pr sh sl sp st tr"
                    .split(" "));
    private static final List<String> VOWELS = List.of("a e i o u a e i o a e ea oo ai ou y".split(" "));
    private static final List<String> CODAS = List.of("n r s t l m d ck ng nt st x".split(" "));

    private final long seed;
    private final Lexicon lexicon;

    public InventedGoods(long seed) {
        this.seed = seed;
        SplittableRandom random = Seeds.random(seed, -1);
        Set<String> words = new LinkedHashSet<>();
        while (words.size() < COMMON_WORDS + SPECIAL_WORDS + BRANDS)
            words.add(invent(words.size() < 2_000 ? random.nextInt(1, 3) : 2 + random.nextInt(5) / 4, random));
        this.lexicon = new Lexicon(List.copyOf(words));
    }

    private static String invent(int syllables, RandomGenerator random) {
        StringBuilder word = new StringBuilder();
        for (int i = 1; i <= syllables; i++) {
            word.append(ONSETS.get(random.nextInt(ONSETS.size()))).append(VOWELS.get(random.nextInt(VOWELS.size())));
            if (random.nextInt(10) < (i == syllables ? 7 : 2)) word.append(CODAS.get(random.nextInt(CODAS.size())));
        }
        return word.toString();
    }

    @Override
    public Lexicon lexicon() {
        return lexicon;
    }

    @Override
    public int categories() {
        return CATEGORIES;
    }

    /** The multiplier is prime to their number, and spreads the large categories over the departments. */
    @Override
    public int anyCategory(RandomGenerator random) {
        return CATEGORY_SIZES.next(random) * 1_543 % CATEGORIES;
    }

    @Override
    public int departmentOf(int category) {
        return category / CATEGORIES_OF_A_DEPARTMENT;
    }

    @Override
    public String categoryName(int category) {
        return lexicon.spell(ofCategory(category, 0)) + "-" + category;
    }

    @Override
    public String brandName(int brand) {
        return lexicon.sentence(new int[] {wordOfBrand(brand)});
    }

    @Override
    public Pitch pitch(int category, RandomGenerator random) {
        int brand = brand(category, random);
        int[] title = new int[20];
        int length = 0;
        if (brand != NO_BRAND && random.nextInt(10) < 8) title[length++] = wordOfBrand(brand);
        length = describe(title, length, random.nextInt(1, 6), category, 0.4, random);
        title[length++] = ofCategory(category, NAMES.next(random));
        length = describe(title, length, random.nextInt(1, 5) + random.nextInt(5), category, 0.5, random);
        if (random.nextInt(5) == 0) title[length++] = lexicon.anyCode(random);
        int[] summary = new int[random.nextInt(5) < 2 ? 0 : random.nextInt(3, 11)];
        describe(summary, 0, summary.length, category, 0.7, random);
        if (summary.length > 0 && random.nextBoolean())
            summary[random.nextInt(summary.length)] = title[random.nextInt(length)];
        return new Pitch(brand, Arrays.copyOf(title, length), summary);
    }

    private int brand(int category, RandomGenerator random) {
        double unbranded = 0.1 + 0.1 * pick(1, category, 0, 6);
        if (random.nextDouble() < unbranded) return NO_BRAND;
        if (random.nextInt(5) == 0) return BRANDS_OF_ALL.next(random);
        int rank = BRANDS_OF_A_CATEGORY.next(random);
        return pick(2, rank % 2 == 0 ? category : -1 - departmentOf(category), rank, BRANDS);
    }

    /** Returns the new length. */
    private int describe(int[] text, int from, int count, int category, double common, RandomGenerator random) {
        for (int i = from; i < from + count; i++) {
            double choice = random.nextDouble();
            if (i > 0 && random.nextInt(5) == 0) text[i] = followerOf(text[i - 1]);
            else if (choice < common) text[i] = COMMON.next(random);
            else if (choice < common + (1 - common) / 3)
                text[i] = COMMON_WORDS + pick(3, departmentOf(category), OF_A_DEPARTMENT.next(random), SPECIAL_WORDS);
            else text[i] = ofCategory(category, OF_A_CATEGORY.next(random));
        }
        return from + count;
    }

    private int followerOf(int word) {
        return word < COMMON_WORDS
                ? pick(4, word, 0, Math.min(COMMON_WORDS, 2 * word + FILLERS))
                : COMMON_WORDS + pick(4, word, 0, SPECIAL_WORDS);
    }

    private int ofCategory(int category, int rank) {
        int word = pick(5, category, rank, SPECIAL_WORDS);
        // Like "case" or "set", a quarter of a category's words are everyday ones.
        return word % 4 == 0
                ? FILLERS + word / 4 % (EVERYDAY_WORDS * (1 + rank)) % (COMMON_WORDS / 2)
                : COMMON_WORDS + word;
    }

    private static int wordOfBrand(int brand) {
        return COMMON_WORDS + SPECIAL_WORDS + brand;
    }

    private int pick(int purpose, int owner, int rank, int choices) {
        return Math.floorMod(Seeds.derive(Seeds.derive(seed + purpose, owner), rank), choices);
    }

    @Override
    public double appeal(int word, int category) {
        if (word < FILLERS) return 0.05;
        for (int rank = 0; rank < WELL_KNOWN_WORDS; rank++) {
            if (word == ofCategory(category, rank)) return 12.0 / (1 + rank);
        }
        if (word < COMMON_WORDS) return 30.0 / (20 + word);
        return word < COMMON_WORDS + SPECIAL_WORDS ? 0.03 : 0.4;
    }

    @Override
    public String fingerprint() {
        return "invented";
    }
}
