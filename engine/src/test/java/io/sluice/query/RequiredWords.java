package io.sluice.query;

import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedText;
import io.sluice.query.RandomShop.Item;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;

/**
 * Judges which of a text's words a product has, with no query and no graph of synonyms. It knows the text's items and their rules, and
 * analyzes each word alone.
 */
final class RequiredWords {
    /** How like a word of the text a product's term must be. */
    enum Likeness {
        SAME,
        START,
        ONE_EDIT
    }

    private record Token(String term, int from, int to) {}

    private static final Map<String, List<String>> SECOND_LIST = Map.of(
            "new", List.of("new", "fresh"),
            "fresh", List.of("new", "fresh"),
            "wide", List.of("wide", "very broad"),
            "oak", List.of("teak"));

    private final RandomShop shop;
    private final Analyzer indexing;
    private final Analyzer unmoved;
    private final Analyzer alone;
    private final Analyzer beforeSynonyms;
    private final List<Item> required;
    private final Map<String, List<Token>> analyzed = new HashMap<>();
    private final Map<Item, List<String>> forms = new HashMap<>();
    private final Map<String, CharacterRunAutomaton> misspellings = new HashMap<>();

    RequiredWords(RandomShop shop) {
        this.shop = shop;
        List<String> unjoined = RandomShop.without(shop.searching, "pairs", "unique", "flatten_graph");
        MappedText field = title(shop.schema(shop.indexing, unjoined));
        indexing = field.analyzer();
        unmoved = title(shop.schema(RandomShop.without(shop.indexing, "same", "plain", "other"), List.of()))
                .analyzer();
        alone = title(shop.schema(RandomShop.without(unjoined, "same", "plain", "other"), List.of()))
                .analyzer();
        List<String> early =
                unjoined.stream().takeWhile(step -> !step.matches("same|plain")).toList();
        beforeSynonyms = title(shop.schema(RandomShop.without(early, "other"), List.of()))
                .analyzer();
        required = shop.items.stream()
                .filter(item -> !tokens(field.searchAnalyzer(false), item.own()).isEmpty())
                .filter(item -> formsOf(item).findAny().isPresent())
                .toList();
    }

    static MappedText title(Schema schema) {
        return (MappedText) Objects.requireNonNull(schema.field("title"));
    }

    boolean hasAny() {
        return !required.isEmpty();
    }

    /**
     * Whether a phrase may have found it only by closing a gap. Some form of the text loses a word, and the product spells out no form
     * of the text.
     */
    boolean mayLackAGap(List<String> values) {
        boolean losesAWord = shop.items.stream()
                .flatMap(item -> item.forms().stream())
                .flatMap(form -> Stream.of(form.split("[ -]", -1)))
                .anyMatch(word -> tokens(alone, word).isEmpty());
        String anyForm = shop.items.stream()
                .map(item -> (isLeftOut(item.own()) ? Stream.of(item.own()) : item.forms().stream())
                        .map(Pattern::quote)
                        .collect(Collectors.joining("|", "(", ")")))
                .collect(Collectors.joining(" ", "(.* )?", "( .*)?"));
        return losesAWord && values.stream().noneMatch(value -> value.matches(anyForm));
    }

    /**
     * Whether a phrase may have found it only because synonyms at indexing moved its words, which have no form of the text within the slop.
     *
     * @param last how like the phrase's last word a term must be
     */
    boolean mayBeJoined(List<String> values, int slop, Likeness last) {
        if (shop.indexing.stream().noneMatch(step -> step.matches("same|plain|other"))) return false;
        List<String> texts = List.of("");
        for (Item item : shop.items) {
            List<String> ways =
                    isLeftOut(item.own()) ? List.of(item.own()) : formsOf(item).toList();
            texts = texts.stream()
                    .flatMap(start -> Stream.concat(Stream.of(item.own()), ways.stream())
                            .distinct()
                            .map(form -> (start + " " + form).strip()))
                    .toList();
        }
        return texts.stream()
                .noneMatch(text -> values.stream().anyMatch(value -> says(parts(value), parts(text), slop, last)));
    }

    /** A word counts by its terms, such as its stem, and any word may fill the gap of a dropped one. */
    private boolean says(List<String> value, List<String> text, int slop, Likeness last) {
        List<String> gapped =
                text.stream().map(word -> survives(word) ? word : "").toList();
        return SloppyPhrases.has(value, text, slop)
                || (text.stream().anyMatch(this::survives)
                        && SloppyPhrases.has(value, gapped, slop, (at, word) -> {
                            Predicate<String> held = heldAmong(
                                    tokens(unmoved, word).stream()
                                            .map(Token::term)
                                            .collect(Collectors.toSet()),
                                    at == text.size() - 1 ? last : Likeness.SAME);
                            return has(text.get(at), held);
                        }));
    }

