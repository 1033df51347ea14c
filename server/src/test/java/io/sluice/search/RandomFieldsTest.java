package io.sluice.search;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.object;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.IndexResources;
import io.sluice.index.document.MetadataFields;
import io.sluice.json.Json;
import io.sluice.mapping.analysis.Edition;
import io.sluice.mapping.field.MappedField;
import io.sluice.write.FakeCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexableField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Checks {@code exists} and field patterns against a model, for every type with every combination of the options that bear on what is
 * indexed. A seed picks each field's place in the document, and its values. {@code -Dfields.seeds=N} makes it longer.
 */
class RandomFieldsTest {
    private static final int SEEDS = Integer.getInteger("fields.seeds", 1);
    private static final int DOCUMENTS = 24;

    /**
     * @param usual a value that a search for its own text finds, if the type can be searched so
     * @param odd other values that exist
     * @param malformed one that the option {@code ignore_malformed} or {@code ignore_above} leaves out
     */
    private record Type(String mapping, String usual, List<String> odd, String malformed, List<String> options) {}

    private static final List<String> STORAGE = List.of("'index':false", "'doc_values':false", "'store':true");

    private static final List<Type> TYPES = Stream.concat(
                    Stream.of(
                                    "'long'",
                                    "'integer'",
                                    "'short'",
                                    "'byte'",
                                    "'unsigned_long'",
                                    "'double'",
                                    "'float'",
                                    "'half_float'",
                                    "'scaled_float','scaling_factor':10")
                            .map(name -> lenient(name, "7", List.of("0", "'3'", "1.5"), "'many'", "9")),
                    Stream.of(
                            lenient("'date'", "'2026-03-01'", List.of("0", "'1969-01-01'"), "'soon'", "'2000-01-01'"),
                            lenient("'ip'", "'10.0.0.1'", List.of("'::'"), "'here'", "'10.0.0.2'"),
                            new Type("'boolean'", "true", List.of("false", "''"), "", with("'null_value':false")),
                            new Type(
                                    "'keyword'",
                                    "'oak'",
                                    List.of("''", "' '", "0", "false"),
                                    "'far too long'",
                                    with("'null_value':'none'", "'ignore_above':6")),
                            new Type(
                                    "'text','analyzer':'english'",
                                    "'oak'",
                                    List.of("''", "'the'", "'!'", "0"),
                                    "",
                                    List.of("'index':false", "'store':true", "'norms':false", "'fielddata':true")),
                            new Type(
                                    "'binary'",
                                    "'b2Fr'",
                                    List.of("''"),
                                    "",
                                    List.of("'doc_values':true", "'store':true")),
                            new Type(
                                    "'geo_point'",
                                    "'48,2'",
                                    List.of("{'lat':0,'lon':0}", "[0,0]"),
                                    "'no,where'",
                                    List.of("'index':false", "'doc_values':false", "'ignore_malformed':true")),
                            new Type(
                                    "'completion'",
                                    "'Oak Desk'",
                                    List.of(
                                            "'58213'",
                                            "''",
                                            "'\uD83E\uDE91'",
                                            "{'input':['1','2']}",
                                            "{'input':'a','weight':9}"),
                                    "",
                                    List.of("'store':true", "'preserve_separators':false")),
                            new Type("'rank_feature'", "2", List.of("0.001"), "", List.of("'store':true")),
                            new Type("'rank_features'", "{'a':2}", List.of(), "", List.of("'store':true")),
                            new Type(
                                    "'knn_vector','dimension':2",
                                    "[1,2]",
                                    List.of("[0,0]"),
                                    "",
                                    List.of("'store':true"))))
            .toList();

    private static Type lenient(String name, String usual, List<String> odd, String malformed, String standIn) {
        return new Type(name, usual, odd, malformed, with("'null_value':" + standIn, "'ignore_malformed':true"));
    }

    private static List<String> with(String... more) {
        return Stream.concat(STORAGE.stream(), Stream.of(more)).toList();
    }

