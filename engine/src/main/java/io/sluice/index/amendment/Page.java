package io.sluice.index.amendment;

import static io.sluice.index.amendment.PageColumn.FIRST_VALUE;
import static io.sluice.index.amendment.PageColumn.PAGE_DOCS;

import io.sluice.binary.Decoder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;

/** The rows of 1,024 neighbouring documents, packed, so that the collector sees few objects. Immutable. */
final class Page {
    static final Page EMPTY = new Page(PageColumn.EMPTY, new int[1], new byte[0]);

    private static final int OVERHEAD_BYTES = 450;

    /** A {@link PageColumn}, whose ranks also number the rows. */
    final long[] seqNos;

    /** Where each row starts, and the last one ends. */
    private final int[] starts;

    private final byte[] rows;
    /** By field number. Most amended fields are never searched, so a column is made when it is first asked for. */
    private final Map<Integer, long[]> columns = new ConcurrentHashMap<>(2);

    private Page(long[] seqNos, int[] starts, byte[] rows) {
        this.seqNos = seqNos;
        this.starts = starts;
        this.rows = rows;
    }

    int size() {
        return PageColumn.size(seqNos);
    }

    @SuppressWarnings("ReferenceEquality")
    long heapBytes() {
        return this == EMPTY ? 0 : OVERHEAD_BYTES + rows.length + (long) size() * (Long.BYTES + Integer.BYTES);
    }

    /** The document has one. */
    Row row(int doc) {
        int rank = PageColumn.rank(seqNos, doc);
        return new Row(doc, seqNos[FIRST_VALUE + rank], Arrays.copyOfRange(rows, starts[rank], starts[rank + 1]));
    }

    void forEachBetween(long afterSeqNo, long throughSeqNo, int firstDoc, IntConsumer docs) {
        for (int word = 0, rank = 0; word < PageColumn.WORDS; word++) {
            for (long bits = seqNos[word]; bits != 0; bits &= bits - 1, rank++) {
                long seqNo = seqNos[FIRST_VALUE + rank];
                if (seqNo > afterSeqNo && seqNo <= throughSeqNo)
                    docs.accept(firstDoc + word * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
        }
    }

    /** The rows are of this page's documents, in their order, and replace those that it has. */
    Page with(List<Row> changed) {
        int count = size();
        int length = rows.length;
        for (Row row : changed) {
            int rank = PageColumn.rank(seqNos, row.doc());
            if (PageColumn.has(seqNos, row.doc())) length -= starts[rank + 1] - starts[rank];
            else count++;
            length += row.bytes().length;
        }
        long[] newSeqNos = PageColumn.withRoomFor(count);
        System.arraycopy(seqNos, 0, newSeqNos, 0, PageColumn.WORDS);
        int[] newStarts = new int[count + 1];
        byte[] newRows = new byte[length];
        int read = 0;
        int written = 0;
        for (Row row : changed) {
            int rank = PageColumn.rank(seqNos, row.doc());
            written = copy(read, rank, newSeqNos, newStarts, newRows, written);
            read = PageColumn.has(seqNos, row.doc()) ? rank + 1 : rank;
            PageColumn.mark(newSeqNos, row.doc());
            newSeqNos[FIRST_VALUE + written] = row.seqNo();
            System.arraycopy(row.bytes(), 0, newRows, newStarts[written], row.bytes().length);
            newStarts[written + 1] = newStarts[written] + row.bytes().length;
            written++;
        }
        copy(read, size(), newSeqNos, newStarts, newRows, written);
        return new Page(PageColumn.seal(newSeqNos, count), newStarts, newRows);
    }

    /** Appends a span of rows to another page's arrays, and returns how many those then hold. */
    private int copy(int from, int to, long[] toSeqNos, int[] toStarts, byte[] toRows, int written) {
        int count = to - from;
        System.arraycopy(seqNos, FIRST_VALUE + from, toSeqNos, FIRST_VALUE + written, count);
        System.arraycopy(rows, starts[from], toRows, toStarts[written], starts[to] - starts[from]);
        int shift = toStarts[written] - starts[from];
        for (int i = 1; i <= count; i++) toStarts[written + i] = starts[from + i] + shift;
        return written + count;
    }

    long[] column(int field) {
        if (size() == 0) return PageColumn.EMPTY;
        long[] known = columns.get(field);
        return known != null ? known : columns.computeIfAbsent(field, this::readColumn);
    }

    private long[] readColumn(int field) {
        var reader = new Row.Values() {
            final long[] column = PageColumn.withRoomFor(size());
            int count;
            int doc = PageColumn.next(seqNos, 0);

            @Override
            public void accept(int number, long value) {
                if (number != field) return;
                PageColumn.mark(column, doc);
                column[FIRST_VALUE + count++] = value;
            }
        };
        for (int rank = 0; reader.doc < PAGE_DOCS; rank++, reader.doc = PageColumn.next(seqNos, reader.doc + 1))
            Row.readValues(new Decoder(rows, starts[rank], starts[rank + 1] - starts[rank]), reader);
        return reader.count == 0 ? PageColumn.EMPTY : PageColumn.seal(reader.column, reader.count);
    }
}
