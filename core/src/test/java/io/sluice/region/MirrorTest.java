package io.sluice.region;

import static io.sluice.region.Catalogs.cluster;
import static io.sluice.region.Catalogs.following;
import static io.sluice.region.Catalogs.index;
import static io.sluice.region.Catalogs.mirrored;
import static io.sluice.region.Catalogs.stored;
import static io.sluice.region.Catalogs.switched;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.CatalogRules;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.OwedFence;
import io.sluice.catalog.Rebuild;
import io.sluice.catalog.Region;
import io.sluice.catalog.StoredScripts;
import io.sluice.catalog.StoredTemplates.TemplateKind;
import io.sluice.catalog.StoredTemplates.TemplateName;
import io.sluice.catalog.SynonymSets;
import io.sluice.id.Ancestry;
import io.sluice.id.CheckpointId;
import io.sluice.json.Json;
import io.sluice.shard.Imported;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** What a follower, and one that is promoted by force, makes of its leader's catalog. */
final class MirrorTest {
    private static final IndexMetadata FIRST = index("east", "shop-1", "shop");
    private static final Catalog EAST = with(cluster("east").with(FIRST), "boost", "east's");
    private static final Catalog WEST = following(cluster("west"), EAST, "shop-1");
    private static final Catalog SWITCHED =
            EAST.with(index("east", "shop-1")).with(switched(FIRST, index("east", "shop-2", "shop")));

    private static Catalog with(Catalog catalog, String script, String source) {
        return catalog.with(catalog.scripts().with(script, source));
    }

    /** As a user's change, after which the script is this cluster's own. */
    private static Catalog edited(Catalog catalog, String script, String source) {
        var following = catalog.extensions().following();
        var sources = new TreeMap<>(following.sources());
        sources.remove("script/" + script);
        return with(catalog, script, source)
                .with(catalog.extensions().with(following.having(following.taken(), sources, following.takenFrom())));
    }

    private static Catalog listening(Catalog catalog) {
        return catalog.with(catalog.extensions()
                .with(catalog.extensions().following().withPatterns(new TreeMap<>(Map.of("all", "*")))));
    }

    private static Position shard(IndexMetadata index, int number, long seqNo, long completeAt) {
        return new Position(index.shard(number), 1, seqNo, null, completeAt, false, seqNo, 0, 0, "", 0);
    }

    private static Catalog forced(Catalog own, String name, Position... ofTargets) {
        IndexMetadata index = own.indices().get(name);
        return new ForcedPromotion(index, List.of(shard(index, 0, 9, 500), shard(index, 1, 9, 500)), List.of(ofTargets))
                .begin(own);
    }

    private static Region regionOf(Catalog catalog, String name) {
        return catalog.indices().get(name).region();
    }

    private static List<String> behind(String alias, Catalog catalog) {
        return catalog.byAlias(alias).stream().map(IndexMetadata::name).toList();
    }

    private static List<String> fencedBy(Catalog west, Catalog east) {
        return Settlement.fenced(OwedFence.allOf(west).getFirst(), east, west).indices().values().stream()
                .filter(index -> index.region() != null)
                .map(IndexMetadata::name)
                .toList();
    }

    @Test
    void aNewClusterInTheLeadersPlacePausesItsFollowersAndChangesNoScriptOfASurvivor() {
        Catalog paused = mirrored(WEST, cluster("new"));
        assertThat(regionOf(paused, "shop-1").reason()).contains("another cluster");
        assertThat(paused.scripts()).isEqualTo(EAST.scripts());

        Catalog survivor = forced(WEST, "shop-1");
        assertThat(mirrored(survivor, cluster("new")).scripts()).isEqualTo(EAST.scripts());
        assertThat(mirrored(survivor, with(cluster("new"), "boost", "new")).scripts())
                .isEqualTo(EAST.scripts());
    }

