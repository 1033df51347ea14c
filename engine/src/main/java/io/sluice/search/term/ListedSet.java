package io.sluice.search.term;

import io.sluice.query.clause.TermList;
import io.sluice.query.clause.TermListQuery;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.DocIdSetBuilder;
import org.jspecify.annotations.Nullable;

/** The terms of a long list, such as the ids that one customer may see. */
final class ListedSet extends TermSet {
    /** Finding a document's keyword by its ordinal costs as much as finding so many terms in memory, or in the file. */
    private static final int HELD_TERMS_A_CHECK = 32;

    private static final int TERMS_A_CHECK = 2;

    /** Most of a list is in no one segment, and the terms that are share their blocks. */
    private static final int TERMS_READ_A_SEEK = 8;

    private final TermListQuery query;
    private final boolean comesAgain;
    private final TermList wanted;

    ListedSet(TermListQuery query, ShardField field, ShardTermStates shard, LongConsumer listener) {
        super(query, field, shard, listener);
        this.query = query;
        this.wanted = query.terms();
        UnionCache cache = cache();
        this.comesAgain = cache != null && cache.comesAgain(query, shard.identity());
    }

    @Override
    @Nullable
    UnitedDocs findCheaply(LeafReaderContext segment) {
        return comesAgain ? cachedAs(query, segment) : null;
    }

    @Override
    UnitedDocs unite(LeafReaderContext segment) throws IOException {
        UnitedDocs docs = find(segment);
        return comesAgain ? cacheAs(query, docs, docs.size(), segment) : docs;
    }

    private UnitedDocs find(LeafReaderContext segment) throws IOException {
        InvertedField held = shard.held(InvertedField.STRUCTURE, field, segment, 0);
        if (held != null) return inMemory(held, segment);
        long seeks = Math.min(
                wanted.size(), Terms.getTerms(segment.reader(), field.name).size());
        Union union = new Union(segment);
        inFile(shard.held(TermFilter.STRUCTURE, field, segment, TERMS_READ_A_SEEK * seeks), segment, union);
        var _ = shard.held(InvertedField.STRUCTURE, field, segment, TERMS_READ_A_SEEK * seeks + union.work);
        return claimed(union.docs);
    }

    private UnitedDocs inMemory(InvertedField held, LeafReaderContext segment) throws IOException {
        DocIdSetBuilder docs = new DocIdSetBuilder(segment.reader().maxDoc());
        held.addDocsOf(query, docs);
        return claimed(docs);
    }

    /** Each side skips to the other's next term, so the work follows the shorter. */
    private void inFile(@Nullable TermFilter filter, LeafReaderContext segment, Union union) throws IOException {
        TermsEnum dictionary = field.borrow(segment);
        for (int i = 0; i < wanted.size(); ) {
            if (filter != null && !filter.mayHave(TermFilter.spread(query.hashOf(i)))) {
                i++;
                continue;
            }
            claim(0);
            if (dictionary.seekCeil(wanted.term(i)) == TermsEnum.SeekStatus.END) break;
            int place = wanted.find(dictionary.term(), i);
            if (place >= 0) union.add(dictionary);
            i = place < 0 ? ~place : place + 1;
        }
        field.giveBack(segment, dictionary);
    }

    @Override
    public @Nullable Check check(LeafReaderContext segment) throws IOException {
        SortedSetDocValues values = keywords(segment);
        if (values == null) return null;
        boolean held = shard.held(InvertedField.STRUCTURE, field, segment, 0) != null;
        long inSegment = Math.min(query.getTermsCount(), values.getValueCount());
        return new KeywordCheck(values) {
            private long affordable = inSegment / Thresholds.size(held ? HELD_TERMS_A_CHECK : TERMS_A_CHECK, 1);
            private long last = -1;
            private boolean hasLast;

            @Override
            public boolean suits(int[] docs, int size) {
                affordable -= size;
                return affordable >= 0;
            }

            @Override
            boolean has(long ordinal) throws IOException {
                if (ordinal != last) hasLast = wanted.find(values.lookupOrd(ordinal), 0) >= 0;
                last = ordinal;
                return hasLast;
            }
        };
    }
}
