package io.sluice.search;

import static io.sluice.search.SearchRig.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.query.QueryCompiler;
import io.sluice.search.highlight.Highlighter;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.syntax.Options;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HighlightTest {
    private static SearchRig rig;

    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 2);
        rig.load(
                "{'title':['A red hat & a red shoe. It is warm. Hats off to red wool.','blue','hat, red'],'brand':'acme co','price':1}");
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    @Test
    void aHitWithTooManyMatchesIsRefused(@TempDir Path root) throws IOException {
        try (SearchRig large = new SearchRig(root, 1)) {
            large.load("{'title':'" + "a ".repeat(60_000) + "'}");
            JsonNode answer = large.node("client")
                    .request("search", "", "{'query':{'term':{'title':'a'}},'highlight':{'fields':{'title':{}}}}");
            assertThat(answer.path("status").asInt()).isEqualTo(400);
            assertThat(answer.at("/error/reason").asText()).contains("too many matches");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'match_phrase':{'title':'red hat'}} | 'fragment_size':30 | {'title':['A <em>red</em> <em>hat</em> & a red shoe.']}
            {'match_phrase_prefix':{'title':'red wo'}} | 'fragment_size':30 | {'title':['Hats off to <em>red</em> <em>wool</em>.']}
            {'match_phrase_prefix':{'title':{'query':'red for wo','slop':1,'analyzer':'english'}}} | 'fragment_size':30 | {'title':['Hats off to <em>red</em> <em>wool</em>.']}
            {'match_all':{}} | 'highlight_query':{'bool':{'should':[{'match_phrase':{'title':'wool blue'}},{'match_phrase':{'title':'hat red'}}]}} | {'title':['<em>hat</em>, <em>red</em>']}
            {'function_score':{'query':{'match':{'title':'blue'}}}} | 'pre_tags':['['],'post_tags':[']'] | {'title':['[blue]']}
            {'match':{'title':{'query':'shoo','fuzziness':1}}} | 'encoder':'html','fragment_size':0 | {'title':['A red hat &amp; a red <em>shoe</em>.']}
            {'prefix':{'title':'hat'}} | 'number_of_fragments':0 | {'title':['A red <em>hat</em> & a red shoe. It is warm. <em>Hats</em> off to red wool.','<em>hat</em>, red']}
            {'match':{'title':'wool'}} | 'fragment_size':5 | {'title':['red <em>wool</em>']}
            {'match':{'title':'red wool'}} | 'fragment_size':25,'number_of_fragments':1 | {'title':['Hats off to <em>red</em> <em>wool</em>.']}
            {'bool':{'filter':{'term':{'brand':'acme co'}},'must_not':{'match_phrase':{'title':'blue hat'}}}} | 'order':'score' | {'brand':['<em>acme co</em>']}
            {'match_all':{}} | 'highlight_query':{'term':{'tags':'blue'}},'require_field_match':false | {'title':['<em>blue</em>']}
            {'term':{'price':1}} | 'no_match_size':7 | {'title':['A red hat'],'brand':['acme co']}
            """)
    void marksWhatTheQueryLooksFor(String query, String options, String expected) {
        JsonNode answer = rig.node("client")
                .search("", "{'_source':false,'query':" + query + ",'highlight':{'fields':{'*':{}}," + options + "}}");
        assertThat(answer.at("/hits/hits/0/highlight")).isEqualTo(json(expected));
    }

    @ParameterizedTest
    @CsvSource({"fragment_size,5", "number_of_fragments,1", "no_match_size,7"})
    void aSizeOfMinusOneIsNotGiven(String option, int size) {
        String given = "'" + option + "':" + size;
        String unset = "'" + option + "':-1";
        assertThat(highlighted(unset + ",", "")).isEqualTo(highlighted("", ""));
        assertThat(highlighted(given + ",", unset))
                .isEqualTo(highlighted(given + ",", ""))
                .isNotEqualTo(highlighted("", ""));
    }

    private JsonNode highlighted(String shared, String own) {
        return rig.node("client")
                .search(
                        "",
                        "{'query':{'match':{'title':'red'}},'highlight':{" + shared + "'fields':{'*':{" + own + "}}}}")
                .requiredAt("/hits/hits/0/highlight");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void fuzzyWordsCountOnceHoweverManyFieldsAreSearched(boolean requireFieldMatch) throws IOException {
        ObjectNode mappings = Json.object();
        var query = new BooleanQuery.Builder();
        for (int i = 0; i < 200; i++) {
            mappings.withObjectProperty("properties").putObject("f" + i).put("type", "text");
            for (String word : List.of("lampshades", "porcelaine", "embroidered", "victorian"))
                query.add(new FuzzyQuery(new Term("f" + i, word)), BooleanClause.Occur.SHOULD);
        }
        var options = SearchRequest.parse(Options.of(
                        "search",
                        json("{'highlight':{'fields':{'f7':{}},'require_field_match':" + requireFieldMatch + "}}")))
                .contents()
                .highlights();
        var highlighter = new Highlighter(options, Schema.of(Json.object(), mappings), _ -> query.build());
        assertThat(highlighter
                        .highlight(Json.toBytes(json("{'f7':'a lampshade'}")), () -> {}, _ -> {})
                        .at("/f7/0")
                        .asText())
                .isEqualTo("a <em>lampshade</em>");
    }

    @Test
    void whatIsShownOfFieldsWithNoMatchIsClaimed() throws IOException {
        String mappings = "{'properties':{'t':{'type':'text','fields':{'a':{'type':'text'},'b':{'type':'text'}}}}}";
        var highlighter = new Highlighter(
                SearchRequest.parse(
                                Options.of("search", json("{'highlight':{'no_match_size':9999,'fields':{'*':{}}}}")))
                        .contents()
                        .highlights(),
                Schema.of(Json.object(), (ObjectNode) json(mappings)),
                _ -> new PrefixQuery(new Term("t", "re")));
        LongAdder claimed = new LongAdder();
        JsonNode shown = highlighter.highlight(
                Json.toBytes(Json.object().put("t", "lamp ".repeat(1_000))), () -> {}, claimed::add);
        assertThat(shown).hasSize(3);
        assertThat(claimed.sum()).isGreaterThan(2L * Json.toBytes(shown).length);
    }

    @Test
    void aNullShowsAsItsKeywordsNullValue() throws IOException {
        String mappings = "{'properties':{'size':{'type':'keyword','null_value':'NONE'}}}";
        assertThat(marks("{}", mappings, "size", "NONE", "{'size':['M',null]}")).containsExactly("<em>NONE</em>");
    }

    @Test
    void aKeywordThatIsTooLongToBeIndexedIsNotMarked() throws IOException {
        Schema schema = Schema.of(
                Json.object(), (ObjectNode) json("{'properties':{'tag':{'type':'keyword','ignore_above':3}}}"));
        var highlighter = new Highlighter(
                SearchRequest.parse(Options.of("search", json("{'highlight':{'fields':{'tag':{}}}}")))
                        .contents()
                        .highlights(),
                schema,
                _ -> new PrefixQuery(new Term("tag", "re")));
        JsonNode marked = highlighter.highlight(Json.toBytes(json("{'tag':['reddish','red']}")), () -> {}, _ -> {});
        assertThat(marked).isEqualTo(json("{'tag':['<em>red</em>']}"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"all", "all.words"})
    void aTargetOfCopyToShowsWhatWasCopiedInTheDocumentsOrder(String field) throws IOException {
        String mappings = """
                {'properties':{'all':{'type':'text','store':true,'fields':{'words':{'type':'text'}}},
                  'title':{'type':'text','copy_to':'all'},'by':{'properties':{'name':{'type':'keyword','copy_to':'all'}}}}}""";
        assertThat(marks(
                        "{}",
                        mappings,
                        field,
                        "red",
                        "{'title':'red hat','all':'own red','by':[{'name':'Red Co'},{'name':'Acme'}]}"))
                .containsExactly("<em>red</em> hat", "own <em>red</em>", "<em>Red</em> Co");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            television | a <b>TV</b> stand            | a <b><em>TV</em></b> stand
            fi         | <p><i>Wi-Fi</i></p> router   | <p><i><em>Wi-Fi</em></i></p> router
            wireless   | <i>Wi-Fi</i> router          | <i><em>Wi-Fi</em></i> router
            router     | <b>rou</b>ter                | <b><em>rou</em></b><em>ter</em>
            """)
    void aMarkNeverTakesInATagOfTheText(String word, String text, String expected) throws IOException {
        String settings = """
                {'analysis':{'filter':{'same':{'type':'synonym_graph','synonyms':['tv, television','wi-fi, wireless']}},
                  'analyzer':{'default':{'char_filter':'html_strip','tokenizer':'whitespace',
                    'filter':['lowercase','same','word_delimiter_graph']}}}}""";
        assertThat(marks(settings, "{'properties':{'t':{'type':'text'}}}", "t", word, "{'t':'" + text + "'}"))
                .containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ny tv             | 0 | tv in new york tv, ny | tv in <em>new</em> <em>york</em> <em>tv</em>, ny
            ny ny ny ny ny ny | 2 | ny a ny ny ny ny ny   | <em>ny</em> a <em>ny</em> <em>ny</em> <em>ny</em> <em>ny</em> <em>ny</em>
            """)
    void aPhraseOverSynonymsMarksTheWordsThatMatched(String phrase, int slop, String text, String expected)
            throws IOException {
        String settings = """
                {'analysis':{'filter':{'same':{'type':'synonym_graph','synonyms':['ny, new york, big apple, nyc']}},
                  'analyzer':{'default':{'tokenizer':'standard'},'default_search':{'tokenizer':'standard','filter':['same']}}}}""";
        Schema schema =
                Schema.of((ObjectNode) json(settings), (ObjectNode) json("{'properties':{'t':{'type':'text'}}}"));
        JsonNode query = json("{'match_phrase':{'t':{'query':'" + phrase + "','slop':" + slop + "}}}");
        assertThat(marks(schema, "t", QueryCompiler.compile(schema, query, 0).query(), "{'t':'" + text + "'}"))
                .containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            match_phrase        | wi-fi router     | wi fi router, red <em>wi-fi</em> <em>router</em> for sale
            match_phrase_prefix | wi-fi rou        | wi fi router, red <em>wi-fi</em> <em>router</em> for sale
            match_phrase        | wi-fi router     | wi fi router or <em>wi-fi</em> <em>router</em> or wi-fi hub
            match_phrase        | wi-fi for sale   | sale or <em>wi-fi</em> on <em>sale</em>
            match_phrase_prefix | wi-fi and usb-c  | usb-c or <em>wi-fi</em> and <em>usb-c</em>
            """)
    void aPhraseThatIsFoundAsItWasIndexedIsMarkedThereOnly(String type, String phrase, String expected)
            throws IOException {
        String settings = """
                {'analysis':{'filter':{'parts':{'type':'word_delimiter_graph','preserve_original':true}},
                  'analyzer':{'default':{'tokenizer':'whitespace','filter':['parts','flatten_graph','stop']},
                    'default_search':{'tokenizer':'whitespace','filter':['stop']}}}}""";
        Schema schema =
                Schema.of((ObjectNode) json(settings), (ObjectNode) json("{'properties':{'t':{'type':'text'}}}"));
        JsonNode query = json("{'" + type + "':{'t':'" + phrase + "'}}");
        String source = "{'t':'" + expected.replaceAll("</?em>", "") + "'}";
        assertThat(marks(schema, "t", QueryCompiler.compile(schema, query, 0).query(), source))
                .containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            蓝    | 夏季蓝色衬衫 | 夏季<em>蓝</em>色衬衫
            衫    | 夏季蓝色衬衫 | 夏季蓝色衬<em>衫</em>
            𠮷    | 大𠮷家       | 大<em>𠮷</em>家
            and   | salt&pepper  | salt<em>&</em>pepper
            mark  | oak™ table   | oak<em>™</em> table
            """)
    void aWordThatACharacterFilterAddsIsMarkedWhereItCameFrom(String word, String text, String expected)
            throws IOException {
        String settings = """
                {'analysis':{'char_filter':{'apart':{'type':'pattern_replace','pattern':'([一-龥𠮷])','replacement':' $1 '},
                    'signs':{'type':'mapping','mappings':['& => -and-','™ => -trade-mark-']}},
                  'analyzer':{'default':{'char_filter':['apart','signs'],'tokenizer':'letter'}}}}""";
        assertThat(marks(settings, "{'properties':{'t':{'type':'text'}}}", "t", word, "{'t':'" + text + "'}"))
                .containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lowercase | lowercase | match_phrase        | 0 | 1000
            lowercase | lowercase | match_phrase        | 1 | 1000
            shingle   | shingle   | match_phrase        | 0 | 300
            shingle   | shingle   | match_phrase        | 2 | 300
            same      | lowercase | match_phrase        | 0 | 170
            same      | lowercase | match_phrase_prefix | 0 | 170
            lowercase | lowercase | match_phrase_prefix | 0 | 1000
            lowercase | same      | match_phrase        | 0 | 150
            plain     | plain     | match_phrase        | 0 | 190
            """)
    void aPhraseOfAnyLengthIsMarked(String indexing, String searching, String type, int slop, int pairs)
            throws IOException {
        String settings = """
                {'analysis':{'filter':{'same':{'type':'synonym_graph','synonyms':['usa, united states of america']},
                    'plain':{'type':'synonym','synonyms':['usa, us, america, states, united']}},
                  'analyzer':{'default':{'tokenizer':'standard','filter':['%s']},
                    'default_search':{'tokenizer':'standard','filter':['%s']}}}}""".formatted(indexing, searching);
        Schema schema =
                Schema.of((ObjectNode) json(settings), (ObjectNode) json("{'properties':{'t':{'type':'text'}}}"));
        String text = IntStream.range(0, pairs).mapToObj(n -> "usa w" + n).collect(Collectors.joining(" "));
        JsonNode query = json("{'%s':{'t':{'query':'%s','slop':%d}}}".formatted(type, text, slop));
        assertThat(marks(schema, "t", QueryCompiler.compile(schema, query, 0).query(), "{'t':'oak " + text + "'}"))
                .isNotEmpty()
                .allMatch(fragment -> fragment.contains("<em>") && !fragment.contains("<em>oak"));
    }

    private static List<String> marks(String settings, String mappings, String field, String word, String source)
            throws IOException {
        Schema schema = Schema.of((ObjectNode) json(settings), (ObjectNode) json(mappings));
        return marks(schema, field, new TermQuery(new Term(field, word)), source);
    }

    @Test
    void anUnfinishedPhraseIsMarkedInATextWithThousandsOfEndings() throws IOException {
        Schema schema = Schema.of(Json.object(), (ObjectNode) json("{'properties':{'t':{'type':'text'}}}"));
        Query query = QueryCompiler.compile(schema, json("{'match_phrase_prefix':{'t':'oak d'}}"), 0)
                .query();
        String endings = IntStream.range(0, 10_000).mapToObj(n -> "do" + n).collect(Collectors.joining(". "));
        assertThat(marks(schema, "t", query, "{'t':['" + endings + "','oak desk']}"))
                .containsExactly("<em>oak</em> <em>desk</em>");
    }

    @Test
    void theWorkOnOneTextChecksIn() throws IOException {
        var prefixes = new BooleanQuery.Builder();
        for (int i = 0; i < 100; i++) prefixes.add(new PrefixQuery(new Term("t", "x" + i)), BooleanClause.Occur.SHOULD);
        Query phrase = new PhraseQuery("t", Collections.nCopies(100, "ha").toArray(String[]::new));
        assertThat(checksFor(phrase, 1_000)).isGreaterThan(50);
        assertThat(checksFor(prefixes.build(), 1_000)).isGreaterThan(50);
        assertThat(checksFor(new TermQuery(new Term("t", "x")), 100_000)).isGreaterThan(50);
    }

    private static long checksFor(Query query, int words) throws IOException {
        Schema schema = Schema.of(Json.object(), (ObjectNode) json("{'properties':{'t':{'type':'text'}}}"));
        LongAdder checks = new LongAdder();
        marks(schema, "t", query, "{'t':'" + "ha ".repeat(words) + "'}", checks::increment);
        return checks.sum();
    }

    private static List<String> marks(Schema schema, String field, Query query, String source) throws IOException {
        return marks(schema, field, query, source, () -> {});
    }

    private static List<String> marks(Schema schema, String field, Query query, String source, Runnable check)
            throws IOException {
        var highlighter = new Highlighter(
                SearchRequest.parse(Options.of("search", json("{'highlight':{'fields':{'" + field + "':{}}}}")))
                        .contents()
                        .highlights(),
                schema,
                _ -> query);
        return highlighter
                .highlight(Json.toBytes(json(source)), check, _ -> {})
                .path(field)
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }
}
