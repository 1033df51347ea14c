package io.sluice.search.term;

import java.io.IOException;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.Accountable;
import org.jspecify.annotations.Nullable;

/**
 * One way to hold a field's terms of one segment in memory. It is a constant, and part of the key in {@link Vocabularies}.
 * journal/terms-in-memory.md has what each saves.
 */
public interface TermStructure<T extends Accountable> {
    /** It may take a few times more. */
    long guessBytes(Terms terms) throws IOException;

    /** What reading it takes, in terms read. */
    default long work(Terms terms) throws IOException {
        return terms.size();
    }

    /** Null if it takes more than so many bytes. The result must not hold the segment. */
    @Nullable
    T read(Terms terms, long maxBytes) throws IOException;
}
