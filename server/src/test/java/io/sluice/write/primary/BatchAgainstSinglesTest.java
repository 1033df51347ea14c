package io.sluice.write.primary;

import static io.sluice.write.Operations.delete;
import static io.sluice.write.Operations.external;
import static io.sluice.write.Operations.index;
import static io.sluice.write.Operations.json;
import static io.sluice.write.Operations.update;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.ThreadMXBean;
import io.sluice.catalog.IndexMetadata;
import io.sluice.index.ShardView;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.WriteCondition;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes with new fields go to one shard as a batch, and to another one by one. The two must not differ. */
class BatchAgainstSinglesTest {
    private static final int BATCHES = 12;
    private static final List<String> MAPPINGS = List.of(
            "{}",
            "{'numeric_detection':true}",
            "{'dynamic_templates':[{'t':{'match_mapping_type':'string','match':'a*','mapping':{'type':'keyword','copy_to':'to_{name}'}}}]}",
            "{'dynamic':'strict_allow_templates','dynamic_templates':[{'t':{'match_mapping_type':'string','mapping':{'type':'keyword'}}}]}");
    private static final String NUMBERS_ONLY =
            "{'dynamic':'false_allow_templates','dynamic_templates':[{'t':{'match_mapping_type':'long','mapping':{'type':'long'}}}]}";
    private static final List<String> NULL_TAKERS = List.of(
            "{'dynamic_templates':[{'t':{'match_mapping_type':'long','mapping':{'type':'long','null_value':0}}}]}",
            "{'properties':{'all':{'type':'keyword','null_value':'none'}},"
                    + "'dynamic_templates':[{'t':{'match_mapping_type':'long','mapping':{'type':'long','copy_to':'all'}}}]}");
    private static final String WORDS_AS_NUMBERS =
            "{'dynamic_templates':[{'t':{'match_mapping_type':'string','mapping':{'type':'long'}}},"
                    + "{'u':{'match_mapping_type':'boolean','mapping':{'type':'keyword'}}}]}";
    private static final List<String> VALUES = List.of(
            "1",
            "2",
            "1.5",
            "'11'",
            "'n/a'",
            "'2020-01-02'",
            "true",
            "null",
            "[]",
            "[1,'large']",
            "[1,1.5]",
            "{}",
            "{'x':1}",
            "{'x':'n/a'}",
            "{'y':[1,'large']}");

    private ShardRig together;
    private ShardRig singly;

    @BeforeEach
    void open(@TempDir Path one, @TempDir Path other) throws IOException {
        together = new ShardRig(one, "{}", 1 << 30);
        singly = new ShardRig(other, "{}", 1 << 30);
    }

