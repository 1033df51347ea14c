package io.sluice.search.aggregation;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.MappedField.DocValues;
import io.sluice.mapping.field.ValueFormat;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.column.Thresholds;
import io.sluice.search.syntax.Options;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** A bucket for each value of a field. */
final class Terms implements Aggregation {
    static final String SHOW_ERROR = "show_term_doc_count_error";

    private static final long UNKNOWN_ERROR = -1;

    private final FieldSource source;
    private final Aggregations children;
    private final int size;
    private final int nodeSize;
    private final int minCount;
    private final int nodeMinCount;
    private final boolean showError;
    private final BucketOrder order;
    private final boolean hasOneCriterion;
    private final TermFilter filter;
    private final boolean filtered;

    Terms(JsonOptions options, Aggregations children) {
        this.source = new FieldSource("terms", options, "keyword");
        this.children = children;
        this.size = options.integer("size", 10, 1, Integer.MAX_VALUE);
        this.nodeSize = Math.max(size, options.integer("shard_size", (int) (size * 1.5 + 10), 1, Integer.MAX_VALUE));
        this.minCount = options.integer("min_doc_count", 1, 0, Integer.MAX_VALUE);
        this.nodeMinCount = Math.min(minCount, options.integer("shard_min_doc_count", 0, 0, Integer.MAX_VALUE));
        this.showError = options.flag(SHOW_ERROR, false);
        this.order = BucketOrder.parse(options.get("order"), children, BucketOrder.BY_COUNT);
        this.hasOneCriterion = JsonOptions.oneOrMany(options.get("order")).size() <= 1;
        this.filter = TermFilter.parse(options);
        this.filtered = options.get("include") != null || options.get("exclude") != null;
        // These two choose among OpenSearch's algorithms, and change no answer.
        Options.choice(options, "execution_hint", "map", "global_ordinals");
        Options.choice(options, "collect_mode", "depth_first", "breadth_first");
    }

    @Override
    public String type(Output output) {
        return switch (source.keyKind(output)) {
            case LONG -> "lterms";
            case UNSIGNED -> "ulterms";
            case DOUBLE -> "dterms";
            case KEYWORD, NONE -> "sterms";
        };
    }

    @Override
    public boolean isAdditive() {
        return children.isEmpty() && minCount > 0;
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new Counts(workspace);
    }

    @Override
    public Binding bind(Scope scope) throws IOException {
        Column column = source.column(scope);
        if (order.leader() == BucketOrder.Leader.KEY
                && column instanceof KeywordColumn keywords
                && keywords.holdsAddresses()) {
            throw SluiceException.illegalArgument("ordering the terms of an [ip] field by [_key] is not supported");
        }
        Predicate<Object> wanted = filter.on(column);
        Aggregations.Bound bound = children.bind(scope);
        if (minCount == 0) noteEveryKey(scope, column, wanted);
        if (!(column instanceof KeywordColumn keywords))
            return segment -> byKey(column.open(segment), wanted, bound.open(segment));
        if (order.usesChildren())
            return segment -> new ByOrdinal(keywords.open(segment), wanted, bound.open(segment), null, null);
        // Every shard's postponed documents wait for the best terms, and there may be no room for all their bindings.
        Aggregations.Bound later = children.isEmpty() || scope.workspace().tryHoldBeside(children.bindingBytes())
                ? bound
                : children.boundAnewEachTime(scope);
        SegmentColumns.Keywords inMemory = keywords.packed(scope);
        return segment -> byId(keywords, inMemory, wanted, bound, later, segment, scope);
    }

    private ByOrdinal byOrdinal(
            KeywordColumn keywords,
            Predicate<Object> wanted,
            Aggregations.Bound bound,
            Aggregations.Bound later,
            LeafReaderContext segment,
            Scope scope)
            throws IOException {
        KeywordColumn.Ordinals ordinals = keywords.open(segment);
        boolean mostAreDropped = !children.isEmpty() && ordinals.size() / 2 > nodeSize;
        return new ByOrdinal(
                ordinals,
                wanted,
                bound.open(segment),
                mostAreDropped ? table -> new PostponedOrdinals(keywords, later, segment, table, scope) : null,
                () -> new FileCounts(
                        keywords, wanted, children.isEmpty() ? null : later, segment, ordinals.size(), scope));
    }

