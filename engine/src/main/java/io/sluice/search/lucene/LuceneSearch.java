package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Encoder;
import io.sluice.index.document.Families;
import io.sluice.index.document.StoredDocuments;
import io.sluice.index.reader.CheckpointReader;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryLedger;
import io.sluice.query.limit.OpenClauses;
import io.sluice.query.limit.PhraseMemory;
import io.sluice.query.limit.QueryMemory;
import io.sluice.query.nested.AnyLevel;
import io.sluice.search.aggregation.Aggregations;
import io.sluice.search.aggregation.Scope;
import io.sluice.search.aggregation.SegmentTerms;
import io.sluice.search.aggregation.TallyBucket;
import io.sluice.search.aggregation.Workspace;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.column.TermIds;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.kept.Question;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.NodeQuery.Share;
import io.sluice.search.message.NodeResult;
import io.sluice.search.message.SearchContext;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Technique.Cache;
import io.sluice.search.plan.Technique.Total;
import io.sluice.search.plan.TechniqueCounts;
import io.sluice.search.plan.Techniques;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.suggest.SuggestShard;
import io.sluice.search.term.IndexTermStates;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Searches several shards as one. Any thread may call it.
 *
 * <p>The {@link Planner} chooses how. This class owns the {@linkplain Cache caches} that outlast a refresh, which are corrected for
 * later changes. Scores are never kept, since every checkpoint changes the statistics behind them.
 */
public final class LuceneSearch {

    /** A longer page must not fill the disk's queue. */
    private static final int MAX_PREFETCHED = 100;

    private final SearchLimits limits;

    private final HitCaches keptHits;
    private final SegmentTerms terms;
    private final SegmentColumns columns;

    private final FilterCache filters;
    private final TechniqueCounts used = new TechniqueCounts();
    private final TechniqueCounts abandoned = new TechniqueCounts();

    /**
     * What a search found.
     *
     * @param timeless whether the same request would find the same at any time
     * @param plans what ran in each of the shards, in their order
     */
    public record Result(NodeResult nodeResult, boolean timeless, List<ShardPlan> plans) {}

    public LuceneSearch(MemoryLedger memory) {
        this.limits = new SearchLimits(memory.heapBytes());

        this.terms = new SegmentTerms(memory);

        this.keptHits = HitCaches.within(memory);
        this.columns = new SegmentColumns(memory, TermIds::drop);
        this.filters = new FilterCache(memory);
    }

    public TechniqueCounts used() {
        return used;
    }

    public TechniqueCounts abandoned() {
        return abandoned;
    }

    /** What the request or any of its shards' indices turns off. */
    public static Techniques disabledFor(SearchContext task, List<OpenShard> shards) {
        Techniques disabled = task.body().disabled();
        for (OpenShard shard : shards) disabled = disabled.and(shard.disabled());
        return disabled;
    }

    /** The shards are in the order of their ranks. */
    public Result search(
            SearchContext task, List<OpenShard> shards, Share share, int countLimit, CancellationCheck cancellation)
            throws IOException {
        return PhraseMemory.searching(readersOf(shards), () -> run(task, shards, share, countLimit, cancellation));
    }

    private static List<DirectoryReader> readersOf(List<OpenShard> shards) {
        List<DirectoryReader> readers = new ArrayList<>(shards.size());
        for (OpenShard shard : shards) readers.add(shard.reader());
        return readers;
    }

    private Result run(
            SearchContext task, List<OpenShard> shards, Share share, int countLimit, CancellationCheck cancellation)
            throws IOException {
        Run run = new Run(task, shards, cancellation);
        SearchRequest request = task.body().request();
        // A scroll counts and aggregates on its first page only.
        boolean firstPage = task.after() == null;
        Aggregations aggregations = firstPage ? task.body().aggregations() : Aggregations.NONE;
        TallyBucket root = aggregations.isEmpty()
                ? null
                : run.count(aggregations, compiled -> compiled.query, share == Share.WHOLE);
        Matches matches = firstPage ? run.findAndCount(root, countLimit) : run.find(SearchRequest.COUNT_NONE);
        run.recall.end();
        if (share == Share.WHOLE) matches = matches.withFinalScores(request);
        // A partial copy's node gets its hits elsewhere.
        boolean partial = false;
        for (OpenShard shard : shards) partial |= CheckpointReader.isPartial(shard.reader());
        List<Hit> hits = share == Share.WHOLE && !partial
                ? run.fetch(matches.hits(), request.from())
                : fetchBest(run, matches.hits(), partial ? 0 : share.fetched());
        Encoder buckets = new Encoder();
        if (firstPage && !request.refinements().suggesters().isEmpty()) run.suggest(buckets);
        if (root != null) root.writeTo(buckets, share == Share.WHOLE);
        boolean timeless = true;
        for (CompiledRequest compiled : run.byIndex.values()) timeless &= !compiled.usesClock();
        List<ShardPlan> ran = new ArrayList<>(shards.size());
        for (Part part : run.byRank.values()) {
            ran.add(part.scanner.plan);
            used.add(part.scanner.plan.used());
            abandoned.add(part.scanner.plan.abandoned());
        }
        return new Result(
                new NodeResult(
                        new Matches(matches.total(), matches.atLeast(), matches.maxScore(), hits), buckets.toBytes()),
                timeless,
                ran);
    }

