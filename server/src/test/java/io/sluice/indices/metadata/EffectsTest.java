package io.sluice.indices.metadata;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Rights;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.catalog.StoredTemplates.TemplateKind;
import io.sluice.catalog.StoredTemplates.TemplateName;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class EffectsTest {
    private static final Scope OWN = new Scope(List.of(new Scope.Limit("manage", List.of("a-*"))));
    private static final String HOURLY = "{'snapshot.interval':'1h'}";
    private static final IndexMetadata MINE = index("a-1", HOURLY, "{'a-live':{},'a-mixed':{},'all':{}}");
    private static final IndexMetadata THEIRS = index("b-1", "{}", "{'a-mixed':{},'a-trap':{}}");

    private Catalog before =
            new Catalog("cluster", 1, new TreeMap<>(), List.of()).with(MINE).with(THEIRS);

    @Test
    void onlyItsOwnIndicesChange() {
        allowed(before.without(MINE));
        allowed(before.with(MINE.withClosed(true)));
        allowed(before.with(index("a-2", "{}", "{}")));
        refused(before.without(THEIRS));
        refused(before.with(THEIRS.withClosed(true)));
        refused(before.with(index("b-2", "{}", "{}")));
    }

    @Test
    void anAliasNeedsItsNameAndEveryIndexBehindIt() {
        allowed(before.with(MINE.withAliases(json("{'a-new':{},'a-mixed':{},'all':{}}"))));
        refused(before.with(MINE.withAliases(json("{'a-live':{},'all':{}}"))));
        refused(before.with(MINE.withAliases(json("{'a-live':{},'a-mixed':{}}"))));
        refused(before.with(MINE.withAliases(json("{'a-live':{},'a-mixed':{'is_write_index':true},'all':{}}"))));
        refused(before.with(index("a-2", "{}", "{'a-trap':{}}")));
    }

    @Test
    void onlyAnAdminBeginsChangesOrEndsASchedule() {
        for (String change : List.of("{'snapshot.interval':'-1'}", "{'snapshot.retention':'1s'}"))
            refused(before.with(IndexSettings.parse(json(change)).update(MINE, false)));
        refused(before.with(index("a-2", HOURLY, "{}")));
        refused(rebuiltInto(index("a-2", "{}", "{}")));
        allowed(rebuiltInto(index("a-2", HOURLY, "{}")));
    }

    @Test
    void noTeamTurnsOffTheScheduleOfATemplate() {
        String template = "{'index_patterns':['a-*'],'settings':" + HOURLY + "}";
        Catalog catalog = before.with(before.templates()
                .with(
                        new TemplateName(TemplateKind.LEGACY, "backups"),
                        json(template).toString()));
        Rights team = new Rights(OWN, OWN, false);
        IndexMetadata without = index("a-2", "{'snapshot.interval':'-1'}", "{}");

        Effects.requireScheduleOfTemplates(team, catalog, index("a-2", HOURLY, "{}"));
        Effects.requireScheduleOfTemplates(Rights.ALL, catalog, without);
        assertThatThrownBy(() -> Effects.requireScheduleOfTemplates(team, catalog, without))
                .hasFieldOrPropertyWithValue("status", 403);
    }

    @Test
    void aChangeIsPassedOnToAnAdminsRebuild() {
        IndexMetadata target = index("b-2", HOURLY, "{}");
        before = rebuiltInto(target);
        allowed(CatalogEditor.withDeleted(before, MINE));
        refused(before.with(target.withAliases(json("{'a-window':{}}"))));
    }

    private Catalog rebuiltInto(IndexMetadata target) {
        return before.with(target).with(Rebuild.begun(7, MINE.uuid(), target.uuid(), "{}"));
    }

    private void allowed(Catalog after) {
        assertThatCode(() -> Effects.requireAllowed(new Rights(OWN, OWN, false), before, after))
                .doesNotThrowAnyException();
    }

    private void refused(Catalog after) {
        assertThatThrownBy(() -> Effects.requireAllowed(new Rights(OWN, OWN, false), before, after))
                .hasFieldOrPropertyWithValue("status", 403)
                .hasMessageNotContaining(THEIRS.name());
    }

    private static IndexMetadata index(String name, String settings, String aliases) {
        return IndexSettings.parse(json(settings))
                .newIndex(name, "uuid-" + name, 0, Json.object())
                .withAliases(json(aliases));
    }

    private static ObjectNode json(String text) {
        return (ObjectNode) Json.parse(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
