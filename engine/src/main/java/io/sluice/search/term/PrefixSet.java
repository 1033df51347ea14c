package io.sluice.search.term;

import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** The terms that begin with a prefix. */
final class PrefixSet extends TermSet {
    /** So many postings in memory are united in a few microseconds. */
    private static final int FEW_POSTINGS = 2_048;

    /** A smaller segment's union takes a millisecond at most, and serves later searches too. */
    private static final int LEAST_DOCS_CHECKED = 1 << 18;

    /** Candidates that lie within so small a part of a segment are worth skipping to, as those of one routing key do. */
    private static final int DOCS_A_DOC_OF_A_STRETCH = 64;

    /** Reading a document's keywords costs as much as uniting this many postings. */
    private static final int POSTINGS_A_CHECK = 32;

    private final Term prefix;
    private final int leastDocsChecked = Thresholds.size(LEAST_DOCS_CHECKED, 100);

    PrefixSet(PrefixQuery query, ShardField field, ShardTermStates shard, LongConsumer listener) {
        super(query, field, shard, listener);
        this.prefix = query.getPrefix();
    }

    private @Nullable IntsRef inMemory(LeafReaderContext segment) throws IOException {
        InvertedField held = shard.held(InvertedField.STRUCTURE, field, segment, 0);
        return held == null ? null : held.docsOf(prefix.bytes());
    }

    @Override
    @Nullable
    UnitedDocs findCheaply(LeafReaderContext segment) throws IOException {
        IntsRef postings = inMemory(segment);
        if (postings != null && postings.length <= Thresholds.size(FEW_POSTINGS, 4)) return unite(postings, segment);
        return cachedAs(prefix, segment);
    }

    @Override
    long roughBound(LeafReaderContext segment) throws IOException {
        IntsRef postings = inMemory(segment);
        return Math.min(segment.reader().maxDoc(), postings == null ? Integer.MAX_VALUE : postings.length);
    }

    private UnitedDocs unite(IntsRef postings, LeafReaderContext segment) throws IOException {
        if (postings.length == 0) return UnitedDocs.NONE;
        DocIdSetBuilder docs = new DocIdSetBuilder(segment.reader().maxDoc());
        docs.grow(postings.length).add(postings);
        return claimed(docs);
    }

    @Override
    UnitedDocs unite(LeafReaderContext segment) throws IOException {
        IntsRef postings = inMemory(segment);
        if (postings != null)
            return cacheAs(
                    prefix, unite(postings, segment), postings.length / InvertedField.POSTINGS_A_TERM_READ, segment);
        Union union = new Union(segment);
        forEachTerm(segment, union::add);
        var _ = shard.held(InvertedField.STRUCTURE, field, segment, Vocabularies.TERMS_A_LOOK_UP + union.work);
        return cacheAs(prefix, claimed(union.docs), union.work, segment);
    }

    private void forEachTerm(LeafReaderContext segment, IOConsumer<TermsEnum> action) throws IOException {
        TermsEnum dictionary = field.borrow(segment);
        BytesRef term = dictionary.seekCeil(prefix.bytes()) == TermsEnum.SeekStatus.END ? null : dictionary.term();
        for (; term != null && StringHelper.startsWith(term, prefix.bytes()); term = dictionary.next())
            action.accept(dictionary);
        field.giveBack(segment, dictionary);
    }

    @Override
    public @Nullable Check check(LeafReaderContext segment) throws IOException {
        if (segment.reader().maxDoc() < leastDocsChecked) return null;
        SortedSetDocValues values = keywords(segment);
        return values != null ? new InOrdinals(values, roughBound(segment)) : new InOneStretch(segment);
    }

    /** Keywords are numbered in order, so those with the prefix are a range. */
    private final class InOrdinals extends KeywordCheck {
        private final long first;
        private final long end;
        private long affordable;

        InOrdinals(SortedSetDocValues values, long postings) throws IOException {
            super(values);
            BytesRef start = prefix.bytes();
            // No text has a byte of all ones.
            byte[] past = Arrays.copyOfRange(start.bytes, start.offset, start.offset + start.length + 1);
            past[start.length] = (byte) 0xFF;
            this.first = placeOf(start);
            this.end = placeOf(new BytesRef(past));
            this.affordable = postings / Thresholds.size(POSTINGS_A_CHECK, 2);
        }

        private long placeOf(BytesRef term) throws IOException {
            long place = values.lookupTerm(term);
            return place < 0 ? ~place : place;
        }

        @Override
        public boolean suits(int[] docs, int size) {
            affordable -= size;
            return affordable >= 0;
        }

        @Override
        boolean has(long ordinal) {
            return ordinal >= first && ordinal < end;
        }
    }

    /** Unites only the part of the segment in which the first candidates lie. If there are more, it has at most doubled the work, as it has once the same prefix has come often enough to be cached. */
    private final class InOneStretch implements Check {
        private final LeafReaderContext segment;
        private final int length;
        private int end;
        private @Nullable DocIdSetIterator found;

        InOneStretch(LeafReaderContext segment) {
            this.segment = segment;
            this.length = segment.reader().maxDoc() / Thresholds.size(DOCS_A_DOC_OF_A_STRETCH, 2);
        }

        @Override
        public boolean suits(int[] docs, int size) throws IOException {
            if (found != null) return docs[size - 1] < end;
            return docs[size - 1] - docs[0] < length && inMemory(segment) == null;
        }

        @Override
        public int sift(int[] docs, int size, boolean wanted) throws IOException {
            DocIdSetIterator each = found != null ? found : uniteFrom(docs[0]);
            int kept = 0;
            for (int i = 0; i < size; i++) {
                if (((each.docID() < docs[i] ? each.advance(docs[i]) : each.docID()) == docs[i]) == wanted)
                    docs[kept++] = docs[i];
            }
            return kept;
        }

        private DocIdSetIterator uniteFrom(int first) throws IOException {
            end = (int) Math.min(segment.reader().maxDoc(), (long) first + length);
            Union union = new Union(segment);
            forEachTerm(segment, term -> union.add(term, first, end));
            long spent = Vocabularies.TERMS_A_LOOK_UP + (long) WORK_A_TERM * union.terms;
            UnionCache cache = cache();
            boolean due = cache != null && cache.isDue(shard.keyOf(segment), prefix, spent, union.work);
            found = (due ? docs(segment) : claimed(union.docs)).iterator();
            return found;
        }
    }
}
