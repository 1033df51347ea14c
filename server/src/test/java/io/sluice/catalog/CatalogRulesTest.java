package io.sluice.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.AtFeatureLevel;
import io.sluice.catalog.StoredTemplates.TemplateKind;
import io.sluice.catalog.StoredTemplates.TemplateName;
import io.sluice.json.Json;
import io.sluice.schema.Records;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that check nothing themselves, as those of a new route might. */
final class CatalogRulesTest {
    private static final int MAX_SHARDS = 6;
    private static final CatalogRules RULES = new CatalogRules(() -> MAX_SHARDS);
    private static final Catalog EMPTY = Catalog.empty(new Random(1));
    private static final String TERMS_SET = "{'terms_set':{'tags':{'terms':['a']}}}";

    private static ObjectNode json(String text) {
        return (ObjectNode) Json.parse(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    private static IndexMetadata index(String name, String settings, String mappings, String aliases) {
        return new IndexMetadata(name, "u" + name, 0, 1, 0, 1_000, json(settings), json(mappings), 1, json(aliases));
    }

    private static String naming(String set) {
        return "{'analysis':{'filter':{'live':{'synonyms_set':'" + set + "'}}}}";
    }

    private static Catalog attached(Catalog catalog, String kind, String name) {
        return catalog.with(catalog.extensions().attaching(List.of(Attachment.of(kind, name, new byte[1]))));
    }

    private static Catalog detached(Catalog catalog, String name) {
        return catalog.with(catalog.extensions().detaching(each -> each.name().equals(name)));
    }

    private static Catalog withTemplate(Catalog catalog, TemplateKind kind, String name, String body) {
        return catalog.with(catalog.templates()
                .with(new TemplateName(kind, name), json(body).toString()));
    }

    /** Why a batch does not take it, or an empty text. */
    private static String refusal(Catalog before, Catalog after) {
        ChangeBatch batch = new ChangeBatch();
        var outcome = batch.add(_ -> after);
        batch.onStored(CatalogDelta.between(before, batch.applyTo(before, RULES)));
        return outcome.isCompletedExceptionally() ? outcome.exceptionNow().getMessage() : "";
    }

    /** It begins with changes that nothing judges, as an earlier release's. */
    @ParameterizedTest
    @ValueSource(ints = {0, 12})
    void aChangeIsRefusedExactlyIfItMakesSomethingWorse(int unjudged) {
        Set<String> seen = new TreeSet<>();
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            Catalog catalog = EMPTY;
            for (int step = 0; step < 60; step++) {
                Catalog next = randomChange(random).apply(catalog);
                List<String> worse = CatalogFlaws.of(catalog, MAX_SHARDS).worseIn(CatalogFlaws.of(next, MAX_SHARDS));
                if (step >= unjudged) {
                    String refusal = refusal(catalog, next);
                    assertThat(refusal.isEmpty())
                            .as("seed %d, step %d: %s, and %s", seed, step, worse, refusal)
                            .isEqualTo(worse.isEmpty());
                    worse.forEach(flaw -> seen.add(flaw.substring(0, flaw.indexOf(':'))));
                }
                if (step < unjudged || worse.isEmpty()) catalog = next;
            }
        }
        assertThat(seen).containsOnly("set", "component", "name", "id", "writers", "shards", "snapshots");
    }

    private static UnaryOperator<Catalog> randomChange(Random random) {
        String name = "n" + random.nextInt(5);
        String other = "n" + random.nextInt(7);
        String set = "s" + random.nextInt(2);
        String settings = List.of(
                        "{}", naming(set), "{'snapshot':{'interval':'1h'}}", "{'snapshot':{'interval':'30m'}}")
                .get(random.nextInt(4));
        String aliases = "{'" + other + "':{'is_write_index':" + random.nextBoolean() + "}}";
        int shards = 1 + random.nextInt(3);
        String blueprint = "{'settings':{'index':" + settings + "}}";
        List<UnaryOperator<Catalog>> changes = new ArrayList<>(List.of(
                old -> attached(old, SynonymSets.KIND, set),
                old -> detached(old, set),
                old -> attached(old, "search_template", name),
                old -> detached(old, name),
                old -> old.with(old.scripts().with(name, "1")),
                old -> withTemplate(old, TemplateKind.LEGACY, name, blueprint),
                old -> withTemplate(old, TemplateKind.COMPONENT, name, "{'template':" + blueprint + "}"),
                old -> withTemplate(old, TemplateKind.COMPOSABLE, name, "{'composed_of':['" + other + "']}"),
                old -> old.with(old.templates().without(new TemplateName(TemplateKind.COMPONENT, name))),
                old -> old.indices().containsKey(name)
                        ? old.without(old.indices().get(name))
                        : old));
        for (int weight = 0; weight < 6; weight++) {
            changes.add(old -> {
                IndexMetadata was = old.indices().get(name);
                return old.with(
                        was == null
                                ? index(name, settings, "{}", aliases).with(shards, 0, 1_000)
                                : was.with(was.definition().next(json(settings), Json.object()))
                                        .withAliases(json(aliases)));
            });
        }
        return changes.get(random.nextInt(changes.size()));
    }

    @Test
    void aliasesHaveALimit() {
        ObjectNode aliases = Json.object();
        for (int n = 0; n < CatalogRules.MAX_ALIASES; n++) aliases.putObject("a" + n);
        Catalog full = EMPTY.with(index("a", "{}", "{}", "{}").withAliases(aliases));
        Catalog over = full.with(index("b", "{}", "{}", "{'one':{}}"));
        assertThat(RULES.refusal(EMPTY, full)).isNull();
        assertThat(RULES.refusal(full, over)).hasMessageContaining("250000 aliases");
        assertThat(RULES.refusal(over, over.with(index("b", "{}", "{}", "{'two':{}}"))))
                .isNull();
    }

    @Test
    void noSetIsDeletedWhileAnIndexThatMayNameItIsDamaged() {
        IndexMetadata items = index("items", naming("shop"), "{}", "{}");
        Catalog damaged = attached(EMPTY, SynonymSets.KIND, "shop")
                .with(items.with(items.definition().damaged("a bit has flipped")));
        assertThat(refusal(damaged, detached(damaged, "shop"))).contains("[shop]", "a bit has flipped");
        assertThat(refusal(damaged, attached(damaged, SynonymSets.KIND, "other")))
                .isEmpty();
    }

    @Test
    void aRestoreBringsBackATemplateThatNamedAMissingSet() {
        Catalog restored =
                withTemplate(EMPTY, TemplateKind.LEGACY, "old", "{'settings':{'index':" + naming("s") + "}}");
        Catalog restoring = EMPTY.with(EMPTY.holds().with(new RetentionHolds.Job("j", "node", List.of(), List.of())));
        assertThat(refusal(EMPTY, restored)).contains("Store it first");
        assertThat(refusal(restoring, restored)).isEmpty();
    }

    @Test
    void aRestoredScriptOrSearchTemplateReplacesTheOtherKind() {
        Catalog script = EMPTY.with(EMPTY.scripts().with("id", "1"));
        Catalog template = attached(EMPTY, "search_template", "id");
        assertThat(GlobalState.of(script).addTo(template)).isEqualTo(script);
        assertThat(GlobalState.of(template).addTo(script)).isEqualTo(template);
        assertThat(GlobalState.of(template.with(script.scripts())).addTo(EMPTY)).isEqualTo(template);
    }

    @Test
    @AtFeatureLevel(2)
    void aFilterThatAnOlderNodeCannotCompileNeedsTheLevel() {
        String mappings = "{'properties':{'a':{'fields':{'typed':{'type':'completion'}}}}}";
        String wrapped = Base64.getEncoder().encodeToString(Json.toBytes(json(TERMS_SET)));
        for (String filter : List.of(
                TERMS_SET,
                "{'bool':{'must_not':[{'nested':{'query':{'geo_shape':{}}}}]}}",
                "{'function_score':{'functions':[{'filter':{'combined_fields':{}}}]}}",
                "{'wrapper':{'query':'" + wrapped + "'}}",
                "{'term':{'a.typed':'oak'}}")) {
            String aliases = "{'offers':{'filter':" + filter + "}}";
            Catalog stored = EMPTY.with(index("items", "{}", mappings, aliases));
            String template = "{'mappings':" + mappings + ",'aliases':" + aliases + "}";
            assertThat(refusal(EMPTY, stored)).contains("feature level 3");
            assertThat(refusal(EMPTY, withTemplate(EMPTY, TemplateKind.LEGACY, "t", template)))
                    .contains("feature level 3");
            assertThat(refusal(stored, stored.with(index("next", "{}", mappings, aliases))))
                    .isEmpty();
        }
        String sameWords = "{'offers':{'filter':{'term':{'geo_shape':'terms_set'}}}}";
        assertThat(refusal(EMPTY, EMPTY.with(index("items", "{}", mappings, sameWords))))
                .isEmpty();
    }

    @Test
    @AtFeatureLevel(2)
    void soDoesADynamicTemplateWithANewerType() {
        String mappings = "{'dynamic_templates':[{'t':{'mapping':{'type':'search_as_you_type'}}}]}";
        IndexMetadata items = index("items", "{}", mappings, "{}");
        assertThat(refusal(EMPTY, EMPTY.with(items))).contains("feature level 3", "search_as_you_type");
        assertThat(refusal(EMPTY.with(items), EMPTY.with(items.withClosed(true))))
                .isEmpty();
    }

    @Test
    @AtFeatureLevel(3)
    void theLevelAllowsThem() {
        assertThat(refusal(EMPTY, EMPTY.with(index("items", "{}", "{}", "{'offers':{'filter':" + TERMS_SET + "}}"))))
                .isEmpty();
    }

    private static Catalog rebuildingIntoADamagedTarget(IndexMetadata target) {
        return EMPTY.with(index("items", "{}", "{}", "{}"))
                .with(target.with(target.definition().damaged("a bit has flipped")))
                .with(Rebuild.begun(7, "uitems", target.uuid(), "{}"));
    }

    @Test
    void aTargetThatWasDamagedWhenItsRebuildEndedIsClosedOnceItIsMended() {
        IndexMetadata target = index("next", "{}", "{}", "{'preview':{}}");
        Catalog cancelled = Rebuild.cancelled(rebuildingIntoADamagedTarget(target), 7);
        IndexMetadata read = Records.fromBytes(Records.toBytes(cancelled.byUuid("unext")), IndexMetadata.class);
        IndexMetadata mended = read.with(target.definition());
        assertThat(cancelled.rebuilds()).isEmpty();
        assertThat(mended.unfinished()).isTrue();
        assertThat(mended.withClosed(false).closed()).isFalse();

        IndexMetadata later =
                new ChangeBatch().applyTo(cancelled.with(mended), RULES).byUuid("unext");
        assertThat(later).isEqualTo(target.asUnfinished());
    }

    @Test
    @AtFeatureLevel(3)
    void belowLevel4SuchARebuildWaitsForTheRepair() {
        Catalog rebuilding = rebuildingIntoADamagedTarget(index("next", "{}", "{}", "{'preview':{}}"));
        assertThatThrownBy(() -> Rebuild.cancelled(rebuilding, 7)).hasMessageContaining("a bit has flipped");
    }

    @Test
    void onlyTheMirrorGivesAFollowerAnAliasWithNothingNewFromItsLeader() {
        IndexMetadata plain = index("items", "{}", "{}", "{}");
        IndexMetadata follower = plain.with(Region.following(Region.Peer.of(EMPTY, plain, 0)));
        Catalog before = EMPTY.with(follower);
        Catalog after = before.with(follower.withAliases(json("{'shop':{}}")));
        assertThat(refusal(before, after)).contains("Send this to the leader");

        ChangeBatch batch = new ChangeBatch();
        var _ = batch.add(_ -> after, ChangeTerms.NONE.mirroring());
        assertThat(batch.applyTo(before, RULES)).isEqualTo(after);
    }
}
