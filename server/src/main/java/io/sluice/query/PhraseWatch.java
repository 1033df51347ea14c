package io.sluice.query;

import io.sluice.error.SluiceException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.util.BytesRef;

/**
 * Tells a request of the time and memory that a phrase takes within one document. Where several terms may stand in one place of a
 * phrase, Lucene copies all their positions first, and reads nothing while it matches them. That work is weighed beforehand.
 */
final class PhraseWatch {
    private static final int POSITIONS_BETWEEN_CHECKS = 1_024;

    /** An int, in an array that grows by copying. */
    private static final int BYTES_FOR_A_POSITION = 8;

    /** A few seconds. A phrase of 1,000 ordinary words on a book takes a hundredth of it. */
    private static final long MAX_STEPS_IN_A_DOCUMENT = 2_000_000_000;

    private final LongConsumer listener;
    private final AtomicLong claimedBytes = new AtomicLong();

    /** The steps for a position of each term that is copied. With slop, it is tested against every other use of the term. */
    private final Map<BytesRef, Integer> copied;

    private PhraseWatch(LongConsumer listener, Map<BytesRef, Integer> copied) {
        this.listener = listener;
        this.copied = copied;
    }

    static PhraseWatch ofPlainPhrase(LongConsumer listener) {
        return new PhraseWatch(listener, Map.of());
    }

    static PhraseWatch of(MultiPhraseQuery phrase, LongConsumer listener) {
        Map<BytesRef, Integer> uses = new HashMap<>();
        for (Term[] place : phrase.getTermArrays()) {
            if (place.length > 1) for (Term term : place) uses.merge(term.bytes(), 1, Integer::sum);
        }
        if (phrase.getSlop() == 0) uses.replaceAll((_, _) -> 1);
        return new PhraseWatch(listener, uses);
    }

    Scan scan() {
        return new Scan();
    }

    /** That of one segment, on one thread. Its memory is free again for the next, so only the largest is claimed. */
    final class Scan {
        private int positions;
        private int doc = -1;
        private long steps;
        private long bytes;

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
                if (++positions % POSITIONS_BETWEEN_CHECKS == 0) listener.accept(0);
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
                bytes += (long) BYTES_FOR_A_POSITION * (frequency - mostPositions);
                mostPositions = frequency;
                long before = claimedBytes.getAndAccumulate(bytes, Math::max);
                if (bytes > before) listener.accept(bytes - before);
            }
        }
    }
}
