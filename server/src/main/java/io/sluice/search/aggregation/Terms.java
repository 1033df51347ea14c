package io.sluice.search.aggregation;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.MappedField.DocValues;
import io.sluice.mapping.field.ValueFormat;
import io.sluice.search.syntax.Options;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** A bucket for each value of a field. */
final class Terms implements Aggregation {
    private static final long UNKNOWN_ERROR = -1;

    private final FieldSource source;
    private final Aggregations children;
    private final int size;
    private final int nodeSize;
    private final int minCount;
    private final int nodeMinCount;
    private final boolean showError;
    private final BucketOrder order;
    private final TermFilter filter;

    Terms(JsonOptions options, Aggregations children) {
        this.source = new FieldSource("terms", options, "keyword");
        this.children = children;
        this.size = options.integer("size", 10, 1, Integer.MAX_VALUE);
        this.nodeSize = Math.max(size, options.integer("shard_size", (int) (size * 1.5 + 10), 1, Integer.MAX_VALUE));
        this.minCount = options.integer("min_doc_count", 1, 0, Integer.MAX_VALUE);
        this.nodeMinCount = Math.min(minCount, options.integer("shard_min_doc_count", 0, 0, Integer.MAX_VALUE));
        this.showError = options.flag("show_term_doc_count_error", false);
        this.order = BucketOrder.parse(options.get("order"), children, BucketOrder.BY_COUNT);
        this.filter = TermFilter.parse(options);
        // These two choose among OpenSearch's algorithms, and change no answer.
        Options.choice(options, "execution_hint", "map", "global_ordinals");
        Options.choice(options, "collect_mode", "depth_first", "breadth_first");
    }

    @Override
    public String type(Output output) {
        return switch (source.shown(output).docValues()) {
            case LONG -> "lterms";
            case UNSIGNED -> "ulterms";
            case DOUBLE -> "dterms";
            case KEYWORD, NONE -> "sterms";
        };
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
        return segment -> column instanceof KeywordColumn keywords
                ? byOrdinal(keywords, wanted, bound, segment, scope)
                : byKey(column.open(segment), wanted, bound.open(segment));
    }

    private Reader byOrdinal(
            KeywordColumn keywords,
            Predicate<Object> wanted,
            Aggregations.Bound bound,
            LeafReaderContext segment,
            Scope scope)
            throws IOException {
        KeywordColumn.Ordinals ordinals = keywords.open(segment);
        boolean mostAreDropped = !children.isEmpty() && !order.usesChildren() && ordinals.size() / 2 > nodeSize;
        Reader oneByOne = new ByOrdinal(
                ordinals,
                wanted,
                bound.open(segment),
                mostAreDropped ? table -> new Postponed(keywords, bound, segment, table, scope) : null);
        if (!children.isEmpty()) return oneByOne;
        return new Reader() {
            @Override
            public void collect(int doc, Tally tally) throws IOException {
                oneByOne.collect(doc, tally);
            }

            @Override
            public boolean tookAll(Batch batch, Tally tally) throws IOException {
                return keywords.countAll(batch, segment, ordinals, scope.columns(), (term, count) -> {
                    Bucket bucket = ((Counts) tally).bucketIf(wanted, term);
                    if (bucket != null) bucket.count += count;
                });
            }
        };
    }

    private void noteEveryKey(Scope scope, Column column, Predicate<Object> wanted) throws IOException {
        Set<Object> keys = scope.workspace().knownKeys(this);
        for (LeafReaderContext segment : scope.searcher().getLeafContexts()) {
            column.forEachKey(segment, key -> {
                if (wanted.test(key) && keys.add(key)) scope.workspace().charge(Workspace.BYTES_PER_BUCKET);
            });
        }
    }

    private static Reader byKey(Column.Cursor values, Predicate<Object> wanted, Aggregations.Filler filler) {
        return (doc, tally) -> {
            Object previous = null;
            for (int left = values.advance(doc); left > 0; left--) {
                Object key = values.nextKey();
                Bucket bucket = key.equals(previous) ? null : ((Counts) tally).bucketIf(wanted, key);
                if (bucket != null) filler.collect(doc, bucket);
                previous = key;
            }
        };
    }

    /** Finds a keyword's bucket by its ordinal in the segment, once enough matches have come to pay for the table. */
    private static final class ByOrdinal implements Reader {
        private static final int ORDINALS_PER_MATCH = 32;

        /** Fewer do not repay opening the segment's values a second time. */
        private static final int MATCHES_BEFORE_POSTPONING = 128;

