package io.sluice.search.best;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.IndexResources;
import io.sluice.index.ShardView;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryLedger;
import io.sluice.query.QueryCompiler;
import io.sluice.query.StoppableSearcher;
import io.sluice.search.RigShard;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.match.Conditions;
import io.sluice.search.term.ShardTermStates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.apache.lucene.search.Query;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListRescorerTest {
    /** With the usual thresholds. The lowered ones, under which answers are compared, skip from the first match. */
    @Test
    void itSkipsHopelessMatchesOnceItHasScoredSome(@TempDir Path root) throws IOException {
        Schema schema =
                Schema.of(json("{}"), json("{'properties': {'title': {'type': 'text'}, 'sold': {'type': 'long'}}}"));
        Query query = QueryCompiler.compile(schema, json("""
                {'function_score': {'query': {'term': {'title': 'lamp'}}, 'field_value_factor': {'field': 'sold'}}}"""), 0).query();
        try (IndexResources resources = new IndexResources();
                RigShard shard = new RigShard(root, resources, schema)) {
            for (int id = 0; id < 100; id++) shard.put("" + id, "{\"title\": \"lamp\", \"sold\": 2}");
            shard.publish();
            try (ShardView view = shard.acquire()) {
                var conditions = new Conditions(
                        new StoppableSearcher(view.reader(), _ -> {}),
                        new ShardTermStates(view.reader()),
                        new SegmentColumns(new MemoryLedger(1 << 30), _ -> {}).withoutNumbers());
                ListScorer scorer = ListScorer.of(query, conditions);
                ListScorer.Cursor cursor = scorer.open(view.reader().leaves().getFirst());
                assertThat(cursor.score(IntStream.range(0, 50).toArray(), 50)[0])
                        .isPositive();
                scorer.raiseBar(1_000);
                assertThat(cursor.score(new int[] {50}, 1)[0]).isEqualTo(Formula.ABSENT);
            }
        }
    }
}
