package io.sluice.search.column;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.IndexResources;
import io.sluice.index.ShardView;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.RigShard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When columns are packed, and by whom. What they hold is compared with plain Lucene in {@code CountingTest}. */
final class SegmentColumnsTest {
    private static final int DOCS = 400;

    private final List<Runnable> waiting = new ArrayList<>();
    private final SegmentColumns columns = new SegmentColumns(new MemoryLedger(1 << 30), _ -> {}, waiting::add);
    private final IndexResources resources = new IndexResources();
    private RigShard shard;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        ObjectNode mappings = Json.object();
        ObjectNode fields = mappings.putObject("properties");
        fields.putObject("brand").put("type", "keyword");
        fields.putObject("color").put("type", "keyword");
        fields.putObject("price").put("type", "long");
        shard = new RigShard(root, resources, Schema.of(Json.object(), mappings));
        addSegment(0);
    }

    @AfterEach
    void close() throws IOException {
        shard.close();
        resources.close();
    }

    private void addSegment(int first) throws IOException {
        for (int id = first; id < first + DOCS; id++) {
            ObjectNode item = Json.object().put("brand", "b" + id % 50).put("color", "c" + id % 7);
            shard.put("" + id, item.put("price", id).toString());
        }
        shard.publish();
    }

    private static LeafReader segment(ShardView view) {
        return view.reader().leaves().getFirst().reader();
    }

    private void packWhatWaits() {
        waiting.forEach(Runnable::run);
        waiting.clear();
    }

    private PackedTerms packed(ShardView view, String field) throws IOException {
        return Objects.requireNonNull(columns.keywords("items", field).in(segment(view), 1))
                .column();
    }

    @Test
    void theFirstReadHasAColumnPackedOnceAndOnAnotherThread() throws IOException {
        try (ShardView view = shard.acquire()) {
            for (int i = 0; i < 3; i++) {
                assertThat(columns.keywords("items", "brand").in(segment(view), 1))
                        .isNull();
                assertThat(columns.numbers(segment(view), "price", 1)).isNull();
            }
            assertThat(waiting).hasSize(2);
            packWhatWaits();
            assertThat(packed(view, "brand").highestId()).isEqualTo(50);
            assertThat(columns.numbers(segment(view), "price", 1)).isNotNull();
        }
    }

    @Test
    void aFieldThatIsAskedForLaterJoinsTheRowsOfTheOthers() throws IOException {
        try (ShardView view = shard.acquire()) {
            for (String field : List.of("brand", "color")) {
                assertThat(columns.keywords("items", field).in(segment(view), 1))
                        .isNull();
                packWhatWaits();
            }
            assertThat(packed(view, "color").rows())
                    .isSameAs(packed(view, "brand").rows());
        }
    }

    @Test
    void aFieldOfManyTermsIsKnownBeforeItCanOverflowItsDictionary() throws IOException {
        SegmentColumns small = new SegmentColumns(new MemoryLedger(1 << 19), _ -> {}, waiting::add);
        addSegment(DOCS);
        try (ShardView view = shard.acquire()) {
            assertThat(small.hasFewKeywords(view.reader(), "color")).isTrue();
            assertThat(small.hasFewKeywords(view.reader(), "brand")).isFalse();
            assertThat(columns.hasFewKeywords(view.reader(), "brand")).isTrue();
        }
    }

    @Test
    void aMergedSegmentIsPackedBeforeItsFirstSearch() throws IOException {
        addSegment(DOCS);
        try (ShardView view = shard.acquire()) {
            assertThat(columns.keywords("items", "brand").in(segment(view), 1)).isNull();
            assertThat(columns.numbers(segment(view), "price", 1)).isNull();
        }
        shard.merge();
        shard.publish();
        try (ShardView view = shard.acquire()) {
            assertThat(segment(view).maxDoc()).isEqualTo(2 * DOCS);
            assertThat(packed(view, "brand").highestId()).isEqualTo(50);
            assertThat(columns.numbers(segment(view), "price", 1)).isNotNull();
        }
    }

    @Test
    void aKeywordOfAnEarlierIndexOfThatNameMayNowBeANumber() throws IOException {
        var _ = columns.keywords("items", "price");
        try (ShardView view = shard.acquire()) {
            assertThat(columns.keywords("items", "brand").in(segment(view), 1)).isNull();
            packWhatWaits();
            assertThat(packed(view, "brand").highestId()).isEqualTo(50);
        }
    }
}