    @Test
    void aCatalogThatUsesItsVersionsASecondTimeIsNotFollowed() {
        Catalog later = new Catalog("east", 12, EAST.indices(), List.of());
        Ancestry first = Ancestry.NONE.continuedAt(1, 1);
        var wentOn = new MirroredIndices(new CatalogObject(7, later, List.of(), first.continuedAt(11, 2)));
        var putBack = new MirroredIndices(new CatalogObject(7, later, List.of(), first.continuedAt(10, 2)));

        assertThat(wentOn.apply(WEST)).isEqualTo(WEST);
        assertThat(wentOn.hasLostItems(WEST)).isFalse();
        assertThat(regionOf(putBack.apply(WEST), "shop-1").reason()).contains("put back from a backup");
        assertThat(putBack.hasLostItems(WEST)).isTrue();
    }

    @Test
    void aPausedFollowerKeepsItsSynonyms() {
        byte[] settings =
                "{\"analysis\": {\"filter\": {\"f\": {\"synonyms_set\": \"words\"}}}}".getBytes(StandardCharsets.UTF_8);
        IndexMetadata items =
                FIRST.with(FIRST.definition().next(Json.parse(settings).deepCopy(), Json.object()));
        Catalog east = cluster("east").with(items);
        east = east.with(east.extensions()
                .attaching(List.of(
                        Attachment.of(SynonymSets.KIND, "words", new byte[1]),
                        Attachment.of(SynonymSets.KIND, "unused", new byte[2]))));

        Catalog west = mirrored(following(cluster("west"), east, "shop-1"), cluster("east"));

        assertThat(west.extensions().attachments()).extracting(Attachment::name).containsExactly("words");
    }

    @Test
    void whatTheOldLeaderDoesToScriptsIsLeftBehindAndDroppedWhenItFollows() {
        Catalog east = with(cluster("east").with(FIRST), "other", "added behind the cut");
        Catalog west = mirrored(listening(forced(WEST, "shop-1")), east);
        assertThat(west.scripts().source("boost")).isEqualTo("east's");

        assertThat(mirrored(east, west, GlobalMirror.Occasion.FOLLOWING_BACK).scripts())
                .isEqualTo(west.scripts());
        assertThat(mirrored(
                                with(EAST, "boost", "changed"),
                                forced(WEST, "shop-1"),
                                GlobalMirror.Occasion.FOLLOWING_BACK)
                        .scripts())
                .isEqualTo(EAST.scripts());
    }

    @Test
    void regionsThatChangeAScriptAtOnceAgreeOnTheLeaders() {
        Catalog east = edited(mirrored(listening(EAST), WEST), "boost", "east's second");
        Catalog west = edited(WEST, "boost", "west's");

        Catalog eastThen = mirrored(east, west);
        Catalog westThen = mirrored(west, east);

        assertThat(mirrored(eastThen, westThen).scripts().source("boost")).isEqualTo("east's second");
        assertThat(mirrored(westThen, eastThen).scripts().source("boost")).isEqualTo("east's second");
    }

    @Test
    void theVersionThatLosesIsKeptWhicheverRegionLooksFirst() {
        Catalog east = edited(mirrored(listening(EAST), WEST), "boost", "east's second");
        Catalog west = edited(WEST, "boost", "west's");
        Map<String, String> both = Map.of("boost", "east's second", "boost.replaced-1", "west's");

        assertThat(mirrored(west, east).scripts().sources()).isEqualTo(both);
        Catalog eastFirst = mirrored(east, west);
        Catalog westThen = mirrored(west, eastFirst);
        assertThat(westThen.scripts().sources()).isEqualTo(both);
        assertThat(mirrored(eastFirst, westThen).scripts().sources()).isEqualTo(both);

        Catalog again = mirrored(edited(westThen, "boost", "west's second"), edited(east, "boost", "third"));
        assertThat(ReplacedItems.listedIn(again)).containsExactly("script/boost.replaced-1", "script/boost.replaced-2");
    }

