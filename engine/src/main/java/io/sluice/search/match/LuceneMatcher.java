package io.sluice.search.match;

import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** A query that is left to Lucene. It opens nothing until it is asked. */
final class LuceneMatcher extends Matcher {
    /** It may stand for a thousand clauses. */
    private static final int DOCS_BETWEEN_CHECKS = 256;

    private final Weight weight;
    private final LeafReaderContext segment;
    private final boolean onlyConfirms;
    private long candidates = Long.MAX_VALUE;
    private boolean supplied;
    private @Nullable ScorerSupplier supplier;
    private long cost = -1;
    private int steps;
    private @Nullable DocIdSetIterator docs;
    private @Nullable TwoPhaseIterator confirmation;

    // Lucene may confirm a document only once.
    private int lastChecked = -1;
    private boolean lastConfirmed;

    /** @param onlyConfirms whether other clauses always leave as few documents as it could list */
    LuceneMatcher(Weight weight, LeafReaderContext segment, boolean onlyConfirms) {
        this.onlyConfirms = onlyConfirms;
        this.weight = weight;
        this.segment = segment;
    }

    private @Nullable ScorerSupplier supplier() throws IOException {
        if (!supplied) supplier = weight.scorerSupplier(segment);
        supplied = true;
        return supplier;
    }

    private DocIdSetIterator docs() throws IOException {
        return docs != null ? docs : open();
    }

    private DocIdSetIterator open() throws IOException {
        ScorerSupplier found = supplier();
        Scorer scorer = found == null ? null : found.get(candidates);
        confirmation = scorer == null ? null : scorer.twoPhaseIterator();
        if (scorer == null) docs = DocIdSetIterator.empty();
        else docs = confirmation == null ? scorer.iterator() : confirmation.approximation();
        return docs;
    }

    @Override
    long cost() throws IOException {
        if (onlyConfirms) return roughCost();
        if (cost < 0 && docs != null) cost = docs.cost();
        if (cost < 0) {
            ScorerSupplier found = supplier();
            cost = found == null ? 0 : found.cost();
        }
        return cost;
    }

    /** One more, so that it is asked after the ranges. */
    @Override
    long roughCost() {
        return segment.reader().maxDoc() + 1L;
    }

    @Override
    void expect(long candidates) {
        this.candidates = candidates;
    }

    @Override
    boolean checksOneByOne() throws IOException {
        if (onlyConfirms) return true;
        docs();
        return confirmation != null;
    }

    private void step() {
        if (++steps % DOCS_BETWEEN_CHECKS == 0) RequestWork.checkIn();
    }

    @Override
    public boolean matches(int doc) throws IOException {
        step();
        DocIdSetIterator each = docs();
        if ((each.docID() < doc ? each.advance(doc) : each.docID()) != doc) return false;
        if (confirmation == null) return true;
        if (doc != lastChecked) lastConfirmed = confirmation.matches();
        lastChecked = doc;
        return lastConfirmed;
    }

    @Override
    int addTo(FixedBitSet window, int from, int to) throws IOException {
        DocIdSetIterator each = docs();
        if (each.docID() < from) each.advance(from);
        if (confirmation != null) {
            for (int doc = each.docID(); doc < to; doc = each.nextDoc()) {
                step();
                if (confirmation.matches()) window.set(doc - from);
            }
        } else if (each.docID() < to) {
            RequestWork.checkIn();
            each.intoBitSet(to, window, from);
        }
        return each.docID();
    }

    @Override
    void list(int from, int to, IntsRefBuilder out) throws IOException {
        DocIdSetIterator each = docs();
        for (int doc = each.docID() < from ? each.advance(from) : each.docID(); doc < to; doc = each.nextDoc()) {
            step();
            if (confirmation == null || confirmation.matches()) out.append(doc);
        }
    }
}
