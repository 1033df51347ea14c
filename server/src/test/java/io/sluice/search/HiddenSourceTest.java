package io.sluice.search;

import static io.sluice.search.SearchRig.ids;
import static io.sluice.search.SearchRig.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.IndexResources;
import io.sluice.security.Role;
import io.sluice.security.User;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HiddenSourceTest {
    private static final String MAPPINGS = """
            {"_source": {"excludes": ["secret", "kept", "counted", "o.secret"]}, "properties": {
              "title": {"type": "text", "copy_to": "all"}, "secret": {"type": "text", "copy_to": "all"}, "all": {"type": "text"},
              "brand": {"type": "keyword"},
              "kept": {"type": "text", "store": true}, "counted": {"type": "text", "term_vector": "yes"},
              "o": {"type": "nested", "properties": {"name": {"type": "text"}, "secret": {"type": "text"}}}}}""";

    private SearchRig rig;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1, 2, new IndexResources(), MAPPINGS);
        rig.load(
                "{'title':'oak desk','secret':'oak mill','kept':'oak store','counted':'round mill','o':{'name':'oak leg','secret':'oak mill'}}",
                "{'title':'pine desk','secret':'mill','kept':'store','counted':'round'}");
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private JsonNode search(String body) {
        return rig.node("client").search("", body);
    }

    @Test
    void aHitShowsOfHiddenFieldsOnlyThoseThatAreStored() {
        String shown =
                "'_source':true,'fields':['*'],'stored_fields':['*'],'highlight':{'require_field_match':false,'no_match_size':99,'fields':{'*':{}}}";
        JsonNode answer =
                search("{" + shown + ",'script_fields':{'s':{'script':'params._source'}},'aggs':{'t':{'top_hits':{"
                        + shown + "}}},'query':{'nested':{'path':'o','query':{'match':{'o.name':'oak'}},'inner_hits':{"
                        + shown + "}}}}");
        assertThat(answer.toString())
                .doesNotContain("mill")
                .contains("<em>oak</em> store", "<em>oak</em> leg", "<em>oak</em> desk");
        assertThat(answer.at("/hits/hits/0/fields/kept")).isEqualTo(json("['oak store']"));
        assertThat(answer.at("/hits/hits/0/fields/s/0/title").asText()).isEqualTo("oak desk");
    }

    private List<String> like(String field, String example) {
        return ids(search("{'query':{'more_like_this':{'fields':['%s'],'like':%s,'min_term_freq':1,'min_doc_freq':1}}}"
                .formatted(field, example)));
    }

    @Test
    void aLikedDocumentHasTheTextThatIsCopiedToAField() {
        assertThat(like("all", "{'doc':{'title':'pine'}}")).containsExactly("1");
        assertThat(like("all", "{'_index':'items','_id':'0'}")).containsExactly("1");
    }

    @Test
    void aDocumentIsLikedByAHiddenFieldOnlyIfOpenSearchWouldKeepIt() {
        String first = "{'_index':'items','_id':'0'}";
        assertThat(like("kept", first)).containsExactly("1");
        assertThat(like("counted", first)).containsExactly("1");
        assertThat(like("secret", first)).isEmpty();
    }

    private String answerTo(Role role, String body) {
        return RigNode.leave(rig.node("client").send(new User("u", role), "search", "", body))
                .toString();
    }

    @Test
    void onlyAWriterMayAskForTheHiddenSource() {
        assertThat(answerTo(Role.WRITE, "{'hidden_source':true}")).contains("mill");
        assertThat(answerTo(Role.READ, "{'hidden_source':true}"))
                .contains("needs the write role")
                .doesNotContain("mill");
    }

    @Test
    void onlyAWriterMayGoOnWithAScrollOfTheHiddenSource() {
        String whole = "scroll_id="
                + rig.node("client")
                        .search("scroll=1m", "{'size':1,'hidden_source':true}")
                        .path("_scroll_id")
                        .asText();
        String shown = "scroll_id="
                + rig.node("client")
                        .search("scroll=1m", "{'size':1}")
                        .path("_scroll_id")
                        .asText();
        SearchRig.assertFails(nextPage(Role.READ, whole), 403, "needs the write role");
        assertThat(nextPage(Role.WRITE, whole).toString()).contains("mill");
        assertThat(ids(nextPage(Role.READ, shown))).containsExactly("1");
    }

    private JsonNode nextPage(Role role, String parameters) {
        return RigNode.leave(rig.node("p").send(new User("u", role), "scroll", parameters, ""));
    }

    @Test
    void aReaderMayLookUpOnlyTermsThatAreShown() {
        String lookup = "{'timeout':'1ms','query':{'terms':{'title':{'index':'items','id':'0','path':'@'}}}}";
        for (String path : List.of("secret", "o.secret"))
            assertThat(answerTo(Role.READ, lookup.replace("@", path))).contains("security_exception");
        assertThat(answerTo(Role.READ, lookup.replace("@", "o.name"))).doesNotContain("security_exception");
    }

    @Test
    void everyRouteWithAQueryRefusesAReadersLookupOfAHiddenField() {
        String lookup = "{'query':{'terms':{'title':{'index':'items','id':'0','path':'secret'}}}}";
        for (String route : List.of("count", "explain", "validate_query")) {
            JsonNode answer =
                    RigNode.leave(rig.node("client").send(new User("u", Role.READ), route, "index=items&id=0", lookup));
            assertThat(answer.toString()).as(route).contains("needs the write role");
        }
    }

    @Test
    void scriptsSeeTheWholeSourceOnlyWithHiddenSource() {
        String scripts =
                "'query':{'script':{'script':'params._source.secret != null'}},'script_fields':{'s':{'script':'params._source.secret'}}}";
        JsonNode whole = search("{'hidden_source':true," + scripts);
        assertThat(ids(whole)).containsExactlyInAnyOrder("0", "1");
        assertThat(whole.toString()).contains("oak mill");
        assertThat(ids(search("{" + scripts))).isEmpty();
    }

    @Test
    void collapsedGroupsAreSearchedAsTheirHitsWere() {
        JsonNode answer = search("""
                {'hidden_source':true,'query':{'script':{'script':'params._source.secret != null'}},
                 'collapse':{'field':'brand','inner_hits':{'name':'all'}}}""");

        assertThat(answer.at("/hits/hits/0/inner_hits/all").findValuesAsText("secret"))
                .contains("oak mill", "mill");
    }
}