    @AfterEach
    void close() throws IOException {
        IOUtils.close(together::close, singly::close);
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("batch.seeds", 16));
    }

    @Test
    void aMixedArrayIsJudgedByTheFieldsBeforeIt() {
        assertThat(compare(List.of(
                        index("a", "{'size':[1,'large']}"),
                        index("b", "{'size':'large'}"),
                        index("c", "{'size':[1,'large'],'stock':1}"),
                        index("d", "{'stock':'none'}"))))
                .containsExactly("failed 400", "CREATED v1 s0 t1", "CREATED v1 s1 t1", "failed 400");
    }

    @ParameterizedTest
    @ValueSource(strings = {"upsert", "create", "external"})
    void badWritesThatAreMendedAtOnceShareOneChangeOfTheCatalog(String again) {
        List<Operation> batch = new ArrayList<>();
        for (int n = 0; n < 20; n++) {
            batch.add(index("a" + n, "{'size" + n + "':10}"));
            batch.add(index("b" + n, "{'size" + n + "':'11'}"));
            batch.add(index("c" + n, "{'size" + n + "':'n/a'}"));
            String mended = "{'size" + n + "':0,'note" + n + "':1}";
            batch.add(
                    switch (again) {
                        case "upsert" -> upsert("c" + n, mended, mended);
                        case "create" -> index("c" + n, mended, WriteCondition.ABSENT);
                        default -> index("c" + n, mended, external(2));
                    });
        }
        assertThat(compare(batch)).filteredOn("failed 400"::equals).hasSize(20);
        assertThat(together.catalog.index().mappingVersion()).isEqualTo(2);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRandomBatchTakesOneChangeOfTheCatalog(int seed) throws IOException {
        Random random = start(seed);
        for (int n = 0; n < BATCHES; n++) {
            long before = together.catalog.index().mappingVersion();
            compare(randomBatch(random, n, singly.primary.maxSeqNo() + 3));
            assertThat(together.catalog.index().mappingVersion()).isLessThanOrEqualTo(before + 1);
        }
        together.failOver();
        compareDocuments();
    }

    /**
     * The rival's fields come after the batch was rehearsed, as those of a bulk's other shards do. No condition here guesses a
     * sequence number that is yet to be given, since a race may leave such a write unfinished.
     */
    @ParameterizedTest
    @MethodSource("seeds")
    void aRandomBatchThatLosesARaceIsJudgedByTheWinnersFields(int seed) throws IOException {
        Random random = start(seed);
        for (int n = 0; n < BATCHES; n++) {
            String type = pick(random, List.of("long", "keyword", "boolean", "object"));
            ObjectNode won = (ObjectNode) Json.parse(json("{'properties':{'a" + n + "':{'type':'" + type + "'}}}"));
            singly.catalog
                    .update(catalog -> catalog.with(extended(singly.catalog.index(), won)))
                    .join();
            together.catalog.rival = catalog -> {
                together.catalog.rival = UnaryOperator.identity();
                return catalog.with(extended(together.catalog.index(), won));
            };
            List<Operation> batch = new ArrayList<>(randomBatch(random, n, singly.primary.maxSeqNo()));
            batch.add(index("last", "{'surely_new" + n + "':'word'}"));
            compare(batch);
        }
        together.failOver();
        compareDocuments();
    }

    @Test
    void aLaterFieldDoesNotRefuseAValueThatWasIgnored() {
        useMappings(NUMBERS_ONLY);
        assertThat(compare(List.of(
                        index("a", "{'size':'large'}"), index("b", "{'size':1}"), index("c", "{'size':'large'}"))))
                .containsExactly("CREATED v1 s0 t1", "CREATED v1 s1 t1", "failed 400");
    }

    @Test
    void aLaterFieldDoesNotIndexAValueThatWasIgnored() throws IOException {
        useMappings(NUMBERS_ONLY);
        compare(List.of(index("a", "{'size':'11'}"), index("b", "{'size':11}"), index("c", "{'size':'11'}")));
        assertThat(documentsByField(together)).containsEntry("size", 2);
    }

    @ParameterizedTest
    @CsvSource({"0, size", "1, all"})
    void aLaterFieldDoesNotIndexAnEarlierNull(int mappings, String field) throws IOException {
        useMappings(NULL_TAKERS.get(mappings));
        compare(List.of(index("a", "{'size':null}"), index("b", "{'size':11}"), index("c", "{'size':null}")));
        assertThat(documentsByField(together)).containsEntry(field, 2);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRandomBatchIgnoresTheValuesThatSingleWritesWould(int seed) throws IOException {
        useMappings(seed % 3 == 0 ? NULL_TAKERS.get(seed % 2) : NUMBERS_ONLY);
        Random random = new Random(seed);
        for (int n = 0; n < BATCHES; n++) compare(randomBatch(random, n, singly.primary.maxSeqNo() + 3));
        together.failOver();
        compareDocuments();
        assertThat(documentsByField(together)).isEqualTo(documentsByField(singly));
    }

    @Test
    void aValueThatItsTemplateRefusesIsJudgedByTheFieldsBeforeIt() {
        useMappings(WORDS_AS_NUMBERS);
        assertThat(compare(List.of(
                        index("a", "{'size':'large'}"),
                        index("b", "{'size':true}"),
                        index("c", "{'size':'large','stock':1}"),
                        index("d", "{'stock':true}"))))
                .containsExactly("failed 400", "CREATED v1 s0 t1", "CREATED v1 s1 t1", "failed 400");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRandomBatchMayHaveValuesThatTheirTemplatesRefuse(int seed) throws IOException {
        useMappings(WORDS_AS_NUMBERS);
        Random random = new Random(seed);
        for (int n = 0; n < BATCHES; n++) compare(randomBatch(random, n, singly.primary.maxSeqNo() + 3));
        together.failOver();
        compareDocuments();
    }

    @Test
    void refusedWritesDoNotEachCompileTheMappingWithinTheChangeOfTheCatalog() {
        useMappings(WORDS_AS_NUMBERS);
        checkRefusalsCostTheCatalogLittle(900, n -> n == 0 ? "{'price':1}" : "{'size" + n + "':'n/a'}");
    }

    @Test
    void norDoThoseWhoseCopiesFitTheFieldLimitAloneButNotTogether() {
        useMappings(
                "{'dynamic_templates':[{'t':{'match':'b*','mapping':{'type':'long','copy_to':['x{name}','y{name}']}}}]}");
        checkRefusalsCostTheCatalogLittle(996, n -> "{'b" + n + "':1}");
    }

    /** Of 101 sources, only the first is to be taken. */
    private void checkRefusalsCostTheCatalogLittle(int fieldsBefore, IntFunction<String> source) {
        together.write(index(
                "wide",
                IntStream.range(0, fieldsBefore)
                        .mapToObj(n -> "'a" + n + "':1")
                        .collect(Collectors.joining(",", "{", "}"))));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        AtomicLong allocated = new AtomicLong();
        together.catalog.rival = catalog -> {
            allocated.addAndGet(-threads.getCurrentThreadAllocatedBytes());
            return catalog;
        };
        var telling = together.catalog.telling;
        together.catalog.telling = () -> {
            allocated.addAndGet(threads.getCurrentThreadAllocatedBytes());
            return telling.get();
        };
        Operation[] batch = IntStream.range(0, 101)
                .mapToObj(n -> index("d" + n, source.apply(n)))
                .toArray(Operation[]::new);
        assertThat(together.write(batch)).filteredOn("failed 400"::equals).hasSize(100);
        assertThat(allocated.get()).isBetween(1L, 30L << 20);
    }

    @Test
    void aRehearsalReadsOnlyTheRepricedDocumentsThatALaterWriteNeeds() throws IOException {
        useMappings("{'properties':{'price':{'type':'long'},'page':{'type':'object','enabled':false}}}");
        int documents = 50;
        int pageBytes = 1 << 19;
        List<Operation> batch = new ArrayList<>();
        for (int n = 0; n < documents; n++) {
            together.write(index("d" + n, "{'price':1,'page':{'html':'" + "x".repeat(pageBytes) + "'}}"));
            batch.add(new Operation(
                    "d" + n, null, WriteCondition.NONE, new Operation.Update(json("{'price':2}"), null, true, false)));
        }
        together.publish();
        batch.add(update("d0", "{'stock':1}"));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        AtomicLong allocated = new AtomicLong();
        together.catalog.rival = catalog -> {
            allocated.set(threads.getCurrentThreadAllocatedBytes() - before);
            return catalog;
        };

        List<String> outcomes = together.write(batch.toArray(Operation[]::new));

        assertThat(allocated.get()).isBetween(1L, (long) documents * pageBytes);
        assertThat(outcomes).hasSize(documents + 1).allMatch(outcome -> outcome.startsWith("UPDATED"));
        assertThat(together.get("d0").replace('"', '\'')).contains("'price':2", "'stock':1");
    }

    private static IndexMetadata extended(IndexMetadata index, ObjectNode addition) {
        return index.withMappings(
                Schema.of(index.settings(), index.mappings()).merge(addition).mappings());
    }

    private Random start(int seed) {
        useMappings(MAPPINGS.get(seed % MAPPINGS.size()));
        return new Random(seed);
    }

    private void useMappings(String mappings) {
        together.catalog.replaceMappings(mappings.replace('\'', '"'));
        singly.catalog.replaceMappings(mappings.replace('\'', '"'));
    }

    private List<String> compare(List<Operation> batch) {
        List<String> expected =
                batch.stream().map(write -> singly.write(write).getFirst()).toList();
        List<String> outcomes = new ArrayList<>();
        // As a router does, with a reply that covers only the first writes.
        while (outcomes.size() < batch.size())
            outcomes.addAll(together.write(batch.stream().skip(outcomes.size()).toArray(Operation[]::new)));
        assertThat(outcomes).isEqualTo(expected);
        assertThat(together.catalog.index().mappings())
                .isEqualTo(singly.catalog.index().mappings());
        compareDocuments();
        return expected;
    }

    private void compareDocuments() {
        for (int n = 0; n < 3 * BATCHES; n++) assertThat(together.get("d" + n)).isEqualTo(singly.get("d" + n));
    }

    /** How many documents have a doc value, for each field that some have. */
    private static Map<String, Integer> documentsByField(ShardRig rig) throws IOException {
        rig.publish();
        Map<String, Integer> counts = new TreeMap<>();
        try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
            for (FieldInfo field : FieldInfos.getMergedFieldInfos(view.reader())) {
                if (field.name.startsWith("_") || field.getDocValuesType() == DocValuesType.NONE) continue;
                int count = new IndexSearcher(view.reader()).count(new FieldExistsQuery(field.name));
                if (count > 0) counts.put(field.name, count);
            }
        }
        return counts;
    }

    /** Each has fields of its own, and shares some of its ids with the one before. */
    private List<Operation> randomBatch(Random random, int number, long highestSeqNo) {
        int ids = 1 + random.nextInt(8);
        return Stream.generate(
                        () -> randomWrite(random, "d" + (2 * number + random.nextInt(ids)), number, highestSeqNo))
                .limit(2 + random.nextInt(14))
                .toList();
    }

    private Operation randomWrite(Random random, String id, int number, long highestSeqNo) {
        String source = randomSource(random, number);
        WriteCondition recent =
                new WriteCondition(WriteCondition.Kind.SEQ_NO, Math.max(0, highestSeqNo - random.nextInt(3)), 1);
        return switch (random.nextInt(12)) {
            case 10 -> Operations.script(id, "ctx._source.putAll(params)", source);
            // Which field it adds depends on the writes before it.
            case 11 ->
                Operations.script(
                        id, "ctx._source[params.a + ctx._source.size()] = Math.random()", "{'a':'n" + number + "_'}");
            case 0 -> delete(id, WriteCondition.NONE);
            case 1 -> index(id, source, WriteCondition.ABSENT);
            case 2 -> index(id, source, external(1 + random.nextInt(5)));
            case 3 -> index(id, source, recent);
            case 4, 5 -> update(id, source);
            case 6 -> upsert(id, source, randomSource(random, number));
            default -> index(id, source);
        };
    }

    private static String randomSource(Random random, int number) {
        return Stream.of("a", "b", "c", "d")
                .filter(_ -> random.nextInt(5) < 2)
                .map(name -> "'" + name + number + "':" + pick(random, VALUES))
                .collect(Collectors.joining(",", "{", "}"));
    }

    private static Operation upsert(String id, String changes, String source) {
        return new Operation(
                id, null, WriteCondition.NONE, new Operation.Update(json(changes), json(source), true, false));
    }

    private static String pick(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
