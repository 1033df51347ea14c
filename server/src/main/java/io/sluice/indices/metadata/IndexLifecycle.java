package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.StoredTemplates;
import io.sluice.cluster.ClusterView;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.id.Uuids;
import io.sluice.indices.IndexCreator;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.IndexTarget;
import io.sluice.indices.health.ClusterHealth;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.health.WantedCopy;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.runtime.Deadline;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Creates indices, on request or on a first write, and waits until they can be used. */
public final class IndexLifecycle implements IndexCreator {
    private static final int MAX_AUTO_CREATIONS = 64;

    private final SecureRandom random = new SecureRandom();
    private final ConcurrentMap<String, Creation> autoCreations = new ConcurrentHashMap<>();
    private final IndexResolver resolver;
    private final CatalogEditor editor;
    private final ClusterView cluster;
    private final HealthWatch health;

    /** The index exists. These say whether every live node knows of it, and whether enough of its copies serve. */
    public record Outcome(boolean acknowledged, boolean shardsAcknowledged) {}

    private record Draft(StoredTemplates templates, IndexMetadata index, AliasChanges aliases, int neededCopies) {}

    /** One that a write began, with that write's deadline. */
    private record Creation(CompletableFuture<Outcome> outcome, Deadline deadline) {}

    public IndexLifecycle(IndexResolver resolver, CatalogEditor editor, ClusterView cluster, HealthWatch health) {
        this.resolver = resolver;
        this.editor = editor;
        this.cluster = cluster;
        this.health = health;
    }

    /**
     * Unless no copy is asked for, it also waits for every replica that has a node, so that the first search finds them.
     *
     * @param activeCopies how many copies of each shard must serve: a number or {@code all}
     */
    public CompletableFuture<Outcome> create(
            String name, ObjectNode body, String activeCopies, ChangeTerms terms, Duration timeout) {
        return create(name, body, activeCopies, terms, timeout, _ -> {}, UnaryOperator.identity());
    }

    /** @param check throws if the index, as the templates make it, is not to be created */
    private CompletableFuture<Outcome> create(
            String name,
            ObjectNode body,
            String activeCopies,
            ChangeTerms terms,
            Duration timeout,
            Consumer<IndexMetadata> check,
            UnaryOperator<UnaryOperator<Catalog>> fence) {
        Bodies.object(body, "create index", "settings", "mappings", "aliases");
        Blueprint request = Blueprint.read(body);
        HintMistakes.refuse(request.settings());
        AtomicReference<Draft> draft = new AtomicReference<>(
                draft(name, request, activeCopies, resolver.cached().templates()));
        Narrowing adding = new Narrowing(fence.apply(catalog -> {
            Draft used = Objects.requireNonNull(draft.get());
            // The templates that count are those of the catalog that the index enters.
            if (!catalog.templates().equals(used.templates()))
                used = draft(name, request, activeCopies, catalog.templates());
            draft.set(used);
            check.accept(used.index());
            Effects.requireScheduleOfTemplates(terms.author().rights(), catalog, used.index());
            return add(catalog, used.index(), used.aliases());
        }));
        return editor.store(adding, terms).thenCompose(stored -> {
            int needed = Objects.requireNonNull(draft.get()).neededCopies();
            Predicate<ClusterHealth> enough =
                    now -> now.indices().size() == 1 && now.shards().allMatch(shard -> shard.active() >= needed);
            CompletableFuture<Boolean> acknowledged = editor.acknowledgment(stored, timeout);
            if (needed == 0) return acknowledged.thenApply(known -> new Outcome(known, true));
            // An index that is deleted meanwhile has nothing left to wait for.
            return health.awaitIndex(
                            name,
                            now -> now.indices().isEmpty()
                                    || (enough.test(now) && now.count(WantedCopy.State.INITIALIZING) == 0),
                            timeout)
                    .thenCombine(acknowledged, (last, known) -> new Outcome(known, enough.test(last)));
        });
    }

    /** Whether so many copies of each shard serve by the timeout. For an index whose primaries serve already. */
    public CompletableFuture<Boolean> hasCopiesWithin(String name, String activeCopies, Duration timeout) {
        IndexMetadata index = resolver.cached().indices().get(name);
        int needed = index == null ? 0 : neededCopies(activeCopies, index);
        if (needed <= 1) return CompletableFuture.completedFuture(true);
        Predicate<ClusterHealth> enough = now -> now.shards().allMatch(shard -> shard.active() >= needed);
        return health.awaitIndex(name, enough, timeout).thenApply(enough::test);
    }

    private Draft draft(String name, Blueprint request, String activeCopies, StoredTemplates templates) {
        Blueprint whole = TemplateRules.apply(templates, name, request);
        IndexMetadata index = whole.newIndex(name, Uuids.next(random), System.currentTimeMillis());
        return new Draft(
                templates, index, AliasChanges.forNewIndex(name, whole.aliases()), neededCopies(activeCopies, index));
    }

