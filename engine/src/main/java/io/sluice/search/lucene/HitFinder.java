package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import io.sluice.mapping.field.MappedField;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.kept.Question;
import io.sluice.search.plan.StrategyAbandoned;
import io.sluice.search.plan.Technique.Hits;
import io.sluice.search.plan.Technique.Total;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.request.SortKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.TopDocsCollector;
import org.apache.lucene.search.TopFieldCollector;
import org.apache.lucene.search.TopFieldCollectorManager;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.search.TotalHits;
import org.apache.lucene.search.grouping.FirstPassGroupingCollector;
import org.apache.lucene.search.grouping.SearchGroup;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** Finds the best hits of one group of shards, and counts the matches. */
final class HitFinder {
    /** Ties and collapsing leave only some of the first matches on a page, so this many pages of them are found. */
    private static final int SPARE = 4;

    /** And then this many times more. */
    private static final int MORE = 8;

    private final CompiledRequest compiled;
    private final SearchRequest request;
    private final ShardGroup group;
    private final @Nullable Hit after;
    private final @Nullable PageEnd pageEnd;

    /** With a scroll's last hit, the group is a single shard. */
    HitFinder(CompiledRequest compiled, ShardGroup group, @Nullable Hit after, boolean mixedSort) {
        this.compiled = compiled;
        this.request = compiled.request;
        this.group = group;
        this.after = after;
        if (after != null) this.pageEnd = new PageEnd(compiled.sort, after);
        else
            this.pageEnd =
                    request.searchAfter().isEmpty() ? null : new PageEnd(compiled.sort, searchAfter(), mixedSort);
    }

    /** With a {@code _shard_doc} turned into a place among this shard's documents. */
    private List<JsonNode> searchAfter() {
        List<JsonNode> values = new ArrayList<>(request.searchAfter());
        for (int i = 0; i < values.size(); i++) {
            if (!request.sort().get(i).isShardDoc()) continue;
            // A number, or the 400 that any other sort key would give.
            compiled.sort.get(i).parse(values.get(i));
            long shardDoc = values.get(i).asLong();
            values.set(i, IntNode.valueOf(placeOf((int) (shardDoc >> Integer.SIZE), (int) shardDoc)));
        }
        return values;
    }

    /** Whether hits depend on a shard's own document numbers, which a group of several would change. */
    static boolean needsSingleShards(SearchRequest request, @Nullable Hit after) {
        for (SortKey key : request.sort()) {
            if (key.field().equals(SortKey.DOC) || key.isShardDoc()) return true;
            // A fuzzy word in its filter stands for terms of the shard's own.
            if (key.nested() != null && key.nested().steps().stream().anyMatch(step -> step.filter() != null))
                return true;
        }
        return after != null;
    }

    /**
     * What a strategy found.
     *
     * @param total null unless it counted the matches on its way
     */
    private record Page(List<Hit> hits, @Nullable TotalHits total) {}

    /** The total is exact if it is at most the limit. */
    Matches find(int countLimit) throws IOException {
        return find(countLimit, null);
    }

    /** @param question that of the group's shards and no others, if finalists are to be recalled and kept */
    Matches find(int countLimit, @Nullable Question question) throws IOException {
        boolean countsWithHits = countLimit != SearchRequest.COUNT_NONE
                && group.shards.getFirst().plan.allows(Total.FROM_HITS);
        Page page = request.window() == 0 ? new Page(List.of(), null) : page(countsWithHits ? countLimit : 0, question);
        if (!countsWithHits || page.total == null) {
            long total = count(countLimit);
            return matches(total, total > countLimit, page.hits);
        }
        group.onUsed(Total.FROM_HITS);
        return matches(page.total.value(), page.total.relation() != TotalHits.Relation.EQUAL_TO, page.hits);
    }