    /** A known issue. The follower then falls behind, and loses nothing. */
    @Test
    void aLosingSetThatFindsNoRoomHoldsUpTheLeadersChange() {
        Catalog west = WEST.with(
                WEST.extensions().attaching(List.of(new Attachment(SynonymSets.KIND, "words", 1, 40 << 20, null))));
        Catalog east = EAST.with(
                EAST.extensions().attaching(List.of(new Attachment(SynonymSets.KIND, "words", 2, 40 << 20, null))));

        assertThatThrownBy(() -> mirrored(west, east)).hasMessageContaining("Delete some");
    }

    @Test
    void changesInTurnAndEqualOnesLeaveNoCopy() {
        Catalog west = edited(WEST, "boost", "west's");
        Catalog east = mirrored(listening(EAST), west);
        assertThat(east.scripts().sources()).isEqualTo(Map.of("boost", "west's"));

        for (Catalog each : List.of(west, edited(west, "boost", "next")))
            assertThat(mirrored(each, edited(east, "boost", "next")).scripts().sources())
                    .isEqualTo(Map.of("boost", "next"));
    }

    @Test
    void whatBothChangedAroundAForcedPromotionIsKeptWhenTheOldLeaderFollows() {
        Catalog west = edited(forced(WEST, "shop-1"), "boost", "west's");

        Catalog east = mirrored(edited(EAST, "boost", "behind the cut"), west, GlobalMirror.Occasion.FOLLOWING_BACK);

        assertThat(east.scripts().sources()).isEqualTo(Map.of("boost", "west's", "boost.replaced-1", "behind the cut"));
    }

    @Test
    void aTemplateThatLosesMatchesNoIndexAndKeepsItsComponent() {
        var part = new TemplateName(TemplateKind.COMPONENT, "part");
        var name = new TemplateName(TemplateKind.COMPOSABLE, "shop");
        Catalog west = mirrored(WEST, EAST.with(EAST.templates().with(part, "{}")));
        west = west.with(west.templates().with(name, "{\"index_patterns\":[\"*\"],\"composed_of\":[\"part\"]}"));

        Catalog next = lawfullyMirrored(west, EAST.with(EAST.templates().with(name, "{}")));

        assertThat(next.templates().bodies())
                .containsKey(part)
                .containsEntry(name, "{}")
                .containsEntry(
                        new TemplateName(TemplateKind.COMPOSABLE, "shop.replaced-1"),
                        "{\"index_patterns\":[\"_*\"],\"composed_of\":[\"part\"]}");
    }

    @Test
    void betweenAPromotionAndTheFollowBackOnlyTheNewLeadersDeletionsCount() {
        Catalog before = with(EAST, "other", "east's too");
        Catalog promoted = listening(forced(mirrored(WEST, before), "shop-1"));
        promoted = edited(promoted, "other", "to be deleted");
        promoted = promoted.with(promoted.scripts().without("other"));
        Catalog fenced = before.with(before.scripts().without("boost"));

        for (Catalog west : List.of(promoted, mirrored(promoted, fenced))) {
            var occasion = GlobalMirror.Occasion.ofStart(west.indices().values().stream(), fenced);
            Catalog east = mirrored(fenced, west, occasion);
            assertThat(east.scripts()).isEqualTo(EAST.scripts());
            assertThat(mirrored(west, east).scripts()).isEqualTo(EAST.scripts());
        }
    }

    /** As a user's deletion. */
    private static Catalog withoutBoost(Catalog catalog) {
        return edited(catalog, "boost", "").with(catalog.scripts().without("boost"));
    }

    @Test
    void whatAFollowerDeletedBeforeItsPromotionStaysAtTheOldLeader() {
        Catalog west = forced(withoutBoost(WEST), "shop-1");

        for (var occasion :
                List.of(GlobalMirror.Occasion.START_AFTER_PROMOTION, GlobalMirror.Occasion.FOLLOWING_BACK)) {
            Catalog east = mirrored(EAST, west, occasion);
            assertThat(east.scripts()).isEqualTo(EAST.scripts());
            assertThat(mirrored(east, west).scripts()).isEqualTo(EAST.scripts());
            assertThat(mirrored(west, east).scripts().sources()).isEmpty();
        }
    }

