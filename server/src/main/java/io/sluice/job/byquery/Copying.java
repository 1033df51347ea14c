package io.sluice.job.byquery;

import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.IndexTarget;
import io.sluice.memory.MemoryClaim;
import io.sluice.script.Rewrite;
import io.sluice.script.Rewriter;
import io.sluice.script.runtime.Run;
import io.sluice.source.SourceFilter;
import io.sluice.write.Checks;
import io.sluice.write.Document;
import io.sluice.write.JobCounts;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.Addressing;
import io.sluice.write.route.WriteRouter.Item;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads each match as it is by then, and makes a write to another index of it. */
final class Copying implements MatchAction {
    private final JobMeans means;
    private final QueryOrder order;
    private final QueryOrder.Copy copy;
    private final SourceFilter fields;
    private final List<MatchSource> sources;
    private final MatchIndices places;

    private final JobProgress progress;

    private record Addressed(String index, Operation operation) {}

    /** @param failure of the match after the last that was made */
    private record Copies(
            List<@Nullable Addressed> made, @Nullable SluiceException failure) {
        /** Null if the match needs no write. */
        @Nullable
        Addressed get(int match) {
            if (failure != null && match == made.size()) throw failure;
            return made.get(match);
        }
    }

    Copying(JobMeans means, MatchIndices places, JobProgress progress) {
        this.means = means;
        this.order = places.order();
        this.copy = Objects.requireNonNull(order.copy());
        this.fields = copy.fields();
        this.sources = places.sources();
        this.places = places;
        this.progress = progress;
    }

    /** Throws if the index exists, and cannot take the copies. */
    static void requireFit(String name, Catalog catalog, List<MatchSource> sources, Scope writable) {
        if (!exists(name, catalog)) return;
        IndexMetadata index = IndexResolver.forWrite(catalog, name, writable)
                .requireWritableIn(catalog)
                .index();
        if (sources.stream().anyMatch(source -> source.shard().indexUuid().equals(index.uuid())))
            throw SluiceException.invalid("reindex cannot write into an index its reading from [" + index.name() + "]");
    }

    private static boolean exists(String name, Catalog catalog) {
        return catalog.indices().containsKey(name) || !catalog.byAlias(name).isEmpty();
    }

    @Override
    public WriteRound prepare(List<ListedMatch> matches, long firstPosition) {
        while (true) {
            WriteRound round = roundOf(matches, firstPosition);
            // All of a round must be addressed on one side of a switch.
            if (!progress.destinations.follow(means.resolver().cached())) return round;
        }
    }

    private WriteRound roundOf(List<ListedMatch> matches, long firstPosition) {
        try (MemoryClaim memory = means.memory().open()) {
            List<Outcome> found = read(matches, memory);
            Copies copies = copiesOf(matches, found, firstPosition, memory);
            Map<String, IndexTarget> targets = new HashMap<>();
            List<PlacedWrite> writes = new ArrayList<>(matches.size());
            JobCounts unwritten = JobCounts.NONE;
            JobCounts counts = progress.counts();
            long neededBelow = Math.max(progress.done + 1, order.neededBelow(counts.conflicts() + counts.noops()));
            int covered = matches.size();
            for (int i = 0; i < covered && !unwritten.hasFailed(); i++) {
                try {
                    Addressed write = copies.get(i);
                    if (write == null) unwritten = unwritten.plus(JobCounts.ofNoops(1));
                    // Finding a destination may create it.
                    else if (firstPosition + i >= neededBelow
                            && !progress.destinations.uuids.containsKey(write.index())) covered = i;
                    else writes.add(new PlacedWrite(firstPosition + i, item(write, targets), List.of()));
                } catch (SluiceException e) {
                    if (JobMeans.passes(e) || (e.status() == 413 && matches.size() > 1)) throw e;
                    unwritten = unwritten.plus(JobCounts.failed(
                            copy.index(), matches.get(i).document().id(), e));
                }
            }
            return new WriteRound(
                    covered,
                    writes,
                    unwritten,
                    found.stream().mapToLong(Outcome::contentBytes).sum());
        }
    }

    /** All the work on sources and scripts, with no wait for another node in between. */
    private Copies copiesOf(List<ListedMatch> matches, List<Outcome> found, long firstPosition, MemoryClaim memory) {
        List<@Nullable Addressed> made = new ArrayList<>(matches.size());
        Rewriter script = order.script() == null ? null : Rewriter.forMany(order.script(), memory::tryAdd);
        try {
            for (int i = 0; i < matches.size(); i++) {
                progress.losses.enter(firstPosition + i);
                String from = sources.get(matches.get(i).source()).index();
                made.add(
                        found.get(i) instanceof Outcome.Found(Document document)
                                ? copyOf(script, from, document, firstPosition + i, memory)
                                : null);
            }
            return new Copies(made, null);
        } catch (SluiceException e) {
            return new Copies(made, e);
        } finally {
            progress.losses.leave();
        }
    }

    private List<Outcome> read(List<ListedMatch> matches, MemoryClaim memory) {
        List<IndexMetadata> indices = new ArrayList<>();
        for (MatchSource source : sources) {
            IndexMetadata index = means.resolver().cached().byUuid(places.uuidOf(source));
            if (index == null) throw SluiceException.indexNotFound(source.index());
            SluiceException closed = index.closedRefusal();
            if (closed != null) throw closed;
            indices.add(index);
        }
        List<Outcome> found = means.read(
                matches.stream()
                        .map(match -> places.get(match, indices.get(match.source())))
                        .toList(),
                memory);
        // An index that an alias has left no longer gets its writes.
        List<IndexTarget> targets = Failures.await(means.resolver().lookUp(places::targetsIn));
        matches.stream()
                .map(ListedMatch::source)
                .distinct()
                .forEach(source -> places.among(targets, sources.get(source)));
        return found;
    }

