package io.sluice.query;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedText;
import io.sluice.query.clause.FurtherReading;
import io.sluice.query.clause.Queries;
import io.sluice.query.text.UntangledPhraseQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.QueryBuilder;
import org.apache.lucene.util.graph.GraphTokenStreamFiniteStrings;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What must hold for any rules and texts, under each chain of filters. */
class RandomSynonymsTest {
    private static final int SEEDS = Integer.getInteger("synonyms.seeds", 40);

    /** No two rules share a word, so a text has one way to be split into entries. Each list ends with its stop word. */
    private static final List<List<String>> VOCABULARIES = List.of(
            List.of("new", "york", "city", "y"), List.of("flat", "wide", "screen", "f"), List.of("tee", "shirt", "t"));

    private static final List<String> OTHER_WORDS = List.of("oak", "red", "maps", "a", "lamp-post");

    /** It neither starts nor ends with a stop word. */
    private static final String WHOLE = "\\w\\w(.*\\w\\w|\\w*)";

    /** It has a stop word between two others. */
    private static final String GAPPED = ".*\\w\\w (\\w )+\\w\\w.*";

    private static final List<String> PHRASES = List.of(
            "{'match_phrase': {'title': '%s'}}",
            "{'match_phrase': {'title': {'query': '%s', 'slop': 1}}}", "{'match_phrase_prefix': {'title': '%s'}}");

    private static final String ALL_AS_PHRASES = "{'match': {'title': {'query': '%s', 'operator': 'and'}}}";
    private static final String PHRASE = "{'match_phrase': {'title': {'query': '%s', 'analyzer': '%s'}}}";
    private static final String PREFIX = "{'match_phrase_prefix': {'title': {'query': '%s', 'analyzer': '%s'}}}";
    private static final String SLOPPY = "{'match_phrase': {'title': {'query': '%s', 'analyzer': '%s', 'slop': 2}}}";
    private static final String ALL_WORDS = """
            {'match': {'title': {'query': '%s', 'analyzer': '%s', 'operator': 'and',
              'auto_generate_synonyms_phrase_query': false}}}""";

