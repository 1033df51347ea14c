package io.sluice.indices.metadata;

import static io.sluice.indices.metadata.CatalogEditor.DEFAULT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Formats;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.SynonymSets;
import io.sluice.cluster.FakeView;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.mapping.LiveSynonyms;
import io.sluice.mapping.Schema;
import io.sluice.mapping.Schemas;
import io.sluice.mapping.analysis.SynonymSet;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryLedger;
import io.sluice.runtime.Scheduler;
import io.sluice.write.FakeCatalog;
import io.sluice.write.route.WriteRouter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.TokenStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The node has a heap of 8 MB, so changes may bring compiled synonyms to 1 MB. */
@Timeout(60)
final class SynonymRoomTest {
    /** They compile to about 700 KB. */
    private static final int RULES = 7_000;

    private final FakeCatalog catalog = new FakeCatalog(1, "{}");
    private final MemoryLedger ledger = new MemoryLedger(8 << 20);
    private final Schemas schemas = new Schemas(catalog, ledger);
    private final LiveSynonyms synonyms = schemas.synonyms();

    @AutoClose
    private final WriteRouter router =
            new WriteRouter(catalog, new FakeView("a"), null, Scheduler.system(), MemoryBudget.UNLIMITED);

    private final CatalogEditor editor = new CatalogEditor(catalog, router, synonyms::judge);

    @BeforeEach
    void raiseLevel() {
        Formats.learnOfLevel(Formats.TAGGED_LEVEL);
    }

    private static Attachment set(String kind, String name, int rules, long seed) {
        Random random = new Random(seed);
        List<SynonymSet.Rule> all = IntStream.range(0, rules)
                .mapToObj(i -> new SynonymSet.Rule(
                        "r" + i,
                        "a" + Long.toString(random.nextLong(1L << 60), 36) + ", b"
                                + Long.toString(random.nextLong(1L << 60), 36)))
                .toList();
        return Attachment.of(kind, name, new SynonymSet(all).encode());
    }

    private void storeUnchecked(UnaryOperator<Catalog> change) {
        catalog.update(change).join();
    }

    private void storeUnchecked(Attachment set) {
        storeUnchecked(old -> old.with(old.extensions().attaching(List.of(set))));
    }

    /** @param filters with {@code live} for the set, and {@code own} for one that each index defines in its own way */
    private static IndexMetadata index(String name, String filters) {
        String settings = """
                {"corrected": "0.6", "analysis": {
                  "filter": {"live": {"type": "synonym_graph", "synonyms_set": "shop", "updateable": true},
                             "own": {"type": "stop", "stopwords": ["%s"]}},
                  "analyzer": {"asking": {"tokenizer": "standard", "filter": [%s]}}}}""".formatted(name, filters.replaceAll("\\w+", "\"$0\""));
        return new IndexMetadata(
                name,
                name,
                0,
                1,
                0,
                1000,
                (ObjectNode) Json.parse(settings.getBytes(StandardCharsets.UTF_8)),
                Json.object(),
                1,
                Json.object());
    }

    private CompletableFuture<?> create(String name, String filters) {
        return editor.store(new Narrowing(old -> old.with(index(name, filters))), DEFAULT_TIMEOUT);
    }

    private CompletableFuture<Schema> search(String index) {
        return synonyms.loadPresent(schemas.of(catalog.current().indices().get(index)));
    }

    private static void assertFails(CompletableFuture<?> work, int status, String reason) {
        assertThatThrownBy(() -> Failures.await(work))
                .isInstanceOfSatisfying(
                        SluiceException.class,
                        refusal -> assertThat(refusal.status()).isEqualTo(status))
                .hasMessageContaining(reason);
    }

    private long usedBytes() {
        return ledger.balance("synonyms").usedBytes();
    }

    @Test
    void indicesThatDifferOnlyBehindTheFilterShareOneCompiledSet() {
        storeUnchecked(set(SynonymSets.KIND, "shop", RULES, 1));
        create("first", "lowercase, live, own").join();
        long one = usedBytes();
        for (int i = 0; i < 20; i++) create("shop" + i, "lowercase, live, own").join();
        assertThat(usedBytes()).isBetween(500_000L, one + 100_000);
    }

