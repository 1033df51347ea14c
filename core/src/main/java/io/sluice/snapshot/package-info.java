/**
 * Snapshots of indices, as users know them. (A {@link io.sluice.shard.CommitPoint} is another thing: one shard's state.) Index
 * files are immutable and already in the bucket, so a snapshot only <em>pins</em> them, and a restored index <em>borrows</em> them.
 * Read {@link io.sluice.snapshot.Pins} first: it says why no delete, however late, takes what they use. model/snapshots.pml
 * checks the same rules.
 */
@NullMarked
package io.sluice.snapshot;

import org.jspecify.annotations.NullMarked;
