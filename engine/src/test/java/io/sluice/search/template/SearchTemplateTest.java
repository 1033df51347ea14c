package io.sluice.search.template;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SearchTemplateTest {
    private static String render(String source, String params) {
        JsonNode tree = Json.parse(params.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
        return new String(new SearchTemplate(source).render(tree, new RenderingWork()), StandardCharsets.UTF_8);
    }

    @Test
    void itWeighsByItsTagsAndLines() {
        assertThat(SearchTemplate.heapBytesOf("x".repeat(60_000) + "{{a}}")).isBetween(120_000L, 400_000L);
        for (String dense : List.of("{{a}}x".repeat(10_000), "x\n".repeat(30_000), "{{=( )=}}" + "(a)x".repeat(15_000)))
            assertThat(SearchTemplate.heapBytesOf(dense)).isGreaterThan(1_800_000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"n":{{n}}{{^n}}10{{/n}}}                       | {}                          | {"n":10}
            {"n":{{n}}{{^n}}10{{/n}}}                       | {'n':'-2.5'}                | {"n":-2.5}
            [{{#l}}"{{a.b}}{{c}}",{{/l}}0]                  | {'l':[{'a':{'b':1}},{}],'c':'x'} | ["1x","x",0]
            [{{l.1}},{{l.size}},{{a.b}}{{#l}},{{.}}{{/l}}]  | {'l':[7,8],'a.b':true}      | [8,2,true,7,8]
            [{{#l}}"{{p.to}}",{{/l}}0]                      | {'l':[{'p':{}},{'p':null},{}],'p':{'to':6}} | ["","","6",0]
            [{{#l}}"{{.}}",{{/l}}0]                         | {'l':[1,null]}              | ["1","",0]
            {{#toJson}}o{{/toJson}}                         | {'o':{'a':[1,null]}}        | {"a":[1,null]}
            [{{#join}}l{{/join}}]                           | {'l':[1,2]}                 | [1,2]
            ["{{#join delimiter='","'}}l{{/join delimiter='","'}}"] | {'l':['a','b']}     | ["a","b"]
            "{{#url}}a/{{q}}{{/url}}"                       | {'q':'b c'}                 | "a%2Fb+c"
            {"q":{{{q}}}}                                   | {'q':'[1, 2]'}              | {"q":[1,2]}
            {{=( )=}}"(q)"(! a remark )                     | {'q':'x'}                   | "x"
            "{{q.length}}{{q.class}}{{l.empty}}"            | {'q':'x','l':[]}            | ""
            """)
    void itFillsInAsOpenSearchDoes(String source, String params, String expected) {
        assertThat(render(source, params)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"{{q}}\"",
                "\"{{{q}}}\"",
                "\"{{&q}}\"",
                "{{#toJson}}q{{/toJson}}",
                "\"{{#toJson}}q{{/toJson}}\"",
                "\"{{#join}}l{{/join}}\"",
                "\"{{#l}}{{.}}{{/l}}\""
            })
    void aParameterStaysText(String place) {
        SearchTemplate template = new SearchTemplate("{\"a\\\"\": " + place + ", \"b\": 1}");
        List<String> pieces = List.of("\"", "\\", "}", "{{", "}}", ",", ":", "\n", "a", "{{q}}", "\u0000", "é");
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            String text = random.ints(1 + random.nextInt(8), 0, pieces.size())
                    .mapToObj(pieces::get)
                    .collect(Collectors.joining());
            ObjectNode params = Json.object().put("q", text);
            params.putArray("l").add(text);
            assertThat(Json.parse(template.render(params, new RenderingWork())))
                    .isEqualTo(Json.object().put("a\"", text).put("b", 1));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"size":{{q}}}           | {'q':'1, 2'}  | outside quotes
            [{{#join}}q{{/join}}]    | {'q':['[]']}  | outside quotes
            [{{{q}}}]                | {'q':'1], [2'} | JSON
            "\\{{q}}"               | {'q':'n'}     | backslash
            "{{q}}"                  | {'q':[1]}     | toJson
            {{> /etc/hostname}}      | {}            | not supported
            {{<a}}{{/a}}             | {}            | not supported
            {{#a}}                   | {}            | malformed
            {{}}{{#}}                | {}            | malformed
            {{#toJson}}{{/toJson}}   | {}            | only the name
            """)
    void whatCouldChangeTheSearchOrIsMalformedIsRefused(String source, String params, String words) {
        assertThatThrownBy(() -> render(source, params))
                .isInstanceOf(SluiceException.class)
                .hasMessageContaining(words);
    }

    @Test
    void workIsBounded() {
        String ten = "{'l':[0,1,2,3,4,5,6,7,8,9]}";
        assertThatThrownBy(() -> render("{{#l}}".repeat(12) + "{{/l}}".repeat(12), ten))
                .hasMessageContaining("rounds of sections");
        assertThatThrownBy(() -> render("{{#l}}".repeat(5) + "x".repeat(1_000) + "{{/l}}".repeat(5), ten))
                .hasMessageContaining("characters");
        assertThatThrownBy(() -> render("{{#l}}".repeat(10_000), ten)).hasMessageContaining("sections");
        assertThat(render("{{#a}}".repeat(1_000) + "1" + "{{/a}}".repeat(1_000), "{'a':true}"))
                .isEqualTo("1");
    }

    @Test
    void paddingAndDepthCountAsWork() {
        String rounds = "'l':[" + "1,".repeat(249) + "1]";
        assertThatThrownBy(
                        () -> render("[0{{#l}},{{{n}}}{{/l}}]", "{" + rounds + ",'n':'" + " ".repeat(100_000) + "1'}"))
                .hasMessageContaining("characters");
        String deep = "{{#t}}".repeat(100) + "{{#l}}{{#l}}{{a}}{{b}}{{c}}{{/l}}{{/l}}" + "{{/t}}".repeat(100);
        assertThatThrownBy(() -> render(deep, "{" + rounds + ",'t':{}}")).hasMessageContaining("tags and rounds");
    }

    @Test
    void sectionsThatTheStackCannotHoldGetA400() throws InterruptedException {
        String deep = "{{#url}}".repeat(1_000) + "a" + "{{/url}}".repeat(1_000);
        FutureTask<String> rendering = new FutureTask<>(() -> render(deep, "{}"));
        Thread.ofPlatform().stackSize(200 << 10).start(rendering).join();
        assertThat(rendering.exceptionNow())
                .isInstanceOf(SluiceException.class)
                .hasMessageContaining("inside each other");
    }
}
