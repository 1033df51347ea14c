package io.sluice.job.deletion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.metadata.IndexSettings;
import io.sluice.job.DeletedNames;
import io.sluice.json.Json;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AwaitedTargetsTest {
    @ParameterizedTest
    @CsvSource({
        "copy, true",
        "cop, false",
        "a copy, true",
        "_all, true",
        "c* -copy, false",
        "* -c* copy, true",
        "copy -copy, true"
    })
    void aDeletionReachesATargetAsItWouldAnIndex(String parts, boolean reached) {
        assertThat(AwaitedTargets.wouldReach(IndexExpression.of(List.of(parts.split(" ", -1)), Scope.ALL), "copy"))
                .isEqualTo(reached);
    }

    @Test
    void aDeletionThatFindsNothingStopsAJobOnlyIfItNamesNothingElse() {
        assertThat(afterDeleting("copy").job(7).hasLost("copy", afterDeleting("copy")))
                .isTrue();
        assertThatThrownBy(() -> afterDeleting("typo", "copy")).hasMessageContaining("no such index [typo]");
    }

    private static Catalog afterDeleting(String... parts) {
        IndexExpression names = IndexExpression.of(List.of(parts), Scope.ALL);
        return AwaitedTargets.forestalled(
                new Catalog("cluster", 1, new TreeMap<>(), List.of()), Map.of(7L, List.of("copy")), names, catalog -> {
                    var _ = names.concreteIndices(catalog);
                    return catalog;
                });
    }

    @Test
    void aJobThatCannotBeReadIsDeniedAllThatADeletionReaches() {
        assertThat(AwaitedTargets.targetsOf(null, IndexExpression.of(List.of("a", "b"), Scope.ALL)))
                .containsExactly("a", "b");
        assertThat(deniedBy(IndexExpression.of(List.of("a", "b*", "-b2"), Scope.ALL)))
                .containsExactly("a", "b1");
        assertThat(deniedBy(new IndexExpression(List.of("a", "b*"), true, true, false, true, null)))
                .containsExactly("a");
    }

    private static List<String> deniedBy(IndexExpression names) {
        Catalog after = AwaitedTargets.forestalled(
                new Catalog("cluster", 1, new TreeMap<>(), List.of()),
                Map.of(7L, AwaitedTargets.targetsOf(null, names)),
                names,
                catalog -> catalog);
        return Stream.of("a", "b1", "b2", "c")
                .filter(index -> DeletedNames.include(after, 7, index))
                .toList();
    }

    @Test
    void anIndexThatExistsIsDeletedThoughTheJobsCannotBeListed() {
        assertThat(targetsWithoutAList("items")).isEmpty();
        assertThatThrownBy(() -> targetsWithoutAList("copy")).hasMessageContaining("nothing was deleted");
        assertThatThrownBy(() -> targetsWithoutAList("item*")).hasMessageContaining("nothing was deleted");
    }

    private static Map<Long, List<String>> targetsWithoutAList(String name) {
        Catalog catalog = new Catalog("cluster", 1, new TreeMap<>(), List.of())
                .with(IndexSettings.parse(Json.object()).newIndex("items", "uuid", 0, Json.object()));
        return AwaitedTargets.targetsAmong(
                () -> {
                    throw new CancellationException();
                },
                IndexExpression.of(List.of(name), Scope.ALL),
                catalog);
    }
}