    private enum Place {
        TOP,
        OBJECT,
        NESTED,
        NESTED_IN_ROOT,
        SUBFIELD,
        COPY
    }

    private record Field(String name, Type type, JsonNode mapping, Place place) {
        boolean is(String... types) {
            return List.of(types).contains(mapping.path("type").asText());
        }

        boolean isSingleValued() {
            return is("rank_feature", "rank_features", "knn_vector");
        }

        String path() {
            return place == Place.TOP || place == Place.COPY ? name : name + ".inner";
        }

        boolean hasDocValues() {
            return mapping.path("doc_values").asBoolean(!is("text", "binary"));
        }

        boolean isIndexed() {
            return !is("binary") && mapping.path("index").asBoolean(true);
        }

        /** As in OpenSearch, a field that the index keeps nothing of never exists. An address or a place always has points. */
        boolean isKept() {
            return isIndexed() || hasDocValues() || mapping.has("store") || is("ip", "geo_point");
        }

        boolean isFoundByText() {
            return (isIndexed() || hasDocValues()) && !isSingleValued() && !is("binary", "geo_point");
        }

        JsonNode definition() {
            ObjectNode inner = object("inner", mapping);
            return switch (place) {
                case TOP, COPY -> mapping;
                case OBJECT -> object("properties", inner);
                case NESTED -> object("type", "nested", "properties", inner);
                case NESTED_IN_ROOT -> object("type", "nested", "include_in_root", true, "properties", inner);
                case SUBFIELD -> object("type", "keyword", "index", false, "doc_values", false, "fields", inner);
            };
        }
    }

    private final Map<String, Set<String>> existing = new HashMap<>();
    private final Map<String, Set<String>> withUsualValue = new HashMap<>();

