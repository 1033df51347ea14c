package io.sluice.search;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.IndexResources;
import io.sluice.index.Unaudited;
import io.sluice.index.codec.checked.ResidentMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whichever byte of a segment rots under a copy, a search is right, or is refused in the way that sends it to another copy. */
final class SearchRotTest {
    private static final List<String> SEARCHES = List.of(
            "'query':{'match':{'title':'red w3'}},'highlight':{'fields':{'title':{}}}",
            "'query':{'match_phrase':{'title':'red w2'}},'docvalue_fields':['brand','sizes']",
            "'query':{'prefix':{'title':'w'}},'sort':['brand',{'price':'desc'}]",
            "'query':{'bool':{'filter':[{'range':{'price':{'gte':2}}},{'term':{'sold':true}}]}},'sort':'sizes'",
            "'query':{'ids':{'values':['0','3']}}",
            "'size':0,'aggs':{'b':{'terms':{'field':'brand'},'aggs':{'p':{'stats':{'field':'price'}}}},"
                    + "'s':{'histogram':{'field':'sizes','interval':50}}}");

    @TempDir
    Path root;

    private int asked;

    /** The two sizes have different formats. Any step under a block's size reaches every block. */
    @ParameterizedTest
    @CsvSource({"6,1", "9000,499"})
    void aSearchIsRightOrRefused(int documents, int step) throws IOException {
        try (SearchRig rig = loaded(root, documents)) {
            List<JsonNode> right = searchAll(rig);
            assertThat(right).noneMatch(answer -> answer.has("error"));
            ByteBuffer bytes = map(root);
            int refused = 0;
            for (int at = 0; at < bytes.limit(); at += step) {
                flip(bytes, at);
                refused += refusals(searchAll(rig), right);
                flip(bytes, at);
            }
            assertThat(refused).isPositive();
            assertThat(searchAll(rig)).isEqualTo(right);
        }
    }

    /** The first searches of a segment fill its caches, which must keep neither the rot nor half of their work. */
    @Test
    void nothingIsKeptOfRot() throws IOException {
        List<JsonNode> right;
        int length;
        try (SearchRig rig = loaded(root, 300)) {
            right = searchAll(rig);
            length = map(root).limit();
        }
        int refused = 0;
        // The file's end is compressed, so its length varies a little.
        for (int at = 0; at < length - 100; at += 499) {
            Path folder = Files.createDirectory(root.resolve("round" + at));
            try (SearchRig rig = loaded(folder, 300)) {
                ByteBuffer bytes = map(folder);
                flip(bytes, at);
                for (int i = 0; i < 6; i++) refused += refusals(searchAll(rig), right);
                flip(bytes, at);
                assertThat(searchAll(rig)).isEqualTo(right);
            }
        }
        assertThat(refused).isPositive();
    }

    /** Parts are copied and dropped all the while, so some copies are made of a rotten file and some outlast its rot. */
    @Test
    void noRotBecomesResident() throws IOException {
        Random random = new Random(1);
        ResidentMemory resident = new ResidentMemory(40 << 10, Runnable::run, _ -> random.nextInt(4) == 0);
        try (SearchRig rig = loaded(root, 9_000, Unaudited.resources(resident))) {
            List<JsonNode> right = searchAll(rig);
            ByteBuffer bytes = map(root);
            int refused = 0;
            for (int at = 0; at < bytes.limit(); at += 1_499) {
                flip(bytes, at);
                resident.makeRoom();
                refused += refusals(searchAll(rig), right);
                flip(bytes, at);
            }
            assertThat(refused).isPositive();
            assertThat(searchAll(rig)).isEqualTo(right);
            assertThat(resident.balance().usedBytes()).isPositive();
        }
        eventually(() -> assertThat(resident.balance().usedBytes()).isZero());
    }

    private static int refusals(List<JsonNode> answers, List<JsonNode> right) {
        int refused = 0;
        for (int i = 0; i < answers.size(); i++) {
            if (answers.get(i).equals(right.get(i))) continue;
            SearchRig.assertFails(answers.get(i), 503, "a1 failed: cannot read its files");
            refused++;
        }
        return refused;
    }

    private static SearchRig loaded(Path folder, int documents) throws IOException {
        return loaded(folder, documents, Unaudited.resources());
    }

    private static SearchRig loaded(Path folder, int documents, IndexResources resources) throws IOException {
        SearchRig rig = new SearchRig(folder, 1, 2, resources);
        rig.load(IntStream.range(0, documents)
                .mapToObj(n -> n > 300 && n % 20 > 0
                        ? "{}"
                        : "{'title':'red w%d %s','brand':'b%d','price':%d.5,'sizes':[%d,%d],'sold':%b}"
                                .formatted(n % 7, "red ".repeat(n % 3), n % 40, n, n % 90, n % 170, n % 2 == 0))
                .toArray(String[]::new));
        return rig;
    }

    /** No body comes twice, so no whole answer is reused. */
    private List<JsonNode> searchAll(SearchRig rig) {
        List<JsonNode> answers = new ArrayList<>();
        for (String search : SEARCHES) {
            String body = "{" + search + ",'track_total_hits':" + (100_000 + asked++) + "}";
            JsonNode answer = rig.node("a1").request("search", "preference=_only_local", body);
            answers.add(((ObjectNode) answer).without("took"));
        }
        return answers;
    }

    private static void flip(ByteBuffer bytes, int at) {
        bytes.put(at, (byte) (bytes.get(at) ^ 1));
    }

    private static ByteBuffer map(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("shard0"));
                FileChannel file = FileChannel.open(
                        files.filter(path -> path.toString().endsWith(".cfs"))
                                .findAny()
                                .orElseThrow(),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE)) {
            return file.map(FileChannel.MapMode.READ_WRITE, 0, file.size());
        }
    }
}
