package io.sluice.catalog;

import io.sluice.catalog.legacy.JobNotes;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every index of the cluster. Immutable. */
public final class Catalog {
    private final State state;

    private record State(
            String clusterUuid,
            long version,
            long fence,
            IndexTable indices,
            List<ShardId> deleted,
            RetentionHolds holds,
            StoredScripts scripts,
            StoredTemplates templates,
            List<Rebuild> rebuilds,
            SortedMap<Long, JobEntry> jobs,
            CatalogExtensions extensions) {}

    /** A state while it is changed. */
    private final class Draft {
        long version = state.version;
        long fence = state.fence;
        IndexTable indices = state.indices;
        List<ShardId> deleted = state.deleted;
        RetentionHolds holds = state.holds;
        StoredScripts scripts = state.scripts;
        StoredTemplates templates = state.templates;
        List<Rebuild> rebuilds = state.rebuilds;
        SortedMap<Long, JobEntry> jobs = state.jobs;
        CatalogExtensions extensions = state.extensions;
    }

    public Catalog(String clusterUuid, long version, SortedMap<String, IndexMetadata> indices, List<ShardId> deleted) {
        this(of(clusterUuid, version, 0, IndexTable.of(indices.values()), deleted).state);
    }

    /** One with no holds, scripts, templates, rebuilds or extensions yet. */
    static Catalog of(String clusterUuid, long version, long fence, IndexTable indices, List<ShardId> deleted) {
        return new Catalog(new State(
                clusterUuid,
                version,
                fence,
                indices,
                List.copyOf(deleted),
                RetentionHolds.NONE,
                StoredScripts.NONE,
                StoredTemplates.NONE,
                List.of(),
                Collections.emptySortedMap(),
                CatalogExtensions.NONE));
    }

    private Catalog(State state) {
        this.state = state;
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

    IndexTable table() {
        return state.indices;
    }

    /** The indices that the other lacks, or has in another form, by name. It is quick between two versions, however many they have. */
    public List<IndexMetadata> indicesNotIn(Catalog other) {
        return table().notIn(other.table());
    }

    /** Of all indices together. */
    public long shardCount() {
        return table().totals().shards();
    }

    /** One that several indices have counts for each. */
    public int aliasCount() {
        return table().totals().aliases();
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
        return table().byUuid(uuid);
    }

    /** Of indices and aliases. */
    public int nameCount() {
        return table().size() + table().aliasNames();
    }

    /** The indices that have that alias, by name. */
    public List<IndexMetadata> byAlias(String alias) {
        return table().byAlias(alias);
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
        return table().damage();
    }

    public Catalog with(IndexMetadata index) {
        return withAll(List.of(index));
    }

    /** Each takes the place of any index of its name. */
    public Catalog withAll(Collection<IndexMetadata> changed) {
        if (changed.isEmpty()) return this;
        // Snapshots keep the last retention that their index named, even if that was set a moment ago.
        return (changed.stream().anyMatch(this::changesSchedule) ? ScheduledSnapshot.withPresentRetentions(this) : this)
                .with(table().with(changed, List.of()));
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
        return changed(draft -> draft.holds = next);
    }

    public Catalog with(StoredScripts next) {
        if (next.equals(scripts())) return this;
        return changed(draft -> draft.scripts = next);
    }

    public Catalog with(StoredTemplates next) {
        if (next.equals(templates())) return this;
        return changed(draft -> draft.templates = next);
    }

    public Catalog with(CatalogExtensions next) {
        if (next.equals(extensions())) return this;
        return changed(draft -> draft.extensions = next);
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
        return changed(draft -> draft.jobs = byId);
    }

    Catalog withRebuilds(Stream<Rebuild> next) {
        return changed(draft -> draft.rebuilds = next.toList());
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
        return (hasScheduled ? ScheduledSnapshot.beforeDeleting(index, this) : this)
                .with(table().with(List.of(), List.of(index.name())))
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

    Catalog with(IndexTable next) {
        return changed(draft -> draft.indices = next);
    }

    Catalog withDefinitions(Function<IndexMetadata, Definition> next) {
        return with(IndexTable.of(indices().values().stream()
                .map(index -> index.with(next.apply(index)))
                .toList()));
    }

    Catalog withFenceRaised() {
        return changed(draft -> draft.fence = fence() + 1);
    }

    Catalog withVersion(long next) {
        return changed(draft -> draft.version = next);
    }

    private Catalog withDeleted(Stream<ShardId> next) {
        return changed(draft -> draft.deleted = next.toList());
    }

    private Catalog changed(Consumer<Draft> change) {
        Draft next = new Draft();
        change.accept(next);
        return new Catalog(new State(
                clusterUuid(),
                next.version,
                next.fence,
                next.indices,
                next.deleted,
                next.holds,
                next.scripts,
                next.templates,
                next.rebuilds,
                next.jobs,
                next.extensions));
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