    /** Null if the script leaves it out. */
    private @Nullable Addressed copyOf(
            @Nullable Rewriter script, String from, Document document, long position, MemoryClaim memory) {
        byte[] source = fields.apply(Objects.requireNonNull(document.source()));
        String routing = switch (copy.routing()) {
            case "keep" -> document.routing();
            case "discard" -> null;
            default -> copy.routing().substring(1);
        };
        long version = document.revision().version();
        if (script == null)
            return new Addressed(
                    copy.index(),
                    new Operation(document.id(), routing, condition(version), new Operation.Index(source)));
        Rewrite rewrite = rewrite(script, from, document, source, position);
        if (rewrite.op().equals("noop")) return null;
        Map<String, @Nullable Object> ctx = rewrite.ctx();
        Object index = ctx.get("_index");
        Object id = ctx.get("_id");
        Object key = ctx.get("_routing");
        if (index == null) throw SluiceException.illegalArgument("Can't reindex without a destination index!");
        if (!Objects.equals(key, document.routing())) routing = key == null ? null : key.toString();
        boolean deletes = rewrite.op().equals("delete");
        byte[] left = rewrite.changesSource() ? rewrite.source() : source;
        long metadataLength = ctx.values().stream()
                .mapToLong(value -> value instanceof String text ? text.length() : 0)
                .sum();
        memory.add(left.length + Character.BYTES * metadataLength);
        return new Addressed(
                index.equals(from) ? copy.index() : index.toString(),
                new Operation(
                        id == null ? generatedId(position) : id.toString(),
                        routing,
                        conditionSetTo(ctx.get("_version")),
                        deletes ? new Operation.Delete() : new Operation.Index(left)));
    }

    private Rewrite rewrite(Rewriter script, String from, Document document, byte[] source, long position) {
        Map<String, @Nullable Object> ctx = new HashMap<>();
        ctx.put("op", "index");
        ctx.put("_index", from);
        ctx.put("_id", document.id());
        ctx.put("_version", document.revision().version());
        ctx.put("_routing", document.routing());
        try (MemoryClaim memory = means.memory().open()) {
            Rewrite rewrite = script.rewrite(
                    ctx, source, new Run(order.startMillis(), memory::add), order.seedAt(position), memory::force);
            rewrite.requireKnownContext();
            return rewrite;
        }
    }

    /** The same on every node, so that a repeated write goes to the same shard. */
    private String generatedId(long position) {
        byte[] id = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(order.seed())
                .putLong(position)
                .array();
        return Base64.getUrlEncoder().withoutPadding().encodeToString(id);
    }

    private WriteCondition conditionSetTo(@Nullable Object version) {
        if (version == null)
            return copy.condition() == WriteCondition.Kind.ABSENT ? WriteCondition.ABSENT : WriteCondition.NONE;
        if ((version instanceof Long || version instanceof Integer) && ((Number) version).longValue() >= 0)
            return condition(((Number) version).longValue());
        throw SluiceException.illegalArgument(
                "_version may only be set to an int or a long that is not negative but was [" + version + "]");
    }

    private WriteCondition condition(long version) {
        return switch (copy.condition()) {
            case ABSENT -> WriteCondition.ABSENT;
            case EXTERNAL, EXTERNAL_GTE, EXTERNAL_INITIAL -> new WriteCondition(copy.condition(), version, 0);
            case NONE, SEQ_NO, COPIED, OUTDATED, OWN_SHARD -> WriteCondition.NONE;
        };
    }

    private Item item(Addressed write, Map<String, IndexTarget> targets) {
        Operation given = write.operation();
        Checks.id(given.id());
        if (given.action() instanceof Operation.Index index)
            Operation.requireWithinLimit(given.id(), index.source().length);
        IndexTarget target = targets.computeIfAbsent(write.index(), this::destination);
        String key = target.documentRouting(
                given.routing() == null || given.routing().isEmpty() ? null : given.routing());
        Checks.routing(key, means.schemas().of(target.index()), target.index().name(), given.id());
        Item item = Item.of(target.index(), new Operation(given.id(), key, given.condition(), given.action()));
        return target.aliases().isEmpty() ? item : item.through(write.index());
    }

    /** An index is created by its first copy, and not again if it is deleted. */
    private IndexTarget destination(String name) {
        copy.requireAllowed(name, means.resolver().cached());
        Scope writable = Scope.orAll(copy.writable());
        requireFit(name, means.resolver().cached(), sources, writable);
        boolean isNew = !progress.destinations.uuids.containsKey(name)
                && !exists(name, means.resolver().cached());
        IndexTarget target = Failures.await(
                isNew ? means.creator().createForWrite(name) : means.resolver().forWrite(name, writable));
        writable.requireBehind(name, target.index().name());
        progress.createdAnIndex |= isNew;
        String uuid = target.index().uuid();
        if (!progress.destinations.uuids.computeIfAbsent(name, _ -> uuid).equals(uuid))
            throw new SluiceException(
                    503,
                    Addressing.ALIAS_CHANGED,
                    "[" + name + "] no longer leads to the index that the copying began in");
        return target;
    }
}
