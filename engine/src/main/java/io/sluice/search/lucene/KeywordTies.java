package io.sluice.search.lucene;

import io.sluice.query.limit.RequestWork;
import io.sluice.search.column.PackedTexts;
import io.sluice.search.plan.Technique;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.SortedSetSortField;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Finishes a sort whose ties are broken by one keyword, as a shop's are by its SKU. Each segment orders its own contenders by their
 * ordinals, and the segments are merged, so only the keywords of the page are decoded. Lucene's collector would read the first key
 * again from the file, decode every keyword that led for a while, and search each segment's dictionary for the page's last.
 */
final class KeywordTies {
    /** The copy, and the string in the hit. */
    private static final int COPIES = 3;

    /** Its place is twice its keyword's ordinal, so that a keyword which the segment lacks has a place too. */
    private record Contender(long key, long place, int doc) implements Comparable<Contender> {
        @Override
        public int compareTo(Contender other) {
            if (key != other.key) return Long.compare(key, other.key);
            return place != other.place ? Long.compare(place, other.place) : Integer.compare(doc, other.doc);
        }
    }

    private final HitSearch search;
    private final FirstKey firstKey;
    private final SortedSetSortField field;
    private final int direction;
    private final long placeOfNone;
    private final GrowingHold memory;

    private KeywordTies(HitSearch search, FirstKey firstKey, SortedSetSortField field) {
        this.search = search;
        this.firstKey = firstKey;
        this.field = field;
        this.direction = field.getReverse() ? -1 : 1;
        this.placeOfNone = SortField.STRING_LAST.equals(field.getMissingValue()) ? Long.MAX_VALUE : -Long.MAX_VALUE;
        this.memory = new GrowingHold(search.group().shards.getFirst().cancellation);
    }

    /** Null for any other sort. The search is no scroll, whose pages may end among equal keywords. */
    static @Nullable KeywordTies of(HitSearch search) {
        SortField[] keys = search.order().getSort();
        if (keys.length != 2 || !(keys[1] instanceof SortedSetSortField field) || !search.allows(Technique.Query.TIES))
            return null;
        FirstKey first = FirstKey.of(keys[0], search.group());
        return first instanceof FirstKey.Score || first instanceof FirstKey.Value
                ? new KeywordTies(search, first, field)
                : null;
    }

    /** Takes the first so many of some ascending documents, as the group numbers them, with their first keys. */
    FieldDoc[] page(int[] docs, long[] keys, int size) throws IOException {
        search.group().onUsed(Technique.Query.TIES);
        PriorityQueue<InSegment> next = new PriorityQueue<>();
        for (int from = 0, to = 0; from < size; from = to) {
            LeafReaderContext segment = search.group().segmentOf(docs[from]);
            while (to < size && docs[to] < segment.docBase + segment.reader().maxDoc()) to++;
            InSegment own = new InSegment(segment, docs, keys, from, to);
            if (own.hasMore()) next.add(own);
        }
        List<FieldDoc> page = new ArrayList<>();
        while (page.size() < search.window() && !next.isEmpty()) {
            InSegment first = next.remove();
            page.add(first.take());
            if (page.size() < search.window() && first.hasMore()) next.add(first);
        }
        return page.toArray(FieldDoc[]::new);
    }

    private final class InSegment implements Comparable<InSegment> {
        private final LeafReader segment;
        private final @Nullable PackedTexts texts;
        private final Contender[] contenders;
        private final int size;
        private int taken;
        private @Nullable SortedDocValues file;
        /** That of the next contender. */
        private @Nullable BytesRef keyword;

        InSegment(LeafReaderContext segment, int[] docs, long[] keys, int from, int to) throws IOException {
            RequestWork.checkIn();
            this.segment = segment.reader();
            this.texts = search.group()
                    .shards
                    .getFirst()
                    .columns
                    .texts(segment.reader(), field.getField(), Math.min(to - from, search.window()));
            int[] own = new int[to - from];
            for (int i = from; i < to; i++) own[i - from] = docs[i] - segment.docBase;
            long[] ordinals = ordinalsOf(own);
            this.contenders = new Contender[own.length];
            PageEnd end = search.pageEnd();
            long shown = end == null ? 0 : firstKey.of(Objects.requireNonNull(end.values()[0]));
            Long lastPlace = null;
            int count = 0;
            for (int i = from; i < to; i++) {
                long place = direction * (ordinals[i - from] < 0 ? placeOfNone : 2 * ordinals[i - from]);
                if (end != null && keys[i] == shown) {
                    if (lastPlace == null) lastPlace = direction * placeOf((BytesRef) end.values()[1]);
                    if (place <= lastPlace) continue;
                }
                contenders[count++] = new Contender(keys[i], place, docs[i]);
            }
            this.size = Math.min(count, search.window());
            if (count > size) ArrayUtil.select(contenders, 0, count, size, Contender::compareTo);
            Arrays.sort(contenders, 0, size);
            if (texts != null) fetch(texts);
        }

        private SortedDocValues file() throws IOException {
            if (file == null)
                file = SortedSetSelector.wrap(DocValues.getSortedSet(segment, field.getField()), field.getSelector());
            return file;
        }

        /** As {@link PackedTexts#ordinalsOf}. */
        private long[] ordinalsOf(int[] docs) throws IOException {
            long[] ordinals = texts == null ? null : texts.ordinalsOf(docs);
            if (ordinals != null) return ordinals;
            ordinals = new long[docs.length];
            for (int i = 0; i < docs.length; i++) ordinals[i] = file().advanceExact(docs[i]) ? file().ordValue() : -1;
            return ordinals;
        }

        private void fetch(PackedTexts all) {
            int[] ordinals = new int[size];
            int count = 0;
            for (int i = 0; i < size; i++) {
                long place = direction * contenders[i].place;
                if (place != placeOfNone) ordinals[count++] = (int) (place / 2);
            }
            all.fetch(ordinals, count);
        }

        private long placeOf(@Nullable BytesRef text) throws IOException {
            if (text == null) return placeOfNone;
            int found = file().lookupTerm(text);
            return found >= 0 ? 2L * found : 2L * ~found - 1;
        }

        /** Reads the next one's keyword. */
        boolean hasMore() throws IOException {
            if (taken == size) return false;
            long place = direction * contenders[taken].place;
            BytesRef text = place == placeOfNone ? null : keywordOf((int) (place / 2));
            if (text != null) memory.add((long) COPIES * text.length);
            keyword = text;
            return true;
        }

        private BytesRef keywordOf(int ordinal) throws IOException {
            return texts != null ? texts.get(ordinal) : BytesRef.deepCopyOf(file().lookupOrd(ordinal));
        }

        FieldDoc take() {
            Contender hit = contenders[taken++];
            Object value = firstKey instanceof FirstKey.Value by
                    ? (Object) by.valueOf(hit.key)
                    : FirstKey.Score.scoreOf(hit.key);
            return new FieldDoc(hit.doc, Float.NaN, new Object[] {value, keyword});
        }

        @Override
        public int compareTo(InSegment other) {
            Contender mine = contenders[taken];
            Contender theirs = other.contenders[other.taken];
            if (mine.key != theirs.key) return Long.compare(mine.key, theirs.key);
            int order = keyword != null && other.keyword != null
                    ? keyword.compareTo(other.keyword)
                    : Long.compare(keyword == null ? placeOfNone : 0, other.keyword == null ? placeOfNone : 0);
            return order != 0 ? direction * Integer.signum(order) : Integer.compare(mine.doc, theirs.doc);
        }
    }
}
