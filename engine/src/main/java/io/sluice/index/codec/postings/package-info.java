/**
 * Terms and postings: Lucene's format for large segments, a lean one for small ones, and a merge for both. Read {@link
 * io.sluice.index.codec.postings.SizedPostingsFormat} first.
 */
@NullMarked
package io.sluice.index.codec.postings;

import org.jspecify.annotations.NullMarked;
