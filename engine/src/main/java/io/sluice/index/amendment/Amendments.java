package io.sluice.index.amendment;

import static io.sluice.index.amendment.PageColumn.PAGE_DOCS;
import static io.sluice.index.amendment.PageColumn.PAGE_SHIFT;

import io.sluice.binary.Decoder;
import io.sluice.index.document.Amendment;
import io.sluice.index.document.MetadataFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/**
 * One segment's amendments at one moment: at most one row for each document. Immutable, and any thread may read it. A
 * later moment shares the pages that it does not change, and every row that it adds has a later sequence number.
 */
public final class Amendments {
    private final Segment segment;
    /** Empty until there is a row. */
    private final Page[] pages;

    /** Each page's last sequence number, so that finding the newest rows reads few pages. */
    private final long[] pageSeqNos;

    private final BitSet fields;
    private final int count;
    private final long lastSeqNo;
    private final long heapBytes;
    private final Map<String, AmendedValues> values = new ConcurrentHashMap<>(2);

    /** @param orders for each field the order that was made last, from which the next is derived */
    private record Segment(
            FieldInfos fields,
            int maxDoc,
            Map<String, AtomicReference<OrderedValues>> orders,
            Map<String, BooleanBits> booleans) {}

    private Amendments(Segment segment, Page[] pages, long[] pageSeqNos, BitSet fields, int count, long heapBytes) {
        this.segment = segment;
        this.pages = pages;
        this.fields = fields;
        this.count = count;
        this.pageSeqNos = pageSeqNos;
        this.lastSeqNo = Arrays.stream(pageSeqNos).max().orElse(-1);
        this.heapBytes = heapBytes;
    }

    public static Amendments none(LeafReader reader) {
        return none(new Segment(
                reader.getFieldInfos(), reader.maxDoc(), new ConcurrentHashMap<>(2), new ConcurrentHashMap<>(2)));
    }

    /** The same segment as it was written. */
    public Amendments none() {
        return isEmpty() ? this : none(segment);
    }

    /** The same segment with only these rows. The orders that are made of it are no start for a checkpoint's. */
    public Amendments only(List<Row> rows) {
        return none(new Segment(segment.fields, segment.maxDoc, new ConcurrentHashMap<>(2), segment.booleans))
                .with(rows);
    }

    private static Amendments none(Segment segment) {
        return new Amendments(segment, new Page[0], new long[0], new BitSet(0), 0, 0);
    }

    public boolean isEmpty() {
        return count == 0;
    }

    /** How many documents are amended, deleted ones included. */
    public int count() {
        return count;
    }

    /** That of the latest row, or -1. */
    public long lastSeqNo() {
        return lastSeqNo;
    }

    /** Without what searches derive from the rows. */
    public long heapBytes() {
        return heapBytes;
    }

    @SuppressWarnings("ReferenceEquality")
    public long bytesNotSharedWith(Amendments other) {
        if (pages == other.pages) return 0;
        long bytes = 2L * Long.BYTES * pages.length;
        for (int page = 0; page < pages.length; page++) {
            boolean shared =
                    pages[page] == Page.EMPTY || (page < other.pages.length && pages[page] == other.pages[page]);
            if (!shared) bytes += pages[page].heapBytes();
        }
        return bytes;
    }

    public boolean amends(String field) {
        if (isEmpty()) return false;
        FieldInfo info = segment.fields.fieldInfo(field);
        return info != null && (fields.get(info.number) || field.equals(MetadataFields.SEQ_NO));
    }

    /** Every field that it {@link #amends}. */
    public List<String> fields() {
        List<String> names = new ArrayList<>();
        fields.stream().forEach(number -> names.add(Row.nameOf(number, segment.fields)));
        if (!isEmpty()) names.add(MetadataFields.SEQ_NO);
        return names;
    }

    public boolean has(int doc) {
        return !isEmpty() && PageColumn.has(pages[doc >>> PAGE_SHIFT].seqNos, doc);
    }

    public @Nullable Row row(int doc) {
        return has(doc) ? pages[doc >>> PAGE_SHIFT].row(doc) : null;
    }

    /** Without the edits of its nested objects, which only its source needs. */
    public @Nullable Amendment findOwn(int doc) {
        Row row = row(doc);
        return row == null ? null : decode(row);
    }

    /** With the edits of its nested objects. */
    public @Nullable Amendment find(int doc) {
        Row row = row(doc);
        if (row == null) return null;
        Amendment own = decode(row);
        if (row.reach() == 0) return own;
        List<Amendment.Edit> edits = new ArrayList<>(own.edits());
        for (Row nested : rowsNestedIn(row)) edits.addAll(decode(nested).edits());
        return own.with(edits);
    }

    /** In the order of their documents. */
    public List<Row> rowsNestedIn(Row root) {
        List<Row> rows = new ArrayList<>(0);
        for (int doc = root.doc() - root.reach(); doc < root.doc(); doc++) {
            Row row = row(doc);
            if (row != null) rows.add(row);
        }
        return rows;
    }

    private Amendment decode(Row row) {
        return row.decode(segment.fields);
    }

    /** The rows in a range of sequence numbers, in the order of their documents. */
    public List<Row> rowsBetween(long afterSeqNo, long throughSeqNo) {
        List<Row> rows = new ArrayList<>();
        forEachBetween(afterSeqNo, throughSeqNo, doc -> rows.add(pages[doc >>> PAGE_SHIFT].row(doc)));
        return rows;
    }