    private Page page(int countLimit, @Nullable Question question) throws IOException {
        HitSearch search = new HitSearch(compiled, group, compiled.sort.isEmpty() ? Sort.RELEVANCE : sort(), pageEnd);
        Finalists finalists = question == null ? null : Finalists.of(question, search);
        Page known = finalists == null ? null : recalled(search, finalists, countLimit);
        if (known != null) return known;
        Set<Hits> abandoned = EnumSet.noneOf(Hits.class);
        while (true) {
            Hits strategy = Planner.forHits(search, countLimit, abandoned);
            try {
                return switch (strategy) {
                    case LUCENE, RANGE_MASK -> collected(countLimit);
                    case MATCH_LIST, PRUNED_SCAN ->
                        compiled.collapse == null
                                ? ranked(search, finalists)
                                : rankedGroups(search.order(), compiled.collapse);
                    case FIRST_MATCHES, TOP_SCORES, VALUE_WALK, KEYWORD_WALK -> {
                        Page page = skipped(new BestHits(search, strategy));
                        group.onUsed(strategy);
                        yield page;
                    }
                };
            } catch (StrategyAbandoned e) {
                if (!abandoned.add(strategy)) throw e;
                for (ShardScanner shard : group.shards) shard.plan.onAbandoned(strategy);
            }
        }
    }

    private Page collected(int countLimit) throws IOException {
        if (compiled.collapse != null)
            return new Page(
                    collapsed(
                            compiled.collapse,
                            collector -> group.collect(
                                    compiled.hitQuery, pageEnd == null ? collector : pageEnd.onlyLater(collector))),
                    null);
        if (pageEnd != null && !pageEnd.isExact()) {
            TopDocsCollector<?> collector = sorted(null, 0);
            group.collect(compiled.hitQuery, pageEnd.onlyLater(collector));
            return new Page(hits(collector.topDocs().scoreDocs), null);
        }
        TopDocsCollector<?> collector = collector(countLimit);
        group.collect(compiled.hitQuery, collector);
        TopDocs top = collector.topDocs();
        return new Page(hits(top.scoreDocs), top.totalHits);
    }

    /** Null unless an earlier search's finalists reach to the end of the page. */
    private @Nullable Page recalled(HitSearch search, Finalists finalists, int countLimit) throws IOException {
        Sort order = search.order();
        FirstKey key = FirstKey.of(order.getSort()[0], group);
        Object shown = shown();
        Finalists.Recalled earlier = finalists.recall(key == null || shown == null ? Long.MIN_VALUE : key.of(shown));
        if (earlier == null) return null;
        TopDocsCollector<?> collector = collector(Integer.MAX_VALUE);
        CompetitiveMatches competitive = new CompetitiveMatches(group, order, shown, request.window(), collector);
        group.rankAmong(earlier.candidates, compiled.hitQuery, competitive);
        if (!earlier.reaches(competitive.bar())) return null;
        return new Page(finished(search, competitive, collector), earlier.onUsed(countLimit));
    }

    /** The first sort value of the last page's last hit, if there was one. */
    private @Nullable Object shown() {
        if (compiled.sort.isEmpty()) return after == null ? null : after.score();
        return pageEnd == null ? null : pageEnd.values()[0];
    }

    private Page ranked(HitSearch search, @Nullable Finalists finalists) throws IOException {
        // A collector that has counted enough prepares to skip, which is wasted if it is shown every match anyway.
        TopDocsCollector<?> collector = collector(Integer.MAX_VALUE);
        CompetitiveMatches competitive =
                new CompetitiveMatches(group, search.order(), shown(), request.window(), collector);
        if (finalists != null) competitive.keepFinalists(finalists.depth(competitive.shownKey()));
        boolean sawAll = group.rank(compiled.hitQuery, competitive);
        if (finalists != null) finalists.keep(competitive);
        return new Page(finished(search, competitive, collector), sawAll ? exactly(competitive.seen()) : null);
    }

    private List<Hit> finished(HitSearch search, CompetitiveMatches competitive, TopDocsCollector<?> collector)
            throws IOException {
        KeywordTies ties = after == null ? KeywordTies.of(search) : null;
        ScoreDoc[] page = ties == null ? null : competitive.finishBy(ties);
        if (page != null) return hits(page);
        competitive.finish();
        return hits(collector.topDocs().scoreDocs);
    }

    /** Collapses only the first matches, since reading a match's group costs many times more than ranking it. */
    private Page rankedGroups(Sort order, MappedField field) throws IOException {
        for (long wanted = (long) SPARE * request.window(); wanted <= Planner.MAX_TOP_MATCHES; wanted *= MORE) {
            FirstPassGroupingCollector<Object> collector = grouping(field);
            CompetitiveMatches competitive = new CompetitiveMatches(group, order, null, (int) wanted, collector);
            boolean sawAll = group.rank(compiled.hitQuery, competitive);
            competitive.finish();
            List<SearchGroup<Object>> groups = bestOfEachGroup(collector);
            if (competitive.showedAll()
                    || (groups.size() == request.window() && competitive.showedAllUpTo(groups.getLast().sortValues[0])))
                return new Page(groupHits(groups), sawAll ? exactly(competitive.seen()) : null);
            if (groups.size() * MORE < request.window()) break;
        }
        throw new StrategyAbandoned("the first matches do not fill a page");
    }