    @Override
    public Schema schemaOfNew(String name, Catalog catalog) {
        IndexMetadata index =
                draft(name, Blueprint.EMPTY, "1", catalog.templates()).index();
        return Schema.of(index.settings(), index.mappings());
    }

    /** The catalog with a new index and its aliases, or a 400 if a name is taken. */
    public Catalog add(Catalog catalog, IndexMetadata index, AliasChanges aliases) {
        Names.checkNewIndex(catalog, index.name());
        Catalog next = aliases.apply(catalog.with(index));
        boolean beginsAlone =
                catalog.indices().isEmpty() && cluster.layout().nodes().size() == 1;
        return beginsAlone && Formats.atLevel(Formats.TAGGED_LEVEL)
                ? next.with(next.extensions().withAlone(true))
                : next;
    }

    /** Throws now what a change that is to be stored later would get. */
    public void requireStorable(Catalog before, Catalog after) {
        editor.rules().check(before, after);
    }

    @Override
    public CompletableFuture<IndexTarget> createForWrite(String name, Deadline deadline) {
        return targetAfter(createOnce(name, deadline), name, deadline);
    }

    /** For a job's runner, which shares no creation with other writes. */
    public IndexCreator behind(UnaryOperator<UnaryOperator<Catalog>> fence) {
        return (name, deadline) -> targetAfter(createWritable(name, deadline, fence), name, deadline);
    }

    private CompletableFuture<IndexTarget> targetAfter(
            CompletableFuture<Outcome> creation, String name, Deadline deadline) {
        return creation.handle((_, refusal) -> refusal)
                .thenCompose(refusal ->
                        // Another node may have won the race with an index or an alias, and either will do.
                        resolver.forWrite(name, Scope.ALL)
                                .exceptionallyCompose(again -> CompletableFuture.failedFuture(
                                        refusal != null
                                                ? refusal
                                                : unfinished(
                                                        name,
                                                        "was created, and then "
                                                                + Errors.explain(again)
                                                                        .reason()))))
                .orTimeout(deadline.leftMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    if (Failures.unwrap(failure) instanceof TimeoutException)
                        throw unfinished(name, "was not ready in time");
                    SluiceException cause = Errors.explain(failure);
                    throw cause.type().equals(Deadline.TIMED_OUT)
                                    || cause.type().equals("blob_store_exception")
                            ? unfinished(name, "was not created in time: " + cause.reason())
                            : cause;
                });
    }

    private static SluiceException unfinished(String index, String what) {
        return SluiceException.unfinishedWrite("[" + index + "] " + what);
    }

    /** Writes that arrive together share one creation. If the first one's time runs out, the others begin another. */
    private CompletableFuture<Outcome> createOnce(String name, Deadline deadline) {
        if (autoCreations.size() >= MAX_AUTO_CREATIONS && !autoCreations.containsKey(name)) {
            return CompletableFuture.failedFuture(
                    SluiceException.rejected("this node is already creating " + MAX_AUTO_CREATIONS + " indices"));
        }
        Creation creation = autoCreations.computeIfAbsent(
                name, _ -> new Creation(createWritable(name, deadline, UnaryOperator.identity()), deadline));
        return creation.outcome()
                .whenComplete((_, _) -> autoCreations.remove(name, creation))
                .exceptionallyCompose(failure -> creation.deadline().hasPassed() && !deadline.hasPassed()
                        ? createOnce(name, deadline)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Outcome> createWritable(
            String name, Deadline deadline, UnaryOperator<UnaryOperator<Catalog>> fence) {
        // A write needs neither the replicas nor every node, so a sick node must not use up its time.
        Duration patience =
                Duration.ofMillis(Math.clamp(deadline.leftMillis(), 2, CatalogEditor.DEFAULT_TIMEOUT.toMillis()) / 2);
        return create(
                name,
                Json.object(),
                "1",
                ChangeTerms.onTheWay(deadline),
                patience,
                index -> new IndexTarget(index, List.of()).requireWritable(),
                fence);
    }

    public static ObjectNode untyped(ObjectNode mappings) {
        if (mappings.has("_doc"))
            throw SluiceException.illegalArgument("Types cannot be provided in put mapping requests");
        return mappings;
    }

    public static int neededCopies(String asked, IndexMetadata index) {
        int copies = index.replicas() + 1;
        if (asked.equals("all")) return copies;
        if (asked.matches("\\d{1,9}") && Integer.parseInt(asked) <= copies) return Integer.parseInt(asked);
        throw SluiceException.illegalArgument("invalid wait_for_active_shards[" + asked
                + "]: expected all, or a number up to the shard copies [" + copies + "]");
    }
}
