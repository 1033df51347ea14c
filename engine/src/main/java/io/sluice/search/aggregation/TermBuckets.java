package io.sluice.search.aggregation;

import io.sluice.query.limit.RequestWork;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.column.TermIds;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The buckets of a {@code terms} aggregation. Keywords are counted by their ids where they can be, and
 * only those that may be shown get a bucket in the end. Until then a term's documents are the sum of its bucket, its id's count and any
 * {@link SortedCounts}.
 */
class TermBuckets {
    /** So many terms are decoded at once, before the workspace hears of them. */
    private static final int USUAL_TOP = 64;

    /** What ids stand for, and which of those terms count. */
    private record Ids(TermIds dictionary, @Nullable String missing, Predicate<Object> wanted, IdCounts counts) {}

    /** What was restored, if some terms were left out. All else that has been counted is then a correction to it. */
    private record Restored(TermIds dictionary, CommonTerms terms) {}

    final Workspace workspace;
    /** A node writes its buckets in order, so sorting them again takes one pass. */
    final Map<Object, TallyBucket> buckets = new LinkedHashMap<>();

    final List<Postponed> postponed = new ArrayList<>(0);
    private final Aggregations children;
    private final List<SortedCounts> bucketless = new ArrayList<>(0);

    /** It is one of those. */
    private @Nullable TextCounts byText;

    private @Nullable Object latestReader;
    private @Nullable FileCounts ofLatestReader;

    private @Nullable Ids ids;
    private @Nullable Restored restored;

    TermBuckets(Aggregations children, Workspace workspace) {
        this.children = children;
        this.workspace = workspace;
    }

    final @Nullable TallyBucket bucketIf(Predicate<Object> wanted, Object key) {
        TallyBucket bucket = buckets.get(key);
        return bucket != null || !wanted.test(key) ? bucket : bucket(key);
    }

    final TallyBucket bucket(Object key) {
        return buckets.computeIfAbsent(key, _ -> {
            if (key instanceof String text) workspace.charge(text.length());
            return children.newBucket(workspace);
        });
    }

    /** For a key whose text the workspace has been charged for. */
    final void bucketOfChargedKey(Object key) {
        buckets.computeIfAbsent(key, _ -> children.newBucket(workspace));
    }

    final void count(SegmentColumns.Terms packed, MatchBatch batch, KeywordColumn column, Predicate<Object> wanted) {
        countsFor(packed.dictionary(), column.missing(), wanted, batch.size()).count(packed.column(), batch);
    }

    private IdCounts countsFor(TermIds dictionary, @Nullable String missing, Predicate<Object> wanted, long documents) {
        if (ids != null
                && (!ids.dictionary().equals(dictionary) || ids.counts().documents() + documents > Integer.MAX_VALUE))
            giveUpIds(workspace::isCrowded);
        if (ids == null) ids = new Ids(dictionary, missing, wanted, new IdCounts(workspace));
        return ids.counts();
    }

    /** What counts the further documents of that reader, if they get no buckets. */
    @SuppressWarnings("ReferenceEquality")
    final @Nullable FileCounts countsOf(Object reader) {
        return reader == latestReader ? ofLatestReader : null;
    }

    final void addFrom(FileCounts counts, Object reader) {
        latestReader = reader;
        ofLatestReader = counts;
        bucketless.add(counts);
        if (counts.hasChildren()) postponed.add(counts);
    }

    /** Without sub-aggregations only. False if the others cannot be taken out. */
    final boolean addAll(TermBuckets other, int sign) {
        if (sign < 0 && !other.bucketless.isEmpty()) return false;
        bucketless.addAll(other.bucketless);
        other.buckets.forEach((key, theirs) -> bucket(key).count += sign * theirs.count);
        Ids more = other.ids;
        if (more != null)
            countsFor(
                            more.dictionary(),
                            more.missing(),
                            more.wanted(),
                            more.counts().documents())
                    .add(more.counts(), sign);
        return true;
    }

