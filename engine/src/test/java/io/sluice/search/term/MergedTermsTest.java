package io.sluice.search.term;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.IndexResources;
import io.sluice.index.ShardView;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.RigShard;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a merged segment arrives with. {@code BusyTermsTest} checks the answers from it. */
class MergedTermsTest {
    private final KeptTerms kept = new KeptTerms(new MemoryLedger(128 << 20));

    @AfterEach
    void raiseThresholds() {
        System.clearProperty(Thresholds.EAGER);
    }

    @Test
    void itHoldsTheTermsThatSearchesCameBackTo(@TempDir Path root) throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        Schema schema = Schema.of(json("{}"), json("{'properties': {'title': {'type': 'text'}}}"));
        try (IndexResources resources = new IndexResources();
                RigShard shard = new RigShard(root, resources, schema)) {
            for (int id = 0; id < 40; id++) {
                shard.put("" + id, "{\"title\": \"%s lamp\"}".formatted(id % 4 == 0 ? "red" : "blue"));
                if (id % 20 == 19) shard.publish();
            }
            try (ShardView view = shard.acquire()) {
                for (String word : List.of("red", "blue", "red")) {
                    ShardTerm term = searched(word, view);
                    for (LeafReaderContext segment : view.reader().leaves())
                        assertThat(term.impacts(segment, 100)).isNotNull();
                }
            }
            shard.merge();
            shard.publish();
            try (ShardView view = shard.acquire()) {
                LeafReaderContext merged = view.reader().leaves().getFirst();
                assertThat(searched("red", view).docFreq(merged)).isEqualTo(10);
                assertThat(searched("red", view).impacts(merged, 0)).isNotNull();
                assertThat(searched("blue", view).impacts(merged, 0)).isNull();
            }
        }
    }

    private ShardTerm searched(String word, ShardView view) {
        return kept.glossary("index").lexicon(view.reader(), 0).find(new Term("title", word));
    }
}
