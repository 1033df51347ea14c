package io.sluice.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.index.IndexResources;
import io.sluice.index.ShardView;
import io.sluice.index.Unmapped;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import io.sluice.json.Json;
import io.sluice.search.RigShard;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.MultiBits;
import org.apache.lucene.util.Bits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class VectorFieldTest {
    private static Schema schema(String properties) {
        return Schema.ofNew(Json.object(), (ObjectNode) Json.parse(bytes("{'properties':{" + properties + "}}")));
    }

    private static byte[] bytes(String singleQuoted) {
        return singleQuoted.replace('\'', '"').getBytes(UTF_8);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'o':{'v':[1]}}                 | Expected: 2, Given: 1
            {'o':{'v':[1,2,3]}}             | Expected: 2, Given: 3
            {'o':{'v':[]}}                  | Expected: 2, Given: 0
            {'o':{'v':[1,'NaN']}}           | NaN
            {'o':{'v':[1,1e39]}}            | Infinity
            {'o':{'v':[0,-0.0]}}            | zero vector
            {'o':{'v':[[1,2],[3,4]]}}       | array of numbers
            {'o':{'v':[1,null]}}            | array of numbers
            {'o':{'v':7}}                   | array of numbers
            {'o':{'v':{'x':1}}}             | array of numbers
            {'o':[{'v':[1,2]},{'v':[1,2]}]} | only one vector
            """)
    void aBadVectorIsRefusedByName(String source, String cause) {
        Schema schema = schema("'o.v':{'type':'knn_vector','dimension':2,'space_type':'cosinesimil'}");
        assertThatThrownBy(() -> DocumentParser.parse(schema, "1", bytes(source)))
                .isInstanceOf(SluiceException.class)
                .hasMessageContainingAll("[o.v]", cause);
        assertThat(DocumentParser.parseLenient(schema, "1", bytes(source))).hasSizeLessThan(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'space_type':'l2'                                           | dimension
            'dimension':16001                                           | dimension
            'dimension':8,'space_type':'hamming'                        | space_type
            'dimension':8,'data_type':'binary'                          | data_type
            'dimension':2,'space_type':'l2','method':{'space_type':'l1'} | space_type
            'dimension':2,'method':{'spacetype':'l1'}                   | spacetype
            'model_id':'trained'                                        | model_id
            """)
    void aBadMappingIsRefusedByName(String options, String cause) {
        assertThatThrownBy(() -> schema("'v':{'type':'knn_vector'," + options + "}"))
                .isInstanceOf(SluiceException.class)
                .hasMessageContainingAll("[v]", cause);
    }

    private static final List<Function<Float, String>> USUAL_SPELLINGS = List.of(
            number -> new BigDecimal(number.toString()).toPlainString(),
            number -> BigDecimal.valueOf((double) number).toPlainString(),
            number -> String.format(Locale.ROOT, "%.5f", number));

    private static String vector(Random random, Function<Float, String> spelling, String separator) {
        return Stream.generate(() -> spelling.apply((float) random.nextGaussian() / 8))
                .limit(64)
                .collect(Collectors.joining(separator, "[", "]"));
    }

    private static String oddVector(Random random) {
        List<String> odd = List.of(
                "0",
                "-0",
                "-0.0",
                "1e-7",
                "2.5E3",
                "'0.5'",
                "' 1 '",
                "'\\u0031'",
                "16777217",
                "999999999999999",
                "1e-44",
                "0." + "3".repeat(300),
                "0." + "0".repeat(26) + "1",
                "\n" + " ".repeat(200) + "1\t",
                "" + random.nextDouble(),
                "0.125",
                "12.50");
        return vector(
                random,
                number -> random.nextBoolean()
                        ? odd.get(random.nextInt(odd.size()))
                        : "" + Math.scalb(number, random.nextInt(-30, 30)),
                List.of(",", ", ", " ,\r\n ").get(random.nextInt(3)));
    }

    @Test
    void aSourceComesBackByteForByte(@TempDir Path folder) throws IOException {
        String field = "{'type':'knn_vector','dimension':64}";
        Schema schema = schema(
                "'a':@,'n':{'type':'nested','include_in_parent':true,'properties':{'b':@,'m':{'type':'nested','properties':{'c':@}}}}"
                        .replace("@", field));
        Random random = new Random(1);
        Map<String, String> sources = new HashMap<>();
        try (IndexResources resources = new IndexResources();
                RigShard shard = new RigShard(folder, resources, schema)) {
            List<String> shapes = List.of(
                    "{'a':@}",
                    "{'a':null}",
                    "\uFEFF {'x':['[\\'[\\\\',[]],'a' : @ }",
                    "{'n':[{'b':@,'m':[{'c':@},{}]},{},{'m':{'c':@},'b':@}],'a':@,'é':[1]}");
            for (int i = 0; i < 400; i++) {
                String source = Pattern.compile("@")
                        .matcher(shapes.get(random.nextInt(shapes.size())))
                        .replaceAll(_ -> java.util.regex.Matcher.quoteReplacement(
                                random.nextBoolean()
                                        ? oddVector(random)
                                        : vector(random, USUAL_SPELLINGS.get(random.nextInt(3)), ", ")))
                        .replace('\'', '"');
                String id = "" + random.nextInt(300);
                sources.put(id, source);
                shard.put(id, source);
                if (i % 100 < 99) continue;
                if (i == 299) shard.merge();
                shard.publish();
                assertThat(sourcesIn(shard)).isEqualTo(sources);
            }
        }
    }

    @Test
    void aGetStillHasItsVectorAfterADeleteInItsSegment(@TempDir Path folder) throws IOException {
        String source = "{\"a\":" + vector(new Random(1), USUAL_SPELLINGS.getFirst(), ",") + "}";
        try (IndexResources resources = new IndexResources();
                RigShard shard = new RigShard(folder, resources, schema("'a':{'type':'knn_vector','dimension':64}"))) {
            for (int id = 0; id < 100; id++) shard.put("" + id, source);
            // Searches keep a segment's first reader open, so the gets begin with its second.
            shard.publish();
            for (int deleted = 1; deleted <= 3; deleted++) {
                shard.delete("" + deleted);
                shard.publish();
                assertThat(shard.source("0")).isEqualTo(source);
            }
        }
    }

    private static Map<String, String> sourcesIn(RigShard shard) throws IOException {
        Map<String, String> sources = new HashMap<>();
        try (ShardView view = shard.acquire()) {
            Bits live = MultiBits.getLiveDocs(view.reader());
            for (int doc = 0; doc < view.reader().maxDoc(); doc++) {
                if (!live.get(doc)) continue;
                StoredDocument document = new StoredDocuments(view.reader()).read(doc, true);
                sources.put(document.id(), new String(document.source(), UTF_8));
            }
        }
        return sources;
    }

    @Test
    void theUsualSpellingsLeaveAboutAByteForANumber() {
        Schema schema = schema("'a':{'type':'knn_vector','dimension':64}");
        for (Function<Float, String> spelling : USUAL_SPELLINGS) {
            byte[] source = bytes("{'a':" + vector(new Random(1), spelling, ", ") + "}");
            int stored = MetadataFields.blockOf(
                            Unmapped.document("1", null, 1, 1, 1, source),
                            DocumentParser.parseLenient(schema, "1", source))
                    .getFirst()
                    .stream()
                    .filter(field -> field.fieldType().stored())
                    .mapToInt(field -> field.binaryValue().length)
                    .sum();
            assertThat(stored).isBetween(64, 128);
        }
    }
}
