package io.sluice.search.kept;

import io.sluice.binary.Encoder;
import io.sluice.search.match.Condition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/**
 * Names what was asked, at any checkpoint. It is made from what a query means in each shard and not from its text, so it follows
 * synonyms, {@code now} and the spellings of a fuzzy word. It is mostly bytes, since the queries themselves would take ten times the
 * room. Immutable.
 */
public final class Signature {
    private static final int OVERHEAD_BYTES = 64;

    private final byte[] bytes;
    /** The clauses that are left to Lucene. */
    private final List<Query> queries;

    private final int hash;

    private Signature(byte[] bytes, List<Query> queries) {
        this.bytes = bytes;
        this.queries = queries;
        this.hash = 31 * Arrays.hashCode(bytes) + queries.hashCode();
    }

    public long bytes() {
        long all = OVERHEAD_BYTES + (long) bytes.length;
        for (Query query : queries) all += 2 * RamUsageEstimator.sizeOf(query);
        return all;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Signature that
                && hash == that.hash
                && Arrays.equals(bytes, that.bytes)
                && queries.equals(that.queries);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    /** The caller makes sure that no two things which differ are written alike. */
    public static final class Builder {
        private enum Kind {
            TERM,
            PREFIX,
            PHRASE,
            RANGE,
            EVERYTHING,
            OTHER,
            CHILD,
            ANY,
            ALL
        }

        private final Encoder out = new Encoder();
        private final List<Query> queries = new ArrayList<>(0);
        private boolean lasts = true;

        public Builder number(long value) {
            out.number(value);
            return this;
        }

        public Builder text(String value) {
            out.string(value);
            return this;
        }

        public Builder term(Term term) {
            BytesRef text = term.bytes();
            out.string(term.field()).number(text.length).raw(text.bytes, text.offset, text.length);
            return this;
        }

        public Builder query(Query query) {
            switch (query) {
                case PrefixQuery prefix -> kind(Kind.PREFIX).term(prefix.getPrefix());
                case PhraseQuery phrase -> {
                    kind(Kind.PHRASE).number(phrase.getSlop()).number(phrase.getTerms().length);
                    for (int position : phrase.getPositions()) number(position);
                    for (Term term : phrase.getTerms()) term(term);
                }
                default -> kind(Kind.OTHER).queries.add(query);
            }
            return this;
        }

        /** Says that what it names may change though no document does. */
        public Builder fleeting() {
            lasts = false;
            return this;
        }

        /** The segments are those of the condition's shard. */
        public Builder condition(Condition condition, List<LeafReaderContext> segments) {
            return switch (condition) {
                case Condition.HasTerm has -> kind(Kind.TERM).term(has.term().term());
                case Condition.InRange in ->
                    kind(Kind.RANGE)
                            .text(in.range().field())
                            .number(in.range().least())
                            .number(in.range().most());
                case Condition.HasAny any -> query(any.set().query());
                case Condition.Everything _ -> kind(Kind.EVERYTHING);
                case Condition.Other other -> {
                    for (LeafReaderContext segment : segments)
                        lasts &= other.weight().isCacheable(segment);
                    yield query(other.weight().getQuery());
                }
                case Condition.HasChild nested ->
                    kind(Kind.CHILD).text(nested.level()).text(nested.path()).condition(nested.child(), segments);
                case Condition.Any any -> kind(Kind.ANY).conditions(any.members(), segments);
                case Condition.All all ->
                    kind(Kind.ALL).conditions(all.required(), segments).conditions(all.excluded(), segments);
                case Condition.Listed _, Condition.Hinted _ -> fleeting();
            };
        }

        /** Their order means nothing, and Lucene gives a fuzzy word's spellings in another at each checkpoint. So it goes by their hashes. */
        private Builder conditions(List<Condition> members, List<LeafReaderContext> segments) {
            long[] order = new long[members.size()];
            for (int i = 0; i < order.length; i++) order[i] = (long) hashOf(members.get(i)) << Integer.SIZE | i;
            Arrays.sort(order);
            number(order.length);
            for (long each : order) condition(members.get((int) each), segments);
            return this;
        }

        private static int hashOf(Condition condition) {
            return switch (condition) {
                case Condition.HasTerm has -> has.term().term().hashCode();
                case Condition.InRange in -> in.range().hashCode();
                case Condition.Any any -> hashOf(any.members());
                case Condition.All all -> hashOf(all.required()) + 1;
                default -> 0;
            };
        }

        private static int hashOf(List<Condition> members) {
            int sum = 0;
            for (Condition member : members) sum += hashOf(member);
            return BitMixer.mix32(sum);
        }

        private Builder kind(Kind kind) {
            return number(kind.ordinal());
        }

        /** Null if it is {@link #fleeting}. */
        public @Nullable Signature build() {
            return lasts ? new Signature(out.toBytes(), List.copyOf(queries)) : null;
        }
    }
}
