package io.sluice.search.aggregation;

import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** Counts of more keywords than can each have a bucket. They list their terms in order, so several are added up by merging them. */
interface SortedCounts {
    int TERMS_BETWEEN_CHECKS = 4_096;

    /** Before its first term. */
    abstract class Cursor {
        /** The bytes last until it moves. */
        BytesRef term = new BytesRef();

        long count;

        abstract boolean next() throws IOException;
    }

    /** Call it once, when all is counted. */
    Cursor cursor() throws IOException;

    /** Which of its terms count. */
    Predicate<Object> wanted();

    /** The term that stands for documents without one. */
    @Nullable
    String missing();

    /** Those documents, which its cursor leaves out. */
    default int lacking() {
        return 0;
    }

    /** Passes each term that any of them has, in order, with the sum of their counts. */
    static void merge(List<SortedCounts> all, ObjLongConsumer<String> visitor) throws IOException {
        PriorityQueue<Cursor> cursors = new PriorityQueue<>(Comparator.comparing(cursor -> cursor.term));
        for (SortedCounts counts : all) {
            Cursor cursor = counts.cursor();
            if (cursor.next()) cursors.add(cursor);
        }
        BytesRefBuilder term = new BytesRefBuilder();
        for (int seen = 0; !cursors.isEmpty(); seen++) {
            if (seen % TERMS_BETWEEN_CHECKS == 0) RequestWork.checkIn();
            term.copyBytes(cursors.element().term);
            long count = 0;
            while (!cursors.isEmpty() && cursors.element().term.bytesEquals(term.get())) {
                Cursor cursor = cursors.remove();
                count += cursor.count;
                if (cursor.next()) cursors.add(cursor);
            }
            visitor.accept(term.get().utf8ToString(), count);
        }
    }
}
