package io.sluice.index.writer;

import io.sluice.index.reader.ReaderState.RowFile;
import java.util.List;

/**
 * Which of a segment's files of rows to write again as one. Together they hold at most twice the segment's amended
 * documents however long it lives, and none is so large that it takes much time or memory to write or to read.
 */
final class RowFilePolicy {
    /** About 2 MB. */
    static final int MAX_ROWS = 1 << 16;

    private static final int GROWTH = 2;

    /** Neighbouring files. The end is not included. */
    record Span(int from, int to) {}

    private RowFilePolicy() {}

    /** New rows take the newest files with them while those are not much larger, so that sizes double toward the oldest. */
    static int firstToJoin(List<RowFile> files, int newRows) {
        int first = files.size();
        for (long rows = newRows; first > 0; first--) {
            int older = files.get(first - 1).rows();
            if (older > GROWTH * rows || rows + older > MAX_ROWS) break;
            rows += older;
        }
        return first;
    }

    static boolean isWasteful(List<RowFile> files, int amendedDocs) {
        return files.stream().mapToLong(RowFile::rows).sum() > 2L * amendedDocs;
    }

    /**
     * The file with the smallest share of rows that still count, and as many of its neighbours as fit.
     *
     * @param current for each file, how many of its rows no later one has replaced
     */
    static Span toClean(List<RowFile> files, int[] current) {
        int worst = 0;
        for (int i = 1; i < files.size(); i++) {
            if ((long) current[i] * files.get(worst).rows()
                    < (long) current[worst] * files.get(i).rows()) worst = i;
        }
        int from = worst;
        int to = worst + 1;
        long rows = current[worst];
        for (; from > 0 && rows + current[from - 1] <= MAX_ROWS; from--) rows += current[from - 1];
        for (; to < files.size() && rows + current[to] <= MAX_ROWS; to++) rows += current[to];
        return new Span(from, to);
    }
}
