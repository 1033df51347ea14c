package io.sluice.rest.admin.indices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.json.Json;
import io.sluice.write.FakeCatalog;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class AliasChangesTest {
    private static final int SELLERS = 60_000;

    private final Catalog plain = new FakeCatalog(1, "{}").current();

    private static AliasChanges actions(String verb, int count, IntFunction<String> alias) {
        ObjectNode body = Json.object();
        ArrayNode actions = body.putArray("actions");
        for (int i = 0; i < count; i++)
            actions.addObject().putObject(verb).put("index", "items").put("alias", alias.apply(i));
        return AliasChanges.parse(body, WildcardDeletes.REFUSED);
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anAliasForEachSellerIsAddedAndRemovedInOnePass() {
        Catalog aliased = actions("add", SELLERS, i -> "seller-" + i).apply(plain);
        assertThat(aliased.indices().get("items").aliases().size()).isEqualTo(SELLERS);
        assertThat(actions("remove", SELLERS, i -> "seller-" + i).apply(aliased))
                .isEqualTo(plain);
        assertThatThrownBy(() -> actions("remove", SELLERS, i -> "x" + i + "*").apply(aliased))
                .hasMessageContaining("Use fewer patterns");
    }

    @Test
    void onlyAnAliasThatTookWritesNarrowsItsIndex() {
        AliasChanges add = actions("add", 1, _ -> "shop");
        assertThat(add.narrowed(plain)).isEmpty();
        assertThat(add.narrowed(add.apply(plain))).map(IndexMetadata::name).containsExactly("items");
        assertThat(actions("remove", 1, _ -> "s*").narrowed(add.apply(plain)))
                .map(IndexMetadata::name)
                .containsExactly("items");
    }
}
