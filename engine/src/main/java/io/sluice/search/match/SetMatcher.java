package io.sluice.search.match;

import io.sluice.search.term.TermSet;
import io.sluice.search.term.UnitedDocs;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** Any term of a {@link TermSet}. It checks the first few documents that it is asked about, if it can, and then has the set's united. */
final class SetMatcher extends Matcher {
    private final TermSet set;
    private final LeafReaderContext segment;
    private @Nullable UnitedDocs united;
    private @Nullable DocIdSetIterator docs;
    private TermSet.@Nullable Check check;

    SetMatcher(TermSet set, LeafReaderContext segment) throws IOException {
        this.set = set;
        this.segment = segment;
        this.united = set.ifCheap(segment);
    }

    private UnitedDocs united() throws IOException {
        if (united == null) united = set.docs(segment);
        return united;
    }

    private DocIdSetIterator docsFrom(int doc) throws IOException {
        if (docs == null) docs = united().iterator();
        if (docs.docID() < doc) docs.advance(doc);
        return docs;
    }

    @Override
    long cost() throws IOException {
        return united().size();
    }

    @Override
    long roughCost() throws IOException {
        return united != null ? united.size() : set.bound(segment);
    }

    @Override
    void expect(long candidates) {}

    @Override
    boolean checksOneByOne() {
        return false;
    }

    @Override
    @Nullable
    FixedBitSet bits() {
        return united == null ? null : united.bits();
    }

    @Override
    public boolean matches(int doc) throws IOException {
        FixedBitSet bits = united().bits();
        return bits != null ? bits.get(doc) : docsFrom(doc).docID() == doc;
    }

    @Override
    int sift(int[] asked, int size, boolean wanted) throws IOException {
        if (united == null && check == null) check = set.check(segment);
        if (united == null && check != null && check.suits(asked, size)) return check.sift(asked, size, wanted);
        FixedBitSet bits = united().bits();
        if (bits == null) return super.sift(asked, size, wanted);
        int kept = 0;
        for (int i = 0; i < size; i++) {
            asked[kept] = asked[i];
            kept += bits.get(asked[i]) == wanted ? 1 : 0;
        }
        return kept;
    }

    @Override
    int addTo(FixedBitSet window, int from, int to) throws IOException {
        DocIdSetIterator each = docsFrom(from);
        if (each.docID() < to) each.intoBitSet(to, window, from);
        return each.docID();
    }

    @Override
    void list(int from, int to, IntsRefBuilder out) throws IOException {
        DocIdSetIterator each = docsFrom(from);
        for (int doc = each.docID(); doc < to; doc = each.nextDoc()) out.append(doc);
    }
}
