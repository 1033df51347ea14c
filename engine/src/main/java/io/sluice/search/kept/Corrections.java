package io.sluice.search.kept;

import io.sluice.index.document.Families;
import io.sluice.index.reader.Changes;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Mark;
import io.sluice.index.reader.Position;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.column.Thresholds;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** What has happened to the matches of a {@link Question} since the checkpoints of a {@link Coverage}. One thread uses it. */
public final class Corrections {

    /** Searches may have to go through one part in so many of the large segments, before an answer is made anew. */
    private static final int COVERED_PER_UNCOVERED = 16;
    /** Asking about so many changes again costs as much as writing an answer. */
    private static final int CHANGES_A_WRITE = 256;

    /**
     * Some documents of a segment.
     *
     * @param segment with the values that they had or have, so it may be of no checkpoint
     * @param docs ascending
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Docs(LeafReaderContext segment, int[] docs) {}

    /** A covered segment in which documents have changed that may match, or may have matched. */
    public final class Touched {
        /** In the coverage. */
        final int place;

        final int[] docs;
        private final Changes changes;
        private @Nullable Docs are;
        private @Nullable Docs were;

        private Touched(int place, int[] docs, Changes changes) {
            this.place = place;
            this.docs = docs;
            this.changes = changes;
        }

        public int shard() {
            return covered.get(place).shard();
        }

        /** Those that match now. */
        public Docs are() throws IOException {
            if (are != null) return are;
            ShardSegment segment = covered.get(place);
            Position now = segment.view().position();
            int[] live = new int[docs.length];
            int size = 0;
            for (int doc : docs) {
                if (now.isLive(doc)) live[size++] = doc;
            }
            Question.Shard shard = question.shards.get(shard());
            are = matching(live, size, segment.context(), shard.condition());
            return are;
        }

        /** Those that matched then, with the values that they had. */
        public Docs were() throws IOException {
            if (were != null) return were;
            ShardSegment segment = covered.get(place);
            Question.Shard shard = question.shards.get(shard());
            LiveSegment before = changes.before(docs, segment.view());
            if (before.equals(segment.view())) {
                were = matching(docs.clone(), docs.length, segment.context(), shard.condition());
            } else {
                Conditions then = shard.conditions().on(before);
                were = matching(docs.clone(), docs.length, before.getContext(), then.of(shard.query()));
            }
            return were;
        }

        private Docs matching(int[] some, int size, LeafReaderContext segment, Condition condition) throws IOException {
            RequestWork.checkIn();
            Condition rest =
                    FixedPart.beyond(condition, question.shards.get(shard()).condition());
            int count = size == 0 ? 0 : rest.open(segment, size).keep(some, size);
            return new Docs(segment, Arrays.copyOf(some, count));
        }
    }

    final Question question;
    /** In the order of the coverage. */
    final List<ShardSegment> covered;

    private final List<ShardSegment> uncovered;
    private final List<Touched> touched = new ArrayList<>(0);
    private long changes;
    private long touchedDocs;
    private @Nullable Coverage now;

    private Corrections(Question question, List<ShardSegment> covered, List<ShardSegment> uncovered) {
        this.question = question;
        this.covered = covered;
        this.uncovered = uncovered;
    }

    static @Nullable Corrections of(Question question, Coverage earlier, long mostChanges) throws IOException {
        List<ShardSegment> covered = new ArrayList<>(earlier.size());
        List<ShardSegment> uncovered = new ArrayList<>();
        long coveredDocs = 0;
        long newDocs = 0;
        for (int i = 0; i < question.shards.size(); i++) {
            Question.Shard shard = question.shards.get(i);
            for (LeafReaderContext context : shard.segments()) {
                ShardSegment segment = new ShardSegment(i, context);
                if (covered.size() < earlier.size()
                        && earlier.keyOf(covered.size())
                                .equals(segment.view().coreKey().getKey())) {
                    covered.add(segment);
                    coveredDocs += context.reader().maxDoc();
                } else {
                    uncovered.add(segment);
                    if (shard.isLarge(context)) newDocs += context.reader().maxDoc();
                }
            }
        }
        if (covered.size() < earlier.size() || newDocs * Thresholds.size(COVERED_PER_UNCOVERED, 1) > coveredDocs)
            return null;
        Corrections corrections = new Corrections(question, covered, uncovered);
        return corrections.follow(earlier, mostChanges) ? corrections : null;
    }

    /** Returns whether the changes are known, and few enough. */
    private boolean follow(Coverage earlier, long mostChanges) throws IOException {
        @Nullable Changes[] since = new Changes[covered.size()];
        for (int place = 0; place < since.length; place++) {
            LiveSegment view = covered.get(place).view();
            Mark mark = earlier.markOf(place);
            if (mark.equals(view.mark())) continue;
            Changes some = view.changesSince(mark);
            if (some == null) return false;
            since[place] = some;
            changes += some.size();
        }
        if (changes > mostChanges) return false;
        for (int place = 0; place < since.length; place++) {
            Changes some = since[place];
            if (some != null) sift(place, some);
        }
        return true;
    }

    /** Nearly all changes are to documents that the search's words or keywords rule out. */
    private void sift(int place, Changes some) throws IOException {
        ShardSegment segment = covered.get(place);
        Condition fixed = FixedPart.of(question.shards.get(segment.shard()).condition());
        if (fixed.rulesOut(segment.context())) return;
        RequestWork.checkIn();
        int[] docs = some.docs();
        int possible = fixed.open(segment.context(), docs.length).keep(docs, docs.length);
        Families families = segment.view().position().families();
        int roots = 0;
        for (int i = 0; i < possible; i++) {
            if (families == null || families.roots().get(docs[i])) docs[roots++] = docs[i];
        }
        if (roots > 0) touched.add(new Touched(place, Arrays.copyOf(docs, roots), some));
        touchedDocs += roots;
    }

    public List<Touched> touched() {
        return touched;
    }

    /** No more matches than this have come, and no more have gone. */
    public long touchedDocs() {
        return touchedDocs;
    }

    public long coveredDocs() {
        long docs = 0;
        for (ShardSegment segment : covered) docs += segment.context().reader().maxDoc();
        return docs;
    }

    /** The segments that must be searched. */
    public List<ShardSegment> uncovered() {
        return uncovered;
    }

    /** Whether a part that has been corrected should be kept again, so that the next search has less to correct. */
    public boolean isWorthKeeping() {
        return changes >= Thresholds.size(CHANGES_A_WRITE, 8);
    }

    /** That of a part which has been corrected. */
    public Coverage coverage() {
        if (now == null) now = new Coverage(covered);
        return now;
    }
}