    private static List<Hit> fetchBest(Run run, List<Hit> found, int most) throws IOException {
        int best = Math.min(most, found.size());
        if (best == 0) return found;
        List<Hit> hits = new ArrayList<>(run.fetch(found.subList(0, best), 0));
        hits.addAll(found.subList(best, found.size()));
        return hits;
    }

    /** Renders hits that an earlier search found in these same readers. */
    public List<Hit> fetch(SearchContext task, List<OpenShard> shards, List<Hit> hits, CancellationCheck cancellation)
            throws IOException {
        return PhraseMemory.searching(readersOf(shards), () -> new Run(task, shards, cancellation).fetch(hits, 0));
    }

    /** One shard in one search. */
    private static final class Part {

        final CompiledRequest compiled;
        final ShardScanner scanner;
        private @Nullable StoredDocuments documents;
        private InnerHits.@Nullable Finder innerHits;
        private @Nullable MatchedNames names;
        private @Nullable FeatureLogs logs;

        Part(CompiledRequest compiled, ShardScanner scanner) {

            this.compiled = compiled;
            this.scanner = scanner;
        }

        StoredDocuments documents() throws IOException {
            if (documents == null) documents = new StoredDocuments(scanner.getIndexReader());
            return documents;
        }

        String render(int doc, float score) throws IOException {
            var hit = new Hit(scanner.rank, doc, score, List.of(), null, Hit.NOT_FETCHED);
            return new String(fetch(hit, null, scanner.cancellation).json(), StandardCharsets.UTF_8);
        }

        boolean hasMatch(JsonNode query) throws IOException {
            return scanner.count(new Conjunction(AnyLevel.of(compiled.compile(query), compiled.schema), false, null), 0)
                    > 0;
        }

        /** Call it with all the hits that are to be fetched, since features are found for many at once. */
        void prepareLogs(List<Hit> hits) throws IOException {
            int[] own = hits.stream()
                    .filter(hit -> hit.rank() == scanner.rank)
                    .mapToInt(Hit::doc)
                    .sorted()
                    .toArray();
            if (own.length > 0) logs = new FeatureLogs(compiled, scanner, own);
        }

        Hit fetch(Hit hit, CancellationCheck cancellation) throws IOException {
            Explanation explanation = compiled.request.contents().explain()
                    ? RescorePhase.explain(scanner.explain(compiled.query.whole, hit.doc()), hit, compiled, scanner)
                    : null;
            return fetch(hit, explanation, cancellation);
        }

        private Hit fetch(Hit hit, @Nullable Explanation explanation, CancellationCheck cancellation)
                throws IOException {
            byte[] json = compiled.renderer.render(hit, scanner, documents(), explanation, cancellation);
            if (logs != null) json = logs.added(json, hit.doc());
            if (!compiled.named.isEmpty()) {
                if (names == null) names = new MatchedNames(scanner);
                json = names.added(compiled, json, hit.doc());
            }
            if (compiled.innerHits == null) return hit.withJson(json);
            if (innerHits == null) innerHits = new InnerHits.Finder(scanner, documents(), cancellation);
            return hit.withJson(innerHits.added(compiled.innerHits, json, hit.doc()));
        }
    }

    private final class Run {
        private final SearchContext task;
        private final SearchRequest request;
        private final CancellationCheck cancellation;
        private final OpenClauses open;
        private final Techniques disabled;
        private int largestSegment;
        private final Map<IndexRef, CompiledRequest> byIndex = new LinkedHashMap<>();
        private final Map<Integer, Part> byRank = new LinkedHashMap<>();
        private final List<ShardScanner> scanners = new ArrayList<>();
        private final List<CompiledRequest> requests = new ArrayList<>();
        private final QueryMemory queryMemory = QueryMemory.ofSearch();
        private final Recall recall;

