package io.sluice.search.serve;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sluice.id.CheckpointId;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.lucene.LuceneSearch.Result;
import io.sluice.search.message.NodeQuery.Share;
import io.sluice.search.message.NodeResult;
import io.sluice.search.message.SearchBody;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ResultCacheTest {
    private final ResultCache results = new ResultCache(new MemoryLedger(64 << 20), new SimpleMeterRegistry());
    private final List<CompletableFuture<Result>> searches = new ArrayList<>();

    private CompletableFuture<NodeResult> ask(long checkpoint) {
        return results.get(
                new ResultCache.Question(new SearchBody(new byte[0]), Share.WHOLE, 0, List.of()),
                List.of(new CheckpointId(1, checkpoint)),
                () -> {
                    searches.add(new CompletableFuture<>());
                    return searches.getLast();
                });
    }

    @Test
    void searchesShareWorkOnlyOnTheSameCheckpoint() {
        CompletableFuture<NodeResult> first = ask(1);
        CompletableFuture<NodeResult> joined = ask(1);
        first.cancel(false);
        searches.getFirst().complete(new Result(NodeResult.NONE, true, List.of()));
        assertThat(joined).isCompletedWithValue(NodeResult.NONE);
        assertThat(ask(1)).isCompletedWithValue(NodeResult.NONE);
        assertThat(ask(2)).isNotDone();
        assertThat(searches).hasSize(2);
    }

    @Test
    void aSearchThatReadTheClockAnswersNoLaterOne() {
        CompletableFuture<NodeResult> first = ask(1);
        CompletableFuture<NodeResult> later = ask(1);
        searches.getFirst().complete(new Result(NodeResult.NONE, false, List.of()));
        assertThat(first).isCompleted();
        assertThat(later).isNotDone();
        searches.getLast().complete(new Result(NodeResult.NONE, false, List.of()));
        assertThat(later).isCompleted();
    }

    @Test
    void theLastCallerToLeaveCancelsTheWork() {
        List.of(ask(1), ask(1)).forEach(caller -> caller.cancel(false));
        assertThat(searches.getFirst()).isCancelled();
        assertThat(ask(1)).isNotDone();
    }
}
