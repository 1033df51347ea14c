package io.sluice.search.kept;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.search.match.DocLists;
import io.sluice.search.match.MatchList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Some matches in each segment of a {@link Coverage}, as the gaps between them. Immutable. */
public final class PackedDocs {
    private static final int OVERHEAD_BYTES = 32;
    /** A search that skips is quicker than ranking more of one shard. */
    private static final int MOST_LISTED = 1 << 15;

    private final byte[] gaps;
    private final int size;

    private PackedDocs(int[][] bySegment) {
        Encoder out = new Encoder();
        int all = 0;
        for (int[] docs : bySegment) {
            out.number(docs.length);
            for (int i = 0; i < docs.length; i++) out.number(i == 0 ? docs[0] : docs[i] - docs[i - 1]);
            all += docs.length;
        }
        this.gaps = out.toBytes();
        this.size = all;
    }

    /** The function gives the ascending documents of each of the question's large segments. */
    public static PackedDocs of(Question question, Function<ShardSegment, int[]> docs) {
        int[][] bySegment = new int[question.large().size()][];
        for (int i = 0; i < bySegment.length; i++)
            bySegment[i] = docs.apply(question.large().get(i));
        return new PackedDocs(bySegment);
    }

    public int size() {
        return size;
    }

    public long bytes() {
        return OVERHEAD_BYTES + (long) gaps.length;
    }

    /** Those of them that have not changed, and every changed document that matches now. */
    public Corrected corrected(Corrections corrections) throws IOException {
        Decoder in = new Decoder(gaps);
        int[][] bySegment = new int[corrections.covered.size()][];
        for (int place = 0; place < bySegment.length; place++) {
            int[] docs = new int[(int) in.number()];
            for (int i = 0, doc = 0; i < docs.length; i++) {
                doc += (int) in.number();
                docs[i] = doc;
            }
            bySegment[place] = docs;
        }
        for (Corrections.Touched touched : corrections.touched()) {
            int[] matching = touched.are().docs();
            bySegment[touched.place] =
                    DocLists.replaced(bySegment[touched.place], touched.docs, matching, matching.length);
        }
        return new Corrected(corrections, bySegment);
    }

    public final class Corrected {
        private final Corrections corrections;
        private final int[][] bySegment;

        private Corrected(Corrections corrections, int[][] bySegment) {
            this.corrections = corrections;
            this.bySegment = bySegment;
        }

        public int size() {
            int all = 0;
            for (int[] docs : bySegment) all += docs.length;
            return all;
        }

        public PackedDocs packed() {
            return corrections.touched().isEmpty() ? PackedDocs.this : new PackedDocs(bySegment);
        }

        /** For each shard, these and all the matches of the segments that are not covered. Null if those are too many. */
        public @Nullable List<MatchList> withTheUncovered() throws IOException {
            List<Question.Shard> shards = corrections.question.shards;
            List<MatchList> lists = new ArrayList<>(shards.size());
            for (int place = 0; lists.size() < shards.size(); ) {
                Question.Shard shard = shards.get(lists.size());
                int[][] known = new int[shard.segments().size()][];
                for (;
                        place < bySegment.length
                                && corrections.covered.get(place).shard() == lists.size();
                        place++) known[corrections.covered.get(place).context().ord] = bySegment[place];
                MatchList list =
                        MatchList.of(shard.condition(), shard.segments(), MOST_LISTED, segment -> known[segment.ord]);
                if (list == null) return null;
                lists.add(list);
            }
            return lists;
        }
    }
}
