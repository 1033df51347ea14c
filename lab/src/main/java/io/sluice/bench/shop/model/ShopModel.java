package io.sluice.bench.shop.model;

import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopFilter;
import io.sluice.bench.shop.ShopKeyword;
import io.sluice.bench.shop.ShopListing;
import io.sluice.bench.shop.TypedText;
import io.sluice.bench.shop.model.WordCounts.Prose;
import io.sluice.write.Routing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Checks many answers at once, after a run. It computes every listing twice, on all cores: first to count words, and then to
 * offer it to the searches that it may match. It keeps no listing, so a catalog's size costs only time.
 */
public record ShopModel(ShopCatalog catalog, int shards, WriteHistory history) {
    /** A word in a field, or a keyword's value. */
    private record Clue(Enum<?> field, int value) {}

    public List<Ruling> judge(List<SeenSearch> seen) {
        if (seen.isEmpty()) return List.of();
        List<Optional<TextModel>> texts = seen.parallelStream()
                .map(one -> Optional.ofNullable(one.search().text()).map(this::modelOf))
                .toList();
        WordCounts counts = count(texts.stream().flatMap(Optional::stream).flatMapToInt(TextModel::words));
        List<ExpectedAnswer> answers = IntStream.range(0, seen.size())
                .mapToObj(i -> new ExpectedAnswer(seen.get(i), texts.get(i).orElse(null), catalog, counts))
                .toList();
        answers.parallelStream().forEach(answer -> answer.readHits(history, this::shardOf));
        Map<Clue, List<ExpectedAnswer>> byClue = new HashMap<>();
        for (ExpectedAnswer answer : answers) {
            for (Clue clue : cluesOf(answer, counts))
                byClue.computeIfAbsent(clue, _ -> new ArrayList<>()).add(answer);
        }
        IntStream.range(0, history.end()).parallel().forEach(number -> offer(number, byClue));
        return answers.stream().map(ExpectedAnswer::ruling).toList();
    }

    private TextModel modelOf(TypedText text) {
        return new TextModel(text, catalog.goods().lexicon());
    }

    private int shardOf(int number) {
        return shards == 1 ? 0 : Routing.shardOf(shards, ShopCatalog.sellerKey(catalog.sellerOf(number)));
    }

    private WordCounts count(IntStream words) {
        Map<Integer, Integer> slots = new HashMap<>();
        words.forEach(word -> slots.putIfAbsent(word, slots.size()));
        return IntStream.range(0, history.end())
                .parallel()
                .collect(
                        () -> new WordCounts(slots, shards, history.doubled()),
                        (counts, number) -> counts.add(shardOf(number), history.erasOf(number)),
                        WordCounts::merge);
    }

    /** Every match has one of them. A search without words starts with its categories. */
    private static List<Clue> cluesOf(ExpectedAnswer answer, WordCounts counts) {
        TextModel text = answer.text;
        List<Clue> clues = new ArrayList<>();
        if (text == null) {
            ShopFilter.OneOf shelf = (ShopFilter.OneOf) answer.search.filters().getFirst();
            for (int value : shelf.values()) clues.add(new Clue(shelf.keyword(), value));
            return clues;
        }
        text.leadingWords(counts).forEach(word -> {
            clues.add(new Clue(Prose.TITLE, word));
            if (text.readsSummary()) clues.add(new Clue(Prose.SUMMARY, word));
        });
        return clues;
    }

    private void offer(int number, Map<Clue, List<ExpectedAnswer>> byClue) {
        List<WriteHistory.Era> eras = history.erasOf(number);
        Set<ExpectedAnswer> interested = new HashSet<>();
        for (WriteHistory.Era era : eras) {
            ShopListing listing = era.listing();
            if (listing == null) continue;
            for (Prose prose : Prose.values()) find(prose, prose.of(listing), byClue, interested);
            for (ShopKeyword shelf : List.of(ShopKeyword.CATEGORY, ShopKeyword.DEPARTMENT))
                find(shelf, shelf.of(listing), byClue, interested);
        }
        int shard = shardOf(number);
        for (ExpectedAnswer answer : interested) answer.offer(eras, shard);
    }

    private static void find(
            Enum<?> field, int[] values, Map<Clue, List<ExpectedAnswer>> byClue, Set<ExpectedAnswer> found) {
        for (int value : values) found.addAll(byClue.getOrDefault(new Clue(field, value), List.of()));
    }
}