    /**
     * Turns ids into buckets, all but those that cannot be among so many with the most documents. Returns the documents of those.
     *
     * @param lowerKeyWins whether nothing else decides between equal counts
     */
    final long settle(int size, boolean lowerKeyWins) {
        RequestWork.checkIn();
        Restored common = corrected();
        if (common == null) return settleSorted(size, lowerKeyWins) + settleIds(size, lowerKeyWins);
        restored = null;
        countsFor(common.dictionary, null, _ -> true, 0).add(common.terms.entries());
        return common.terms.rest() + settleIds(size, lowerKeyWins);
    }

    /** Each such term takes its id's count along, so that it wins or loses with all its documents. */
    private long settleSorted(int size, boolean lowerKeyWins) {
        if (bucketless.isEmpty()) return 0;
        Predicate<Object> wanted = bucketless.getFirst().wanted();
        String missing = bucketless.getFirst().missing();
        TallyBucket ofMissing = missing == null ? null : bucketIf(wanted, missing);
        if (ofMissing != null)
            ofMissing.count +=
                    bucketless.stream().mapToLong(SortedCounts::lacking).sum();
        Contenders top = new Contenders(size, lowerKeyWins, workspace, (term, count) -> {
            TallyBucket bucket = bucketIf(wanted, term);
            if (bucket != null) bucket.count += count;
        });
        try {
            SortedCounts.merge(bucketless, (term, counted) -> {
                long count = counted + takeCountById(term);
                TallyBucket bucket = buckets.get(term);
                if (bucket != null) bucket.count += count;
                else top.offer(term, count);
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        bucketless.clear();
        byText = null;
        return top.finish();
    }

    /** A term that has no id must not take the count of the documents that have no term. */
    private int takeCountById(String term) {
        if (ids == null) return 0;
        int id = ids.dictionary().find(term);
        return id == TermIds.NONE ? 0 : ids.counts().take(id);
    }

    /** Before it is known which terms are shown. Once there are many buckets, further terms are counted by their texts. */
    private void giveUpIds(BooleanSupplier hasEnoughBuckets) {
        settleIds(Integer.MAX_VALUE, false, (counted, term, documents) -> {
            if (!hasEnoughBuckets.getAsBoolean() || buckets.containsKey(term)) count(counted, term, documents);
            else if (counted.wanted().test(term)) byText(counted).add(term, documents);
        });
    }

    private TextCounts byText(Ids counted) {
        if (byText == null) {
            byText = new TextCounts(counted.wanted(), counted.missing(), workspace);
            bucketless.add(byText);
        }
        return byText;
    }

    private interface Settling {
        void count(Ids counted, String term, int documents);
    }

    private long settleIds(int size, boolean lowerKeyWins) {
        return settleIds(size, lowerKeyWins, this::count);
    }

    private long settleIds(int size, boolean lowerKeyWins, Settling settling) {
        long rest = 0;
        Ids counted = ids;
        ids = null;
        if (counted != null) {
            IdCounts counts = counted.counts();

            int lacking = counts.take(TermIds.NONE);
            String missing = counted.missing();
            if (missing != null && lacking != 0) count(counted, missing, lacking);
            buckets.forEach((key, bucket) -> {
                if (key instanceof String term)
                    bucket.count += counts.take(counted.dictionary().find(term));
            });
            IntArrayList topIds = new IntArrayList(Math.min(size, USUAL_TOP));
            IntArrayList topCounts = new IntArrayList(Math.min(size, USUAL_TOP));
            rest = counts.forEachOfTop(size, lowerKeyWins ? counted.dictionary()::beginning : _ -> 0, (id, count) -> {
                topIds.add(id);
                topCounts.add(count);
            });
            for (int from = 0; from < topIds.size(); from += USUAL_TOP) {
                RequestWork.checkIn();
                String[] terms =
                        counted.dictionary().terms(topIds.buffer, from, Math.min(topIds.size(), from + USUAL_TOP));
                for (int i = 0; i < terms.length; i++) settling.count(counted, terms[i], topCounts.get(from + i));
            }
            counts.discard();
        }
        buckets.values().removeIf(bucket -> bucket.count == 0);
        return rest;
    }

    private void count(Ids counted, String term, int documents) {
        TallyBucket bucket = bucketIf(counted.wanted(), term);
        if (bucket != null) bucket.count += documents;
    }

    /**
     * Without sub-aggregations only.
     *
     * @param shown if only so many with the most documents are of interest, and else {@link Integer#MAX_VALUE}
     * @param everyTermCounts whether the aggregation leaves none out
     */
    final void save(SavedBuckets.Out out, int shown, boolean everyTermCounts) {
        Restored common = bucketless.isEmpty() ? corrected() : null;
        if (ids != null && (ids.missing() != null || !everyTermCounts) && bucketless.isEmpty())
            giveUpIds(workspace::isHalfFull);
        if (!bucketless.isEmpty()) {
            out.giveUp();
            return;
        }
        if (ids != null) {
            ids.counts().take(TermIds.NONE);
            moveToIds(ids.dictionary(), ids.counts());
            common = new Restored(
                    ids.dictionary(),
                    buckets.isEmpty()
                            ? ids.counts().commonest(shown)
                            : ids.counts().everyTerm());
        }
        out.bytes().optional(common, (some, bytes) -> {
            out.write(some.dictionary);
            some.terms.writeTo(bytes);
        });
        out.bytes().list(buckets.entrySet(), (bucket, bytes) -> {
            Scalars.write(bucket.getKey(), bytes);
            bytes.number(bucket.getValue().count);
        });
    }

    public final void restore(SavedBuckets.In in) {
        if (in.bytes().flag()) {
            Restored common = new Restored(in.dictionary(), CommonTerms.readFrom(in.bytes()));
            workspace.charge((long) Long.BYTES * common.terms.entries().length);
            if (common.terms.rest() != 0) restored = common;
            else countsFor(common.dictionary, null, _ -> true, 0).add(common.terms.entries());
        }
        for (int left = in.bytes().count(); left > 0; left--)
            bucket(Objects.requireNonNull(Scalars.read(in.bytes()))).count =
                    in.bytes().number();
    }

    /** Whether it knows the so many terms with the most documents. */
    final boolean hasTheFirst(int shown) {
        if (restored != null && !bucketless.isEmpty()) return false;
        Restored common = corrected();
        return common == null || common.terms.hasTheFirst(shown);
    }

    /** Moves all that has been counted into what was restored, if that lacks some terms. */
    private @Nullable Restored corrected() {
        Restored common = restored;
        if (common == null || (ids == null && buckets.isEmpty())) return common;
        if (ids != null && !ids.dictionary().equals(common.dictionary)) settleIds(Integer.MAX_VALUE, false);
        IdCounts changes = ids != null ? ids.counts() : new IdCounts(workspace);
        changes.take(TermIds.NONE);
        moveToIds(common.dictionary, changes);
        common.terms.add(
                changes, buckets.values().stream().mapToLong(TallyBucket::count).toArray());
        ids = null;
        buckets.clear();
        return common;
    }

    /** Leaves only the buckets of terms that the dictionary lacks. */
    private void moveToIds(TermIds dictionary, IdCounts counts) {
        buckets.entrySet().removeIf(bucket -> {
            int id = bucket.getKey() instanceof String term ? dictionary.find(term) : TermIds.NONE;
            long count = bucket.getValue().count;
            if (id == TermIds.NONE || counts.documents() + Math.abs(count) > Integer.MAX_VALUE) return false;
            counts.add(new long[] {IdCounts.entry(id, (int) count)});
            return true;
        });
    }
}
