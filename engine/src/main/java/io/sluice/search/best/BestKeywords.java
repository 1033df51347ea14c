package io.sluice.search.best;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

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
import org.jspecify.annotations.Nullable;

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
    private final Runnable checkCancelled;
    private final Comparator<BytesRef> order;

    /** The terms of the page so far, with the last on top. */
    private final PriorityQueue<BytesRef> page;

    private final List<Contender> contenders = new ArrayList<>();

    private BestKeywords(Sort sort, int wanted, WalkBudget budget, Runnable checkCancelled) {
        this.by = sort.getSort()[0];
        this.tiesByDoc = sort.getSort().length == 1;
        this.wanted = wanted;
        this.budget = budget;
        this.checkCancelled = checkCancelled;
        this.order = by.getReverse() ? Comparator.reverseOrder() : Comparator.naturalOrder();
        this.page = new PriorityQueue<>(order.reversed());
    }

    public static boolean takes(Sort sort) {
        return !sort.needsScores() && sort.getSort()[0] instanceof SortedSetSortField;
    }

    /** Ascending. They include the page, and whatever ties with its end. Null if a scan is needed, or would be quicker. */
    public static int @Nullable [] find(Sort sort, List<CompetingShard> shards, int wanted, Runnable checkCancelled)
            throws IOException {
        WalkBudget budget = WalkBudget.forPageOf(wanted, shards);
        return budget == null ? null : new BestKeywords(sort, wanted, budget, checkCancelled).in(shards);
    }

    private int @Nullable [] in(List<CompetingShard> shards) throws IOException {
        boolean missingFirst = SortField.STRING_LAST.equals(by.getMissingValue()) == by.getReverse();
        boolean someLackIt = false;
        for (CompetingShard shard : shards) {
            for (LeafReaderContext segment : shard.segments()) {
                LeafReader reader = segment.reader();
                Terms terms = reader.terms(by.getField());
                someLackIt |= terms == null || terms.getDocCount() < reader.maxDoc();
                if (someLackIt && missingFirst) return null;
                if (terms == null && reader.getFieldInfos().fieldInfo(by.getField()) == null) continue;
                boolean oneEach = terms != null && terms.getSumDocFreq() == terms.getDocCount();
                if (terms == null || !oneEach || !new Walk(shard, segment).run(terms.iterator())) return null;
            }
        }
        if (someLackIt && page.size() < wanted) return null;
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

        /** Returns false if it was given up. */
        boolean run(TermsEnum dictionary) throws IOException {
            SortedSetDocValues values = segment.reader().getSortedSetDocValues(by.getField());
            // Only a keyword's doc values are sure to be its terms, and no other field has this kind.
            if (values == null) return false;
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
                    if (pending.size() >= batch && !check()) return false;
                }
            }
            return check();
        }

        private boolean check() throws IOException {
            checkCancelled.run();
            int checks = pending.size();
            int[] docs = pending.sorted();
            int narrowed = shard.accessFilter().keepNarrowed(segment, docs, checks);
            pending.retain(docs, narrowed == 0 ? 0 : shard.accessFilter().keepByTheRest(segment, docs, narrowed));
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
            return budget.spend(values, checks, contenders.size());
        }
    }
}
