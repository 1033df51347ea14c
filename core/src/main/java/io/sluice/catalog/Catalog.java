package io.sluice.catalog;

import io.sluice.catalog.legacy.JobNotes;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every index of the cluster. Immutable. */
public final class Catalog {
    private final State state;
    private final Map<String, IndexMetadata> byUuid;
    private final Map<String, List<IndexMetadata>> byAlias;
    private final List<String> damage;

    private record State(
            String clusterUuid,
            long version,
            long fence,
            SortedMap<String, IndexMetadata> indices,
            List<ShardId> deleted,
            RetentionHolds holds,
            StoredScripts scripts,
            StoredTemplates templates,
            List<Rebuild> rebuilds,
            SortedMap<Long, JobEntry> jobs,
            CatalogExtensions extensions) {}

    public Catalog(String clusterUuid, long version, SortedMap<String, IndexMetadata> indices, List<ShardId> deleted) {
        this(of(clusterUuid, version, 0, List.copyOf(indices.values()), deleted).state);
    }

    /** One with no holds, scripts, templates, rebuilds or extensions yet. */
    static Catalog of(
            String clusterUuid, long version, long fence, List<IndexMetadata> indices, List<ShardId> deleted) {
        return new Catalog(new State(
                clusterUuid,
                version,
                fence,
                byName(Collections.emptySortedMap(), indices),
                List.copyOf(deleted),
                RetentionHolds.NONE,
                StoredScripts.NONE,
                StoredTemplates.NONE,
                List.of(),
                Collections.emptySortedMap(),
                CatalogExtensions.NONE));
    }

    /** With the indices of the other, which may be thousands. */
    private Catalog(Catalog sameIndices, State state) {
        this.state = state;
        this.byUuid = sameIndices.byUuid;
        this.byAlias = sameIndices.byAlias;
        this.damage = sameIndices.damage;
    }

    private Catalog(State state) {
        this.state = state;
        this.byUuid = HashMap.newHashMap(state.indices.size());
        this.byAlias = new HashMap<>();
        this.damage = state.indices.values().stream()
                .map(index -> index.definition().damage())
                .filter(Objects::nonNull)
                .toList();
        for (IndexMetadata index : state.indices.values()) {
            byUuid.put(index.uuid(), index);
            index.aliases()
                    .forEachEntry((alias, _) -> byAlias.computeIfAbsent(alias, _ -> new ArrayList<>(1))
                            .add(index));
        }
    }

    /** That of a new cluster. */
    public static Catalog empty(RandomGenerator random) {
        return new Catalog(new UUID(random.nextLong(), random.nextLong()).toString(), 0, new TreeMap<>(), List.of());
    }

    public String clusterUuid() {
        return state.clusterUuid;
    }

    /** Rises by one each time that the catalog is stored. */
    public long version() {
        return state.version;
    }

    /** By name. */
    public SortedMap<String, IndexMetadata> indices() {
        return state.indices;
    }

    /** The shards of deleted indices whose owner records are not yet tombstones. */
    public List<ShardId> deleted() {
        return state.deleted;
    }

    public RetentionHolds holds() {
        return state.holds;
    }

    public StoredScripts scripts() {
        return state.scripts;
    }

    public StoredTemplates templates() {
        return state.templates;
    }

    public List<Rebuild> rebuilds() {
        return state.rebuilds;
    }

    public CatalogExtensions extensions() {
        return state.extensions;
    }

    /** By id. */
    public List<JobEntry> jobs() {
        return List.copyOf(state.jobs.values());
    }

    /** Its entry, or an empty one if it has none. */
    public JobEntry job(long id) {
        return Objects.requireNonNullElseGet(state.jobs.get(id), () -> JobEntry.of(id));
    }

    /** Of the jobs that have an entry, or a rebuild that release 0.4.0 began. */
    public List<Long> jobIds() {
        return Stream.concat(state.jobs.keySet().stream(), rebuilds().stream().map(Rebuild::job))
                .distinct()
                .toList();
    }

    public @Nullable Rebuild rebuild(long job) {
        return firstRebuild(rebuild -> rebuild.job() == job);
    }

    /** The rebuild under way whose source has that uuid. */
    public @Nullable Rebuild rebuildFrom(String uuid) {
        return firstRebuild(rebuild -> rebuild.isUnderWay() && rebuild.source().equals(uuid));
    }

    /** The rebuild under way whose target has that uuid. */
    public @Nullable Rebuild rebuildInto(String uuid) {
        return firstRebuild(rebuild -> rebuild.isUnderWay() && rebuild.target().equals(uuid));
    }

    /** Throws a 400 if the index is the source or the target of a rebuild. */
    public void requireNoRebuild(IndexMetadata index) {
        Rebuild found = firstRebuild(rebuild -> rebuild.involves(index.uuid()));
        if (found == null) return;
        throw SluiceException.illegalArgument(
                "[" + Objects.requireNonNull(byUuid(found.source())).name() + "] is being rebuilt into ["
                        + Objects.requireNonNull(byUuid(found.target())).name() + "]. Switch or cancel that first");
    }

