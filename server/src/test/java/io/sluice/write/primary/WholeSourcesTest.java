package io.sluice.write.primary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.ShardView;
import io.sluice.json.RawJson;
import io.sluice.write.Document;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A source is stored in parts: its vectors, its long texts, its changes in place and the rest. This draws sources in which they all meet,
 * and changes them through flushes, merges and failovers. {@code -Dseeds=N} runs more histories.
 */
class WholeSourcesTest {
    private static final String MAPPINGS = """
            {'dynamic': false, 'properties': {
                'count': {'type': 'integer'}, 'price': {'type': 'float', 'null_value': -1}, 'size': {'type': 'long', 'ignore_malformed': true},
                'day': {'type': 'date'}, 'live': {'type': 'boolean'}, 'tags': {'type': 'keyword'}, 'text': {'type': 'text'}, 'v': @,
                'o': {'properties': {'count': {'type': 'integer'}, 'v': @}},
                'n': {'type': 'nested', 'properties': {
                    'count': {'type': 'integer'}, 'v': @, 'm': {'type': 'nested', 'properties': {'v': @}}}}}}""".replace("@", "{'type': 'knn_vector', 'dimension': 3}");
    private static final List<String> AMENDABLE = List.of("count", "price", "size", "day", "live");
    private static final Pattern COUNT = Pattern.compile("(?<='count': ?)\\d+");
    private static final int IDS = 60;

    private final Map<String, String> sources = new TreeMap<>();
    private Random random;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSourceComesBackByteForByteAfterAnyChangeMergeOrReplay(long seed, @TempDir Path folder) throws IOException {
        random = new Random(seed);
        long amended = 0;
        try (ShardRig rig = new ShardRig(folder, MAPPINGS, 1 << 30)) {
            for (int step = 0; step < 50; step++) {
                assertThat(rig.write(Stream.generate(this::write).limit(30).toArray(Operation[]::new)))
                        .allMatch(outcome -> outcome.startsWith("CREATED") || outcome.startsWith("UPDATED"));
                amended += LogRecord.parse(rig.link.records.getLast()).written().stream()
                        .filter(write -> write.edits() != null)
                        .count();
                compareGets(rig);
                int event = random.nextInt(5);
                if (event == 0) rig.failOver();
                if (event == 1)
                    rig.send(new ShardRequest.Merge(1, false), false).join();
                if (event <= 2) comparePublished(rig);
            }
        }
        assertThat(amended).isGreaterThan(300);
    }

    private void compareGets(ShardRig rig) {
        sources.forEach((id, source) -> assertThat(rig.get(id).split(" ", 4)[3]).isEqualTo(source));
    }

    private void comparePublished(ShardRig rig) throws IOException {
        rig.publish();
        try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
            for (Map.Entry<String, String> expected : sources.entrySet()) {
                Document found = Objects.requireNonNull(Reads.findPublished(view, expected.getKey()));
                assertThat(textOf(Objects.requireNonNull(found.source()))).isEqualTo(expected.getValue());
            }
        }
    }

    private Operation write() {
        String id = "" + random.nextInt(IDS);
        String old = sources.get(id);
        int kind = random.nextInt(6);
        if (old == null || kind < 2) {
            String source = old == null || kind == 0 ? source() : recounted(old);
            sources.put(id, source);
            return Operations.index(id, source);
        }
        Map<String, RawJson> members = RawJson.of(Operations.json(old)).members();
        String object = oneOf("o", "n");
        String field = AMENDABLE.get(random.nextInt(AMENDABLE.size()));
        byte[] changes = Operations.json(object(List.of(
                kind == 2 && members.containsKey(object)
                        ? member(object, recounted(textOf(members.get(object).toBytes())))
                        : member(field, valueOf(field)))));
        if (PartialUpdate.mergeInto(members, RawJson.of(changes)) != PartialUpdate.Change.NONE)
            sources.put(id, textOf(RawJson.object(members).toBytes()));
        return new Operation(id, null, WriteCondition.NONE, new Operation.Update(changes, null, false, false));
    }

    private String recounted(String json) {
        return COUNT.matcher(json).replaceAll(old -> oneOf(old.group(), valueOf("count")));
    }

    private String source() {
        List<String> members = new ArrayList<>();
        for (String field : AMENDABLE) {
            String form = oneOf("@", "@", "'@'", "[@]", "[ [@] ]", "[null,@,[]]", "[@,@]", "null", "[]");
            if (field.equals("size")) form = oneOf(form, "[@,'[']", "[{'v':[]},@]");
            members.add(member(field, form.replace("@", valueOf(field))));
        }
        members.add(member("tags", oneOf("[]", "['a']", "'[\\'[]\\\\'")));
        members.add(member("text", "'" + "oak [] ".repeat(random.nextInt(100)) + "'"));
        members.add(member(oneOf("é", "vv", "x.v"), oneOf("[]", "{'v':[]}", "[[],[1,2,3]]")));
        members.add(member(oneOf("v", "\\u0076"), vector()));
        members.add(oneOf(member("o.v", vector()), member("o", oneOf("@", "[@]").replace("@", inner(false)))));
        members.add(member("n", nested(() -> inner(true))));
        members.removeIf(_ -> random.nextInt(8) == 0);
        return object(members);
    }

    private String inner(boolean nests) {
        List<String> members = new ArrayList<>(
                List.of(member("count", valueOf("count")), member("v", vector()), member("other", "[]")));
        if (nests) members.add(member("m", nested(() -> inner(false))));
        members.removeIf(_ -> random.nextInt(4) == 0);
        return object(members);
    }

    private String nested(Supplier<String> objects) {
        String list = Stream.generate(objects).limit(random.nextInt(4)).collect(Collectors.joining(", ", "[", "]"));
        return oneOf(list, list, "[null," + list + "]", objects.get());
    }

    private String vector() {
        String numbers = random.nextFloat() + oneOf(",", " , ") + random.nextInt(9) + ", " + oneOf("1e-3", "'0.5'");
        return random.nextInt(8) == 0 ? "null" : "[" + numbers + "]";
    }

    private String valueOf(String field) {
        return switch (field) {
            case "live" -> "" + random.nextBoolean();
            case "day" -> "" + random.nextLong(1L << 40, 1L << 41);
            case "price" -> random.nextInt(1000) + ".50";
            default -> "" + random.nextInt(1000);
        };
    }

    private String member(String name, String value) {
        return "'" + name + oneOf("':", "': ") + value;
    }

    private String object(List<String> members) {
        List<String> shuffled = new ArrayList<>(members);
        Collections.shuffle(shuffled, random);
        return "{" + String.join(oneOf(",", ",\n "), shuffled) + oneOf("}", " }");
    }

    private String oneOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static String textOf(byte[] json) {
        return new String(json, UTF_8).replace('"', '\'');
    }
}