    /** It opens the segment's file only if the field is not in memory. */
    private Reader byId(
            KeywordColumn keywords,
            SegmentColumns.@Nullable Keywords inMemory,
            Predicate<Object> wanted,
            Aggregations.Bound bound,
            Aggregations.Bound later,
            LeafReaderContext segment,
            Scope scope) {
        int leastPostponed = children.isEmpty() ? 0 : Thresholds.size(Postponed.LEAST_MATCHES, 8);
        // A missing value and the term that stands for it have different ids.
        boolean countsRoots = children.onlyCountRoots() && keywords.missing() == null;
        return new Reader() {
            private SegmentColumns.@Nullable Terms packed;
            private @Nullable ByOrdinal fromFile;
            private @Nullable PostponedIds postponed;
            private @Nullable RootCounts roots;

            @Override
            public void collect(int doc, Tally tally) throws IOException {
                fromFile().collect(doc, tally);
            }

            private ByOrdinal fromFile() throws IOException {
                if (fromFile == null) fromFile = byOrdinal(keywords, wanted, bound, later, segment, scope);
                return fromFile;
            }

            @Override
            public boolean tookAll(MatchBatch batch, Tally tally) throws IOException {
                if (countsRoots && fromFile == null && postponed == null && countedWithRoots(batch, (Counts) tally))
                    return true;
                if (!children.isEmpty() && batch.size() < leastPostponed) return false;
                if (packed == null && inMemory != null) packed = inMemory.in(segment.reader(), batch.size());
                if (packed != null) count(packed, batch, (Counts) tally);
                else fromFile().collectAll(batch, tally);
                return true;
            }

            // Once it has taken a batch, it takes all.
            private boolean countedWithRoots(MatchBatch batch, Counts counts) throws IOException {
                if (packed == null && inMemory != null) packed = inMemory.in(segment.reader(), batch.size());
                if (packed == null || packed.column().highestId() > RootCounts.MOST_IDS) return false;
                if (roots == null) {
                    roots = new RootCounts(packed, segment.reader(), scope.workspace());
                    counts.postponed.add(roots);
                }
                counts.count(packed, batch, keywords, wanted);
                roots.add(batch);
                return true;
            }

            // All of a reader's batches are for one tally.
            private void count(SegmentColumns.Terms column, MatchBatch batch, Counts counts) {
                counts.count(column, batch, keywords, wanted);
                if (children.isEmpty()) return;
                if (postponed == null) {
                    postponed = new PostponedIds(column, keywords.missing(), later, segment, scope);
                    counts.postponed.add(postponed);
                }
                postponed.add(batch);
            }
        };
    }

    private void noteEveryKey(Scope scope, Column column, Predicate<Object> wanted) throws IOException {
        Set<Object> keys = scope.workspace().knownKeys(this);
        for (LeafReaderContext segment : scope.searcher().getLeafContexts()) {
            column.forEachKey(segment, key -> {
                if (wanted.test(key) && keys.add(key))
                    scope.workspace()
                            .charge(Workspace.BYTES_PER_BUCKET + (key instanceof String text ? text.length() : 0));
            });
        }
    }

    private static Reader byKey(Column.Cursor values, Predicate<Object> wanted, Aggregations.Filler filler) {
        return (doc, tally) -> {
            Object previous = null;
            for (int left = values.advance(doc); left > 0; left--) {
                Object key = values.nextKey();
                TallyBucket bucket = key.equals(previous) ? null : ((Counts) tally).bucketIf(wanted, key);
                if (bucket != null) filler.collect(doc, bucket);
                previous = key;
            }
        };
    }

    private final class Counts extends TermBuckets implements Tally {
        /** For each key, the share of {@link #error} that comes from nodes that did report it. */
        private final Map<Object, Long> errorRuledOut = new HashMap<>();

        private long unreported;

        /** The most documents that a key can have on the nodes that left it out. */
        private long error;

        /** Whether it is the sum of what nodes wrote. They have left out all that may be. */
        private boolean gathered;

        Counts(Workspace workspace) {
            super(children, workspace);
        }

        @Override
        public boolean add(Tally other, int sign) {
            return addAll((TermBuckets) other, sign);
        }

        @Override
        public void save(SavedBuckets.Out out) {
            boolean mostDocumentsWin = order.leader() == BucketOrder.Leader.MOST_DOCUMENTS && minCount == 1;
            save(out, mostDocumentsWin ? shown(out.whole()) : Integer.MAX_VALUE, !filtered);
        }

        @Override
        public boolean isSure(boolean whole) {
            return hasTheFirst(shown(whole));
        }

