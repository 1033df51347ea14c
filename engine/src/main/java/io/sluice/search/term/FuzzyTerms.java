package io.sluice.search.term;

import io.sluice.query.clause.KnownTerms;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Finds the terms of one shard that a fuzzy word stands for: the same that its rewriting would without them in memory, with the same boosts. */
final class FuzzyTerms {
    /** Running a fuzzy word's automaton on a segment costs about as much as reading one in so many of its terms. */
    private static final int TERMS_A_TERM_READ = 32;

    private static final int TERMS_AN_AUTOMATON = 4_096;

    private static final class Found {
        final BytesRef text;
        final float likeness;
        final BitSet segments = new BitSet();

        Found(BytesRef text, float likeness) {
            this.text = text;
            this.likeness = likeness;
        }
    }

    private final FuzzyQuery query;
    private final FuzzyWord word;
    private final Map<BytesRef, Found> found = new HashMap<>();

    /** The segments that were not asked about the largest's words. */
    private final BitSet spared = new BitSet();

    private FuzzyTerms(FuzzyQuery query) {
        this.query = query;
        this.word = new FuzzyWord(query);
    }

    /** In the terms' order. Null if some segment's terms are not in memory. */
    static @Nullable List<KnownTerms.Neighbour> of(
            FuzzyQuery query, int most, ShardField field, ShardTermStates termStates) throws IOException {
        if (!FuzzyWord.takes(query)) return null;
        FuzzyTerms fuzzyTerms = new FuzzyTerms(query);
        return fuzzyTerms.search(field) ? fuzzyTerms.nearest(most, termStates) : null;
    }

    /** Returns false, and tells of none, if some segment's terms are not in memory. */
    static boolean visit(FuzzyQuery query, ShardField field, ShardTermStates.NeighbourVisitor visitor)
            throws IOException {
        if (!FuzzyWord.takes(query)) return false;
        FuzzyTerms fuzzyTerms = new FuzzyTerms(query);
        if (!fuzzyTerms.search(field)) return false;
        List<Found> all = new ArrayList<>(fuzzyTerms.found.values());
        all.sort(Comparator.comparing(one -> one.text));
        for (Found one : all) visitor.visit(one.text, one.likeness);
        return true;
    }

    private boolean search(ShardField field) throws IOException {
        boolean nearCodes =
                Vocabulary.digitsOf(query.getTerm().bytes()) + word.maxEdits >= Vocabulary.LEAST_DIGITS_OF_A_CODE;
        boolean complete = true;
        if (field.all.segments.isEmpty()) return true;
        Vocabularies.Slot ofLargest = field.vocabulary(field.all.segments.get(field.all.largest));
        Vocabulary common = ofLargest == null ? null : ofLargest.held;
        for (LeafReaderContext segment : field.all.segments) {
            Vocabularies.Slot slot = field.vocabulary(segment);
            if (slot == null) return false;
            if (segment.ord == 0) slot.keepReady(segment.reader());
            complete = search(slot, segment, segment.ord == field.all.largest ? null : common, complete);
            if (nearCodes) complete = search(slot.ofCodes(segment.reader()), segment, null, complete);
        }
        return complete;
    }

    /** Returns whether the search is still complete. One that is not only counts toward holding the vocabulary. */
    private boolean search(
            Vocabularies.Slot slot, LeafReaderContext segment, @Nullable Vocabulary searchedApart, boolean complete)
            throws IOException {
        Vocabulary vocabulary = slot.held;
        if (vocabulary == null) {
            Terms terms = segment.reader().terms(query.getField());
            if (terms == null) return complete;
            vocabulary = slot.after(TERMS_AN_AUTOMATON + terms.size() / TERMS_A_TERM_READ, segment.reader());
        }
        if (vocabulary == null || !complete) return false;
        Vocabulary asked = searchedApart == null ? vocabulary : slot.beyond(vocabulary, searchedApart);
        if (asked.size() < vocabulary.size()) spared.set(segment.ord);
        asked.findNeighbours(
                word,
                (term, edits) -> found.computeIfAbsent(term, _ -> new Found(term, word.likeness(term, edits)))
                        .segments
                        .set(segment.ord));
        return true;
    }

    private List<KnownTerms.Neighbour> nearest(int most, ShardTermStates termStates) throws IOException {
        List<Found> all = new ArrayList<>(found.values());
        boolean isFull = all.size() >= most;
        if (isFull)
            all.sort(Comparator.<Found>comparingDouble(one -> -one.likeness).thenComparing(one -> one.text));
        List<KnownTerms.Neighbour> nearest = new ArrayList<>(Math.min(most, all.size()));
        for (Found one : all) {
            if (nearest.size() == most) break;
            ShardTerm term = termStates.find(new Term(query.getField(), one.text));
            if (one.segments.get(termStates.largest().ord)) one.segments.or(spared);
            term.isOnlyIn(one.segments);
            if (isFull && !term.isLive()) continue;
            nearest.add(new KnownTerms.Neighbour(term.term(), Math.max(0, one.likeness), term.states()));
        }
        nearest.sort(Comparator.comparing(one -> one.term().bytes()));
        return nearest;
    }
}
