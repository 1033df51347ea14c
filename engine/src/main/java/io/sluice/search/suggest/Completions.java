package io.sluice.search.suggest;

import io.sluice.mapping.field.MappedCompletion.Completion;
import io.sluice.query.clause.TermList;
import io.sluice.search.term.TermStructure;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefComparator;
import org.apache.lucene.util.Counter;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The analyzed forms of one segment's completions in order, each with a weight. The file has them by grade, so a prefix is in up to 256
 * places there, and in one here. Texts and documents stay in the file. Immutable.
 */
final class Completions implements Accountable {
    private static final int BLOCK = 32;

    /** It holds each form twice while it sorts them. */
    private static final int GUESSED_BYTES_A_TERM = 96;

    static final TermStructure<Completions> STRUCTURE = new TermStructure<>() {
        @Override
        public long guessBytes(Terms terms) throws IOException {
            return GUESSED_BYTES_A_TERM * terms.size();
        }

        @Override
        public long work(Terms terms) throws IOException {
            return 2 * terms.size();
        }

        @Override
        public @Nullable Completions read(Terms terms, long maxBytes) throws IOException {
            BytesRefArray byGrade = new BytesRefArray(Counter.newCounter());
            IntsRefBuilder weights = new IntsRefBuilder();
            TermsEnum dictionary = terms.iterator();
            long bytes = 0;
            BytesRef lastForm = new BytesRef();
            int lastWeight = -1;
            for (BytesRef term = dictionary.next(); term != null; term = dictionary.next()) {
                BytesRef form = Completion.formOf(term);
                int weight = Completion.weightOf(term);
                if (weight == lastWeight && form.bytesEquals(lastForm)) continue;
                byGrade.append(form);
                weights.append(weight);
                lastForm = form;
                lastWeight = weight;
                bytes += form.length + 2L * Integer.BYTES;
                if (bytes > maxBytes) return null;
            }
            return sorted(byGrade, weights.ints());
        }
    };

    /** A form comes once for each of its weights. */
    final TermList forms;

    private final int[] weights;

    /** A tournament of the blocks: node n has the winner of 2n and 2n + 1, and the second half has that of each block. */
    private final int[] winners;

    private final boolean hasWeightless;

    private static Completions sorted(BytesRefArray forms, int[] weights) throws IOException {
        TermList.Builder inOrder = new TermList.Builder();
        int[] theirs = new int[forms.size()];
        BytesRefArray.IndexedBytesRefIterator each = forms.iterator(forms.sort(BytesRefComparator.NATURAL, false));
        for (int place = 0; place < theirs.length; place++) {
            inOrder.add(each.next());
            theirs[place] = weights[each.ord()];
        }
        return new Completions(inOrder.build(), theirs);
    }

    private Completions(TermList forms, int[] weights) {
        this.forms = forms;
        this.weights = weights;
        this.hasWeightless = Arrays.stream(weights).anyMatch(weight -> weight == 0);
        int blocks = weights.length / BLOCK;
        this.winners = new int[2 * blocks];
        for (int block = 0; block < blocks; block++)
            winners[blocks + block] = scan(block * BLOCK, block * BLOCK, (block + 1) * BLOCK);
        for (int node = blocks - 1; node > 0; node--) winners[node] = better(winners[2 * node], winners[2 * node + 1]);
    }

    int weight(int place) {
        return weights[place];
    }

    /** The first of the highest scoring from one place up to a later one. With a boost, weights of 0 and 1 score alike. */
    int best(int from, int to, int boost) {
        int heaviest = heaviest(from, to);
        return hasWeightless && boost > 0 && weights[heaviest] == 1 ? from : heaviest;
    }

    private int heaviest(int from, int to) {
        int first = Math.ceilDiv(from, BLOCK);
        int end = to / BLOCK;
        if (first >= end) return scan(from, from, to);
        int best = scan(scan(from, from, first * BLOCK), end * BLOCK, to);
        int blocks = winners.length / 2;
        for (int low = blocks + first, high = blocks + end; low < high; low /= 2, high /= 2) {
            if (low % 2 == 1) best = better(best, winners[low++]);
            if (high % 2 == 1) best = better(best, winners[--high]);
        }
        return best;
    }

    private int scan(int earlier, int from, int to) {
        int best = earlier;
        for (int place = from; place < to; place++) best = weights[place] > weights[best] ? place : best;
        return best;
    }

    private int better(int one, int other) {
        return weights[one] == weights[other] ? Math.min(one, other) : weights[one] > weights[other] ? one : other;
    }

    @Override
    public long ramBytesUsed() {
        return forms.ramBytesUsed() + (long) Integer.BYTES * (weights.length + winners.length);
    }
}
