package io.sluice.query.limit;

import io.sluice.error.SluiceException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.util.BytesRef;

/**
 * Works out the {@link PhraseWork} of Lucene's own phrases from the positions that they read. Where several terms may stand in one place of a
 * phrase, Lucene copies all their positions first, and reads nothing while it matches them. That work is weighed beforehand.
 */
public final class PhraseWatch {
    /** An int, in an array that grows by copying. */
    private static final int BYTES_FOR_A_POSITION = 8;

    /** A few seconds. A phrase of 1,000 ordinary words on a book takes a hundredth of it. */
    private static final long MAX_STEPS_IN_A_DOCUMENT = 2_000_000_000;

    private final PhraseWork work;

    /** The steps for a position of each term that is copied. With slop, it is tested against every other use of the term. */
    private final Map<BytesRef, Integer> copied;

    private PhraseWatch(LongConsumer listener, Map<BytesRef, Integer> copied) {
        this.work = new PhraseWork(listener);
        this.copied = copied;
    }

    public static PhraseWatch ofPlainPhrase(LongConsumer listener) {
        return new PhraseWatch(listener, Map.of());
    }

    public static PhraseWatch of(MultiPhraseQuery phrase, LongConsumer listener) {
        Map<BytesRef, Integer> uses = new HashMap<>();
        Set<BytesRef> copied = new HashSet<>();
        for (Term[] place : phrase.getTermArrays()) {
            for (Term term : place) {
                uses.merge(term.bytes(), 1, Integer::sum);
                if (place.length > 1) copied.add(term.bytes());
            }
        }
        uses.keySet().retainAll(copied);
        if (phrase.getSlop() == 0) uses.replaceAll((_, _) -> 1);
        return new PhraseWatch(listener, uses);
    }

    Scan scan() {
        return new Scan();
    }

    /** That of one segment, on one thread. */
    final class Scan {
        private final PhraseWork.Share share = work.share();
        private int doc = -1;
        private long steps;

        Use use(BytesRef term) {
            return new Use(copied.getOrDefault(term, 0));
        }

        /** One term in one place of the phrase. */
        final class Use {
            private final int stepsForAPosition;
            private int mostPositions;

            private Use(int stepsForAPosition) {
                this.stepsForAPosition = stepsForAPosition;
            }

            void onPosition() {
                share.step();
            }

            /** Comes once for a document, before its positions are read. */
            void onDocument(int number, int frequency) {
                if (stepsForAPosition == 0) return;
                if (number != doc) steps = 0;
                doc = number;
                steps += (long) frequency * stepsForAPosition;
                if (steps > MAX_STEPS_IN_A_DOCUMENT)
                    throw SluiceException.illegalArgument("a phrase with [slop] repeats a word that has synonyms too"
                            + " often for a document that also repeats it: shorten the phrase, or leave out [slop]");
                if (frequency <= mostPositions) return;
                share.keep((long) BYTES_FOR_A_POSITION * (frequency - mostPositions));
                mostPositions = frequency;
            }
        }
    }
}