        /** They are claimed only once. Each helper would open them for itself, and each waiting shard keep its own. */
        private volatile boolean hasLargeFilters;

        Run(SearchContext task, List<OpenShard> shards, CancellationCheck cancellation) {
            this.task = task;
            this.request = task.body().request();
            this.cancellation = cancellation;
            this.open = new OpenClauses(cancellation::checkAndHold, limits.openClauses());
            this.disabled = disabledFor(task, shards);
            Map<String, IndexTermStates> termsByIndex = new HashMap<>(2);
            for (OpenShard shard : shards) {
                IndexTermStates indexTerms = disabled.contains(Cache.TERMS)
                        ? IndexTermStates.uncached()
                        : termsByIndex.computeIfAbsent(shard.index().uuid(), keptHits.terms()::indexTerms);
                ShardPlan shardPlan = new ShardPlan(disabled);
                ShardScanner scanner = new ShardScanner(
                        shard.rank(), shard.reader(), shardPlan, indexTerms, keptHits, columns, open, cancellation);
                filters.attachTo(scanner, open, shardPlan);
                scanner.setSimilarity(shard.schema().similarity());
                for (LeafReaderContext segment : scanner.getLeafContexts())
                    largestSegment = Math.max(largestSegment, segment.reader().maxDoc());
                byRank.put(
                        shard.rank(),
                        new Part(byIndex.computeIfAbsent(shard.index(), _ -> compile(shard, shards.size())), scanner));
                scanners.add(scanner);
                requests.add(Objects.requireNonNull(byIndex.get(shard.index())));
            }
            this.recall = new Recall(keptHits.answers(), scanners, requests);
        }

        private CompiledRequest compile(OpenShard shard, int shards) {
            Schema schema = request.contents().hiddenSource() ? shard.schema().hidingNothing() : shard.schema();
            return new CompiledRequest(request.offeredBy(shards), shard.index(), schema, task.nowMillis(), queryMemory);
        }

        /** @param facets the bucket of the aggregations, if there are any */
        Matches findAndCount(@Nullable TallyBucket facets, int countLimit) throws IOException {
            Total strategy = Planner.forTotal(request, facets != null, countLimit, disabled);
            if (strategy == Total.FROM_HITS) return find(countLimit);
            TallyBucket counted = strategy == Total.FROM_FACETS
                    ? Objects.requireNonNull(facets)
                    : count(Aggregations.NONE, compiled -> compiled.hitQuery, true);
            for (Part part : byRank.values()) part.scanner.plan.onUsed(strategy);
            Matches matches = find(SearchRequest.COUNT_NONE);
            return new Matches(counted.count(), matches.maxScore(), matches.hits());
        }

        TallyBucket count(Aggregations aggregations, Function<CompiledRequest, Conjunction> queries, boolean whole)
                throws IOException {
            cancellation.enter(CancellationCheck.Step.COUNT);
            Workspace workspace = new Workspace(limits.oneSearch(), cancellation::hold);
            if (scanners.isEmpty()) return aggregations.newBucket(workspace);
            return new Counting(
                            aggregations,
                            workspace,
                            scanners,
                            requests,
                            this::scope,
                            recall,
                            this::lend,
                            () -> hasLargeFilters,
                            whole)
                    .count(queries, request.window() > 0);
        }

        private boolean lend(BooleanSupplier step) {
            return hasRoomForHelpers()
                    && cancellation.idleThreads().lend(() -> hasRoomForHelpers() && step.getAsBoolean());
        }

        private boolean hasRoomForHelpers() {
            return !hasLargeFilters && open.bytesForAnotherThread(largestSegment) <= limits.oneHelper();
        }

        private Scope scope(ShardScanner shard, Query counted, long candidates, Workspace workspace) {
            Part part = Objects.requireNonNull(byRank.get(shard.rank));
            CompiledRequest compiled = part.compiled;
            return new Scope(
                    compiled.index.name(),
                    compiled.schema,
                    counted,
                    part.scanner.conditions(),
                    candidates,
                    new OpenFilters(compiled, part.scanner, () -> hasLargeFilters = true)::compile,
                    _ -> {},
                    compiled::now,
                    terms,
                    workspace,
                    hits -> new BucketHits(new CompiledRequest(hits, compiled), counted, part.scanner, cancellation),
                    Families.ROOT);
        }