    @Test
    void aDeletionLeavesACopyIfAnOlderReleaseMayHaveMadeThePromotion() {
        Catalog west = withoutBoost(forced(WEST, "shop-1"));
        var notes = west.extensions().following();
        west = west.with(west.extensions().with(notes.having(notes.taken(), notes.sources(), null)));

        Catalog east = mirrored(EAST, west, GlobalMirror.Occasion.START_AFTER_PROMOTION);

        assertThat(east.scripts().sources()).isEqualTo(Map.of("boost.replaced-1", "east's"));
    }

    @Test
    void anOldLeadersDeletionDoesNotCrossOnceThePromotedIndexIsGone() {
        Catalog east = EAST.with(EAST.scripts().without("boost"));
        Catalog west = mirrored(listening(forced(WEST, "shop-1")), east);

        assertThat(mirrored(west.without(west.indices().get("shop-1")), east).scripts())
                .isEqualTo(EAST.scripts());
    }

    @Test
    void aCancelledRebuildMakesWayForItsSecondTry() {
        IndexMetadata target = index("east", "shop-2");
        Catalog west =
                following(WEST, EAST.with(target).with(Rebuild.begun(1, FIRST.uuid(), target.uuid(), "{}")), "shop-2");
        assertThat(Rebuild.isFilling(west.indices().get("shop-2"), west)).isTrue();
        MirroredIndices again = new MirroredIndices(stored(EAST.with(index("again", "shop-2"))));

        assertThat(again.newTo(again.apply(west), _ -> true))
                .extracting(IndexMetadata::uuid)
                .containsExactly("again-shop-2");
    }

    @Test
    void theOldLeadersRebuildIsFencedAndNeitherFollowedNorGivenTheAlias() {
        Catalog west = forced(WEST, "shop-1");
        Catalog east = SWITCHED.with(index("east", "other"));

        assertThat(fencedBy(west, east)).containsExactly("shop-1", "shop-2");
        assertThat(new MirroredIndices(stored(east)).newTo(west, _ -> true))
                .extracting(IndexMetadata::name)
                .containsExactly("other");
        assertThat(behind("shop", following(west, east, "shop-2"))).containsExactly("shop-1");
    }

    @Test
    void anAliasOfTwoIndicesStillSpansThemOnceOneIsPromoted() {
        Catalog east = EAST.with(index("east", "shop-2", "shop"));
        Catalog west = forced(following(cluster("west"), east, "shop-1", "shop-2"), "shop-1");

        assertThat(behind("shop", mirrored(west, east))).containsExactly("shop-1", "shop-2");
        assertThat(fencedBy(west, east)).containsExactly("shop-1");
    }

    @Test
    void anIndexOfTheSameNameIsFencedUnlessTheFollowerKnewOfTheDeletion() {
        Catalog east = EAST.with(index("again", "shop-1"));

        assertThat(fencedBy(forced(WEST, "shop-1"), east)).containsExactly("shop-1");
        assertThat(fencedBy(forced(mirrored(WEST, east), "shop-1"), east)).isEmpty();
    }

    @Test
    void anAliasThatHasMovedToAnIndexWhichNeverLoadedComesBackWithAPromotion() {
        Catalog east = cluster("east").with(index("east", "shop-2", "shop"));
        Catalog west = following(WEST, east, "shop-2");
        IndexMetadata clone = west.indices().get("shop-2");
        var nothing = new Imported(1, CheckpointId.NONE, List.of(), 0, -1, 0, true, 0);
        Position blank = new Position(clone.shard(0), 1, -1, nothing, 0, false, -1, 0, 0, "", 0);
        assertThatThrownBy(() -> new ForcedPromotion(clone, List.of(blank), List.of()).begin(west))
                .hasMessageContaining("Promote the latest of [shop-1]");

        Catalog promoted = forced(west, "shop-1", blank);

        assertThat(behind("shop", promoted)).containsExactly("shop-1");
        assertThat(regionOf(promoted, "shop-1").promotion().completeAtMillis()).isZero();
        assertThat(fencedBy(promoted, east)).containsExactly("shop-2");
    }