    private Page skipped(BestHits best) throws IOException {
        MappedField field = compiled.collapse;
        if (field != null)
            return new Page(
                    amongTopMatches(best, SPARE, top -> collapsed(field, collector -> group.replay(top, collector))),
                    null);
        List<Hit> hits = compiled.sort.isEmpty()
                ? hits(best.byScore(request.window()))
                : amongTopMatches(best, best.search().isSortedByScoreFirst() ? SPARE : 1, top -> {
                    TopDocsCollector<?> collector = collector(Integer.MAX_VALUE);
                    group.replay(top, collector);
                    return hits(collector.topDocs().scoreDocs);
                });
        // A first page that is not full has every match.
        return new Page(hits, hits.size() < request.window() && pageEnd == null ? exactly(hits.size()) : null);
    }

    private static TotalHits exactly(long matches) {
        return new TotalHits(matches, TotalHits.Relation.EQUAL_TO);
    }

    /** Takes more of the first matches until they fill a page. */
    private List<Hit> amongTopMatches(BestHits best, int spare, IOFunction<TopMatches, List<Hit>> pager)
            throws IOException {
        for (int wanted = spare * request.window(); wanted <= Planner.MAX_TOP_MATCHES; wanted *= MORE) {
            TopMatches top = best.topMatches(wanted);
            List<Hit> page = pager.apply(top);
            if (top.all() || page.size() == request.window()) return page;
            // The scores lie on a plateau, whose end may be thousands of matches away.
            if (compiled.collapse == null && Planner.scansQuickly(best.search())) break;
        }
        throw new StrategyAbandoned("the first matches do not fill a page");
    }

    private List<Hit> hits(ScoreDoc[] docs) {
        List<Hit> hits = new ArrayList<>(docs.length);
        for (ScoreDoc doc : docs) hits.add(hit(doc, null));
        return hits;
    }

    private long count(int limit) throws IOException {
        if (limit == SearchRequest.COUNT_NONE) return 0;
        long total = 0;
        for (ShardScanner shard : group.shards) {
            if (total <= limit) total += shard.count(compiled.hitQuery, limit - total);
        }
        return total;
    }

    TopDocsCollector<?> collector(int countLimit) {
        if (compiled.sort.isEmpty()) {
            ScoreDoc last = after == null ? null : new ScoreDoc(lastDocAmongTies(), after.score());
            return new TopScoreDocCollectorManager(request.window(), last, countLimit).newCollector();
        }
        return sorted(
                pageEnd == null ? null : new FieldDoc(lastDocAmongTies(), Float.NaN, pageEnd.values()), countLimit);
    }

    private TopDocsCollector<?> sorted(@Nullable FieldDoc last, int countLimit) {
        List<SortField> keys = countedKeys(newHold());
        if (countLimit == Integer.MAX_VALUE && keys.getFirst() instanceof SortedNumericSortField first)
            keys.set(0, withoutSkipping(first));
        Sort sort = new Sort(keys.toArray(SortField[]::new));
        return new TopFieldCollectorManager(sort, request.window(), last, countLimit).newCollector();
    }

    /** Lucene would open the field's points in every segment, though it is to see every match. */
    private static SortField withoutSkipping(SortField key) {
        FieldComparatorSource plain = new FieldComparatorSource() {
            @Override
            public FieldComparator<?> newComparator(String name, int slots, Pruning pruning, boolean reversed) {
                return key.getComparator(slots, Pruning.NONE);
            }
        };
        return SortColumn.custom(key.getField(), plain, key.getReverse(), false);
    }

    private GrowingHold newHold() {
        return new GrowingHold(group.shards.getFirst().cancellation);
    }

    private List<SortField> countedKeys(GrowingHold memory) {
        List<SortField> keys = new ArrayList<>(compiled.sort.size() + 2);
        for (SortColumn column : compiled.sort) keys.add(CountedTexts.field(column, memory));
        return keys;
    }

