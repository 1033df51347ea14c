package io.sluice.search.best;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import io.sluice.query.limit.RequestWork;
import io.sluice.search.plan.StrategyAbandoned;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedSetSortField;
import org.apache.lucene.util.BytesRef;

/** What {@link BestValues} is for numbers, for the first page of a sort by a keyword. Each segment's terms are its order. */
public final class BestKeywords {
    private static final int BATCH = 256;

    /** Opening a term's postings costs about as much as reading this many values, and finding it by its ordinal four times that. */
    private static final int VALUES_A_TERM = 64;

    private record Contender(BytesRef term, int doc) {}

    private final SortField by;
    private final boolean tiesByDoc;
    private final int wanted;
    private final WalkBudget budget;
    private final Comparator<BytesRef> order;

    /** The terms of the page so far, with the last on top. */
    private final PriorityQueue<BytesRef> page;

    private final List<Contender> contenders = new ArrayList<>();

    private BestKeywords(Sort sort, int wanted, WalkBudget budget) {
        this.by = sort.getSort()[0];
        this.tiesByDoc = sort.getSort().length == 1;
        this.wanted = wanted;
        this.budget = budget;
        this.order = by.getReverse() ? Comparator.reverseOrder() : Comparator.naturalOrder();
        this.page = new PriorityQueue<>(order.reversed());
    }

    public static boolean takes(Sort sort) {
        return !sort.needsScores() && sort.getSort()[0] instanceof SortedSetSortField;
    }

    /** As {@link BestValues#find}. */
    public static int[] find(Sort sort, List<CompetingShard> shards, int wanted) throws IOException {
        return new BestKeywords(sort, wanted, WalkBudget.forPageOf(wanted, shards)).in(shards);
    }

    private int[] in(List<CompetingShard> shards) throws IOException {
        boolean missingFirst = SortField.STRING_LAST.equals(by.getMissingValue()) == by.getReverse();
        boolean someLackIt = false;
        for (CompetingShard shard : shards) {
            for (LeafReaderContext segment : shard.segments()) {
                LeafReader reader = segment.reader();
                Terms terms = reader.terms(by.getField());
                someLackIt |= terms == null || terms.getDocCount() < reader.maxDoc();
                if (someLackIt && missingFirst) throw new StrategyAbandoned("documents without a term come first");
                if (terms == null && reader.getFieldInfos().fieldInfo(by.getField()) == null) continue;
                SortedSetDocValues values = reader.getSortedSetDocValues(by.getField());
                // Only a keyword's doc values are sure to be its terms, and no other field has this kind.
                if (terms == null || terms.getSumDocFreq() != terms.getDocCount() || values == null)
                    throw new StrategyAbandoned("the terms are not the order");
                new Walk(shard, segment).run(terms.iterator(), values);
            }
        }
        if (someLackIt && page.size() < wanted) throw new StrategyAbandoned("documents without a term are on the page");
        return contenders.stream()
                .filter(one -> page.size() < wanted || order.compare(one.term, page.element()) <= 0)
                .mapToInt(Contender::doc)
                .sorted()
                .toArray();
    }

    /** For a document after all those on the page. */
    private boolean isPast(BytesRef term) {
        return page.size() == wanted && order.compare(term, page.element()) > (tiesByDoc ? -1 : 0);
    }

    private final class Walk {
        private final CompetingShard shard;
        private final LeafReaderContext segment;
        private final KeyedDocs pending = new KeyedDocs();

        /** A pending document's key is its term's place here. */
        private final List<BytesRef> terms = new ArrayList<>();

        private int batch = wanted;
        private int opened;

        Walk(CompetingShard shard, LeafReaderContext segment) {
            this.shard = shard;
            this.segment = segment;
        }

        void run(TermsEnum dictionary, SortedSetDocValues values) throws IOException {
            PostingsEnum docs = null;
            for (long left = values.getValueCount(); left > 0; left--) {
                BytesRef term = by.getReverse() ? values.lookupOrd(left - 1) : dictionary.next();
                if (term == null || isPast(term)) break;
                if (by.getReverse() && !dictionary.seekExact(term)) continue;
                terms.add(BytesRef.deepCopyOf(term));
                opened++;
                docs = dictionary.postings(docs, PostingsEnum.NONE);
                while (!isPast(terms.getLast()) && docs.nextDoc() != NO_MORE_DOCS) {
                    pending.add(docs.docID(), terms.size() - 1L);
                    if (pending.size() >= batch) check();
                }
            }
            check();
        }

        private void check() throws IOException {
            RequestWork.checkIn();
            int checks = pending.size();
            int[] docs = pending.sorted();
            pending.retain(docs, shard.accessFilter().keep(segment, docs, checks));
            for (int i = 0; i < pending.size(); i++) {
                BytesRef term = terms.get((int) pending.key(i));
                contenders.add(new Contender(term, shard.firstDoc() + segment.docBase + pending.doc(i)));
                page.add(term);
                if (page.size() > wanted) page.remove();
            }
            pending.clear();
            batch = Math.max(batch, Math.min(BATCH, 4 * batch));
            int values = opened * VALUES_A_TERM * (by.getReverse() ? 4 : 1);
            opened = 0;
            budget.spend(values, checks, contenders.size());
        }
    }
}
