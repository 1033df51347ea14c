package io.sluice.bench.shop;

import io.sluice.bench.shop.ProductFile.Product;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Grows real products into any number. A title starts as a real one, and at a shared word may go on as another of its category
 * does, so words keep their frequencies, their neighbours and their company.
 *
 * <p>A product with no category is filed under the last word of its title. If no product has a brand, the first word stands in for
 * two in three. A department is the first step of a category such as {@code Home / Beds}, or else a run of categories.
 */
final class RealGoods implements Goods {
    private static final int CATEGORIES_OF_A_DEPARTMENT = 125;
    private static final int LONGEST_SUMMARY = 10;

    @SuppressWarnings("ArrayRecordComponent")
    private record Place(int[] title, int position) {}

    /** @param places where each word is in its titles */
    private record Aisle(String name, int department, List<Pitch> products, Map<Integer, List<Place>> places) {}

    private final Lexicon lexicon;
    private final List<String> brands;
    private final List<Aisle> aisles = new ArrayList<>();
    private final int[] categoryOfProduct;
    private final int[] occurrences;
    private final String fingerprint;

    RealGoods(List<Product> products) {
        boolean branded = products.stream().anyMatch(product -> !product.brand().isEmpty());
        Map<String, Integer> words = new LinkedHashMap<>();
        Map<String, Integer> brandNumbers = new LinkedHashMap<>();
        SortedMap<String, List<Pitch>> byCategory = new TreeMap<>();
        for (int i = 0; i < products.size(); i++) {
            Product product = products.get(i);
            String brand =
                    branded || i % 3 == 0 ? product.brand() : product.title().getFirst();
            byCategory
                    .computeIfAbsent(
                            product.category().isEmpty() ? product.title().getLast() : product.category(),
                            _ -> new ArrayList<>())
                    .add(new Pitch(
                            brand.isEmpty() ? NO_BRAND : numberOf(brand, brandNumbers),
                            numbered(product.title(), words),
                            numbered(product.description(), words)));
        }
        lexicon = new Lexicon(List.copyOf(words.keySet()));
        brands = List.copyOf(brandNumbers.keySet());
        occurrences = new int[words.size()];
        Map<String, Integer> departments = new HashMap<>();
        byCategory.forEach((name, pitches) -> {
            String[] steps = name.split("[/>|]", 2);
            String department = steps.length > 1 ? steps[0] : "/" + aisles.size() / CATEGORIES_OF_A_DEPARTMENT;
            aisles.add(new Aisle(name, numberOf(department, departments), pitches, placesIn(pitches)));
        });
        categoryOfProduct = IntStream.range(0, aisles.size())
                .flatMap(category -> aisles.get(category).products.stream().mapToInt(_ -> category))
                .toArray();
        fingerprint = "real-" + HexFormat.of().toHexDigits(products.toString().hashCode());
    }

    private static int numberOf(String name, Map<String, Integer> numbers) {
        return numbers.computeIfAbsent(name, _ -> numbers.size());
    }

    private static int[] numbered(List<String> text, Map<String, Integer> words) {
        return text.stream().mapToInt(word -> numberOf(word, words)).toArray();
    }

    private Map<Integer, List<Place>> placesIn(List<Pitch> products) {
        Map<Integer, List<Place>> places = new HashMap<>();
        for (Pitch product : products) {
            int[] title = product.title();
            for (int i = 0; i < title.length; i++) {
                places.computeIfAbsent(title[i], _ -> new ArrayList<>()).add(new Place(title, i));
                occurrences[title[i]]++;
            }
        }
        return places;
    }

    @Override
    public Lexicon lexicon() {
        return lexicon;
    }

    @Override
    public int categories() {
        return aisles.size();
    }

    @Override
    public int anyCategory(RandomGenerator random) {
        return categoryOfProduct[random.nextInt(categoryOfProduct.length)];
    }

    @Override
    public int departmentOf(int category) {
        return aisles.get(category).department;
    }

    @Override
    public String categoryName(int category) {
        return aisles.get(category).name;
    }

    @Override
    public String brandName(int brand) {
        return brands.get(brand);
    }

    @Override
    public Pitch pitch(int category, RandomGenerator random) {
        Aisle aisle = aisles.get(category);
        Pitch product = aisle.products.get(random.nextInt(aisle.products.size()));
        int[] title = new int[ProductFile.MAX_WORDS + 1];
        int length = 0;
        Place at = new Place(product.title(), 0);
        while (at.position < at.title.length && length < ProductFile.MAX_WORDS) {
            int word = at.title[at.position];
            title[length++] = word;
            List<Place> others = aisle.places.getOrDefault(word, List.of(at));
            if (random.nextInt(3) == 0) at = others.get(random.nextInt(others.size()));
            at = new Place(at.title, at.position + 1);
        }
        if (random.nextInt(5) == 0) title[length++] = lexicon.anyCode(random);
        int[] description = product.summary();
        int words = random.nextInt(5) < 2 ? 0 : Math.min(description.length, random.nextInt(3, LONGEST_SUMMARY + 1));
        int start = random.nextInt(description.length - words + 1);
        return new Pitch(
                product.brand(), Arrays.copyOf(title, length), Arrays.copyOfRange(description, start, start + words));
    }

    /** Shoppers type what is common in the category and rare outside it. */
    @Override
    public double appeal(int word, int category) {
        Aisle aisle = aisles.get(category);
        double share = (double) aisle.places.getOrDefault(word, List.of()).size() / aisle.products.size();
        int everywhere = word < occurrences.length ? occurrences[word] : 1;
        double rarity = Math.log(1 + (double) categoryOfProduct.length / everywhere);
        return (0.01 + share) * rarity * rarity;
    }

    @Override
    public String fingerprint() {
        return fingerprint;
    }
}