    /** The documents, ascending, that were last amended after a sequence number. */
    public int[] docsAfter(long seqNo) {
        IntStream.Builder docs = IntStream.builder();
        forEachBetween(seqNo, Long.MAX_VALUE, docs);
        return docs.build().toArray();
    }

    /** Those of the rows that are later than this one, ascending. */
    public long[] seqNosAfter(long seqNo) {
        return Arrays.stream(docsAfter(seqNo))
                .mapToLong(doc -> PageColumn.get(pages[doc >>> PAGE_SHIFT].seqNos, doc, -1))
                .sorted()
                .toArray();
    }

    private void forEachBetween(long afterSeqNo, long throughSeqNo, IntConsumer docs) {
        for (int page = 0; page < pages.length; page++) {
            if (pageSeqNos[page] > afterSeqNo)
                pages[page].forEachBetween(afterSeqNo, throughSeqNo, page << PAGE_SHIFT, docs);
        }
    }

    /** How many rows there are in each of the ranges that end at these ascending sequence numbers. */
    public int[] countRows(long[] throughSeqNos) {
        int[] counts = new int[throughSeqNos.length + 1];
        for (Page page : pages) {
            for (int i = PageColumn.FIRST_VALUE; i < page.seqNos.length; i++) {
                int found = Arrays.binarySearch(throughSeqNos, page.seqNos[i]);
                counts[found < 0 ? -found - 1 : found]++;
            }
        }
        return Arrays.copyOf(counts, throughSeqNos.length);
    }

    /** Adds to what each of these documents has been amended by. A nested document is listed apart, and so is its root. */
    public Amendments then(SortedMap<Integer, Amendment> later) {
        List<Row> rows = new ArrayList<>(later.size());
        int firstNested = Integer.MAX_VALUE;
        for (Map.Entry<Integer, Amendment> next : later.entrySet()) {
            int doc = next.getKey();
            Row earlier = row(doc);
            int reach = Math.max(earlier == null ? 0 : earlier.reach(), doc - firstNested);
            Row row = Row.of(
                    doc,
                    earlier == null ? next.getValue() : decode(earlier).then(next.getValue()),
                    reach,
                    segment.fields);
            firstNested = row.isNested() ? Math.min(firstNested, doc) : Integer.MAX_VALUE;
            rows.add(row);
        }
        return with(rows);
    }

    /** The rows are in the order of their documents, and replace those that the documents have. */
    public Amendments with(List<Row> rows) {
        if (rows.isEmpty()) return this;
        Page[] next = Arrays.copyOf(pages, Math.ceilDiv(segment.maxDoc, PAGE_DOCS));
        Arrays.fill(next, pages.length, next.length, Page.EMPTY);
        int nextCount = count;
        long[] nextSeqNos = Arrays.copyOf(pageSeqNos, next.length);
        Arrays.fill(nextSeqNos, pages.length, next.length, -1);
        long bytes = heapBytes;
        BitSet changed = new BitSet();
        for (int from = 0, to = 0; from < rows.size(); from = to) {
            int page = rows.get(from).doc() >>> PAGE_SHIFT;
            while (to < rows.size() && rows.get(to).doc() >>> PAGE_SHIFT == page) to++;
            changed.set(page);
            Page old = next[page];
            next[page] = old.with(rows.subList(from, to));
            nextCount += next[page].size() - old.size();
            bytes += next[page].heapBytes() - old.heapBytes();
            for (int i = from; i < to; i++)
                nextSeqNos[page] = Math.max(nextSeqNos[page], rows.get(i).seqNo());
        }
        Amendments later = new Amendments(segment, next, nextSeqNos, fieldsWith(rows), nextCount, bytes);
        // Or the first search after each refresh would visit every page, for the few that differ.
        if (changed.cardinality() <= next.length / 2)
            values.forEach((field, known) -> later.values.put(field, known.with(changed, later.columnsOf(field))));
        return later;
    }

    private BitSet fieldsWith(List<Row> rows) {
        BitSet all = (BitSet) fields.clone();
        Row.Values note = (field, _) -> {
            if (all.get(field)) return;
            Row.nameOf(field, segment.fields);
            all.set(field);
        };
        for (Row row : rows) Row.readValues(new Decoder(row.bytes()), note);
        return all;
    }

    /** A field's amended values, of which there may be none. */
    public AmendedValues values(String field) {
        if (!amends(field)) return AmendedValues.none(segment.maxDoc);
        AmendedValues known = values.get(field);
        return known != null ? known : values.computeIfAbsent(field, this::gather);
    }

    BooleanBits booleans(String field) {
        return segment.booleans.computeIfAbsent(field, _ -> new BooleanBits(segment.maxDoc));
    }

    private IntFunction<long[]> columnsOf(String field) {
        if (field.equals(MetadataFields.SEQ_NO)) return page -> pages[page].seqNos;
        int number = segment.fields.fieldInfo(field).number;
        return page -> pages[page].column(number);
    }

    private AmendedValues gather(String field) {
        long[][] columns = new long[pages.length][];
        Arrays.setAll(columns, columnsOf(field));
        return new AmendedValues(
                segment.maxDoc, columns, segment.orders.computeIfAbsent(field, _ -> new AtomicReference<>()));
    }
}