    @Test
    void anOldLeaderThatIsStillFollowedDeletesNoScriptOfTheNewOne() {
        Catalog east = EAST.with(index("east", "other"));
        Catalog west = forced(following(WEST, east, "other"), "shop-1");

        assertThat(mirrored(west, east.with(east.scripts().without("boost"))).scripts())
                .isEqualTo(EAST.scripts());
        assertThat(mirrored(west, with(east, "boost", "later")).scripts().source("boost"))
                .isEqualTo("later");
    }

    @Test
    void aSuccessorTakesTheChangesThatItPassedOverOnceAnIndexFollows() {
        Catalog east = with(EAST, "boost", "later");
        Catalog west = mirrored(listening(forced(WEST, "shop-1")), east);
        assertThat(west.scripts()).isEqualTo(EAST.scripts());

        assertThat(mirrored(west, east, GlobalMirror.Occasion.START).scripts()).isEqualTo(east.scripts());
    }

    @Test
    void aStartTakesNoOlderCopyOfThisClustersOwnScript() {
        Catalog east = with(EAST, "boost", "later");

        assertThat(mirrored(east, forced(WEST, "shop-1"), GlobalMirror.Occasion.START)
                        .scripts())
                .isEqualTo(east.scripts());
    }

    @Test
    void aWriteIndexThatWasNeverFollowedIsNotFenced() {
        IndexMetadata local = index("east", "local", "shop");
        local.aliases().withObjectProperty("shop").put("is_write_index", true);
        Catalog east = EAST.with(local);

        assertThat(fencedBy(forced(mirrored(WEST, east), "shop-1"), east)).containsExactly("shop-1");
    }

    @Test
    void norIsOneThatOnlySharesAnAliasForReading() {
        Catalog east = EAST.with(index("east", "local", "shop"));
        Catalog west = forced(mirrored(WEST, east), "shop-1");

        assertThat(fencedBy(west, east.with(FIRST.withAliases(Json.object())))).containsExactly("shop-1");
    }

    @Test
    void suchAnAliasComesBackFromTheOtherRegionAsItWas() {
        Catalog east = EAST.with(index("east", "local", "shop"));
        Catalog west = forced(mirrored(WEST, east), "shop-1");
        IndexMetadata promoted = west.indices().get("shop-1");
        Region opening = promoted.requireRegion();
        west = west.with(promoted.with(opening.leading(opening.promotion())));
        assertThat(west.writeIndexOf("shop")).isNull();

        east = mirrored(east.with(FIRST.with(Region.following(Region.Peer.of(west, promoted, opening.era())))), west);

        assertThat(east.indices().get("shop-1").aliases()).isEqualTo(FIRST.aliases());
    }

    @Test
    void aFollowerThatLevel3PausedForADeletionFencesNoNamesake() {
        IndexMetadata paused = MirroredIndices.paused(
                WEST.indices().get("shop-1"), "[shop-1] has been deleted in the leader's region");

        assertThat(fencedBy(forced(WEST.with(paused), "shop-1"), EAST.with(index("again", "shop-1"))))
                .isEmpty();
    }

    @Test
    void aSwitchThatHasCrossedBeforeItsCopiesIsUndoneByAPromotion() {
        Catalog west = following(WEST, SWITCHED, "shop-2");
        IndexMetadata target = west.indices().get("shop-2");
        Position[] part = {shard(target, 0, 9, 400), shard(target, 1, 3, 300)};
        assertThatThrownBy(() -> new ForcedPromotion(target, List.of(part), List.of()).begin(west))
                .hasMessageContaining("only a part of its documents");

        Catalog promoted = forced(west, "shop-1", part);

        assertThat(behind("shop", promoted)).containsExactly("shop-1");
        assertThat(regionOf(promoted, "shop-1").promotion().completeAtMillis()).isEqualTo(300);
        assertThat(fencedBy(promoted, SWITCHED)).containsExactly("shop-1", "shop-2");
    }