        void suggest(Encoder out) throws IOException {
            List<SuggestShard> shards = new ArrayList<>();
            for (Part part : byRank.values())
                shards.add(new SuggestShard(
                        part.compiled.schema,
                        part.scanner.getIndexReader(),
                        part.scanner.termStates,
                        part::hasMatch,
                        part::render));
            request.refinements().suggesters().write(shards, out);
        }

        Matches find(int countLimit) throws IOException {
            cancellation.enter(CancellationCheck.Step.FIND);
            List<Matches> found = SideBySide.find(
                    scanners, requests, this::lend, (compiled, shard) -> findIn(compiled, List.of(shard), countLimit));
            if (found == null) {
                found = new ArrayList<>();
                for (CompiledRequest compiled : byIndex.values()) {
                    for (List<ShardScanner> shards : groups(compiled)) found.add(findIn(compiled, shards, countLimit));
                }
            }
            Matches best = Matches.merge(found, request);
            // Their sort values are encoded too.
            if (hitsHaveValues()) cancellation.hold(2 * best.memoryBytes());
            return best;
        }

        private boolean hitsHaveValues() {
            return !request.sort().isEmpty() || request.collapse() != null || request.totalRescore() != null;
        }

        /** Threads may search different groups at once. */
        private Matches findIn(CompiledRequest compiled, List<ShardScanner> shards, int countLimit) throws IOException {
            if (request.fusing() != null) return CandidateFinder.find(compiled, shards, countLimit);
            long docs = 0;
            for (ShardScanner shard : shards) docs += shard.getIndexReader().maxDoc();
            cancellation.hold(Math.min(compiled.request.window(), docs)
                    * Hit.memoryBytes(request.sort().size()));
            try (ShardGroup group = new ShardGroup(shards)) {
                Question question =
                        shards.size() == scanners.size() && task.after() == null && compiled.request.window() > 0
                                ? recall.about(each -> each.hitQuery)
                                : null;
                Matches first =
                        new HitFinder(compiled, group, task.after(), task.mixedSort()).find(countLimit, question);
                if (question != null) recall.keepsList(question);
                Matches found = request.totalRescore() != null
                        ? RescorePhase.offered(first, request, compiled, shards, scanners.size())
                        : RescorePhase.of(first, compiled, shards.getFirst(), request.window());
                // Every group's hits are kept until they are merged.
                if (hitsHaveValues()) cancellation.hold(textBytesOf(found));
                return found;
            }
        }

        private static long textBytesOf(Matches found) {
            long bytes = 0;
            for (Hit hit : found.hits()) bytes += hit.textBytes();
            return bytes;
        }

        private List<List<ShardScanner>> groups(CompiledRequest compiled) {
            long room = HitFinder.needsSingleShards(request, task.after())
                            || (!compiled.rescorers.isEmpty() && request.totalRescore() == null)
                    ? -1
                    : IndexWriter.MAX_DOCS;
            List<List<ShardScanner>> groups = new ArrayList<>();
            long docs = 0;
            for (Part part : byRank.values()) {
                if (!part.compiled.equals(compiled)) continue;
                docs += part.scanner.getIndexReader().maxDoc();
                if (groups.isEmpty() || docs > room) {
                    groups.add(new ArrayList<>());
                    docs = part.scanner.getIndexReader().maxDoc();
                }
                groups.getLast().add(part.scanner);
            }
            return groups;
        }

        List<Hit> fetch(List<Hit> hits, int from) throws IOException {
            if (from < hits.size()) cancellation.enter(CancellationCheck.Step.FETCH);
            List<Hit> fetched = new ArrayList<>(hits);
            if (from < hits.size() && !request.refinements().logs().isEmpty()) {
                for (Part part : byRank.values()) part.prepareLogs(hits.subList(from, hits.size()));
            }
            for (int i = from; i < Math.min(hits.size(), from + MAX_PREFETCHED); i++) {
                Hit hit = hits.get(i);
                Objects.requireNonNull(byRank.get(hit.rank())).documents().prefetch(hit.doc());
            }
            long bytes = 0;
            for (int i = from; i < hits.size(); i++) {
                cancellation.check();
                fetched.set(
                        i,
                        Objects.requireNonNull(byRank.get(hits.get(i).rank())).fetch(hits.get(i), cancellation));
                bytes += fetched.get(i).json().length;
                // A hit is kept, and then encoded in a buffer that doubles and is copied.
                cancellation.hold(4L * fetched.get(i).json().length);
                // One hit is always allowed, so that any document can be read.
                if (i > from) limits.requireRoomForAnswer(bytes);
            }
            for (Part part : byRank.values()) part.logs = null;
            return fetched;
        }
    }
}