    @ParameterizedTest
    @ValueSource(
            strings = {"lowercase", "stop", "long", "edges", "stop edges", "stop keyword_repeat kstem remove_duplicates"
            })
    void aTextFindsWhatItsReadingsAndLuceneFind(String filters) throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            var draw = new Draw(seed);
            List<Part> parts = draw.parts(1 + draw.random.nextInt(4));
            List<String> readings = readings(parts, !filters.equals("lowercase"));
            List<String> cut = readings(parts, (form, part) -> hasAWord(form) || isWhole(form, part));
            MemoryIndex index = draw.index(
                    filters,
                    "same " + filters,
                    readings.stream().flatMap(text -> Stream.of(text, draw.garbled(text), draw.garbled(text))));
            for (String query : List.of(PHRASE, PREFIX, SLOPPY, ALL_WORDS)) {
                // Lucene lets no two forms of repeated words share a position, unless it is given each form by itself.
                boolean exact = !query.equals(SLOPPY) || !filters.matches(".*(edges|kstem).*");
                Set<String> expected = hitsOfAny(index, query, readings);
                var lucene = new LuceneReading(draw.searching("same " + filters), false, "title");
                try {
                    Set<String> ofLucene = new HashSet<>(hits(
                            index,
                            query.equals(ALL_WORDS)
                                    ? lucene.words(text(parts), Occur.MUST)
                                    : query.equals(PREFIX)
                                            ? lucene.phrasePrefix(text(parts))
                                            : lucene.phrase(text(parts), query.equals(SLOPPY) ? 2 : 0)));
                    // Lucene's hit counts only if it has room for the stop words of some form.
                    if (!query.equals(ALL_WORDS)
                            && !filters.equals("lowercase")
                            && cut.stream().anyMatch(form -> form.matches(GAPPED)))
                        ofLucene.retainAll(hitsOfAny(index, query, cut));
                    expected.addAll(ofLucene);
                } catch (IndexSearcher.TooManyClauses _) {
                    exact = false;
                }
                String asked = query.formatted(text(parts), "default_search");
                var found = assertThat(index.search(json(asked)).keySet()).as("%s with %s", asked, draw.rules);
                if (exact) found.containsExactlyInAnyOrderElementsOf(expected);
                else if (!expected.isEmpty()) found.containsAll(expected);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            stop                    ; same stop
            edges                   ; same edges
            stop                    ; stop same
            split                   ; split same stop
            split                   ; same split
            lowercase               ; plain
            lowercase               ; same flatten_graph
            same                    ; same
            same stop               ; same stop
            stop same               ; stop same
            same flatten_graph      ; same
            same stop flatten_graph ; same stop
            same flatten_graph      ; same flatten_graph
            same flatten_graph      ; lowercase
            same edges              ; same edges
            same other              ; same other
            lowercase               ; same other
            split same              ; split same
            same unique             ; same unique
            same shingle            ; same shingle
            plain                   ; plain
            """)
    void aTextFindsItself(String indexing, String searching) throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            var draw = new Draw(seed);
            List<Part> parts = draw.parts(1 + draw.random.nextInt(searching.contains("shingle") ? 3 : 8));
            // A stop word that has a synonym asks for it.
            if (searching.matches(".*same (stop|edges)"))
                parts.replaceAll(part -> part.forms().size() > 1 && !hasAWord(part.own()) ? draw.otherWord() : part);
            String text = (seed % 2 == 0 ? "shop " : "") + text(parts);
            if (!hasAWord(text)) continue;
            MemoryIndex index = draw.index(indexing, searching, Stream.of(text, "shop"));
            for (String query : List.of(
                    "{'match_phrase': {'title': '%s'}}",
                    "{'match_phrase': {'title': {'query': '%s', 'slop': 1}}}",
                    "{'match_phrase_prefix': {'title': '%s'}}",
                    "{'match': {'title': '%s'}}",
                    "{'match': {'title': {'query': '%s', 'operator': 'and'}}}",
                    "{'match': {'title': {'query': '%s', 'minimum_should_match': '100%%'}}}")) {
                String asked = query.formatted(text);
                assertThat(index.search(json(asked)))
                        .as("%s with %s, indexed by [%s] and read by [%s]", asked, draw.rules, indexing, searching)
                        .containsKey("d0");
            }
        }
    }

    /** Chains that tangle synonyms of several words, for indexing and for searching. */
    static Stream<Arguments> tangles() {
        return Stream.of(
                        "same ; same",
                        "same ; lowercase",
                        "same flatten_graph ; same",
                        "same flatten_graph ; same flatten_graph",
                        "same flatten_graph ; lowercase",
                        "same stop flatten_graph ; same stop",
                        "same stop ; same stop",
                        "same kstem ; same kstem",
                        "same edges ; lowercase",
                        "same other ; same other",
                        "same unique ; same unique",
                        "same shingle ; same shingle",
                        "same split ; same split",
                        "split same ; split same",
                        "plain ; plain",
                        "plain ; lowercase",
                        "plain stop ; plain stop",
                        "plain shingle ; plain shingle",
                        "plain word_delimiter ; plain word_delimiter",
                        "lowercase ; plain",
                        "lowercase ; same flatten_graph",
                        "lowercase ; same unique",
                        "stop ; plain stop",
                        "shingle ; same shingle",
                        "word_delimiter ; same word_delimiter",
                        "split ; same split")
                .map(pair -> Arguments.of((Object[]) pair.split(" ; ", -1)));
    }

    @ParameterizedTest
    @MethodSource("tangles")
    void aPhraseFindsEachFormOfItselfAndAnyTextThatItIsPartOf(String indexing, String searching) throws IOException {
        boolean drops = (indexing + searching).matches(".*(stop|edges).*");
        for (int seed = 0; seed < SEEDS / 4; seed++) {
            var draw = new Draw(seed);
            // A stop word that has a synonym asks for it.
            if (drops && !draw.rules.stream().flatMap(List::stream).allMatch(RandomSynonymsTest::hasAWord)) continue;
            List<Part> parts = draw.parts(1 + draw.random.nextInt(3));
            String text = text(parts);
            boolean indexDrops = indexing.contains("edges") || (drops && !isWhole(parts));
            List<String> forms = indexDrops ? List.of() : readings(parts, drops);
            MemoryIndex index = draw.index(
                    indexing,
                    searching,
                    Stream.concat(Stream.of(text), forms.stream()).map(form -> "shop " + form));
            String context = "with %s in [%s]".formatted(draw.rules, text);
            if (!forms.isEmpty()) {
                for (String query : Stream.concat(PHRASES.stream(), Stream.of(ALL_AS_PHRASES))
                        .toList())
                    assertThat(index.search(json(query.formatted(text))))
                            .as("%s %s", query, context)
                            .hasSize(1 + forms.size());
            }
            List<String> words = List.of(("shop " + text).split(" ", -1));
            for (int tries = 0; tries < 4; tries++) {
                int from = draw.random.nextInt(words.size() - 1);
                String part = String.join(" ", words.subList(from, draw.random.nextInt(from + 2, words.size() + 1)));
                if (!hasAWord(part) || (indexing.contains("edges") && part.matches(".*(\\b\\w\\b|\\S{5}).*"))) continue;
                for (String query : PHRASES)
                    assertThat(index.search(json(query.formatted(part))))
                            .as("%s %s", query.formatted(part), context)
                            .containsKey("d0");
            }
        }
    }

    @ParameterizedTest
    @MethodSource("tangles")
    void whatUntanglingAddsHasThePhraseAndChangesNoScore(String indexing, String searching) throws IOException {
        for (int seed = 0; seed < SEEDS / 4; seed++) {
            var draw = new Draw(seed);
            List<Part> parts = draw.parts(1 + draw.random.nextInt(2));
            List<String> titles = readings(parts, false).stream()
                    .flatMap(form -> Stream.of(form, draw.garbled(form), draw.garbled(form), draw.garbled(form)))
                    .toList();
            MemoryIndex index = draw.index(indexing, searching, titles.stream());
            Query phrase = index.compile(json(PHRASES.getFirst().formatted(text(parts))));
            List<Query> readings =
                    phrase instanceof DisjunctionMaxQuery any ? List.copyOf(any.getDisjuncts()) : List.of();
            for (Query untangled : readings) {
                if (!(untangled instanceof FurtherReading further && further.query() instanceof UntangledPhraseQuery))
                    continue;
                Map<String, Float> added = index.search(untangled);
                Map<String, Float> others = new HashMap<>(index.search(phrase));
                others.keySet().removeAll(added.keySet());
                assertThat(others)
                        .isEqualTo(index.search(Queries.best(
                                readings.stream()
                                        .filter(reading -> !reading.equals(untangled))
                                        .toList(),
                                0)));
                // These filters give words further forms, of which the judge knows nothing.
                if (indexing.matches(".*(other|kstem).*")) continue;
                for (String id : added.keySet()) {
                    String title = titles.get(Integer.parseInt(id.substring(1)));
                    assertThat(draw.says(title, text(parts), indexing, searching))
                            .as("[%s] finds [%s] with %s", text(parts), title, draw.rules)
                            .isTrue();
                }
            }
        }
    }

    private static boolean isWhole(List<Part> parts) {
        return parts.stream()
                .allMatch(part -> part.forms().size() == 1 || part.own().matches(WHOLE));
    }

    /**
     * A hit is right if Lucene's own query finds it, or if it has all the text's tokens in their places. The latter does not count if
     * the search analyzer replaces a word, or makes other terms of it. It is also right if some form of it has some form of the text.
     */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            same                     ; same
            same flatten_graph       ; same
            same flatten_graph       ; lowercase
            same edges               ; lowercase
            plain                    ; plain
            broader                  ; lowercase
            broader same             ; same
            lowercase                ; replaced
            same flatten_graph       ; replaced
            split                    ; split
            parts                    ; parts
            parts flatten_graph      ; lowercase
            split flatten_graph grams ; lowercase
            stop                     ; plain stop
            unique                   ; same unique
            shingle                  ; same shingle
            stop                     ; renamed plain stop
            stop                     ; plain renamed stop
            unique                   ; renamed same unique
            shingle                  ; renamed same shingle
            """)
    void aTextFindsNoOtherText(String indexing, String searching) throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            var draw = new Draw(seed);
            List<Part> parts = draw.parts(1 + draw.random.nextInt(2));
            if (seed % 2 == 0) parts.add(new Part("lamp-post", List.of("lamp-post")));
            String text = text(parts);
            List<String> titles = Stream.concat(
                            Stream.of(
                                    text,
                                    text.replace("lamp-post", "post-lamp"),
                                    text.replace("new", "york"),
                                    text.replace("york", "new")),
                            Stream.generate(() -> draw.garbled(text)).limit(20))
                    .toList();
            Schema schema = draw.schema(indexing, searching);
            MemoryIndex index = draw.index(indexing, searching, titles.stream());
            var field = (MappedText) Objects.requireNonNull(schema.field("title"));
            var lucene = new QueryBuilder(field.searchAnalyzer(false));
            lucene.setEnableGraphQueries(!searching.contains("shingle") && hasAPath(field.searchAnalyzer(false), text));
            lucene.setAutoGenerateMultiTermSynonymsPhraseQuery(true);
            List<String> own = terms(field.analyzer(), text);
            String inEffect =
                    text.matches(".*\\b(lamp-post|oak|a)\\b.*") ? searching : searching.replace("renamed ", "");
            boolean wanted = inEffect.matches("same( unique| shingle)?|plain stop")
                    || own.containsAll(terms(field.searchAnalyzer(false), text));
            Map.<String, BiFunction<QueryBuilder, String, Query>>of(
                            "{'match': {'title': '%s'}}",
                                    (builder, words) -> builder.createBooleanQuery("title", words),
                            "{'match': {'title': {'query': '%s', 'operator': 'and'}}}",
                                    (builder, words) -> builder.createBooleanQuery("title", words, Occur.MUST),
                            "{'match_phrase': {'title': '%s'}}",
                                    (builder, words) -> builder.createPhraseQuery("title", words))
                    .forEach((query, reading) -> {
                        Set<String> right = new HashSet<>(hits(index, reading.apply(lucene, text)));
                        // Lucene loses the paths that these filters cut or mix, so each reading is also searched
                        // without synonyms.
                        if (searching.matches(".* (stop|unique|shingle)")) {
                            var plain = new QueryBuilder(draw.searching(
                                    searching.replace("plain ", "").replaceAll("same .*", "lowercase")));
                            for (String words : readings(parts, searching.endsWith(" stop")))
                                right.addAll(hits(index, reading.apply(plain, words)));
                        }
                        for (int n = 0; n < titles.size(); n++) {
                            if (wanted && hasInOrder(field.analyzer(), titles.get(n), text)) right.add("d" + n);
                            if (draw.says(titles.get(n), text, indexing, inEffect)) right.add("d" + n);
                        }
                        assertThat(hits(index, index.compile(json(query.formatted(text)))))
                                .as("%s with %s among %s", query.formatted(text), draw.rules, titles)
                                .isSubsetOf(right);
                    });
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            stop       ; same stop  ; shirt t t oak ; shirt oak
            stop       ; plain stop ; shirt t t oak ; shirt oak
            stop       ; stop same  ; stand a tv    ; stand tv
            stop       ; stop plain ; stand a tv    ; stand tv
            stop       ; same stop  ; tv a stand    ; tv stand
            stop same  ; stop same  ; stand a tv    ; stand tv
            same stop  ; same stop  ; tv a stand    ; tv stand
            split stop ; split stop ; wi-fi a stand ; wi-fi stand
            """)
    void aPhraseKeepsTheGapOfAStopWordBesideASynonym(String indexing, String searching, String text, String closed)
            throws IOException {
        var draw = new Draw(0, List.of(List.of("tee", "shirt t t"), List.of("tv", "television set")));
        MemoryIndex index = draw.index(indexing, searching, Stream.of(text, closed));
        for (String query : List.of(
                PHRASES.getFirst(),
                PHRASES.getLast(),
                "{'multi_match': {'query': '%s', 'type': 'phrase', 'minimum_should_match': 1}}"))
            assertThat(index.search(json(query.formatted(text)))).as(query).containsOnlyKeys("d0");
    }

    @ParameterizedTest
    @CsvSource({"same, stop", "plain, stop", "same, long", "same, edges", "same, stop edges"})
    void aSynonymThatIsDroppedChangesNoMatch(String synonyms, String filters) throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            var draw = new Draw(seed, List.of(List.of("y", "new york"), List.of("f", "flat a wide screen")));
            List<Part> parts = new ArrayList<>(List.of(draw.otherWord()));
            for (int i = 0; i <= seed % 2; i++)
                parts.add(new Part(draw.pick(draw.rules).getLast(), List.of()));
            Collections.shuffle(parts, draw.random);
            String text = text(parts);
            MemoryIndex index = draw.index(
                    filters,
                    synonyms + " " + filters,
                    Stream.concat(
                            Stream.of(text, "york", "wide", "oak red maps lamp-post"),
                            Stream.generate(() -> draw.garbled(text)).limit(20)));
            for (String minimum : List.of("1", "2", "3", "75%", "100%", "-1")) {
                String asked =
                        "{'match': {'title': {'query': '%s', 'minimum_should_match': '%s', 'analyzer': 'default_search'}}}"
                                .formatted(text, minimum);
                assertThat(index.search(json(asked)).keySet())
                        .as("%s", asked)
                        .isEqualTo(index.search(json(asked.replace("default_search", "default")))
                                .keySet());
            }
        }
    }

    private static Set<String> hitsOfAny(MemoryIndex index, String query, List<String> texts) throws IOException {
        Set<String> hits = new HashSet<>();
        for (String text : texts)
            hits.addAll(index.search(json(query.formatted(text, "default"))).keySet());
        return hits;
    }

    private static Set<String> hits(MemoryIndex index, @Nullable Query query) {
        if (query == null) return Set.of();
        try {
            return index.search(query).keySet();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Lucene's own query fails on a graph that has none. */
    private static boolean hasAPath(Analyzer analyzer, String text) throws IOException {
        try (TokenStream stream = analyzer.tokenStream("title", text)) {
            return new GraphTokenStreamFiniteStrings(stream).getFiniteStrings().hasNext();
        }
    }

    private record Token(String term, int position) {}

    private static boolean hasInOrder(Analyzer analyzer, String title, String text) {
        Set<Token> held = new HashSet<>(tokens(analyzer, title));
        List<Token> wanted = tokens(analyzer, text);
        return !wanted.isEmpty()
                && held.stream()
                        .mapToInt(first -> first.position() - wanted.getFirst().position())
                        .anyMatch(shift -> wanted.stream()
                                .allMatch(token -> held.contains(new Token(token.term(), token.position() + shift))));
    }

    private static List<String> terms(Analyzer analyzer, String text) {
        return tokens(analyzer, text).stream().map(Token::term).toList();
    }

    private static List<Token> tokens(Analyzer analyzer, String text) {
        List<Token> tokens = new ArrayList<>();
        try (TokenStream stream = analyzer.tokenStream("title", text)) {
            var term = stream.addAttribute(CharTermAttribute.class);
            var increment = stream.addAttribute(PositionIncrementAttribute.class);
            stream.reset();
            for (int position = 0; stream.incrementToken(); ) {
                position += increment.getPositionIncrement();
                tokens.add(new Token(term.toString(), position));
            }
            stream.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return tokens;
    }

    /** @param forms its own words and their synonyms */
    private record Part(String own, List<String> forms) {}

    private static String text(List<Part> parts) {
        return parts.stream().map(Part::own).collect(Collectors.joining(" "));
    }

    private static boolean hasAWord(String text) {
        return text.matches(".*\\w\\w.*");
    }

    /** A synonym that starts or ends with a stop word is no reading. Nor are the text's own stop words, if they have another form. */
    private static List<String> readings(List<Part> parts, boolean drops) {
        return readings(parts, (form, part) -> !drops || isWhole(form, part));
    }

    private static List<String> readings(List<Part> parts, BiPredicate<String, Part> counts) {
        List<String> readings = List.of("");
        for (Part part : parts) {
            readings = readings.stream()
                    .flatMap(start -> part.forms().stream()
                            .filter(form -> counts.test(form, part))
                            .map(form -> (start + " " + form).strip()))
                    .toList();
        }
        return readings;
    }

    private static boolean isWhole(String form, Part part) {
        return form.equals(part.own())
                ? hasAWord(form) || part.forms().stream().noneMatch(RandomSynonymsTest::hasAWord)
                : form.matches(WHOLE);
    }

    private static final class Draw {
        final Random random;
        final List<List<String>> rules;

        Draw(int seed) {
            random = seeded(seed);
            rules = VOCABULARIES.stream().map(this::rule).toList();
        }

        Draw(int seed, List<List<String>> rules) {
            random = seeded(seed);
            this.rules = rules;
        }

        private static Random seeded(int seed) {
            return new Random((31L * seed) << 20);
        }

        private List<String> rule(List<String> words) {
            return Stream.generate(() -> Stream.generate(() -> pick(words))
                            .limit(1 + random.nextInt(3))
                            .collect(Collectors.joining(" ")))
                    .distinct()
                    .limit(2 + random.nextInt(3))
                    .toList();
        }

        List<Part> parts(int synonyms) {
            List<Part> parts = new ArrayList<>();
            for (int i = 0, last = -1; i < synonyms; i++) {
                int rule = random.nextInt(rules.size());
                if (rule == last || random.nextInt(3) == 0) parts.add(otherWord());
                parts.add(new Part(pick(rules.get(rule)), rules.get(rule)));
                last = rule;
            }
            if (random.nextBoolean()) parts.add(otherWord());
            return parts;
        }

        private Part otherWord() {
            String word = pick(OTHER_WORDS);
            return new Part(word, List.of(word));
        }

        String garbled(String text) {
            List<String> words = new ArrayList<>(List.of(text.split(" ", -1)));
            for (int changes = 1 + random.nextInt(2); changes > 0 && !words.isEmpty(); changes--) {
                int at = random.nextInt(words.size());
                switch (random.nextInt(4)) {
                    case 0 -> words.remove(at);
                    case 1 -> words.add(at, pick(OTHER_WORDS));
                    case 2 -> words.set(at, words.get(at) + "er");
                    default -> Collections.swap(words, at, random.nextInt(words.size()));
                }
            }
            return String.join(" ", words);
        }

        /** Whether some form of the title has some form of the phrase. It analyzes nothing. A dropped word stands for any. */
        boolean says(String title, String phrase, String indexing, String searching) {
            if (searching.contains("renamed")
                    || (searching.contains("replaced") && phrase.matches(".*(new|flat|tee).*"))) return false;
            boolean drops = searching.contains("stop");
            List<String> titles = indexing.matches(".*(same|plain).*") ? formsOf(title) : List.of(title);
            return (searching.matches(".*(same|plain).*") ? formsOf(phrase) : List.of(phrase))
                    .stream()
                            .map(form -> drops
                                    ? form.replaceAll("^(\\w )+|( \\w)+$", "").replaceAll("\\b\\w\\b", "\\\\S+")
                                    : form)
                            .map(form -> indexing.contains("edges") ? form.replaceAll("(\\S+)", "$1\\\\S*") : form)
                            .anyMatch(
                                    form -> titles.stream().anyMatch(said -> said.matches("(.* )?" + form + "( .*)?")));
        }

        /** The first and longest entry wins. */
        private List<String> formsOf(String text) {
            if (text.isEmpty()) return List.of("");
            Part first = rules.stream()
                    .flatMap(rule -> rule.stream().map(entry -> new Part(entry, rule)))
                    .filter(entry -> (text + " ").startsWith(entry.own() + " "))
                    .max(Comparator.comparingInt(entry -> entry.own().length()))
                    .orElseGet(() -> new Part(text.split(" ", 2)[0], List.of(text.split(" ", 2)[0])));
            return formsOf(text.substring(first.own().length()).strip()).stream()
                    .flatMap(rest -> first.forms().stream().map(form -> (form + " " + rest).strip()))
                    .toList();
        }

        MemoryIndex index(String indexing, String searching, Stream<String> titles) {
            return new MemoryIndex(
                    schema(indexing, searching),
                    titles.map(title -> json("{'title': '" + title + "'}")).toList());
        }

        Analyzer searching(String filters) {
            return ((MappedText) Objects.requireNonNull(schema(filters, filters).field("title"))).analyzer();
        }

        Schema schema(String indexing, String searching) {
            String synonyms = quoted(rules.stream().map(rule -> String.join(", ", rule)));
            return Schema.of(
                    json("""
                    {'analysis': {'filter': {
                       'same': {'type': 'synonym_graph', 'lenient': true, 'synonyms': %s},
                       'other': {'type': 'synonym_graph', 'synonyms': ['new, fresh', 'wide, very broad', 'tee, top']},
                       'plain': {'type': 'synonym', 'synonyms': %<s},
                       'broader': {'type': 'synonym', 'synonyms': ['new => new, place', 'york => place, york']},
                       'replaced': {'type': 'synonym', 'synonyms': ['new => old', 'flat => wide', 'tee => top']},
                       'renamed': {'type': 'synonym', 'synonyms': ['lamp-post => lantern', 'oak => a', 'a => one']},
                       'parts': {'type': 'word_delimiter_graph', 'preserve_original': true},
                       'grams': {'type': 'ngram', 'min_gram': 2, 'max_gram': 3},
                       'stop': {'type': 'stop', 'stopwords': ['a', 'y', 'f', 't']},
                       'long': {'type': 'length', 'min': 2},
                       'edges': {'type': 'edge_ngram', 'min_gram': 2, 'max_gram': 4},
                       'split': {'type': 'word_delimiter_graph', 'catenate_words': true}},
                     'analyzer': {'default': {'tokenizer': 'whitespace', 'filter': %s},
                       'default_search': {'tokenizer': 'whitespace', 'filter': %s}}}}""".formatted(
                                    synonyms,
                                    quoted(Stream.of(indexing.split(" ", -1))),
                                    quoted(Stream.of(searching.split(" ", -1))))),
                    json("{'properties': {'title': {'type': 'text'}}}"));
        }

        private static String quoted(Stream<String> texts) {
            return texts.collect(Collectors.joining("', '", "['", "']"));
        }

        private <T> T pick(List<T> choices) {
            return choices.get(random.nextInt(choices.size()));
        }
    }
}
