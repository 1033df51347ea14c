package io.sluice.tool;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.Script;
import io.sluice.launch.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoadIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=1");

    private static final String FOUR_SHARDS = "{\"settings\": {\"number_of_shards\": 4, \"number_of_replicas\": 0}}";

    @TempDir
    Path folder;

    @Test
    void namesEachBadLineAndLoadsTheRest() throws IOException {
        CLUSTER.call("PUT", "/items", "{\"mappings\": {\"properties\": {\"price\": {\"type\": \"long\"}}}}")
                .ok();
        ByteArrayOutputStream input = new ByteArrayOutputStream();
        input.writeBytes(("\uFEFF" + """
            {"id": "a/é", "seller": {"id": 7}, "price": 1}

            {"id": "b", "seller": {"id": 7}, "price": "cheap"}
            {"id": "c", "seller": {"id": 7}
            {"seller": {"id": 7}}
            {"id": "%s", "seller": {"id": 7}}
            {"id": "a/é", "seller": {"id": 7}, "price": 2}
            """.formatted("x".repeat(600)))
                .replace("\n", "\r\n")
                .getBytes(StandardCharsets.UTF_8));
        input.writeBytes("{\"id\": \"é\"}\n{\"id\": 9, \"seller\": {\"id\": 8}}".getBytes(StandardCharsets.ISO_8859_1));

        Script run =
                load("items", gzip(input.toByteArray()), "--id-field=id", "--routing-field=seller.id", "--parallel=1");

        assertThat(run.exitCode()).as(run.output()).isEqualTo(3);
        assertThat(run.output())
                .containsPattern("line 3: .*price")
                .contains(
                        "line 4: not one JSON object",
                        "line 5: it has no field [id]",
                        "line 6: ",
                        "line 8: not UTF-8",
                        "3 loaded, 5 rejected");
        assertThat(CLUSTER.get("/items/_count").ok().path("count").asInt()).isEqualTo(2);
        JsonNode last = CLUSTER.get("/items/_doc/a%2F%C3%A9?routing=7").ok();
        assertThat(last.at("/_source/price").asInt()).isEqualTo(2);
        assertThat(last.path("_routing").asText()).isEqualTo("7");
    }

    @Test
    void anExportDoesNotOverwriteNewerWrites() throws IOException {
        CLUSTER.call("PUT", "/moved/_doc/a?version=5&version_type=external", "{\"price\": 5.0}")
                .ok();
        byte[] hits = """
            {"_id": "a", "_version": 4, "_source": {"price": 4}}
            {"_id": "b", "_version": 4, "_source": {"price": 0.10000000000000000010}}
            """.getBytes(StandardCharsets.UTF_8);
        assertThat(load("moved", hits, "--id-field=_id", "--version-field=_version", "--source-field=_source")
                        .succeeded()
                        .output())
                .contains("1 loaded, 0 rejected, 1 skipped");
        assertThat(CLUSTER.get("/moved/_source/a").body()).contains("5.0");
        assertThat(CLUSTER.get("/moved/_source/b").body()).contains("0.10000000000000000010");
    }

    @Test
    void anExportKeepsItsVersionsAndYieldsToOtherWrites() throws IOException {
        CLUSTER.call("PUT", "/versioned/_doc/written", "{}").ok();
        CLUSTER.call("DELETE", "/versioned/_doc/deleted", "");
        byte[] hits = """
            {"_id": "written", "_version": 100, "_source": {}}
            {"_id": "deleted", "_version": 100, "_source": {}}
            {"_id": "untouched", "_version": 100, "_source": {}}
            """.getBytes(StandardCharsets.UTF_8);
        assertThat(load("versioned", hits).succeeded().output()).contains("1 loaded, 0 rejected, 2 skipped");
        assertThat(CLUSTER.get("/versioned/_search?version=true").ok().findValuesAsText("_version"))
                .containsExactlyInAnyOrder("1", "100");
    }

    /** With the option, a load sends no versions. */
    @ParameterizedTest
    @ValueSource(strings = {"--parallel=1", "--keep-existing"})
    void anExportYieldsToWhatALoadStoredWithoutVersions(String option) throws IOException {
        String index = "unversioned" + option.length();
        create(index, FOUR_SHARDS);
        String hit = "{\"_id\": \"%s\", \"_routing\": \"%s\", \"_version\": 5, \"_source\": {\"line\": %d}}\n";
        String newer = hit.formatted("same", "ann", 2) + hit.formatted("moved", "ann", 2);
        String older = hit.formatted("same", "ann", 1)
                + hit.formatted("moved", "bob", 1)
                + hit.formatted("withdrawn", "ann", 1);
        load(index, newer.getBytes(StandardCharsets.UTF_8), "--keep-existing").succeeded();
        CLUSTER.call("DELETE", "/" + index + "/_doc/withdrawn?routing=ann&version=0&version_type=external_gte", "");
        assertThat(load(index, older.getBytes(StandardCharsets.UTF_8), option)
                        .succeeded()
                        .output())
                .contains("1 loaded, 0 rejected, 2 skipped");
        assertLines(index, Map.of("same", 2, "moved", 2, "withdrawn", 1));
    }

    @Test
    void anIndexThatAllowsFewHitsCanBeLoadedAgain() throws IOException {
        CLUSTER.call("PUT", "/narrow", "{\"settings\": {\"number_of_shards\": 2, \"max_result_window\": 10}}")
                .ok();
        for (String seller : List.of("ann", "bob", "cy")) {
            StringBuilder lines = new StringBuilder();
            for (int id = 0; id < 50; id++)
                lines.append("{\"id\": %d, \"seller\": \"%s%d\"}\n".formatted(id, seller, id));
            load("narrow", lines.toString().getBytes(StandardCharsets.UTF_8), "--id-field=id", "--routing-field=seller")
                    .succeeded();
        }
        assertThat(CLUSTER.get("/narrow/_count").ok().path("count").asInt()).isEqualTo(50);
    }

    /** The first load stands for a run that stopped. With a hidden field, its document does not look like its line. */
    @ParameterizedTest
    @ValueSource(strings = {"--parallel=1", "--routing-field=seller"})
    void theLastLineWinsInALoadThatKeepsWhatOthersWrote(String option) throws IOException {
        String index = "resumed" + option.length();
        CLUSTER.call("PUT", "/" + index, "{\"mappings\": {\"_source\": {\"excludes\": [\"cost\"]}}}")
                .ok();
        String line = "{\"id\": \"%s\", \"seller\": \"ann\", \"cost\": 1, \"line\": %d}\n";
        String start = line.formatted("begun", 1);
        String whole = start + line.formatted("new", 2) + line.formatted("new", 3) + line.formatted("begun", 4);
        for (String lines : List.of(start, whole))
            load(index, lines.getBytes(StandardCharsets.UTF_8), "--id-field=id", "--keep-existing", option)
                    .succeeded();
        assertLines(index, Map.of("new", 3, "begun", 4));
    }

    @Test
    void theLastHitForAnIdWinsWhateverItsVersion() throws IOException {
        byte[] hits = """
            {"_id": "1", "_version": 5, "_source": {"sku": "A", "line": 1}}
            {"_id": "1", "_version": 1, "_source": {"sku": "A", "line": 2}}
            {"_id": "2", "_version": 1, "_source": {"sku": "A", "line": 3}}
            """.getBytes(StandardCharsets.UTF_8);
        load("by-sku", hits, "--id-field=_source.sku").succeeded();
        assertThat(CLUSTER.get("/by-sku/_source/A").ok().path("line").asInt()).isEqualTo(3);
        load("by-id", hits).succeeded();
        assertThat(CLUSTER.get("/by-id/_source/1").ok().path("line").asInt()).isEqualTo(2);
    }

    @Test
    void inputOfAnotherKindOrCutShortIsAnError() throws IOException {
        assertThat(load("other", "{}".getBytes(StandardCharsets.UTF_16)).failure())
                .contains("UTF-16");
        assertThat(load("other", "{\"index\":{}}\n{}\n".getBytes(StandardCharsets.UTF_8))
                        .failure())
                .contains("bulk action");
        assertThat(load("other", "[\n{}\n]".getBytes(StandardCharsets.UTF_8)).failure())
                .contains("JSON array");
        byte[] whole = gzip("{}\n".repeat(100).getBytes(StandardCharsets.UTF_8));
        assertThat(load("other", Arrays.copyOf(whole, whole.length - 10)).failure())
                .contains("cannot read the input");
    }

    @Test
    void linesMayEndInAnyWay() throws IOException {
        assertThat(load("ends", "{}\r{}\r\n{}\n\rbad\r".getBytes(StandardCharsets.UTF_8))
                        .output())
                .contains("3 loaded, 1 rejected", "line 5: ");
    }

    @Test
    void inputWithNoDocumentsIsAnError() throws IOException {
        for (byte[] input : List.of(new byte[0], gzip("\n\r\n".getBytes(StandardCharsets.UTF_8))))
            assertThat(load("other", input).failure()).contains("no documents");
    }

    @Test
    void aLoadThatMapsAFieldSoThatItsOwnFractionsAreCutIsNoSuccess() throws IOException {
        byte[] prices = "{\"price\": 10}\n{\"price\": 10.99}\n".getBytes(StandardCharsets.UTF_8);
        Script guessed = load("guessed", prices);
        assertThat(guessed.exitCode()).as(guessed.output()).isEqualTo(3);
        assertThat(guessed.output()).contains("line 2: [price] has a fraction");

        CLUSTER.call("PUT", "/chosen", "{\"mappings\": {\"properties\": {\"price\": {\"type\": \"long\"}}}}")
                .ok();
        assertThat(load("chosen", prices).succeeded().output()).contains("line 2: [price] has a fraction");
    }

    @Test
    void aLoadThatMapsCodesAsDatesOrFloatsIsNoSuccess() throws IOException {
        Script run =
                load("parts", "{\"part\": \"4711-01\", \"ean\": 4006381333931.0}".getBytes(StandardCharsets.UTF_8));
        assertThat(run.exitCode()).as(run.output()).isEqualTo(3);
        assertThat(run.output())
                .containsPattern("line 1: .part. .* mapped as date")
                .containsPattern("line 1: .ean. .* mapped as float");
    }

    @Test
    void newFieldsGetTheTypesThatLoadingInOrderWouldGive() throws IOException {
        CLUSTER.call("PUT", "/ordered", "{\"settings\": {\"number_of_shards\": 4}}")
                .ok();
        StringBuilder lines = new StringBuilder("{\"price\": 1, \"price\": 2}\n{\"price\": 7, \"_index\": 1}\n");
        lines.append("{\"price\": 10.99, \"code\": \"12 B\", \"seller\": {\"stars\": 4.5}, \"stock\": 3}\n");
        lines.repeat("{\"price\": 10, \"code\": \"2026-01-05\", \"seller.stars\": 4, \"stock\": 2.5}\n", 39);
        lines.append("{\"late\": 0.5}\n").repeat("{\"late\": 1}\n", 39);

        for (String index : List.of("ordered", "missing")) {
            assertThat(load(index, lines.toString().getBytes(StandardCharsets.UTF_8), "--batch=3")
                            .output())
                    .contains("80 loaded, 2 rejected", "line 4: [stock] has a fraction and is mapped as long");
            JsonNode fields = CLUSTER.get("/" + index + "/_mapping").ok().at("/" + index + "/mappings/properties");
            assertThat(Stream.of("price", "code", "seller/properties/stars", "stock", "late")
                            .map(path -> fields.at("/" + path + "/type").asText()))
                    .containsExactly("float", "text", "float", "long", "float");
            assertThat(CLUSTER.get("/" + index + "/_count?q=price:%3E10")
                            .ok()
                            .path("count")
                            .asInt())
                    .isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'properties': {'list': {'type': 'double', 'copy_to': 'any'}, 'sale': {'type': 'double', 'copy_to': 'any'}}",
                "'properties': {'list': {'type': 'double', 'copy_to': 'any'}, 'sale': {'type': 'double'}}",
                "'dynamic_templates': [{'all': {'match': '*l*', 'mapping': {'type': 'double', 'copy_to': 'any'}}}]"
            })
    void anUnmappedTargetOfCopyToGetsTheTypeOfItsFirstValue(String mappings) throws IOException {
        String index = "copied" + mappings.length();
        CLUSTER.call(
                        "PUT",
                        "/" + index,
                        ("{'settings': {'number_of_shards': 4, 'number_of_replicas': 0}, 'mappings': {" + mappings
                                        + "}}")
                                .replace('\'', '"'))
                .ok();
        String later = mappings.endsWith("'double'}}") ? "{\"any\": 10}\n" : "{\"sale\": 10}\n";

        load(index, ("{\"list\": 10.99}\n" + later.repeat(200)).getBytes(StandardCharsets.UTF_8), "--batch=3")
                .succeeded();

        assertThat(CLUSTER.get("/" + index + "/_mapping")
                        .ok()
                        .at("/" + index + "/mappings/properties/any/type")
                        .asText())
                .isEqualTo("float");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--id-field=_id", "--source-field=_source", "--routing-field=_routing"})
    void eachHitKeepsItsOwnRoutingOrNone(String option) throws IOException {
        String index = "hits" + option.length();
        byte[] hits = """
                {"_id": "a", "_routing": "s1", "_source": {"n": 1e2, "zero": -0.0}}
                {"_id": "b", "_source": {"n": 2}}
                """.getBytes(StandardCharsets.UTF_8);
        assertThat(load(index, hits, option).succeeded().output()).contains("2 loaded, 0 rejected");
        assertThat(CLUSTER.get("/" + index + "/_doc/a?routing=s1").body())
                .contains("\"_routing\":\"s1\"", "{\"n\": 1e2, \"zero\": -0.0}");
        assertThat(CLUSTER.get("/" + index + "/_doc/b").ok().has("_routing")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--parallel=3", "--version-field=version", "--keep-existing"})
    void theLastLineForAnIdWinsWhateverItsRouting(String option) throws IOException {
        String index = "last" + option.length();
        CLUSTER.call(
                        "PUT",
                        "/" + index,
                        "{\"settings\": {\"number_of_shards\": 3}, \"mappings\": {\"properties\": {\"line\": {\"type\": \"long\"}}}}")
                .ok();
        Random random = new Random(1);
        StringBuilder lines = new StringBuilder();
        Map<String, Integer> versions = new HashMap<>();
        Map<String, Integer> expected = new HashMap<>();
        for (int line = 0; line < 200; line++) {
            String id = "item" + line % 50;
            int version = option.contains("version") ? 1 + random.nextInt(3) : 0;
            boolean bad = random.nextInt(10) == 0;
            lines.append("{\"id\": \"%s\", \"seller\": %d, \"version\": %d, \"line\": %s}\n"
                    .formatted(id, random.nextInt(4), version, bad ? "true" : line));
            if (!bad && versions.merge(id, version, Math::max) == version) expected.put(id, line);
        }
        // The second run is that of someone who cannot tell how far the first one came.
        for (int run = 0; run < 2; run++) {
            load(
                    index,
                    lines.toString().getBytes(StandardCharsets.UTF_8),
                    "--id-field=id",
                    "--routing-field=seller",
                    option);
            assertLines(index, expected);
        }
    }

    @Test
    void twoExportedDocumentsWithOneIdAreNotFoldedIntoOne() throws IOException {
        CLUSTER.call("PUT", "/shop-a/_doc/1", "{\"shop\": \"a\"}").ok();
        CLUSTER.call("PUT", "/shop-b/_doc/1", "{\"shop\": \"b\"}").ok();
        CLUSTER.call("PUT", "/shop-b/_doc/2", "{\"shop\": \"b\"}").ok();
        Path export = folder.resolve("export");
        Script.run("export", "shop-*", export.toString(), "--url", CLUSTER.url())
                .succeeded();
        String twoKeys = """
                {"_id": "3", "_routing": "s1", "_source": {}}
                {"_id": "3", "_routing": "s2", "_source": {}}
                """;

        Script run = load("shops", (Files.readString(export) + twoKeys).getBytes(StandardCharsets.UTF_8));

        assertThat(run.exitCode()).as(run.output()).isEqualTo(3);
        assertThat(run.output())
                .contains("the id [1]", "line 5: ", "another index or routing key", "3 loaded, 2 rejected");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--routing-field=seller", "--routing-field=seller --version-field=version", "--batch=7"})
    void aSecondLoadReplacesADocumentThatHasAnotherRoutingKey(String options) throws IOException {
        String index = "again" + options.length();
        CLUSTER.call("PUT", "/" + index, "{\"settings\": {\"number_of_shards\": 3, \"refresh_interval\": -1}}")
                .ok();
        StringBuilder first = new StringBuilder();
        StringBuilder second = new StringBuilder();
        Map<String, Integer> expected = new HashMap<>();
        for (int id = 0; id < 60; id++) {
            int version = 4 + id % 3;
            first.append(
                    "{\"index\": {\"_id\": \"%d\", \"routing\": \"%d\", \"version\": 5, \"version_type\": \"external\"}}\n"
                            .formatted(id, id % 5));
            first.append("{\"line\": 1}\n");
            second.append(
                    "{\"id\": %d, \"seller\": %d, \"version\": %d, \"line\": 2}\n".formatted(id, id % 7, version));
            expected.put(String.valueOf(id), options.contains("version") && version <= 5 ? 1 : 2);
        }
        CLUSTER.call("POST", "/" + index + "/_bulk", first.toString()).ok();

        load(index, second.toString().getBytes(StandardCharsets.UTF_8), ("--id-field=id " + options).split(" "))
                .succeeded();

        assertLines(index, expected);
    }

    @Test
    void theRoutingKeyOfAnAliasIsNotTakenForAnother() throws IOException {
        CLUSTER.call(
                        "PUT",
                        "/tenants",
                        "{\"settings\": {\"number_of_shards\": 3}, \"aliases\": {\"tenant\": {\"routing\": \"t\"}}}")
                .ok();
        for (int run = 0; run < 2; run++) {
            load(
                            "tenant",
                            "{\"id\": 1, \"line\": 1}".getBytes(StandardCharsets.UTF_8),
                            "--id-field=id",
                            "--version-field=line")
                    .succeeded();
            assertLines("tenants", Map.of("1", 1));
        }
    }

    @Test
    void aDamagedLaterMemberOfAGzipFileIsAnError() throws IOException {
        for (byte[] rest : List.of(Arrays.copyOf(gzip(new byte[1]), 5), "{}\n".getBytes(StandardCharsets.UTF_8))) {
            ByteArrayOutputStream input = new ByteArrayOutputStream();
            input.writeBytes(gzip("{}\n{}\n".getBytes(StandardCharsets.UTF_8)));
            input.writeBytes(rest);
            assertThat(load("members", input.toByteArray()).failure()).contains("cannot read the input");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            doubled; routing=ann&version=9&version_type=external; --version-field=v; bob; 6
            kept; routing=ann; --keep-existing; bob; 5
            overwritten; routing=ann&version=5&version_type=external; --version-field=v; ann; 5
            """)
    void aSkippedLineLetsNoStaleOneIn(String index, String feed, String option, String seller, int version)
            throws IOException {
        create(index, FOUR_SHARDS);
        CLUSTER.call("PUT", "/" + index + "/_doc/1?refresh&" + feed, "{\"line\": 0}")
                .ok();
        loadRouted(index, line(1, "ann", 5) + line(2, seller, version), option);
        assertLines(index, Map.of("1", 0));
    }

    @Test
    void twoExportedDocumentsWithOneIdAreNamedThoughTheFirstIsSkipped() throws IOException {
        create("twins", FOUR_SHARDS);
        CLUSTER.call("PUT", "/twins/_doc/1?routing=bob", "{}").ok();
        String hits = """
                {"_id": "1", "_routing": "ann", "_source": {}}
                {"_id": "1", "_routing": "bob", "_source": {}}
                """;
        Script run = load("twins", hits.getBytes(StandardCharsets.UTF_8));
        assertThat(run.exitCode()).as(run.output()).isEqualTo(3);
        assertThat(run.output()).contains("line 2: the id [1]");
    }

    @Test
    void halfASurrogatePairIsNoId() throws IOException {
        Script run = load("halves", "{\"id\": \"mug\\ud83d\"}".getBytes(StandardCharsets.UTF_8), "--id-field=id");
        assertThat(run.output()).contains("line 1: the field [id] has an unpaired surrogate", "0 loaded, 1 rejected");
    }

    @Test
    void aLoadIsRunAgainThroughAnAliasOfTwoIndices() throws IOException {
        create("rolled-1", "{\"aliases\": {\"rolled\": {}}}");
        create("rolled-2", "{\"aliases\": {\"rolled\": {\"is_write_index\": true}}}");
        byte[] lines = (line(1, "ann", 1) + line(2, "ann", 2)).getBytes(StandardCharsets.UTF_8);
        for (int run = 0; run < 2; run++)
            load("rolled", lines, "--id-field=id", "--version-field=v", "--patience=10s")
                    .succeeded();
        assertLines("rolled", Map.of("1", 2));
    }

    @Test
    void aSkippedLineRevivesNothing() throws IOException {
        create("revived", FOUR_SHARDS);
        CLUSTER.call("DELETE", "/revived/_doc/1?routing=ann&version=5&version_type=external", "");
        loadRouted("revived", line(1, "ann", 5) + line(2, "ann", 5) + line(3, "bob", 5), "--version-field=v");
        assertLines("revived", Map.of());
    }

    @Test
    void aLoadThatIsRunAgainGoesOnFromItsOwnLines() throws IOException {
        create("resumed", FOUR_SHARDS);
        String start = line(1, "ann", 5) + line(2, "ann", 5);
        loadRouted("resumed", start, "--version-field=v");
        loadRouted("resumed", start + line(3, "bob", 5), "--version-field=v");
        assertLines("resumed", Map.of("1", 3));
    }

    @ParameterizedTest
    @CsvSource({"excludes, seller", "includes, line"})
    void aLoadThatIsRunAgainKnowsItsOwnLinesThoughFieldsAreHidden(String rule, String field) throws IOException {
        create(rule, "{\"mappings\": {\"_source\": {\"%s\": [\"%s\"]}}}".formatted(rule, field));
        loadRouted(rule, line(1, "ann", 5), "--version-field=v");
        loadRouted(rule, line(1, "ann", 5) + line(2, "ann", 5), "--version-field=v");
        assertLines(rule, Map.of("1", 2));

        String hit = "{\"_id\": \"2\", \"_version\": 3, \"_source\": {\"line\": %d, \"seller\": \"bob\"}}\n";
        for (String lines : List.of(hit.formatted(1), hit.formatted(1) + hit.formatted(2)))
            load(rule, lines.getBytes(StandardCharsets.UTF_8)).succeeded();
        assertLines(rule, Map.of("1", 2, "2", 2));
    }

    @Test
    void aLineIsNotTakenForAnotherWritersDocumentThatDiffersOnlyInAHiddenField() throws IOException {
        create("costed", "{\"mappings\": {\"_source\": {\"excludes\": [\"cost\"]}}}");
        String theirs = line(1, "ann", 5).replace("}", ", \"cost\": 4}");
        CLUSTER.call("PUT", "/costed/_doc/1?routing=ann&version=5&version_type=external", theirs)
                .ok();
        loadRouted("costed", line(1, "ann", 5) + line(2, "ann", 5), "--version-field=v");
        assertLines("costed", Map.of("1", 1));
    }

    @Test
    void anAliasWithARoutingKeyReplacesOnlyTheDocumentsThatItShows() throws IOException {
        create("stalls", """
            {"settings": {"number_of_shards": 4, "number_of_replicas": 0},
             "aliases": {"ann": {"index_routing": "ann", "filter": {"term": {"mine": true}}}}}""");
        CLUSTER.call("PUT", "/stalls/_doc/1?routing=bob", "{\"line\": 0, \"mine\": true}")
                .ok();
        CLUSTER.call("PUT", "/stalls/_doc/2?routing=bob", "{\"line\": 0, \"mine\": false}")
                .ok();
        load(
                        "ann",
                        "{\"id\": 1, \"line\": 1}\n{\"id\": 2, \"line\": 2}".getBytes(StandardCharsets.UTF_8),
                        "--id-field=id")
                .succeeded();
        assertThat(CLUSTER.get("/stalls/_search").ok().findValuesAsText("line"))
                .containsExactlyInAnyOrder("1", "0", "2");
    }

    @Test
    void theDeepestDocumentIsExportedAndLoaded() throws IOException {
        String mappings = "{\"mappings\": {\"dynamic\": false}, \"settings\": {\"number_of_replicas\": 0}}";
        create("deep", mappings);
        create("deep-copy", mappings);
        String source = "{\"a\":".repeat(100) + 1 + "}".repeat(100);
        CLUSTER.call("PUT", "/deep/_doc/1", source).ok();
        Path file = folder.resolve("export");
        Script.run("export", "deep", file.toString(), "--url", CLUSTER.url()).succeeded();
        load("deep-copy", Files.readAllBytes(file)).succeeded();
        assertThat(CLUSTER.get("/deep-copy/_source/1").body()).isEqualTo(source);
    }

    @ParameterizedTest
    @CsvSource({
        "1, _bulk, false, false",
        "4, delete, false, false",
        "4, _search, true, false",
        "4, _mget, true, false",
        "4, delete, true, false",
        "4, delete, false, true"
    })
    void aLoadThatMeetsASwitchLeavesOneDocumentForEachId(int shards, String cue, boolean dropsOld, boolean unheard)
            throws IOException {
        String name = "switched" + cue.hashCode() + dropsOld + unheard;
        create(name + "-1", """
            {"settings": {"number_of_shards": %d, "number_of_replicas": 0}, "aliases": {"%s": {}}}""".formatted(shards, name));
        StringBuilder first = new StringBuilder();
        StringBuilder second = new StringBuilder();
        Map<String, Integer> expected = new HashMap<>();
        for (int id = 0; id < 40; id++) {
            first.append("""
                {"index": {"_id": "%d", "routing": "old%d", "version": 5, "version_type": "external"}}
                {"line": 1}
                """.formatted(id, id));
            second.append("{\"id\": %d, \"seller\": %d, \"v\": %d, \"line\": 2}\n".formatted(id, id, 4 + id % 3));
            expected.put(String.valueOf(id), id % 3 == 2 ? 2 : 1);
        }
        CLUSTER.call("POST", "/" + name + "/_bulk", first.toString()).ok();
        String rebuild = "/" + name + "-1/_rebuild/" + name + "-2";
        CLUSTER.call("POST", rebuild, FOUR_SHARDS).ok();
        Path file = Files.writeString(folder.resolve("input"), second);

        try (Interceptor proxy = new Interceptor(CLUSTER, cue, () -> {
            CLUSTER.call("POST", rebuild + "/_switch?max_wait=10s", "").ok();
            if (dropsOld) CLUSTER.call("DELETE", "/" + name + "-1", "").ok();
        })) {
            if (unheard) proxy.hearOfNoChange();
            Script.run(
                            "load",
                            name,
                            file.toString(),
                            "--url=" + proxy.url(),
                            "--id-field=id",
                            "--routing-field=seller",
                            "--version-field=v",
                            "--parallel=1",
                            "--batch=20",
                            "--patience=30s")
                    .succeeded();
            assertThat(proxy.hasActed()).isTrue();
        }

        assertLines(name, expected);
        assertThat(CLUSTER.get("/" + name + "-1").status()).isEqualTo(dropsOld ? 404 : 200);
    }

    @Test
    void aLaterExportReplacesAnEarlierOneWhateverItsVersions() throws IOException {
        create("later", FOUR_SHARDS);
        String hit = "{\"_id\": \"%s\", \"_routing\": \"%s\", \"_version\": %d, \"_source\": {\"line\": %d}}\n";
        String earlier = hit.formatted("updated", "ann", 5, 1)
                + hit.formatted("remade", "ann", 5, 1)
                + hit.formatted("moved", "ann", 5, 1);
        String later = hit.formatted("updated", "ann", 90, 2)
                + hit.formatted("remade", "ann", 1, 2)
                + hit.formatted("moved", "bob", 1, 2);
        load("later", earlier.getBytes(StandardCharsets.UTF_8)).succeeded();
        load("later", later.getBytes(StandardCharsets.UTF_8), "--no-keep-existing")
                .succeeded();
        assertLines("later", Map.of("updated", 2, "remade", 2, "moved", 2));
        assertThat(CLUSTER.get("/later/_doc/updated?routing=ann")
                        .ok()
                        .path("_version")
                        .asInt())
                .isEqualTo(90);
    }

    @Test
    void aLineThatMeetsADeleteMarkerDeletesNothing() throws IOException {
        create("marked", FOUR_SHARDS);
        CLUSTER.call("DELETE", "/marked/_doc/1?routing=bob&version=6&version_type=external", "");
        loadRouted("marked", line(1, "ann", 4) + line(2, "bob", 5), "--version-field=v");
        assertLines("marked", Map.of("1", 1));
    }

    @Test
    void aDocumentThatASkippedLineLeftIsMovedByALaterOne() throws IOException {
        create("spared", FOUR_SHARDS);
        CLUSTER.call("DELETE", "/spared/_doc/1?routing=bob&version=6&version_type=external", "");
        loadRouted("spared", line(1, "ann", 4) + line(2, "bob", 5) + line(3, "bob", 7), "--version-field=v");
        assertLines("spared", Map.of("1", 3));
    }

    @Test
    void aLineThatWasSkippedBeforeASwitchWinsNoTieAfterIt() throws IOException {
        create("tied-1", """
            {"settings": {"number_of_shards": 1, "number_of_replicas": 0}, "aliases": {"tied": {}}}""");
        CLUSTER.call("PUT", "/tied/_doc/1?routing=ann&version=5&version_type=external", "{\"line\": 0}")
                .ok();
        String rebuild = "/tied-1/_rebuild/tied-2";
        CLUSTER.call("POST", rebuild, FOUR_SHARDS).ok();
        Path file = Files.writeString(folder.resolve("input"), line(1, "bob", 3) + line(2, "bob", 5));
        try (Interceptor proxy = new Interceptor(
                CLUSTER,
                "_mget",
                () -> CLUSTER.call("POST", rebuild + "/_switch?max_wait=10s", "")
                        .ok())) {
            Script.run(
                            "load",
                            "tied",
                            file.toString(),
                            "--id-field=id",
                            "--routing-field=seller",
                            "--version-field=v",
                            "--url=" + proxy.url())
                    .succeeded();
            assertThat(proxy.hasActed()).isTrue();
        }
        assertLines("tied", Map.of("1", 0));
    }

    @Test
    void anExportThatReplacesKeepsVersionZero() throws IOException {
        CLUSTER.call("PUT", "/zero/_doc/written", "{\"line\": 0}").ok();
        String hits = """
                {"_id": "new", "_version": 0, "_source": {"line": 1}}
                {"_id": "written", "_version": 0, "_source": {"line": 2}}
                """;
        load("zero", hits.getBytes(StandardCharsets.UTF_8), "--no-keep-existing")
                .succeeded();
        assertLines("zero", Map.of("new", 1, "written", 2));
        assertThat(CLUSTER.get("/zero/_doc/new").ok().path("_version").asInt(-1))
                .isZero();
    }

    @Test
    void aTargetThatIsStillBeingFilledIsNotExported() {
        create("filled-1", FOUR_SHARDS);
        CLUSTER.call("POST", "/filled-1/_bulk", "{\"index\": {}}\n{}\n".repeat(100))
                .ok();
        String task = CLUSTER.call("POST", "/filled-1/_rebuild/filled-2?requests_per_second=0.001", "")
                .ok()
                .path("task")
                .asText();
        Path file = folder.resolve("export");
        assertThat(CLUSTER.get("/filled-*/_settings").ok().findValues("rebuild"))
                .as("what a user sees who may not see the task")
                .hasToString("[{\"source\":\"filled-1\"}]");
        for (String names : List.of("filled-2", "filled-2*", "filled-1,filled-2"))
            assertThat(Script.run("export", names, file.toString(), "--url", CLUSTER.url())
                            .failure())
                    .contains("[filled-2] is still being filled");
        assertThat(file).doesNotExist();
        String reindex = "{\"source\": {\"index\": \"%s\"}, \"dest\": {\"index\": \"refilled\"}}";
        assertThat(CLUSTER.call("POST", "/_reindex", reindex.formatted("filled-2"))
                        .body())
                .contains("[filled-2] is still being filled");
        CLUSTER.call("POST", "/filled-1/_refresh", "").ok();
        assertThat(CLUSTER.call("POST", "/_reindex", reindex.formatted("filled-*"))
                        .ok()
                        .path("total")
                        .asInt())
                .isEqualTo(100);
        assertThat(Script.run("export", "filled-*", file.toString(), "--url", CLUSTER.url())
                        .succeeded()
                        .output())
                .contains("100 exported");
        CLUSTER.call("POST", "/_tasks/" + task + "/_cancel", "").ok();
    }

    private static void create(String index, String body) {
        CLUSTER.call("PUT", "/" + index, body).ok();
    }

    private static String line(int number, String seller, int version) {
        return "{\"id\": 1, \"line\": %d, \"seller\": \"%s\", \"v\": %d}\n".formatted(number, seller, version);
    }

    private void loadRouted(String index, String lines, String option) throws IOException {
        load(index, lines.getBytes(StandardCharsets.UTF_8), "--id-field=id", "--routing-field=seller", option)
                .succeeded();
        CLUSTER.call("POST", "/" + index + "/_refresh", "").ok();
    }

    private static void assertLines(String index, Map<String, Integer> expected) {
        assertThat(CLUSTER.get("/" + index + "/_search?size=200")
                        .ok()
                        .at("/hits/hits")
                        .valueStream()
                        .map(hit -> Map.entry(
                                hit.path("_id").asText(),
                                hit.at("/_source/line").asInt())))
                .containsExactlyInAnyOrderElementsOf(expected.entrySet());
    }

    private Script load(String index, byte[] input, String... options) throws IOException {
        Path file = Files.write(folder.resolve("input"), input);
        return Script.run(
                Stream.concat(Stream.of("load", index, file.toString(), "--url", CLUSTER.url()), Stream.of(options))
                        .toArray(String[]::new));
    }

    private static byte[] gzip(byte[] plain) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(plain);
        }
        return bytes.toByteArray();
    }
}
