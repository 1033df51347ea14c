package io.sluice.rest.admin.indices;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.indices.IndexExpression;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotBodiesTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {};                                                   true;  true;  true
            {'expand_wildcards':['open'],'allow_no_indices':true}; true;  true;  true
            {'expand_wildcards':'closed'};                        false; true;  true
            {'expand_wildcards':'none','allow_no_indices':false}; false; false; false
            """)
    void optionsThatNarrowAPatternAreObeyed(String body, boolean open, boolean closed, boolean mayMatchNothing) {
        IndexExpression indices = SnapshotBodies.indices(SnapshotBodies.check(json(body), "snapshot"));
        assertThat(indices.expandOpen()).isEqualTo(open);
        assertThat(indices.expandClosed()).isEqualTo(closed);
        assertThat(indices.allowNoIndices()).isEqualTo(mayMatchNothing);
    }
}
