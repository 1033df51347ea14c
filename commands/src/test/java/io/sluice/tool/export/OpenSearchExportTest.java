package io.sluice.tool.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sluice.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Exports the alias {@code items} from a server that answers as OpenSearch 3.5 does. It has one document, in {@code items-1}. */
class OpenSearchExportTest {
    private static final String FIELDS = """
            'properties': {'id': {'type': 'keyword'}, 'title': {'type': 'text'}, 'name': {'type': 'alias', 'path': 'title'},
              'cost': {'properties': {'net': {'type': 'long'}, 'tax': {'type': 'long'}}}}""";
    private static final String ACCEPT = "--accept-data-loss";

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    /** Null if the user may not read them. */
    private volatile @Nullable String open = index("items-1", "{}", "");

    private volatile String closed = "";
    private volatile String hit = "'_index':'items-1','_id':'1','_source':{'id':'1'}";
    private volatile Runnable onScroll = () -> {};

    @TempDir
    Path folder;

    OpenSearchExportTest() throws IOException {
        server.createContext("/", this::answer);
        server.start();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'excludes': ['title']}                          |                                       | missing: title.
            {'excludes': ['cost']}                           |                                       | missing: cost.net, cost.tax.
            {'excludes': ['*.t*']}                           |                                       | missing: cost.tax.
            {'excludes': ['unmapped']}                       |                                       | leaves [unmapped] out
            {'includes': ['id']}                             |                                       | missing: title, cost.net, cost.tax.
            {'includes': ['id', 'c*'], 'excludes': ['*net']} |                                       | missing: title, cost.net.
            {'includes': ['id', 'title', 'cost']}            |                                       | keeps only [id, title, cost]
            {'includes': ['*'], 'excludes': ['id']}          |                                       | missing: id.
            {'enabled': false}                               |                                       | missing: id, title, cost.net, cost.tax.
            {}                                               | 'derived_source': {'enabled': 'true'} | written: id, title, cost.net, cost.tax.
            """)
    void fieldsThatWereNeverStoredAreNamed(String rules, @Nullable String setting, String named) throws Exception {
        open = index("items-1", "{}", "") + "," + index("items-2", rules, setting == null ? "" : setting + ",");
        assertThatThrownBy(this::export)
                .hasMessageContainingAll("[items-2]", named, ACCEPT)
                .hasMessageNotContaining("[items-1]");
        assertThat(folder.resolve("out")).doesNotExist();
        assertThat(export(ACCEPT)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{'includes': ['*']}", "{'enabled': true, 'excludes': []}"})
    void rulesThatHideNothingStopNothing(String rules) throws Exception {
        open = index("items-1", rules, "'derived_source': {'enabled': 'false'},");
        assertThat(export()).containsExactly(json("{" + hit + "}"));
    }

    @Test
    void aDocumentWithoutASourceKeepsItsIdIfTheLossIsAccepted() throws Exception {
        hit = "'_index':'items-1','_id':'1'";
        assertThatThrownBy(this::export).hasMessageContaining("[_source]");
        assertThat(export(ACCEPT)).containsExactly(json("{" + hit + ",'_source':{}}"));
    }

    @Test
    void aSourceWithAByteOrderMarkAndCommentsBecomesJson() throws Exception {
        hit = "'_index':'items-1','_id':'1','_source':\uFEFF{// it's\n'id':/*/ ' **/'\\'//\uFEFF/*'}";
        assertThat(Json.parse(export().getFirst().getBytes(StandardCharsets.UTF_8))
                        .at("/_source/id")
                        .asText())
                .isEqualTo("\"//\uFEFF/*");
    }

    @Test
    void aLinkStaysAndItsFileIsReplaced() throws Exception {
        Path link = Files.createSymbolicLink(folder.resolve("out"), Path.of("volume/items"));
        Path file = Files.writeString(
                Files.createDirectory(folder.resolve("volume")).resolve("items"), "old");
        export();
        assertThat(link).isSymbolicLink();
        assertThat(file).hasContent(json("{" + hit + "}"));
    }

    @Test
    void aClosedIndexIsNotPassedOver() throws Exception {
        closed = "," + index("items-0", "{}", "");
        assertThatThrownBy(this::export).hasMessageContaining("[items-0] is closed");
        assertThat(export(ACCEPT)).hasSize(1);
    }

    @Test
    void aDefinitionThatCannotBeReadMayHideFields() throws Exception {
        open = null;
        assertThatThrownBy(this::export).hasMessageContaining("no permissions for [indices:admin/get]");
        assertThat(export(ACCEPT)).hasSize(1);
    }

    @Test
    void aDefaultSearchPipelineDropsNoDocument() throws Exception {
        open = index("items-1", "{}", "'search': {'default_pipeline': 'in-stock'},");
        assertThat(export()).hasSize(1);
    }

    @Test
    void anAliasThatMovesAfterTheCheckStopsIt() {
        onScroll = () -> open = index("items-2", "{'excludes': ['title']}", "");
        assertThatThrownBy(this::export).hasMessageContaining("changed as the export began");
    }

    @Test
    void soDoesOneThatMovesBack() {
        hit = "'_index':'items-2','_id':'1','_source':{}";
        assertThatThrownBy(this::export).hasMessageContaining("changed as the export began");
    }

    private List<String> export(String... options) throws IOException, InterruptedException {
        Path file = folder.resolve("out");
        String url = "--url=http://127.0.0.1:" + server.getAddress().getPort();
        String[] arguments = Stream.concat(Stream.of("items", file.toString(), url), Stream.of(options))
                .toArray(String[]::new);
        assertThat(CommandLine.populateCommand(new ExportCommand(), arguments).call())
                .isZero();
        return Files.readAllLines(file);
    }

    private static String index(String name, String sourceRules, String settings) {
        return "'%s': {'aliases': {'items': {}}, 'mappings': {'_source': %s, %s}, 'settings': {'index': {%s 'uuid': '%s'}}}"
                .formatted(name, sourceRules, FIELDS, settings, name);
    }

    private void answer(HttpExchange exchange) throws IOException {
        String query = String.valueOf(exchange.getRequestURI().getQuery());
        String path = exchange.getRequestURI().getPath();
        boolean refused = open == null && path.equals("/items");
        String body = switch (path) {
            case "/items" ->
                refused
                        ? "{'error': {'reason': 'no permissions for [indices:admin/get]'}}"
                        : "{" + open + (query.contains("closed") ? closed : "") + "}";
            case "/items/_search" -> {
                onScroll.run();
                boolean filtered =
                        String.valueOf(open).contains("in-stock") && !query.contains("search_pipeline=_none");
                yield page(filtered ? "" : "{" + hit + "}");
            }
            case "/_search/scroll" -> page("");
            default -> "{}";
        };
        byte[] bytes = json(body).getBytes(StandardCharsets.UTF_8);
        exchange.sendResponseHeaders(refused ? 403 : 200, bytes.length);
        try (exchange) {
            exchange.getResponseBody().write(bytes);
        }
    }

    private static String page(String hits) {
        return "{'_scroll_id': 's', 'timed_out': false, '_shards': {'total': 1, 'successful': 1}, 'hits': {'total': {'value': %d}, 'hits': [%s]}}"
                .formatted(hits.isEmpty() ? 0 : 1, hits);
    }

    private static String json(String text) {
        return text.replace('\'', '"');
    }
}
