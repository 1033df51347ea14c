package io.sluice.indices.metadata;

import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogExtensions;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.SynonymSets;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.id.Uuids;
import io.sluice.mapping.LiveSynonyms;
import io.sluice.mapping.analysis.SynonymSet;
import io.sluice.schema.Records;
import io.sluice.schema.Tag;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Replaces a set of synonyms in two steps, so that no search waits for it to compile. The new version is first staged in the catalog,
 * and every node compiles it. Only then does it take the set's name. If this node dies in between, the set is as it was.
 */
public final class SynonymChanges {
    private static final Transport.Action PREPARE = new Transport.Action("synonyms/prepare", Transport.Lane.SEARCH);

    /** How much longer than this node the others may take. Searches avoid or wait for one that is slower still. */
    private static final Duration STRAGGLERS = Duration.ofSeconds(1);

    private final CatalogService catalogs;
    private final CatalogEditor editor;
    private final LiveSynonyms synonyms;
    private final ClusterView cluster;
    private final Transport transport;

    private record Staged(@Tag(1) String name, @Tag(2) long tag) {}

    /** From here on it answers for this node too. */
    public SynonymChanges(
            CatalogService catalogs,
            CatalogEditor editor,
            LiveSynonyms synonyms,
            ClusterView cluster,
            Transport transport) {
        this.catalogs = catalogs;
        this.editor = editor;
        this.synonyms = synonyms;
        this.cluster = cluster;
        this.transport = transport;
        transport.register(PREPARE, (_, request) -> {
            Staged staged = Records.fromBytes(request, Staged.class);
            return synonyms.prepareAndCheck(staged.name, staged.tag).thenApply(_ -> new byte[0]);
        });
    }

    /**
     * Completes with whether every live node has the new version. It compresses the set on this thread.
     *
     * @param check runs inside the last change, and may refuse it
     */
    public CompletableFuture<Boolean> store(
            String name, SynonymSet set, Consumer<Catalog> check, ChangeTerms terms, Duration timeout) {
        Attachment whole = Attachment.of(SynonymSets.KIND, name, set.encode());
        String draft = name + "/" + Uuids.next(ThreadLocalRandom.current());
        Narrowing publish = new Narrowing(catalog -> {
            check.accept(catalog);
            // It is not staged if no index names it, or if a later change of the same set has taken its place.
            Attachment staged = catalog.extensions().attachment(SynonymSets.STAGED, draft);
            Attachment next = staged == null ? whole : staged.renamed(SynonymSets.KIND, name);
            return catalog.with(withoutDraft(catalog, draft).attaching(List.of(next)));
        });
        if (SynonymSets.usersOf(name, catalogs.current()).isEmpty()) return editor.edit(publish, terms, timeout);
        Narrowing stage = new Narrowing(catalog -> catalog.with(
                withoutDrafts(catalog, name).attaching(List.of(whole.renamed(SynonymSets.STAGED, draft)))));
        return editor.store(stage, terms)
                .thenCompose(_ -> compile(name, draft))
                .thenCompose(_ -> editor.edit(publish, terms, timeout))
                .whenComplete((_, failure) -> {
                    if (failure != null) catalogs.update(catalog -> catalog.with(withoutDraft(catalog, draft)));
                });
    }

    private CompletableFuture<?> compile(String name, String draft) {
        Attachment staged = catalogs.current().extensions().attachment(SynonymSets.STAGED, draft);
        if (staged == null) throw changedMeanwhile(name);
        Layout layout = cluster.layout();
        byte[] request = Records.toBytes(new Staged(name, staged.tag()));
        List<CompletableFuture<byte[]>> others = layout.nodes().keySet().stream()
                .filter(node -> layout.isAlive(node) && !node.equals(cluster.localNode()))
                .map(node -> transport.call(node, PREPARE, request, CatalogEditor.DEFAULT_TIMEOUT))
                .toList();
        return synonyms.prepareAndCheck(name, staged.tag())
                .thenCompose(_ -> CompletableFuture.allOf(others.toArray(CompletableFuture<?>[]::new))
                        .handle((_, _) -> true)
                        .completeOnTimeout(false, STRAGGLERS.toMillis(), TimeUnit.MILLISECONDS))
                .thenRun(() -> others.forEach(SynonymChanges::requireRoom));
    }

    /** A node with a smaller heap may have none. Any other failure only makes that node compile the set later. */
    private static void requireRoom(CompletableFuture<?> call) {
        if (call.state() == Future.State.FAILED
                && Failures.unwrap(call.exceptionNow()) instanceof SluiceException refusal
                && refusal.status() == 429) throw refusal;
    }

    public static SluiceException changedMeanwhile(String name) {
        return new SluiceException(
                409,
                "version_conflict_engine_exception",
                "the synonyms set [" + name + "] was changed meanwhile. Send this again");
    }

    /** It throws a 404 if there is no such set. */
    public static Catalog withoutSet(Catalog catalog, String name) {
        Attachment set = SynonymSets.require(name, catalog);
        return catalog.with(withoutDrafts(catalog, name).detaching(set::equals));
    }

    private static CatalogExtensions withoutDraft(Catalog catalog, String draft) {
        return catalog.extensions().detaching(each -> each.is(SynonymSets.STAGED, draft));
    }

    private static CatalogExtensions withoutDrafts(Catalog catalog, String name) {
        return catalog.extensions()
                .detaching(each ->
                        each.kind().equals(SynonymSets.STAGED) && each.name().startsWith(name + "/"));
    }
}
