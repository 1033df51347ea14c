package io.sluice.search.match;

import io.sluice.index.reader.Position;
import java.io.IOException;
import org.apache.lucene.util.IntsRefBuilder;

/** Lists live matches in one segment by going through the postings of one clause. Each call is about later documents than the last. */
interface Lead {
    /** The document up to which about so many of those postings go. */
    long reach(int from, int postings);

    /** Appends the matches from one document up to another. */
    void list(int from, int to, IntsRefBuilder out) throws IOException;

    /** One whose other clauses each look its documents up. */
    record Sifted(Matcher matcher, long cost, int maxDoc, Position position) implements Lead {
        /** More would not stay in the processor's first cache from one clause to the next. */
        private static final int MOST_POSTINGS = 2_048;

        @Override
        public long reach(int from, int postings) {
            return from + (long) Math.min(MOST_POSTINGS, postings) * maxDoc / Math.max(1, cost);
        }

        @Override
        public void list(int from, int to, IntsRefBuilder out) throws IOException {
            int first = out.length();
            matcher.list(from, to, out);
            out.setLength(DocLists.keepLive(position, out.ints(), first, out.length()));
        }
    }
}
