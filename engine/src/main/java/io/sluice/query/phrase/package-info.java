/**
 * The phrases that Lucene lacks: those with an unfinished word, or with several ways through them. Read {@link
 * io.sluice.query.phrase.SpanChainQuery} first.
 */
@NullMarked
package io.sluice.query.phrase;

import org.jspecify.annotations.NullMarked;
