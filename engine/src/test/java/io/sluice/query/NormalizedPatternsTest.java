package io.sluice.query;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.json;
import static io.sluice.compare.Dice.object;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.mapping.Schema;
import io.sluice.mapping.analysis.Edition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Wildcards, prefixes and regular expressions on a keyword with a normalizer, and on a text with such an analyzer. */
class NormalizedPatternsTest {
    private static final String FILTERS = """
            {'alphanumeric':{'type':'pattern_replace','pattern':'[^a-zA-Z0-9]','replacement':''},
             'dashless':{'type':'pattern_replace','pattern':'-','replacement':''},
             'zeros':{'type':'pattern_replace','pattern':'^0+','replacement':''},
             'sound':{'type':'pattern_replace','pattern':'ph','replacement':'f'},
             'once':{'type':'pattern_replace','pattern':'aa','replacement':'a'},
             'spaced':{'type':'pattern_replace','pattern':'[.+]','replacement':' '},
             'domain':{'type':'pattern_replace','pattern':'^.*@','replacement':''},
             'tagless':{'type':'pattern_replace','pattern':'<[^>]*>','replacement':''},
             'initial':{'type':'pattern_replace','pattern':'^(.).* ','replacement':'$1'},
             'firm':{'type':'pattern_replace','pattern':'inc|ltd','replacement':''},
             'title':{'type':'icu_transform','id':'Any-Title'},
             'six':{'type':'truncate','length':6}}""";

    private static final List<String> CHARACTERS =
            List.of("a", "a", "B", "é", " ", " ", "-", "*", "?", "\\", "＊", "😀");

    /** @param eachCharacter what the filters but {@code trim} do */
    private record Normalizer(String filters, UnaryOperator<String> eachCharacter) {
        boolean trims() {
            return filters.contains("trim");
        }
    }

    private static final List<Normalizer> NORMALIZERS = List.of(
            new Normalizer("trim", text -> text),
            new Normalizer("trim lowercase", text -> text.toLowerCase(Locale.ROOT)),
            new Normalizer("uppercase trim", text -> text.toUpperCase(Locale.ROOT)),
            new Normalizer("asciifolding", text -> text.replace('é', 'e').replace('＊', '*')),
            new Normalizer("dashless", text -> text.replace("-", "")),
            new Normalizer("alphanumeric", text -> text.replaceAll("[^a-zA-Z0-9]", "")));

    private static MemoryIndex index(String filters, List<String> values) {
        return index(filters, values, Edition.NEWEST.stored());
    }

    private static MemoryIndex index(String filters, List<String> values, String edition) {
        List<String> names = List.of(filters.replace(" pairs", "").split(" ", -1));
        List<String> ofCharacters = filters.endsWith(" pairs") ? List.of("pairs") : List.of();
        ObjectNode analysis = object(
                "filter", json(FILTERS),
                "normalizer", clause("own", "filter", names, "char_filter", ofCharacters),
                "char_filter", json("{'pairs': {'type': 'mapping', 'mappings': ['ph => f']}}"),
                "analyzer", clause("own", "tokenizer", "keyword", "filter", names));
        ObjectNode mappings = json("""
                {'properties':{'k':{'type':'keyword','normalizer':'own'},'t':{'type':'text','analyzer':'own'},
                  'v':{'type':'keyword','normalizer':'own','index':false}}}""");
        return new MemoryIndex(
                Schema.of(object("corrected", edition, "analysis", analysis), mappings),
                values.stream()
                        .map(value -> object("k", value, "t", value, "v", value))
                        .toList());
    }

    private static List<String> found(MemoryIndex index, List<String> values, ObjectNode query) throws IOException {
        return index.search(query).keySet().stream()
                .map(id -> Integer.parseInt(id.substring(1)))
                .sorted()
                .map(values::get)
                .toList();
    }

