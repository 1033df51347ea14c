package io.sluice.indices;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.json.Json;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexExpressionTest {
    private static final Catalog CATALOG = new Catalog("cluster", 1, new TreeMap<>(), List.of())
            .with(index("items-1", "{'shop-a': {'search_routing': 'a'}, 'shop-b': {'search_routing': 'b'}}"))
            .with(index("items-2", "{'shop-a': {'search_routing': 'a'}}"));

    private static IndexMetadata index(String name, String aliases) {
        return new IndexMetadata(name, name, 0, 1, 0, 1000, Json.object(), Json.object(), 1, json(aliases));
    }

    /** The routing keys show which aliases led to each index. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            shop-*           | items-1[a, b] items-2[a]
            shop-*,-shop-b   | items-1[a] items-2[a]
            items-*,-shop-a  | items-1[] items-2[]
            shop-*,-items-1  | items-2[a]
            items-*,-shop-b* | items-2[]
            """)
    void anExcludedAliasLeavesTheOtherWaysToItsIndices(String expression, String expected) {
        assertThat(IndexExpression.of(List.of(expression.split(",", -1)), Scope.ALL).targets(CATALOG).stream()
                        .map(target -> target.index().name() + target.searchRouting(List.of()))
                        .collect(Collectors.joining(" ")))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            items-*         | items-1
            _all            | items-1
            items-2*        | items-2
            items-*,items-2 | items-1 items-2
            shop-a          | items-1 items-2
            """)
    void aWildcardFindsARebuildsDocumentsOnce(String expression, String expected) {
        Catalog rebuilding = CATALOG.with(Rebuild.begun(7, "items-1", "items-2", "{}"));
        assertThat(IndexExpression.of(List.of(expression.split(",", -1)), Scope.ALL)
                        .searchedTargets(rebuilding))
                .extracting(target -> target.index().name())
                .containsExactly(expected.split(" ", -1));
    }

    @Test
    void aWildcardDoesNotReadTheTargetInPlaceOfAClosedSource() {
        Catalog rebuilding = CATALOG.with(Rebuild.begun(7, "items-1", "items-2", "{}"))
                .with(CATALOG.byUuid("items-1").withClosed(true));
        assertThat(IndexExpression.of(List.of("items-*"), Scope.ALL).searchedTargets(rebuilding))
                .isEmpty();
    }

    @Test
    void overlappingPatternsReachAnIndexOnceByEachAlias() {
        assertThat(IndexExpression.of(Collections.nCopies(1_000, "shop-*"), Scope.ALL)
                        .targets(CATALOG))
                .extracting(target -> target.aliases().size())
                .containsExactly(2, 1);
        assertThatThrownBy(() -> IndexExpression.of(Collections.nCopies(1_001, "*"), Scope.ALL))
                .hasMessageContaining("at most 1000 wildcards");
    }

    @Test
    void dateMathIsRefusedAndNotTakenForAMissingIndex() {
        for (String name : List.of("<items-{now/d}>", "<items-{now/d}*>"))
            assertThatThrownBy(() ->
                            IndexExpression.lenient(List.of(name), Scope.ALL).targets(CATALOG))
                    .hasMessageContaining("date math");
    }
}
