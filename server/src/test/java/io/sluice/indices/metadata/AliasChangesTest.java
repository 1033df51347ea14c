package io.sluice.indices.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.json.Json;
import io.sluice.write.FakeCatalog;
import java.nio.charset.StandardCharsets;
import java.util.List;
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

    private static List<IndexMetadata> narrowed(AliasChanges changes, Catalog before) {
        Narrowing narrowing = new Narrowing(changes::apply, changes::repeated);
        var _ = narrowing.apply(before);
        return narrowing.indices();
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
    void oneLargeFilterCountsForEachAliasThatGetsIt() {
        ObjectNode body = Json.object();
        ObjectNode add = body.putArray("actions").addObject().putObject("add").put("index", "items");
        ArrayNode names = add.putArray("aliases");
        ArrayNode terms = add.putObject("filter").putObject("terms").putArray("seller");
        for (int i = 0; i < SELLERS; i++) {
            names.add("seller-" + i);
            terms.add("v" + i);
        }
        assertThatThrownBy(
                        () -> AliasChanges.parse(body, WildcardDeletes.REFUSED).apply(plain))
                .hasMessageContaining("heap has room for");
    }

    @Test
    void onlyAnAliasThatTookWritesNarrowsItsIndex() {
        AliasChanges add = actions("add", 1, _ -> "shop");
        assertThat(narrowed(add, plain)).isEmpty();
        assertThat(narrowed(add, add.apply(plain))).map(IndexMetadata::name).containsExactly("items");
        assertThat(narrowed(actions("remove", 1, _ -> "s*"), add.apply(plain)))
                .map(IndexMetadata::name)
                .containsExactly("items");
    }

    @Test
    void aRepeatedChangeNarrowsWhatTheFirstDid() {
        Catalog before = actions("add", 1, _ -> "shop")
                .apply(plain.with(plain.indices().get("items").copy("next", "u2", 0)));
        for (String actions : List.of(
                "{'add':{'index':'next','alias':'shop','is_write_index':true}}",
                "{'remove':{'index':'*','alias':'shop'}},{'add':{'index':'next','alias':'shop'}}")) {
            byte[] body = ("{'actions':[" + actions + "]}").replace('\'', '"').getBytes(StandardCharsets.UTF_8);
            AliasChanges swap = AliasChanges.parse((ObjectNode) Json.parse(body), WildcardDeletes.REFUSED);
            assertThat(narrowed(swap, before)).map(IndexMetadata::name).containsExactly("items");
            assertThat(narrowed(swap, swap.apply(before)))
                    .as(actions)
                    .map(IndexMetadata::name)
                    .contains("items");
        }
    }

    @Test
    void aRepeatedRemovalThatNeedNotFindItsAliasNarrowsItsIndex() {
        byte[] body = """
            {"actions": [{"remove": {"index": "items", "alias": "shop", "must_exist": false}}]}""".getBytes(StandardCharsets.UTF_8);

        assertThat(narrowed(AliasChanges.parse((ObjectNode) Json.parse(body), WildcardDeletes.REFUSED), plain))
                .map(IndexMetadata::name)
                .containsExactly("items");
    }

    @Test
    void anAliasThatTakesNoWritesNarrowsItsIndexWhenItsFilterChanges() {
        Catalog before = plain.with(plain.indices()
                .get("items")
                .withAliases(Json.object().set("shop", Json.object().put("is_write_index", false))));
        byte[] body = """
            {"actions": [{"add": {"index": "items", "alias": "shop", "filter": {"match_none": {}}}}]}""".getBytes(StandardCharsets.UTF_8);

        assertThat(narrowed(AliasChanges.parse((ObjectNode) Json.parse(body), WildcardDeletes.REFUSED), before))
                .map(IndexMetadata::name)
                .containsExactly("items");
    }
}