    private @Nullable Rebuild firstRebuild(Predicate<Rebuild> test) {
        for (Rebuild rebuild : rebuilds()) {
            if (test.test(rebuild)) return rebuild;
        }
        return null;
    }

    /** A definition that was uploaded before this last rose can no longer enter the catalog, so cleanup may take it. */
    long fence() {
        return state.fence;
    }

    public @Nullable IndexMetadata byUuid(String uuid) {
        return byUuid.get(uuid);
    }

    /** Of indices and aliases. */
    public int nameCount() {
        return byUuid.size() + byAlias.size();
    }

    /** The indices that have that alias, by name. */
    public List<IndexMetadata> byAlias(String alias) {
        return Collections.unmodifiableList(byAlias.getOrDefault(alias, List.of()));
    }

    /** The index that takes the writes sent to an alias, if there is one. */
    public @Nullable IndexMetadata writeIndexOf(String alias) {
        List<IndexMetadata> indices = byAlias(alias);
        for (IndexMetadata index : indices) {
            if (index.aliases().path(alias).path("is_write_index").asBoolean(indices.size() == 1)) return index;
        }
        return null;
    }

    /** Why some indices' definitions could not be read. */
    public List<String> damage() {
        return damage;
    }

    public Catalog with(IndexMetadata index) {
        return withAll(List.of(index));
    }

    /** Each takes the place of any index of its name. */
    public Catalog withAll(Collection<IndexMetadata> changed) {
        if (changed.isEmpty()) return this;
        // Snapshots keep the last retention that their index named, even if that was set a moment ago.
        return (changed.stream().anyMatch(this::changesSchedule) ? ScheduledSnapshot.withPresentRetentions(this) : this)
                .withIndices(byName(indices(), changed));
    }

    private boolean changesSchedule(IndexMetadata next) {
        IndexMetadata present = indices().get(next.name());
        return present != null
                && !holds().snapshots().isEmpty()
                && present.definition().damage() == null
                && next.definition().damage() == null
                && !present.settings().path("snapshot").equals(next.settings().path("snapshot"));
    }

    public Catalog with(RetentionHolds next) {
        return new Catalog(
                this,
                new State(
                        clusterUuid(),
                        version(),
                        fence(),
                        indices(),
                        deleted(),
                        next,
                        scripts(),
                        templates(),
                        rebuilds(),
                        state.jobs,
                        extensions()));
    }

    public Catalog with(StoredScripts next) {
        if (next.equals(scripts())) return this;
        return new Catalog(
                this,
                new State(
                        clusterUuid(),
                        version(),
                        fence(),
                        indices(),
                        deleted(),
                        holds(),
                        next,
                        templates(),
                        rebuilds(),
                        state.jobs,
                        extensions()));
    }

    public Catalog with(StoredTemplates next) {
        if (next.equals(templates())) return this;
        return new Catalog(
                this,
                new State(
                        clusterUuid(),
                        version(),
                        fence(),
                        indices(),
                        deleted(),
                        holds(),
                        scripts(),
                        next,
                        rebuilds(),
                        state.jobs,
                        extensions()));
    }

    public Catalog with(CatalogExtensions next) {
        if (next.equals(extensions())) return this;
        return new Catalog(
                this,
                new State(
                        clusterUuid(),
                        version(),
                        fence(),
                        indices(),
                        deleted(),
                        holds(),
                        scripts(),
                        templates(),
                        rebuilds(),
                        state.jobs,
                        next));
    }

    /** It takes the place of any entry of its job. */
    public Catalog with(Rebuild rebuild) {
        return withRebuilds(
                Stream.concat(rebuilds().stream().filter(other -> other.job() != rebuild.job()), Stream.of(rebuild)));
    }

    public Catalog without(Rebuild rebuild) {
        return withRebuilds(rebuilds().stream().filter(other -> other.job() != rebuild.job()));
    }

    /** It takes the place of any entry of its job. */
    public Catalog with(JobEntry job) {
        return job.equals(state.jobs.get(job.id())) ? this : withJobs(Stream.concat(jobs().stream(), Stream.of(job)));
    }

    /** The catalog with nothing of those jobs, which have ended. A rebuild that one has left under way is cancelled. */
    public Catalog withoutJobs(Set<Long> ids) {
        Catalog next = this;
        for (long id : ids) next = Rebuild.cancelled(next, id);
        return next.withRebuilds(next.rebuilds().stream().filter(rebuild -> !ids.contains(rebuild.job())))
                .withJobs(jobs().stream().filter(job -> !ids.contains(job.id())));
    }

    /** With the rebuilds and the jobs of a stored catalog or a message, of any format. */
    Catalog withDecoded(List<Rebuild> rebuilds, List<JobEntry> jobs) {
        return withRebuilds(JobNotes.rebuildsAmong(rebuilds))
                .withJobs(Stream.concat(JobNotes.entriesAmong(rebuilds), jobs.stream()));
    }

