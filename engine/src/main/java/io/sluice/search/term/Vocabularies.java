package io.sluice.search.term;

import io.sluice.capacity.CacheBuilders;
import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.IndexReader.ClosedListener;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.jspecify.annotations.Nullable;

/** The {@link Vocabulary vocabularies} that repay holding. Any thread may call it. */
final class Vocabularies {
    private static final int BYTES_AN_ENTRY = 350;

    /** So many of the largest would fill the cache, so none pushes out most others. */
    private static final int LEAST_VOCABULARIES = 4;

    /** A search reads so many terms itself, in about a millisecond. */
    private static final int MOST_TERMS_READ_AT_ONCE = 16_384;

    /** A vocabulary that is so many times smaller than another is not worth going through that for. */
    private static final int TERMS_A_TERM_OF_A_REMAINDER = 64;

    /** Equal keys are one listener. */
    private record Key(Vocabularies all, CacheKey segment, String field, boolean ofCodes) implements ClosedListener {
        @Override
        public void onClose(CacheKey closed) {
            all.slots.asMap().remove(this);
        }
    }

    private record WordsOf(String field) {}

    private record Remainder(Object other, Vocabulary terms) {}

    /** The words, or the codes, of one field of one segment. */
    final class Slot {
        private final Key key;
        private final AtomicBoolean reading = new AtomicBoolean();
        volatile @Nullable Vocabulary held;
        private volatile @Nullable Remainder remainder;

        /** What searches have spent on the file, in terms read. Counts that race may be lost. */
        private long spent;

        /** Only reading it tells, so it is not tried again. */
        private volatile boolean tooLarge;

        private Slot(Key key) {
            this.key = key;
        }

        Slot ofCodes(LeafReader segment) {
            return of(LiveSegment.of(segment), key.field, true);
        }

        /** It is read once searches have spent as much as that takes. Null until then, and if it has no room. */
        @Nullable
        Vocabulary after(long work, LeafReader segment) throws IOException {
            long count = Terms.getTerms(segment, key.field).size();
            spent += work;
            if (held != null || tooLarge || count < 0 || spent < count || !reading.compareAndSet(false, true))
                return held;
            if (count <= MOST_TERMS_READ_AT_ONCE) read(segment);
            else LiveSegment.of(segment).buildAside(this::read);
            return held;
        }

        private void read(LeafReader segment) throws IOException {
            try {
                Terms terms = Terms.getTerms(segment, key.field);
                long maxBytes = Math.min(1 << 30, slots.limitBytes() / LEAST_VOCABULARIES);
                long bytes = Math.min(maxBytes, Vocabulary.guessBytes(terms.size()));
                try (HeapCache.Room room = slots.roomToBuild(bytes)) {
                    if (room == null) return;
                    held = Vocabulary.read(terms, key.ofCodes, Math.min(maxBytes, 4 * bytes));
                    tooLarge = held == null;
                }
                slots.put(key, this);
            } finally {
                spent = 0;
                reading.set(false);
            }
        }

        /** At least those of its own terms that the other lacks. Segments have mostly the same words. */
        Vocabulary beyond(Vocabulary own, Vocabulary other) {
            Remainder known = remainder;
            if (known != null && known.other.equals(other.identity)) return known.terms;
            if (own.size() < other.size() / TERMS_A_TERM_OF_A_REMAINDER || !reading.compareAndSet(false, true))
                return own;
            Runnable subtraction = () -> {
                remainder = new Remainder(other.identity, own.without(other));
                slots.asMap().replace(key, this, this);
                reading.set(false);
            };
            if (own.size() + other.size() <= MOST_TERMS_READ_AT_ONCE) subtraction.run();
            else CacheBuilders.SHARED.execute(subtraction);
            return own;
        }

        /** A merged segment is to arrive with the words of this field. */
        void keepReady(LeafReader segment) {
            keepWordsReady(LiveSegment.of(segment), key.field);
        }

        private long bytes() {
            Vocabulary known = held;
            Remainder rest = remainder;
            return BYTES_AN_ENTRY + (known == null ? 0 : known.bytes()) + (rest == null ? 0 : rest.terms.bytes());
        }
    }

    private final HeapCache<Key, Slot> slots;

    Vocabularies(MemoryLedger memory) {
        this.slots = memory.cache("vocabularies", memory.heapBytes() / 32, (_, slot) -> slot.bytes());
    }

    /** That of the words. The segment is open. */
    Slot of(LiveSegment segment, String field) {
        return of(segment, field, false);
    }

    private Slot of(LiveSegment segment, String field, boolean ofCodes) {
        Key key = new Key(this, segment.coreKey().getKey(), field, ofCodes);
        Slot known = slots.getIfPresent(key);
        if (known != null) return known;
        segment.coreKey().addClosedListener(key);
        return slots.get(key, Slot::new);
    }

    private void keepWordsReady(LiveSegment segment, String field) {
        segment.keepReady(new WordsOf(field), merged -> {
            Slot slot = of(merged, field);
            if (slot.held == null && slot.reading.compareAndSet(false, true)) slot.read(merged);
        });
    }
}