    private Sort sort() {
        SortField[] fields = new SortField[compiled.sort.size()];
        for (int i = 0; i < fields.length; i++) fields[i] = compiled.sort.get(i).field();
        return new Sort(fields);
    }

    /** Of the documents that tie with the previous page's last hit, the last one that has been shown. */
    private int lastDocAmongTies() {
        return after == null ? Integer.MAX_VALUE : placeOf(after.rank(), after.doc());
    }

    /** Where a document of any shard falls among this shard's, when shards follow each other by rank. */
    private int placeOf(int rank, int doc) {
        int own = group.shards.getFirst().rank;
        if (rank == own) return doc;
        return rank > own ? IndexWriter.MAX_DOCS : -1;
    }

    private List<Hit> collapsed(MappedField field, IOConsumer<Collector> matches) throws IOException {
        FirstPassGroupingCollector<Object> collector = grouping(field);
        matches.accept(collector);
        return groupHits(bestOfEachGroup(collector));
    }

    private FirstPassGroupingCollector<Object> grouping(MappedField field) {
        GrowingHold memory = newHold();
        List<SortField> keys = countedKeys(memory);
        if (keys.isEmpty()) keys.add(SortField.FIELD_SCORE);
        // A group keeps only the sort values of its best document, so the document's number rides along as one.
        keys.add(SortField.FIELD_DOC);
        return new FirstPassGroupingCollector<>(
                new CollapseKeys(field, request.window(), memory),
                new Sort(keys.toArray(SortField[]::new)),
                request.window());
    }

    private static List<SearchGroup<Object>> bestOfEachGroup(FirstPassGroupingCollector<Object> collector)
            throws IOException {
        return List.copyOf(Objects.requireNonNullElse(collector.getTopGroups(0), List.of()));
    }

    private List<Hit> groupHits(List<SearchGroup<Object>> groups) {
        List<Hit> hits = new ArrayList<>();
        for (SearchGroup<Object> found : groups) {
            Object[] values = found.sortValues;
            float score = compiled.sort.isEmpty() ? (Float) values[0] : Float.NaN;
            hits.add(hit(new FieldDoc((Integer) values[values.length - 1], score, values), found.groupValue));
        }
        return hits;
    }

    Hit hit(ScoreDoc found, @Nullable Object collapseKey) {
        float score = found.score;
        List<@Nullable Object> sortValues = new ArrayList<>(compiled.sort.size());
        for (int i = 0; i < compiled.sort.size(); i++) {
            Object value = ((FieldDoc) found).fields[i];
            if (request.sort().get(i).isShardDoc())
                sortValues.add((long) group.shardOf(found.doc).rank << Integer.SIZE | found.doc);
            else sortValues.add(compiled.sort.get(i).show(value));
            if (request.sort().get(i).field().equals(SortKey.SCORE)) score = (Float) value;
        }
        return new Hit(
                group.shardOf(found.doc).rank,
                group.docInShard(found.doc),
                score,
                sortValues,
                collapseKey,
                Hit.NOT_FETCHED);
    }

    private Matches matches(long total, boolean atLeast, List<Hit> hits) throws IOException {
        if (hits.isEmpty()) return new Matches(total, atLeast, Float.NaN, hits);
        if (request.sort().isEmpty() || request.sort().getFirst().isBestScoreFirst())
            return new Matches(total, atLeast, hits.getFirst().score(), hits);
        if (!request.trackScores()) return new Matches(total, atLeast, Float.NaN, hits);
        TopDocsCollector<?> highest = new TopScoreDocCollectorManager(1, 0).newCollector();
        group.collect(compiled.hitQuery, highest);
        return new Matches(total, atLeast, highest.topDocs().scoreDocs[0].score, scored(hits));
    }

    private List<Hit> scored(List<Hit> hits) throws IOException {
        List<ScoreDoc> scores = hits.stream()
                .map(hit -> new ScoreDoc(hit.doc(), Float.NaN, hit.rank()))
                .toList();
        for (ShardScanner shard : group.shards) {
            ScoreDoc[] own =
                    scores.stream().filter(doc -> doc.shardIndex == shard.rank).toArray(ScoreDoc[]::new);
            if (own.length > 0) TopFieldCollector.populateScores(own, shard, compiled.hitQuery.whole);
        }
        return IntStream.range(0, hits.size())
                .mapToObj(i -> hits.get(i).withScore(scores.get(i).score))
                .toList();
    }
}
