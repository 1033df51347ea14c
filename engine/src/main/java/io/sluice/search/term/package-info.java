/**
 * Finds terms in the segments of a shard: a term that is searched again is found once for as long as a segment lives, and its
 * postings are then read from memory, with {@link io.sluice.search.term.PostingNotes notes} beside them.
 * journal/one-pass-search.md and journal/beside-postings.md have the measurements. Read
 * {@link io.sluice.search.term.ShardTermStates} first.
 */
@NullMarked
package io.sluice.search.term;

import org.jspecify.annotations.NullMarked;