    @ParameterizedTest
    @EnumSource(names = {"SINCE_0_4", "SINCE_0_6"})
    void existsAndPatternsFindWhatTheModelFinds(Edition edition, @TempDir Path root) throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            existing.clear();
            withUsualValue.clear();
            check(edition, new Random(31L * seed + edition.ordinal()), root.resolve("seed" + seed));
        }
    }

    private void check(Edition edition, Random random, Path root) throws IOException {
        List<Field> fields = fields(random);
        ObjectNode properties = object();
        for (Field field : fields) {
            properties.set(field.name, field.definition());
            if (field.place == Place.COPY)
                properties.set("from" + field.name, object("type", "text", "index", false, "copy_to", field.name));
        }
        var catalog = new FakeCatalog(2, object("properties", properties).toString());
        catalog.replaceSettings(object(
                        Edition.SETTING,
                        edition.stored(),
                        "mapping",
                        SearchRig.json("{'total_fields':{'limit':5000},'nested_fields':{'limit':5000}}"))
                .toString());
        try (var rig = new SearchRig(root, 2, new IndexResources(), catalog)) {
            for (int n = 0; n < DOCUMENTS; n++) {
                ObjectNode document = object();
                for (Field field : fields) fill(field, document, "" + n, random);
                boolean byOldRelease = !rig.schema.rules().listsUnindexedValues() && n % 3 > 0;
                rig.shards
                        .get(n % 2)
                        .put("" + n, document.toString(), made -> byOldRelease ? asOldReleases(made, fields) : made);
                if (n % 7 == 0) rig.publish();
            }
            rig.shards.getFirst().merge();
            rig.publish();
            for (Field field : fields) check(rig, field, random);
        }
    }

    private static List<Field> fields(Random random) {
        List<Field> fields = new ArrayList<>();
        for (Type type : TYPES) {
            for (int chosen = 0; chosen < 1 << type.options.size(); chosen++) {
                var mapping = new StringBuilder("{'type':" + type.mapping);
                for (int i = 0; i < type.options.size(); i++) {
                    if ((chosen >> i & 1) == 1) mapping.append(',').append(type.options.get(i));
                }
                var field = new Field("f" + fields.size() + "x", type, SearchRig.json(mapping + "}"), Place.TOP);
                if (field.mapping.has("fielddata") && !field.isIndexed()) continue;
                // The numbers share their handling of these options, so a sample will do for all but one of them.
                if (type.usual.equals("7") && !field.is("long") && random.nextInt(4) > 0) continue;
                // Only a single string or number reaches a subfield or a copy, and a root takes no vector from its
                // objects.
                int places = field.isSingleValued() ? 3 : field.is("geo_point") ? 4 : Place.values().length;
                fields.add(new Field(field.name, type, field.mapping, Place.values()[random.nextInt(places)]));
            }
        }
        return fields;
    }

    private void fill(Field field, ObjectNode document, String id, Random random) {
        if (random.nextInt(4) == 0) return;
        switch (field.place) {
            case TOP, SUBFIELD -> document.set(field.name, values(field, id, random));
            case COPY -> document.set("from" + field.name, values(field, id, random));
            case OBJECT -> document.putObject(field.name).set("inner", values(field, id, random));
            case NESTED, NESTED_IN_ROOT -> {
                ArrayNode objects = document.putArray(field.name);
                if (random.nextBoolean()) objects.addObject();
                objects.addObject().set("inner", values(field, id, random));
            }
        }
    }

    private JsonNode values(Field field, String id, Random random) {
        if (field.isSingleValued() || random.nextInt(3) > 0) return value(field, id, random);
        ArrayNode list = Json.MAPPER.createArrayNode();
        for (int left = random.nextInt(3); left > 0; left--) list.add(value(field, id, random));
        return list;
    }

    private JsonNode value(Field field, String id, Random random) {
        int kind = random.nextInt(4);
        if (kind == 0 && (field.mapping.has("ignore_malformed") || field.mapping.has("ignore_above")))
            return SearchRig.json(field.type.malformed);
        List<String> odd = field.type.odd.stream()
                .filter(value -> field.place.compareTo(Place.SUBFIELD) < 0 || !value.startsWith("{"))
                .toList();
        String value = kind < 2
                ? "null"
                : kind == 2 && !odd.isEmpty() ? odd.get(random.nextInt(odd.size())) : field.type.usual;
        if (field.isKept() && (kind >= 2 || field.mapping.has("null_value")))
            existing.computeIfAbsent(field.name, _ -> new TreeSet<>()).add(id);
        if (field.isFoundByText() && value.equals(field.type.usual))
            withUsualValue.computeIfAbsent(field.name, _ -> new TreeSet<>()).add(id);
        return SearchRig.json(value);
    }

    /** Releases before 0.6.0 listed a field's name only after a Lucene field of its own. A text without terms was the exception. */
    private static List<IndexableField> asOldReleases(List<IndexableField> made, List<Field> fields) {
        Set<String> excepted = new TreeSet<>();
        for (Field field : fields) {
            if (field.mapping.has("fielddata") || field.is("rank_feature", "geo_point")) excepted.add(field.path());
        }
        List<IndexableField> kept = new ArrayList<>();
        String last = MetadataFields.NESTED_PATH;
        for (IndexableField field : made) {
            if (!field.name().equals(MappedField.FIELD_NAMES)
                    || field.stringValue().equals(last)
                    || excepted.contains(field.stringValue())) kept.add(field);
            last = field.name();
        }
        return kept;
    }

    private void check(SearchRig rig, Field field, Random random) {
        String path = field.path();
        List<ObjectNode> spellings = new ArrayList<>(List.of(
                clause("exists", "field", field.name + "*"),
                clause("query_string", "query", path + ":*"),
                clause("query_string", "query", "_exists_:" + path),
                clause("range", path, object())));
        if (field.place != Place.SUBFIELD) spellings.add(clause("exists", "field", field.name));
        Set<String> expected = existing.getOrDefault(field.name, Set.of());
        ObjectNode exists = clause("exists", "field", path);
        assertThat(found(rig, field, exists, random)).as("%s", field).isEqualTo(expected);
        ObjectNode other = spellings.get(random.nextInt(spellings.size()));
        assertThat(found(rig, field, other, random))
                .as("%s by %s", field, other)
                .isEqualTo(expected);
        if (field.place == Place.NESTED) {
            assertThat(found(rig, exists)).as("%s outside [nested]", field).isEmpty();
        } else {
            assertThat(found(rig, clause("bool", "must_not", exists)))
                    .as("not %s", field)
                    .hasSize(DOCUMENTS - expected.size());
        }
        String text = SearchRig.json(field.type.usual).asText();
        List<String> pattern = List.of(field.name + "*");
        ObjectNode search = random.nextBoolean()
                ? clause("multi_match", "query", text, "fields", pattern)
                : clause("query_string", "query", text.isEmpty() ? "a" : text, "fields", pattern);
        assertThat(found(rig, field, search, random))
                .as("%s by %s", field, search)
                .isEqualTo(withUsualValue.getOrDefault(field.name, Set.of()));
    }

    private static Set<String> found(SearchRig rig, Field field, ObjectNode query, Random random) {
        boolean nested = field.place == Place.NESTED || (field.place == Place.NESTED_IN_ROOT && random.nextBoolean());
        return found(rig, nested ? clause("nested", "path", field.name, "query", query) : query);
    }

    private static Set<String> found(SearchRig rig, ObjectNode query) {
        JsonNode answer = rig.node("client")
                .search(
                        "",
                        object("query", query, "size", DOCUMENTS, "_source", false)
                                .toString());
        assertThat(answer.at("/hits/total/value").asInt())
                .as("%s", query)
                .isEqualTo(answer.at("/hits/hits").size());
        return new TreeSet<>(SearchRig.ids(answer));
    }

    /** The usual way to fill a new subfield is to index every document again that lacks it. */
    @Test
    void aDocumentFromBeforeItsCompletionWasMappedLacksIt(@TempDir Path root) throws IOException {
        String mappings = "{\"properties\":{\"hint\":{\"type\":\"completion\"}}}";
        try (var rig = new SearchRig(root, 1, 2, new IndexResources(), mappings)) {
            rig.shards.getFirst().put("early", "{\"hint\":\"gasket\"}", _ -> List.of());
            rig.shards.getFirst().put("number", "{\"hint\":\"58213\"}", _ -> List.of());
            rig.publish();
            assertThat(found(rig, clause("exists", "field", "hint"))).containsExactly("number");
        }
    }

    @Test
    void aTextFindsACompletionOnlyByAWholeInput(@TempDir Path root) throws IOException {
        String mappings = "{\"properties\":{\"title\":{\"type\":\"text\"},\"also\":{\"type\":\"completion\"}}}";
        try (var rig = new SearchRig(root, 1, 2, new IndexResources(), mappings)) {
            rig.load(
                    "{'title':'Corner sofa','also':['couch','settee']}",
                    "{'also':{'input':'Settee','weight':2000000000}}",
                    "{'also':[{'input':'settee bed','weight':0},{'input':'sette','weight':7}]}",
                    "{'also':{'input':'SETTEE','weight':0}}");
            assertThat(found(rig, clause("query_string", "query", "settee"))).containsExactly("0", "1", "3");
            assertThat(found(rig, clause("match", "also", "Settee, bed"))).containsExactly("2");
            assertThat(found(rig, clause("terms", "also", List.of("couch", "sette"))))
                    .containsExactly("0", "2");
            // A pattern must not make these fail, or match everything.
            List<String> fields = List.of("title", "al*");
            assertThat(found(rig, clause("query_string", "query", "sof*", "fields", fields)))
                    .containsExactly("0");
            assertThat(found(rig, clause("multi_match", "query", "sofx", "fuzziness", 1, "fields", fields)))
                    .containsExactly("0");
            assertThat(found(rig, clause("multi_match", "query", "123", "zero_terms_query", "all")))
                    .isEmpty();
        }
    }
}