    @ParameterizedTest
    @EnumSource(names = {"BEFORE_0_3", "SINCE_0_7"})
    void randomPatternsFindWhatTheModelFinds(Edition edition) throws IOException {
        var random = new Random(49);
        for (Normalizer normalizer : NORMALIZERS) {
            List<String> values = IntStream.range(0, 400)
                    .mapToObj(_ -> String.join("", characters(random, 5)))
                    .toList();
            MemoryIndex index = index(normalizer.filters, values, edition.stored());
            for (int round = 0; round < 300; round++) check(normalizer, index, values, random);
        }
    }

    private static List<String> characters(Random random, int most) {
        return random.ints(1 + random.nextInt(most), 0, CHARACTERS.size())
                .mapToObj(CHARACTERS::get)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** The parts of a pattern are single characters, and the two wildcards as a regular expression has them. */
    private static void check(Normalizer normalizer, MemoryIndex index, List<String> values, Random random)
            throws IOException {
        List<String> parts = characters(random, 3);
        boolean isPrefix = random.nextInt(4) == 0;
        String plain = String.join("", parts);
        if (isPrefix) parts.add(".*");
        for (int left = isPrefix ? 0 : random.nextInt(3); left > 0; left--)
            parts.add(random.nextInt(parts.size() + 1), random.nextBoolean() ? ".*" : ".");
        String wildcard = spelled(parts, true, part -> part.replaceAll("[\\\\*?]", "\\\\$0"));
        String regexp = spelled(parts, false, part -> part.replaceAll("[\\\\*?]", "\\\\$0"));
        String inString = spelled(parts, true, part -> part.replaceAll("[\\\\*? -]", "\\\\$0"));
        List<String> trimmed = new ArrayList<>(parts);
        while (normalizer.trims() && !trimmed.isEmpty() && trimmed.getFirst().equals(" ")) trimmed.removeFirst();
        while (normalizer.trims() && !trimmed.isEmpty() && trimmed.getLast().equals(" ")) trimmed.removeLast();
        String model = spelled(trimmed, false, part -> "\\Q" + normalizer.eachCharacter.apply(part) + "\\E");
        List<String> expected = values.stream()
                .filter(value -> normalizer
                        .eachCharacter
                        .apply(normalizer.trims() ? value.strip() : value)
                        .matches(model))
                .toList();
        String keyword = random.nextBoolean() ? "k" : "v";
        List<ObjectNode> queries = new ArrayList<>(List.of(
                clause("wildcard", keyword, wildcard),
                clause("wildcard", keyword, object("value", wildcard, "case_insensitive", true)),
                clause("regexp", keyword, regexp)));
        if (isPrefix) queries.add(clause("prefix", keyword, plain));
        if (!wildcard.equals(regexp)) {
            queries.add(clause("query_string", "query", keyword + ":" + inString));
            // An analyzer's pattern_replace filter is for whole words only.
            if (normalizer.trims()) queries.add(clause("query_string", "query", "t:" + inString));
        }
        for (ObjectNode query : queries)
            assertThat(found(index, values, query))
                    .as("%s after %s", query, normalizer.filters)
                    .isEqualTo(expected);
    }

    private static String spelled(List<String> parts, boolean asWildcard, UnaryOperator<String> escape) {
        return parts.stream()
                .map(part -> switch (part) {
                    case ".*" -> asWildcard ? "*" : part;
                    case "." -> asWildcard ? "?" : part;
                    default -> escape.apply(part);
                })
                .collect(Collectors.joining());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            zeros;              wildcard; 1?00;          1200,12;                          1200
            zeros;              wildcard; *007*;         007,10075,17;                     007,10075
            elision;            wildcard; *l'avion*;     l'avion,de l'avion,un avion;      l'avion,de l'avion
            six;                wildcard; tele?ision;    television,telex;                 television
            six;                wildcard; *television*;  television,telex;                 television
            six;                prefix;   televis;       television,telex;                 television
            dashless lowercase; regexp;   [A-C]-?1{1,2}; B-11,b1,d1,b111;                  B-11,b1
            alphanumeric;       regexp;   (ab|cd).+\\d;  a-b-x-1,cdx2,ab1,abcd;            a-b-x-1,cdx2
            asciifolding;       regexp;   straß+e;       straße,strassse,straßße;          straße,straßße
            lowercase;          regexp;   "A.B"\\D;      a.bc,axbc,a.b1;                   a.bc
            spaced trim;        prefix;   Acme Inc.;     Acme Inc.,Acme Inc. US,Acme Inca; Acme Inc.,Acme Inc. US
            spaced trim;        wildcard; *.NET*;        .NET,ASP.NET 8,INTERNET;          .NET,ASP.NET 8
            spaced trim;        wildcard; * C++*;        C++,in C++,in C++ 20,in CSS;      in C++,in C++ 20
            spaced trim;        regexp;   Acme Inc\\..*; Acme Inc.,Acme Inc. US,Acme Inca; Acme Inc.,Acme Inc. US
            spaced trim;        regexp;   .*\\.NET.*;   .NET,ASP.NET 8,INTERNET;          .NET,ASP.NET 8
            spaced trim;        regexp;   .* C\\+\\+.*; C++,in C++,in C++ 20,in CSS;      in C++,in C++ 20
            spaced trim;        regexp;   \\(.\\|\\..*; (a|.,(a|. b,(a,(a|b;             (a|.,(a|. b
            elision;            regexp;   .*l'avion.*;   l'avion,de l'avion,un avion;      l'avion,de l'avion
            once;               query_string; k:aaaa?;   aaaab,ab;                         aaaab
            title;              wildcard; new y?rk;      new york,new y-rk,new yrk;        new york,new y-rk
            title;              wildcard; *ork;          new york,an ork,new yard;         new york,an ork
            title;              regexp;   new y.rk;      new york,new y-rk,new yrk;        new york,new y-rk
            title;              regexp;   [a-z]+ y[^o]rk; new yark,new york,4 yark;        new yark
            spaced trim;        regexp;   [A-Z]+ Inc\\..*; ACME Inc.,ACME Inc. US,ACME Inca; ACME Inc.,ACME Inc. US
            spaced trim;        regexp;   (A Inc\\.|B)|C\\+\\+; A Inc.,B,C++,A Inca;       A Inc.,B,C++
            spaced trim;        regexp;   [a-z]*\\.NET( \\d)?; .NET,asp.NET 8,interNET;    .NET,asp.NET 8
            zeros;              regexp;   (007|x)\\d?;   007,0071,17;                      007,0071
            """)
    void filtersThatLookAtNeighboursSeeTheWholePattern(
            String filters, String type, String pattern, String written, String expected) throws IOException {
        List<String> values = List.of(written.split(",", -1));
        ObjectNode query = clause(type, type.equals("query_string") ? "query" : "k", pattern);
        for (Edition edition : Edition.values())
            assertThat(found(index(filters, values, edition.stored()), values, query))
                    .as("%s", edition)
                    .containsExactly(expected.split(",", -1));
    }

    @Test
    void aPatternWithTooManyFormsIsRefused() {
        MemoryIndex index = index("title", List.of("new york"));
        assertThatThrownBy(() -> index.search(clause("wildcard", "k", "?a".repeat(7))))
                .hasMessageContaining("too many forms");
    }

    /** OpenSearch 3.5 misses each. "fone" has the same term, but no {@code p}. */
    @ParameterizedTest
    @CsvSource({"wildcard, p?one", "wildcard, *hone", "regexp, p.one", "prefix, p", "query_string, k:P?one"})
    void aPatternMaySplitLettersThatTheNormalizerJoins(String type, String pattern) throws IOException {
        List<String> values = List.of("Phone", "fone", "fish");
        MemoryIndex index = index("lowercase sound", values);
        for (String ofTheTerm : List.of("ph?ne", "?one", "fo*"))
            assertThat(found(index, values, clause("wildcard", "k", ofTheTerm))).containsExactly("Phone", "fone");
        assertThat(index.search(clause(type, type.equals("query_string") ? "query" : "k", pattern)))
                .isEqualTo(Map.of("d0", 1f));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            domain                       ; gmail*   ; ann@gmail.com ; gmailfan@yahoo.com
            domain sound                 ; gmail*   ; ann@gmail.com ; gmailfan@yahoo.com
            domain pairs                 ; gmail*   ; ann@gmail.com ; gmailfan@yahoo.com
            tagless                      ; *b*      ; <i>b</i>      ; <b>x</b>
            initial                      ; ??????*  ; Moneypenny    ; James Bond
            firm                         ; *n*      ; nut ltd       ; acme inc
            sound six                    ; *s*      ; phase         ; telephones
            elision german_normalization ; q*       ; quai          ; qu'il
            """)
    void noPatternFindsTextThatTheNormalizerRemoves(String filters, String pattern, String right, String wrong)
            throws IOException {
        List<String> values = List.of(right, wrong);
        assertThat(found(index(filters, values), values, clause("wildcard", "k", pattern)))
                .containsExactly(right);
    }

    /** Shows a known issue. */
    @Test
    void aNormalizerThatAlsoRemovesTextHasOnlyTheTerm() throws IOException {
        assertThat(index("domain sound", List.of("ann@phone.com")).search(clause("wildcard", "k", "p?one.com")))
                .isEmpty();
    }

    /** Shows a known issue of indices from before feature level 4. */
    @ParameterizedTest
    @CsvSource({"wildcard, p?one", "wildcard, *hone", "regexp, p.one", "prefix, p"})
    void anOldIndexHasOnlyTheTerm(String type, String pattern) throws IOException {
        List<String> values = List.of("phone");
        for (Edition edition : List.of(Edition.BEFORE_0_3, Edition.SINCE_0_6)) {
            MemoryIndex index = index("sound", values, edition.stored());
            for (String ofTheTerm : List.of("ph?ne", "?one", "f*"))
                assertThat(found(index, values, clause("wildcard", "k", ofTheTerm)))
                        .isEqualTo(values);
            assertThat(found(index, values, clause(type, "k", pattern))).isEmpty();
        }
    }

    /** A pattern finds a value by its term, and by what is left of it if no letters are joined. */
    @ParameterizedTest
    @CsvSource({"dashless lowercase sound, ph, f", "dashless lowercase once, aa, a", "dashless lowercase pairs, ph, f"})
    void randomPatternsFindEachValueAsItWasWritten(String filters, String pair, String joined) throws IOException {
        var random = new Random(69);
        List<String> values = IntStream.range(0, 300)
                .mapToObj(_ -> drawn(random, "pPhhfaa-", 5))
                .toList();
        MemoryIndex index = index(filters, values);
        UnaryOperator<String> apart = text -> text.toLowerCase(Locale.ROOT).replace("-", "");
        UnaryOperator<String> term = text -> filters.endsWith("pairs")
                ? apart.apply(text.replace(pair, joined))
                : apart.apply(text).replace(pair, joined);
        for (int round = 0; round < 200; round++) {
            String pattern = drawn(random, "pPhhfaa?*", 4);
            Function<UnaryOperator<String>, Predicate<String>> matches = form -> value -> form.apply(value)
                    .matches(form.apply(pattern).replace("?", ".").replace("*", ".*"));
            List<String> expected = values.stream()
                    .filter(matches.apply(term).or(matches.apply(apart)))
                    .toList();
            String field = random.nextBoolean() ? "k" : "v";
            for (ObjectNode query : List.of(
                    clause("wildcard", field, pattern),
                    clause("regexp", field, pattern.replace("?", ".").replace("*", ".*"))))
                assertThat(found(index, values, query)).as("%s", query).isEqualTo(expected);
        }
    }

    private static String drawn(Random random, String characters, int most) {
        return random.ints(1 + random.nextInt(most), 0, characters.length())
                .mapToObj(at -> characters.substring(at, at + 1))
                .collect(Collectors.joining());
    }

    @Test
    void soDoGermanSpellings() throws IOException {
        List<String> values = List.of("Mueller", "Müller", "Miller");
        assertThat(found(index("lowercase german_normalization", values), values, clause("wildcard", "k", "*eller")))
                .containsExactly("Mueller");
    }
}