        private int shown(boolean whole) {
            return whole ? size : nodeSize;
        }

        private long documentsOutside(List<Map.Entry<Object, TallyBucket>> top, long leastCount) {
            long outside = 0;
            for (TallyBucket bucket : buckets.values()) outside += bucket.count >= leastCount ? bucket.count : 0;
            for (Map.Entry<Object, TallyBucket> entry : top) outside -= entry.getValue().count;
            return outside;
        }

        @Override
        public void writeTo(Encoder out, boolean whole) {
            if (gathered) {
                writeBuckets(buckets.entrySet(), out.number(unreported).number(error), whole);
                return;
            }
            int leastCount = whole ? minCount : nodeMinCount;
            boolean mostDocumentsWin =
                    order.leader() == BucketOrder.Leader.MOST_DOCUMENTS && !filtered && minCount > 0 && leastCount <= 1;
            int shown = shown(whole);
            long rest = settle(mostDocumentsWin ? shown : Integer.MAX_VALUE, hasOneCriterion);
            if (minCount == 0) workspace.knownKeys(Terms.this).forEach(this::bucketOfChargedKey);
            List<Map.Entry<Object, TallyBucket>> top = order.top(buckets, shown, leastCount);
            Postponed.replay(postponed, top);
            postponed.clear();
            out.number(rest + documentsOutside(top, leastCount) + (whole ? rareBeyondANodesShare() : 0));
            out.number(
                    whole || (buckets.size() <= nodeSize && rest == 0) || top.isEmpty()
                            ? 0
                            : errorAfter(top.getLast().getValue()));
            writeBuckets(top, out, whole);
        }

        private static void writeBuckets(Collection<Map.Entry<Object, TallyBucket>> shown, Encoder out, boolean whole) {
            out.list(shown, (entry, _) -> {
                Scalars.write(entry.getKey(), out);
                entry.getValue().writeTo(out, whole);
            });
        }

        /** Terms under {@code min_doc_count} that a node would not report. They count as other documents, however many nodes answer. */
        private long rareBeyondANodesShare() {
            if (minCount <= 1) return 0;
            long rare = 0;
            for (TallyBucket bucket : buckets.values())
                rare += bucket.count >= nodeMinCount && bucket.count < minCount ? bucket.count : 0;
            for (Map.Entry<Object, TallyBucket> reported : order.top(buckets, nodeSize, nodeMinCount))
                rare -= reported.getValue().count < minCount ? reported.getValue().count : 0;
            return rare;
        }

        private long errorAfter(TallyBucket last) {
            return switch (order.leader()) {
                case MOST_DOCUMENTS -> last.count;
                case KEY -> 0;
                case OTHER -> UNKNOWN_ERROR;
            };
        }

        @Override
        public void add(Decoder in) {
            gathered = true;
            unreported += in.number();
            long nodeError = in.number();
            error = error == UNKNOWN_ERROR || nodeError == UNKNOWN_ERROR ? UNKNOWN_ERROR : error + nodeError;
            for (int left = in.count(); left > 0; left--) {
                Object key = Objects.requireNonNull(Scalars.read(in));
                bucket(key).add(in);
                if (showError) errorRuledOut.merge(key, nodeError, Long::sum);
            }
        }

        @Override
        public void render(Output output) throws IOException {
            List<Map.Entry<Object, TallyBucket>> top = order.top(buckets, size, minCount);
            output.json.writeNumberField("doc_count_error_upper_bound", error);
            output.json.writeNumberField("sum_other_doc_count", unreported + documentsOutside(top, minCount));
            DocValues kind = source.keyKind(output);
            ValueFormat format = kind == DocValues.KEYWORD || top.isEmpty() ? null : source.format(output);
            output.startBuckets(false);
            for (Map.Entry<Object, TallyBucket> entry : top) {
                Object key = entry.getKey();
                output.startBucket(null);
                output.json.writeFieldName("key");
                Scalars.render(
                        kind == DocValues.DOUBLE && key instanceof Number number ? number.doubleValue() : key,
                        output.json);
                if (format != null && key instanceof Number number) output.asString("key", format, number);
                if (showError) {
                    output.json.writeNumberField(
                            "doc_count_error_upper_bound",
                            error == UNKNOWN_ERROR ? error : error - errorRuledOut.getOrDefault(key, 0L));
                }
                entry.getValue().render(output);
                output.json.writeEndObject();
            }
            output.endBuckets(false);
        }
    }
}
