package io.sluice.query.clause;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * Any of a long list of terms, which every shard reads as it is. Lucene takes a millisecond to sort and pack 5,000, and each shard
 * would unpack them again. So the superclass has none, and they are packed only if Lucene is to search for them.
 */
public final class TermListQuery extends TermInSetQuery {
    /** Lucene opens the terms of a shorter list one by one. */
    public static final int LEAST_TERMS = 17;

    private final TermList terms;
    private final int[] hashes;
    private final int hash;
    private volatile @Nullable TermInSetQuery packed;

    public TermListQuery(String field, List<BytesRef> inAnyOrder) {
        super(field, List.of());
        this.terms = TermList.ofDistinct(inAnyOrder);
        this.hashes = new int[terms.size()];
        int all = field.hashCode();
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = terms.term(i).hashCode();
            all = 31 * all + hashes[i];
        }
        this.hash = all;
    }

    public TermList terms() {
        return terms;
    }

    /** The hash code of the term at that place. */
    public int hashOf(int place) {
        return hashes[place];
    }

    @Override
    public long getTermsCount() {
        return terms.size();
    }

    @Override
    public BytesRefIterator getBytesRefIterator() {
        return packed().getBytesRefIterator();
    }

    private TermInSetQuery packed() {
        TermInSetQuery known = packed;
        if (known != null) return known;
        List<BytesRef> each = new ArrayList<>(terms.size());
        for (int i = 0; i < terms.size(); i++) each.add(terms.term(i));
        packed = known = new TermInSetQuery(getField(), each);
        return known;
    }

    @Override
    protected TermsEnum getTermsEnum(Terms all, AttributeSource attributes) throws IOException {
        return packed().getTermsEnum(all);
    }

    @Override
    public void visit(QueryVisitor visitor) {
        if (visitor.acceptField(getField())) visitor.consumeTermsMatching(this, getField(), this::automaton);
    }

    private ByteRunAutomaton automaton() {
        try {
            return new ByteRunAutomaton(Automata.makeBinaryStringUnion(getBytesRefIterator()), true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** With Lucene's query, which is no larger than the list. */
    @Override
    public long ramBytesUsed() {
        return 2 * terms.ramBytesUsed() + (long) Integer.BYTES * hashes.length;
    }

    @Override
    public String toString(String defaultField) {
        return packed().toString(defaultField);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TermListQuery that
                && hash == that.hash
                && getField().equals(that.getField())
                && terms.equals(that.terms);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
