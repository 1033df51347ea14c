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
import org.apache.lucene.util.Accountable;
import org.jspecify.annotations.Nullable;

/** The {@link TermStructure}s that repay holding, for each field of each segment. Any thread may call it. */
final class Vocabularies {
    /** Looking a term up in the file costs about as much as reading this many in order. */
    static final int TERMS_A_LOOK_UP = 64;

    private static final int BYTES_AN_ENTRY = 350;

    /** So many of the largest would fill the cache, so none pushes out most others. */
    private static final int LEAST_VOCABULARIES = 6;

    /** A search reads so many terms itself, in about a millisecond. */
    private static final int MOST_TERMS_READ_AT_ONCE = 16_384;

    /** A vocabulary that is so many times smaller than another is not worth going through that for. */
    private static final int TERMS_A_TERM_OF_A_REMAINDER = 64;

    /** Equal keys are one listener. */
    record Key(Vocabularies all, CacheKey segment, String field, TermStructure<?> structure) implements ClosedListener {
        @Override
        public void onClose(CacheKey closed) {
            all.slots.asMap().remove(this);
        }
    }

    private record Recipe(String field, TermStructure<?> structure) {}

    private record Remainder(Object other, Vocabulary terms) {}

    /** The place for one structure of one field of one segment. */
    class Holder<T extends Accountable> {
        final Key key;
        final AtomicBoolean reading = new AtomicBoolean();
        private final TermStructure<T> structure;
        volatile @Nullable T held;

        /** What searches have spent on the file, in terms read. Counts that race may be lost. */
        private long spent;

        /** Only reading it tells, so it is not tried again. */
        private volatile boolean tooLarge;

        private Holder(Key key, TermStructure<T> structure) {
            this.key = key;
            this.structure = structure;
        }

        /** It is read once searches have spent as much as that takes. Null until then, and if it has no room. */
        final @Nullable T after(long work, LeafReader segment) throws IOException {
            if (held != null || tooLarge) return held;
            Terms terms = Terms.getTerms(segment, key.field);
            long price = structure.work(terms);
            spent += work;
            if (terms.size() < 0 || spent < price || !reading.compareAndSet(false, true)) return held;
            if (price <= MOST_TERMS_READ_AT_ONCE) read(segment);
            else LiveSegment.of(segment).buildAside(this::read);
            return held;
        }

        private void read(LeafReader segment) throws IOException {
            try {
                Terms terms = Terms.getTerms(segment, key.field);
                long maxBytes = Math.min(1 << 30, slots.limitBytes() / LEAST_VOCABULARIES);
                long bytes = Math.min(maxBytes, structure.guessBytes(terms));
                try (HeapCache.Room room = slots.roomToBuild(bytes)) {
                    if (room == null) return;
                    held = structure.read(terms, Math.min(maxBytes, 4 * bytes));
                    tooLarge = held == null;
                }
                slots.put(key, this);
            } finally {
                spent = 0;
                reading.set(false);
            }
        }

        /** A merged segment is to arrive with the same. */
        final void keepReady(LeafReader segment) {
            keepRecipe(LiveSegment.of(segment), key.field, structure);
        }

        long bytes() {
            T known = held;
            return BYTES_AN_ENTRY + (known == null ? 0 : known.ramBytesUsed());
        }
    }

    /** That of the words, or the codes. */
    final class Slot extends Holder<Vocabulary> {
        private volatile @Nullable Remainder remainder;

        private Slot(Key key, Vocabulary.Part part) {
            super(key, part);
        }

        Slot ofCodes(LeafReader segment) {
            return (Slot) of(LiveSegment.of(segment), key.field, Vocabulary.Part.CODES);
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

        @Override
        long bytes() {
            Remainder rest = remainder;
            return super.bytes() + (rest == null ? 0 : rest.terms.ramBytesUsed());
        }
    }

    final UnionCache unions;
    private final HeapCache<Key, Holder<?>> slots;

    Vocabularies(MemoryLedger memory) {
        this.slots = memory.cache("vocabularies", memory.heapBytes() / 16, (_, slot) -> slot.bytes());
        this.unions = new UnionCache(memory);
    }

    /** The segment is open. */
    @SuppressWarnings("unchecked") // The structure is part of the key.
    <T extends Accountable> Holder<T> of(LiveSegment segment, String field, TermStructure<T> structure) {
        Key key = new Key(this, segment.coreKey().getKey(), field, structure);
        Holder<?> known = slots.getIfPresent(key);
        if (known != null) return (Holder<T>) known;
        segment.coreKey().addClosedListener(key);
        return (Holder<T>) slots.get(
                key,
                _ -> structure instanceof Vocabulary.Part part ? new Slot(key, part) : new Holder<>(key, structure));
    }

    private void keepRecipe(LiveSegment segment, String field, TermStructure<?> structure) {
        segment.keepReady(new Recipe(field, structure), merged -> {
            Holder<?> slot = of(merged, field, structure);
            if (slot.held == null && slot.reading.compareAndSet(false, true)) slot.read(merged);
        });
    }
}