    private static List<String> parts(String text) {
        return List.of(text.split("[ -]", -1));
    }

    /** A lenient list leaves out an entry with a gap before or between its words, so such a text has no synonyms. */
    private boolean isLeftOut(String entry) {
        int reached = 0;
        for (Token token : tokens(beforeSynonyms, entry)) {
            if (token.from() > reached) return true;
            reached = Math.max(reached, token.to());
        }
        return false;
    }

    /** How many of the required items the product lacks in every form. */
    long lackedBy(List<String> values, Likeness enough) {
        Predicate<String> held = termsOf(values, enough);
        return required.stream()
                .filter(item -> formsOf(item).noneMatch(form -> hasAll(form, held)))
                .count();
    }

    /** Whether it has any term of any form. */
    boolean isTouchedBy(List<String> values, Likeness enough) {
        Predicate<String> held = termsOf(values, enough);
        return shop.items.stream()
                .flatMap(item -> required.contains(item) ? formsOf(item) : item.forms().stream())
                .flatMap(RequiredWords::words)
                .flatMap(this::bySecondList)
                .flatMap(RequiredWords::words)
                .anyMatch(word -> tokensOf(word).stream().map(Token::term).anyMatch(held));
    }

    private Predicate<String> termsOf(List<String> values, Likeness enough) {
        Set<String> terms = new HashSet<>();
        for (String value : values)
            tokens(indexing, value).forEach(token -> words(token.term()).forEach(terms::add));
        return heldAmong(terms, enough);
    }

    private Predicate<String> heldAmong(Set<String> terms, Likeness enough) {
        return switch (enough) {
            case SAME -> terms::contains;
            case START -> start -> terms.stream().anyMatch(term -> term.startsWith(start));
            case ONE_EDIT ->
                word -> terms.stream()
                        .anyMatch(
                                misspellings.computeIfAbsent(
                                        word,
                                        _ -> new CharacterRunAutomaton(
                                                new LevenshteinAutomata(word, true).toAutomaton(1)))::run);
        };
    }

    /** A synonym that has lost its first or last word is no form: [shirt] does not say [tee]. */
    private Stream<String> formsOf(Item item) {
        return forms
                .computeIfAbsent(
                        item,
                        _ -> item.forms().stream()
                                .filter(form -> {
                                    // A rule is read without the stop words that end an entry.
                                    List<String> words = words(form).toList().reversed().stream()
                                            .dropWhile(word ->
                                                    tokens(beforeSynonyms, word).isEmpty())
                                            .toList();
                                    return form.equals(item.own())
                                            ? words.stream().anyMatch(this::survives)
                                            : !words.isEmpty()
                                                    && survives(words.getFirst())
                                                    && survives(words.getLast());
                                })
                                .toList())
                .stream();
    }

    private boolean survives(String word) {
        return !tokensOf(word).isEmpty();
    }

    private boolean hasAll(String form, Predicate<String> held) {
        return words(form)
                .allMatch(word ->
                        bySecondList(word).anyMatch(other -> words(other).allMatch(each -> has(each, held))));
    }

    private Stream<String> bySecondList(String word) {
        return shop.searching.contains("other")
                ? SECOND_LIST.getOrDefault(word, List.of(word)).stream()
                : Stream.of(word);
    }

    /** By a path through its tokens. That may pass over a dropped part only if no token that is left has that part in it. */
    private boolean has(String word, Predicate<String> held) {
        List<Token> tokens = tokensOf(word);
        var covered = new BitSet();
        for (Token token : tokens) covered.set(token.from(), token.to());
        var reached = new BitSet();
        reached.set(0);
        for (int node = 0; node < covered.length(); node++) {
            if (!reached.get(node)) continue;
            if (!covered.get(node)) reached.set(node + 1);
            for (Token token : tokens) if (token.from() == node && held.test(token.term())) reached.set(token.to());
        }
        return reached.get(covered.length());
    }

    private List<Token> tokensOf(String word) {
        return analyzed.computeIfAbsent(word, _ -> tokens(alone, word));
    }

    private static Stream<String> words(String text) {
        return Stream.of(text.split(" ", -1));
    }

    private static List<Token> tokens(Analyzer analyzer, String text) {
        List<Token> tokens = new ArrayList<>();
        try (TokenStream stream = analyzer.tokenStream("title", text)) {
            var term = stream.addAttribute(CharTermAttribute.class);
            var increment = stream.addAttribute(PositionIncrementAttribute.class);
            var length = stream.addAttribute(PositionLengthAttribute.class);
            stream.reset();
            for (int node = -1; stream.incrementToken(); ) {
                node = Math.max(0, node + increment.getPositionIncrement());
                tokens.add(new Token(term.toString(), node, node + length.getPositionLength()));
            }
            stream.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return tokens;
    }
}