        private final KeywordColumn.Ordinals ordinals;
        private final Predicate<Object> wanted;
        private final Aggregations.Filler filler;
        private @Nullable Bucket[] table = {};
        private @Nullable Tally tableOwner;
        private int matches;
        private final @Nullable Function<@Nullable Bucket[], Postponed> postponer;
        private @Nullable Postponed postponed;

        ByOrdinal(
                KeywordColumn.Ordinals ordinals,
                Predicate<Object> wanted,
                Aggregations.Filler filler,
                @Nullable Function<@Nullable Bucket[], Postponed> postponer) {
            this.postponer = postponer;
            this.ordinals = ordinals;
            this.wanted = wanted;
            this.filler = filler;
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public void collect(int doc, Tally tally) throws IOException {
            matches++;
            if (tableOwner == null && matches > ordinals.size() / ORDINALS_PER_MATCH) {
                tableOwner = tally;
                table = new Bucket[ordinals.size()];
            }
            if (postponer != null && postponed == null && tally == tableOwner && matches > MATCHES_BEFORE_POSTPONING) {
                postponed = postponer.apply(table);
                ((Counts) tally).postponed.add(postponed);
            }
            Postponed later = tally == tableOwner ? postponed : null;
            if (later != null) later.add(doc);
            for (int left = ordinals.advance(doc); left > 0; left--) {
                int ordinal = ordinals.next();
                Bucket bucket = tally == tableOwner ? table[ordinal] : null;
                if (bucket == null) {
                    bucket = ((Counts) tally).bucketIf(wanted, ordinals.term(ordinal));
                    if (bucket == null) continue;
                    if (tally == tableOwner) table[ordinal] = bucket;
                }
                if (later == null) filler.collect(doc, bucket);
                else bucket.count++;
            }
        }
    }

    private final class Counts implements Tally {
        private final Workspace workspace;
        private final Map<Object, Bucket> buckets = new HashMap<>();

        /** For each key, the share of {@link #error} that comes from nodes that did report it. */
        private final Map<Object, Long> errorRuledOut = new HashMap<>();

        private final List<Postponed> postponed = new ArrayList<>(0);
        private long unreported;

        /** The most documents that a key can have on the nodes that left it out. */
        private long error;

        Counts(Workspace workspace) {
            this.workspace = workspace;
        }

        @Nullable
        Bucket bucketIf(Predicate<Object> wanted, Object key) {
            Bucket bucket = buckets.get(key);
            return bucket != null || !wanted.test(key) ? bucket : bucket(key);
        }

        private Bucket bucket(Object key) {
            return buckets.computeIfAbsent(key, _ -> {
                if (key instanceof String text) workspace.charge(text.length());
                return children.newBucket(workspace);
            });
        }

        private long documentsOutside(List<Map.Entry<Object, Bucket>> top, long leastCount) {
            long outside = 0;
            for (Bucket bucket : buckets.values()) outside += bucket.count >= leastCount ? bucket.count : 0;
            for (Map.Entry<Object, Bucket> entry : top) outside -= entry.getValue().count;
            return outside;
        }

        @Override
        public void writeTo(Encoder out, boolean whole) {
            if (minCount == 0) workspace.knownKeys(Terms.this).forEach(this::bucket);
            int leastCount = whole ? minCount : nodeMinCount;
            List<Map.Entry<Object, Bucket>> top = order.top(buckets, whole ? size : nodeSize, leastCount);
            Postponed.replay(postponed, top);
            postponed.clear();
            out.number(documentsOutside(top, leastCount));
            out.number(
                    whole || buckets.size() <= nodeSize || top.isEmpty()
                            ? 0
                            : errorAfter(top.getLast().getValue()));
            out.list(top, (entry, _) -> {
                Scalars.write(entry.getKey(), out);
                entry.getValue().writeTo(out, whole);
            });
        }

        private long errorAfter(Bucket last) {
            return switch (order.leader()) {
                case MOST_DOCUMENTS -> last.count;
                case KEY -> 0;
                case OTHER -> UNKNOWN_ERROR;
            };
        }

        @Override
        public void add(Decoder in) {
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
            List<Map.Entry<Object, Bucket>> top = order.top(buckets, size, minCount);
            output.json.writeNumberField("doc_count_error_upper_bound", error);
            output.json.writeNumberField("sum_other_doc_count", unreported + documentsOutside(top, minCount));
            DocValues kind = source.shown(output).docValues();
            ValueFormat format = kind == DocValues.KEYWORD || top.isEmpty() ? null : source.format(output);
            output.startBuckets(false);
            for (Map.Entry<Object, Bucket> entry : top) {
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