    @Test
    void aStepAheadOfTheFilterIsJudgedByItsDefinitionAndNotItsName() throws Exception {
        storeUnchecked(Attachment.of(
                SynonymSets.KIND,
                "shop",
                new SynonymSet(List.of(new SynonymSet.Rule("r", "sofa, couch, divan"))).encode()));
        create("couch", "own, live").join();
        create("other", "own, live").join();
        assertThat(List.of(wordsOfSofa("couch"), wordsOfSofa("other"))).containsExactly(2, 3);
    }

    private int wordsOfSofa(String index) throws Exception {
        int words = 0;
        try (TokenStream tokens =
                search(index).join().rules().analyzers().analyzer("asking").tokenStream("", "sofa")) {
            tokens.reset();
            while (tokens.incrementToken()) words++;
        }
        return words;
    }

    @Test
    void anIndexWhoseSynonymsWouldNotFitIsRefused() {
        storeUnchecked(set(SynonymSets.KIND, "shop", RULES, 1));
        create("first", "own, live").join();
        assertFails(create("second", "own, live"), 429, "compiled synonyms would take");
        assertThat(catalog.current().indices()).containsKey("first").doesNotContainKey("second");
    }

    @Test
    void aSetThatTakesMostOfTheRoomCanBeReplaced() {
        storeUnchecked(set(SynonymSets.KIND, "shop", RULES, 1));
        create("first", "live").join();
        Attachment next = set(SynonymSets.STAGED, "shop/draft", RULES, 2);
        storeUnchecked(next);
        synonyms.prepareAndCheck("shop", next.tag()).join();
        assertThat(usedBytes()).isGreaterThan(ledger.heapBytes() / 8);
    }

    @Test
    void aStoredSetThatCannotFitFailsOnlyItsOwnSearchesAndCanBeReplaced() throws InterruptedException {
        storeUnchecked(set(SynonymSets.KIND, "shop", 6 * RULES, 1));
        storeUnchecked(old -> old.with(index("first", "live")));
        assertFails(search("first"), 503, "no room to compile the synonyms of [shop]");
        assertThat(usedBytes()).isZero();
        assertThat(awaitProblem()).contains("[first]", "no room");

        Attachment small = set(SynonymSets.STAGED, "shop/draft", 10, 2);
        storeUnchecked(small);
        synonyms.prepareAndCheck("shop", small.tag()).join();
        storeUnchecked(small.renamed(SynonymSets.KIND, "shop"));
        assertThat(search("first")).succeedsWithin(DEFAULT_TIMEOUT);
    }

    @Test
    void whatIsStoredAlreadyMayPassTheLimitForChanges() {
        storeUnchecked(set(SynonymSets.KIND, "shop", RULES, 1));
        for (String name : List.of("first", "second", "third")) {
            storeUnchecked(old -> old.with(index(name, "own, live")));
            assertThat(search(name)).succeedsWithin(DEFAULT_TIMEOUT);
        }
    }

    @Test
    void aLostSetIsAProblemForHealth() throws InterruptedException {
        storeUnchecked(new Attachment(SynonymSets.KIND, "shop", 7, 100, null));
        storeUnchecked(old -> old.with(index("first", "live")));
        assertThat(awaitProblem()).contains("[first]", "which holds [shop], is missing from the bucket");
    }

    private String awaitProblem() throws InterruptedException {
        while (synonyms.problems().isEmpty()) {
            synonyms.tend(Set::of);
            Thread.sleep(10);
        }
        return synonyms.problems().getFirst();
    }

    @Test
    void aSetCountsOnceTowardTheStoredLimitWhileItIsReplaced() {
        storeUnchecked(new Attachment(SynonymSets.KIND, "shop", 1, 40 << 20, null));
        storeUnchecked(new Attachment(SynonymSets.STAGED, "shop/draft", 2, 41 << 20, null));
        assertThatThrownBy(() -> storeUnchecked(new Attachment(SynonymSets.KIND, "other", 3, 24 << 20, null)))
                .hasMessageContaining("64 MB in all");
    }
}
