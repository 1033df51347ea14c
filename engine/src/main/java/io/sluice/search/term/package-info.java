/**
 * Finds terms in the segments of a shard: a term that is searched again is found once for as long as a segment lives, and its
 * postings are then read from memory. journal/one-pass-search.md has the measurements. Read
 * {@link io.sluice.search.term.Lexicon} first.
 */
@NullMarked
package io.sluice.search.term;

import org.jspecify.annotations.NullMarked;
