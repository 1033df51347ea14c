package io.sluice.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.catalog.StoredTemplates.TemplateKind;
import io.sluice.catalog.StoredTemplates.TemplateName;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class StoredTemplatesTest {
    private static final TemplateName LEGACY = new TemplateName(TemplateKind.LEGACY, "a");
    private static final TemplateName COMPONENT = new TemplateName(TemplateKind.COMPONENT, "a");
    private static final Catalog EMPTY = Catalog.empty(new Random(1));
    private static final Catalog WITH_TWO =
            EMPTY.with(StoredTemplates.NONE.with(LEGACY, "{}").with(COMPONENT, "{ }"));

    @Test
    void theyAreStoredWithOrWithoutScripts() {
        for (Catalog catalog : List.of(WITH_TWO, WITH_TWO.with(StoredScripts.NONE.with("a", "1")))) {
            Catalog read =
                    CatalogObject.decode(CatalogObject.first(catalog).encode()).catalog();
            assertThat(read).isEqualTo(catalog);
            assertThat(read.templates().bodies()).containsOnlyKeys(LEGACY, COMPONENT);
        }
    }

    @Test
    void otherNodesAreToldOfChangesAndKeepWhatDidNotChange() {
        for (List<Catalog> change : List.of(
                List.of(EMPTY, WITH_TWO), List.of(WITH_TWO, EMPTY), List.of(WITH_TWO, WITH_TWO.withFenceRaised()))) {
            byte[] delta =
                    CatalogDelta.between(change.getFirst(), change.getLast()).toBytes();
            assertThat(CatalogDelta.fromBytes(delta).applyTo(change.getFirst())).isEqualTo(change.getLast());
        }
    }

    @Test
    void theirSizeIsBounded() {
        StoredTemplates half = StoredTemplates.NONE.with(LEGACY, " ".repeat(600_000));
        assertThatThrownBy(() -> half.with(COMPONENT, " ".repeat(600_000))).hasMessageContaining("Delete some");
    }
}
