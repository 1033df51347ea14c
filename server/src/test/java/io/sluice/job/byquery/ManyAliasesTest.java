package io.sluice.job.byquery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexTarget;
import io.sluice.json.Json;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job through a wildcard of filtered aliases. */
final class ManyAliasesTest {
    private static final int SHARDS = 4;

    private final MemoryBudget budget = new MemoryBudget(16 << 20);

    @ParameterizedTest
    @ValueSource(ints = {5_000, 20_000})
    void theFilterIsClaimedForEachShard(int aliases) {
        IndexTarget target = through(aliases);
        String filter = MatchSource.text(Objects.requireNonNull(target.filter()));
        try (MemoryClaim claim = budget.open()) {
            assertThat(MatchSource.allOf(target, List.of(), claim).map(MatchSource::filter))
                    .hasSize(SHARDS)
                    .containsOnly(filter);
            assertThat(claim.bytes()).isGreaterThan((SHARDS + 1L) * filter.length());
        }
    }

    @Test
    void withoutRoomForItTheJobIsRefusedForNow() {
        try (MemoryClaim others = budget.open();
                MemoryClaim claim = budget.open()) {
            others.add(13 << 20);
            assertThatThrownBy(() -> MatchSource.allOf(through(20_000), List.of(), claim))
                    .isInstanceOfSatisfying(
                            SluiceException.class,
                            refusal -> assertThat(refusal.status()).isEqualTo(429));
        }
    }

    private static IndexTarget through(int count) {
        List<String> names = IntStream.range(0, count).mapToObj(n -> "as" + n).toList();
        ObjectNode aliases = Json.object();
        names.forEach(name ->
                aliases.putObject(name).putObject("filter").putObject("term").put("sku", name));
        return new IndexTarget(
                new IndexMetadata("shop", "u1", 0, SHARDS, 0, 1000, Json.object(), Json.object(), 1, aliases), names);
    }
}