    private Catalog withJobs(Stream<JobEntry> next) {
        SortedMap<Long, JobEntry> byId = new TreeMap<>();
        next.forEach(job -> byId.put(job.id(), job));
        return new Catalog(
                this,
                new State(
                        clusterUuid(),
                        version(),
                        fence(),
                        indices(),
                        deleted(),
                        holds(),
                        scripts(),
                        templates(),
                        rebuilds(),
                        byId,
                        extensions()));
    }

    Catalog withRebuilds(Stream<Rebuild> next) {
        return new Catalog(
                this,
                new State(
                        clusterUuid(),
                        version(),
                        fence(),
                        indices(),
                        deleted(),
                        holds(),
                        scripts(),
                        templates(),
                        next.toList(),
                        state.jobs,
                        extensions()));
    }

    /** It ends any rebuild of the index. It throws a 400 while a snapshot of the index is being taken, which its user may be counting on. */
    public Catalog without(IndexMetadata index) {
        for (SnapshotEntry entry : holds().snapshots()) {
            if (entry.state() != SnapshotEntry.State.IN_PROGRESS
                    || !entry.indices().contains(index.name())) continue;
            throw new SluiceException(
                    400,
                    "snapshot_in_progress_exception",
                    "cannot delete [" + index.name() + "] while the snapshot [" + entry.name()
                            + "] of it is being taken. Wait for that snapshot, or delete it.");
        }
        // Its snapshots keep the retention that it has last had, even if that was set a moment ago.
        boolean hasScheduled =
                holds().snapshots().stream().anyMatch(entry -> entry.metadata().contains(index.uuid()));
        return (hasScheduled ? ScheduledSnapshot.withPresentRetentions(this) : this)
                .withIndices(indices().values().stream()
                        .filter(other -> !other.name().equals(index.name()))
                        .toList())
                .withRebuilds(rebuilds().stream().filter(rebuild -> !rebuild.involves(index.uuid())))
                .withUnwanted(index.shardIds());
    }

    /** Has these shards retired, as those of a deleted index are, so that their objects can go. */
    public Catalog withUnwanted(Collection<ShardId> shards) {
        return withDeleted(Stream.concat(deleted().stream(), shards.stream()).distinct());
    }

    /** A deleted index keeps what it borrowed until its last shard is retired. */
    public Catalog withRetired(List<ShardId> shards) {
        Set<ShardId> retired = Set.copyOf(shards);
        Catalog next = withDeleted(deleted().stream().filter(shard -> !retired.contains(shard)));
        Set<String> unretired = next.deleted().stream().map(ShardId::indexUuid).collect(Collectors.toSet());
        return next.with(holds().withoutLoansTo(uuid -> byUuid(uuid) == null && !unretired.contains(uuid)));
    }

    /** Gives up a job, if it is still listed. */
    public Catalog withFailed(RetentionHolds.Job job, String reason, long nowMillis) {
        if (!holds().runs(job.id())) return this;
        return with(holds().ended(job.id(), SnapshotEntry.State.FAILED, reason, nowMillis))
                .withUnwanted(job.prepared());
    }

    /** Of two with one name, the later counts. */
    Catalog withIndices(Collection<IndexMetadata> next) {
        return withIndices(byName(Collections.emptySortedMap(), next));
    }

    private Catalog withIndices(SortedMap<String, IndexMetadata> next) {
        return new Catalog(new State(
                clusterUuid(),
                version(),
                fence(),
                next,
                deleted(),
                holds(),
                scripts(),
                templates(),
                rebuilds(),
                state.jobs,
                extensions()));
    }

    Catalog withDefinitions(Function<IndexMetadata, Definition> next) {
        return withIndices(indices().values().stream()
                .map(index -> index.with(next.apply(index)))
                .toList());
    }

    Catalog withFenceRaised() {
        return new Catalog(
                this,
                new State(
                        clusterUuid(),
                        version(),
                        fence() + 1,
                        indices(),
                        deleted(),
                        holds(),
                        scripts(),
                        templates(),
                        rebuilds(),
                        state.jobs,
                        extensions()));
    }

    Catalog withVersion(long next) {
        return new Catalog(
                this,
                new State(
                        clusterUuid(),
                        next,
                        fence(),
                        indices(),
                        deleted(),
                        holds(),
                        scripts(),
                        templates(),
                        rebuilds(),
                        state.jobs,
                        extensions()));
    }

    private Catalog withDeleted(Stream<ShardId> next) {
        return new Catalog(
                this,
                new State(
                        clusterUuid(),
                        version(),
                        fence(),
                        indices(),
                        next.toList(),
                        holds(),
                        scripts(),
                        templates(),
                        rebuilds(),
                        state.jobs,
                        extensions()));
    }

    private static SortedMap<String, IndexMetadata> byName(
            SortedMap<String, IndexMetadata> others, Collection<IndexMetadata> indices) {
        SortedMap<String, IndexMetadata> named = new TreeMap<>(others);
        indices.forEach(index -> named.put(index.name(), index));
        return Collections.unmodifiableSortedMap(named);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Catalog that && state.equals(that.state);
    }

    @Override
    public int hashCode() {
        return state.hashCode();
    }

    @Override
    public String toString() {
        return state.toString();
    }
}
