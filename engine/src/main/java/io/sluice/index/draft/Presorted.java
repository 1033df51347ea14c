package io.sluice.index.draft;

/**
 * Marks the reader of one part of a draft. Lucene adds a draft by merging it alone, but its documents are in order, none is deleted,
 * and it finds fields by name. So it can be written as it is.
 */
public interface Presorted {
    /** Whether a merge's readers of a part are just one of these. */
    static boolean isAlone(Object[] readers) {
        return readers.length == 1 && readers[0] instanceof Presorted;
    }
}