    private static IndexMetadata with(IndexMetadata index, String settings) {
        byte[] json = settings.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        return index.with(index.definition().next(Json.parse(json).deepCopy(), Json.object()));
    }

    private static Catalog withSet(Catalog catalog) {
        return catalog.with(
                catalog.extensions().attaching(List.of(Attachment.of(SynonymSets.KIND, "words", new byte[1]))));
    }

    private static Catalog lawfullyMirrored(Catalog own, Catalog theirs) {
        Catalog next = Misfits.mirroredWithout(own, some -> mirrored(some, theirs), CatalogRules.WITH_ANY_SHARDS);
        CatalogRules.WITH_ANY_SHARDS.check(own, next);
        assertThat(mirrored(next, theirs)).isEqualTo(next);
        return next;
    }

    @Test
    void aSetThatWasDeletedHereComesBackWithTheIndexThatNamesIt() {
        Catalog west = mirrored(WEST, withSet(EAST));
        west = west.with(west.extensions().detaching(_ -> true));
        Catalog east = withSet(EAST).with(with(FIRST, "{'analysis':{'filter':{'f':{'synonyms_set':'words'}}}}"));

        assertThat(lawfullyMirrored(west, east).extensions().attachments()).hasSize(1);
    }

    @Test
    void whatATemplateOfThisClusterNamesOutlivesItsDeletionAtTheLeader() {
        var part = new TemplateName(TemplateKind.COMPONENT, "part");
        String body = "{'template':{'settings':{'index':{'analysis':{'filter':{'f':{'synonyms_set':'words'}}}}}}}";
        Catalog west = mirrored(WEST, withSet(EAST).with(EAST.templates().with(part, body.replace('\'', '"'))));
        west = west.with(west.templates()
                .with(new TemplateName(TemplateKind.COMPOSABLE, "own"), "{\"composed_of\":[\"part\"]}"));

        Catalog next = lawfullyMirrored(west, EAST);

        assertThat(next.templates()).isEqualTo(west.templates());
        assertThat(next.extensions().attachments()).hasSize(1);
    }

    @Test
    void theLeadersScriptReplacesASearchTemplateOfItsId() {
        Catalog west = WEST.with(
                WEST.extensions().attaching(List.of(Attachment.of(StoredScripts.TEMPLATE_KIND, "front", new byte[1]))));

        Catalog next = lawfullyMirrored(west, with(EAST, "front", "east's"));

        assertThat(next.scripts().source("front")).isEqualTo("east's");
        assertThat(next.extensions().attachments()).extracting(Attachment::name).containsExactly("front.replaced-1");
    }

    @Test
    void aFollowerWhoseChangeDoesNotFitIsPausedAlone() {
        String schedule = "{'snapshot':{'interval':'30m'}}";
        IndexMetadata other = index("east", "other");
        Catalog west = following(WEST, EAST.with(other), "other").with(with(index("west", "own"), schedule));

        Catalog next =
                lawfullyMirrored(west, EAST.with(with(FIRST, schedule)).with(with(other, "{'gc_deletes':'1h'}")));

        assertThat(regionOf(next, "shop-1").reason()).contains("500 snapshots");
        assertThat(next.indices().get("other").settings().has("gc_deletes")).isTrue();
    }

    @Test
    void anAliasKeepsOneWriteIndexThoughItsLastIsPaused() {
        ObjectNode writing = Json.object();
        writing.putObject("shop").put("is_write_index", true);
        IndexMetadata second = index("east", "shop-2", "shop");
        Catalog east = EAST.with(FIRST.withAliases(writing)).with(second);
        Catalog west = following(cluster("west"), east, "shop-1", "shop-2");
        west = west.with(MirroredIndices.paused(west.indices().get("shop-1"), Region.BY_OPERATOR));

        Catalog next = lawfullyMirrored(west, east.with(FIRST).with(second.withAliases(writing)));

        assertThat(CatalogRules.claimantsOf("shop", next)).hasSize(1);
    }
}
