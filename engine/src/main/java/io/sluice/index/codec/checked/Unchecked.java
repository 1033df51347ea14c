package io.sluice.index.codec.checked;

import org.apache.lucene.store.IOContext;

/** Opens a segment's part as it lies in the file, for a reader that only wants it in the page cache and uses none of its bytes. */
public enum Unchecked implements IOContext.FileOpenHint {
    HINT
}
