package io.sluice.index.reader;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.IndexResources;
import io.sluice.index.ShardView;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.memory.Account;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.RigShard;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.index.SortedNumericDocValues;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The feed of one segment is compared with the checkpoints themselves, which are all kept open. */
class ChangeFeedTest {
    private static final int ITEMS = 2_000;
    private static final List<String> FIELDS = List.of("price", "offers.price");
    private static final String MAPPINGS = """
            {"properties": {"price": {"type": "long"}, "offers": {"type": "nested", "properties": {"price": {"type": "long"}}}}}""";

    private final Random random = new Random(1);
    private final MemoryLedger memory = new MemoryLedger(1L << 30);
    private final IndexResources resources = new IndexResources(memory);
    private final Account logs = memory.account("search.changes", memory.heapBytes() / 64);
    private final List<ShardView> views = new ArrayList<>();
    private final Map<Integer, int[]> prices = new HashMap<>();
    private RigShard shard;

    @BeforeEach
    void load(@TempDir Path folder) throws IOException {
        var mappings = (ObjectNode) Json.parse(MAPPINGS.getBytes(StandardCharsets.UTF_8));
        shard = new RigShard(folder, resources, Schema.of(Json.object(), mappings));
        for (int id = 0; id < ITEMS; id++) shard.put("" + id, changed(id));
        shard.merge();
        publish();
    }

    @AfterEach
    void closingReleasesTheLog() throws IOException {
        views.forEach(ShardView::close);
        shard.close();
        resources.close();
        eventually(() -> assertThat(logs.usedBytes()).isZero());
    }

    @Test
    void itTellsWhatChangedBetweenAnyTwoCheckpointsAndWhatThatWas() throws IOException {
        int answered = 0;
        int forgotten = 0;
        for (int round = 0; round < 80; round++) {
            assertThat(segment(round).followChanges()).isTrue();
            change(1 + random.nextInt(25));
            for (int pairs = 0; pairs < 4; pairs++) {
                int last = views.size() - 1;
                LiveSegment earlier = segment(Math.max(0, last - random.nextInt(pairs < 2 ? 8 : last + 1)));
                LiveSegment later = segment(Math.max(0, last - random.nextInt(3)));
                checkAmended(earlier, later);
                checkAmended(later, earlier);
                Changes changes = later.changesSince(earlier.mark());
                if (changes != null) check(changes, earlier, later);
                if (changes != null) answered++;
                else if (!earlier.mark().isAfter(later.mark())) forgotten++;
            }
            assertThat(logs.usedBytes()).isBetween(1L, 16L << 10);
        }
        assertThat(answered).isGreaterThan(100);
        assertThat(forgotten).isPositive();
    }

    @Test
    void itLogsOnlyWhileACacheFollowsIt() throws IOException {
        change(10);
        assertThat(logs.usedBytes()).isZero();
        assertThat(segment(0).followChanges()).isFalse();
        assertThat(segment(1).followChanges()).isTrue();
        change(10);
        assertThat(logs.usedBytes()).isPositive();
        for (int round = 0; round < 60; round++) change(25);
        assertThat(logs.usedBytes()).isZero();
    }

    @Test
    void withNoRoomItForgetsAndThenBeginsAgain() throws IOException {
        assertThat(segment(0).followChanges()).isTrue();
        change(10);
        logs.force(logs.limitBytes());
        change(10);
        logs.release(logs.limitBytes());
        assertThat(logs.usedBytes()).isZero();
        assertThat(segment(2).changesSince(segment(1).mark())).isNull();
        assertThat(segment(2).followChanges()).isTrue();
        change(10);
        check(segment(3).changesSince(segment(2).mark()), segment(2), segment(3));
    }

    private void check(Changes changes, LiveSegment earlier, LiveSegment later) throws IOException {
        List<Integer> changed = IntStream.of(changes.docs()).boxed().toList();
        assertThat(changed).isSorted().doesNotHaveDuplicates();
        assertThat(changed)
                .containsAll(differing(earlier, later, "price"))
                .containsAll(differing(earlier, later, "offers.price"));
        for (int doc = 0; doc < later.maxDoc(); doc++) {
            if (earlier.position().isLive(doc) != later.position().isLive(doc))
                assertThat(changed).contains(doc);
        }
        int[] roots = IntStream.of(changes.docs())
                .filter(later.position().families().roots()::get)
                .toArray();
        assertThat(IntStream.of(roots)).allMatch(earlier.position()::isLive);
        LiveSegment before = changes.before(roots, later);
        // Each root follows its two offers.
        List<Integer> families = IntStream.of(roots)
                .flatMap(root -> IntStream.rangeClosed(root - 2, root))
                .boxed()
                .toList();
        for (String field : FIELDS)
            assertThat(differing(before, earlier, field)).noneMatch(families::contains);
    }

    private void checkAmended(LiveSegment known, LiveSegment view) throws IOException {
        for (String field : FIELDS)
            assertThat(IntStream.of(view.amendedSince(known.mark().amendedThrough(), field)))
                    .containsAll(differing(known, view, field));
    }

    private static List<Integer> differing(LiveSegment one, LiveSegment other, String field) throws IOException {
        List<Integer> docs = new ArrayList<>();
        SortedNumericDocValues mine = one.getSortedNumericDocValues(field);
        SortedNumericDocValues theirs = other.getSortedNumericDocValues(field);
        for (int doc = 0; doc < one.maxDoc(); doc++) {
            if (mine.advanceExact(doc) && theirs.advanceExact(doc) && mine.nextValue() != theirs.nextValue())
                docs.add(doc);
        }
        return docs;
    }

    private String changed(int id) {
        int[] own = prices.computeIfAbsent(id, _ -> new int[3]);
        own[random.nextInt(own.length)] = 1 + random.nextInt(1_000);
        return "{\"price\":%d,\"offers\":[{\"price\":%d},{\"price\":%d}]}".formatted(own[0], own[1], own[2]);
    }

    /** Most changes are to a few documents, which then have earlier rows. */
    private void change(int count) throws IOException {
        for (int i = 0; i < count; i++) {
            int id = random.nextInt(random.nextBoolean() ? 40 : ITEMS);
            if (id >= 40 && random.nextInt(8) == 0) shard.delete("" + id);
            else shard.amend("" + id, changed(id));
        }
        publish();
    }

    private void publish() throws IOException {
        shard.publish();
        views.add(shard.acquire());
    }

    private LiveSegment segment(int checkpoint) {
        assertThat(views.get(checkpoint).reader().leaves()).hasSize(1);
        return LiveSegment.of(views.get(checkpoint).reader().leaves().getFirst().reader());
    }
}
