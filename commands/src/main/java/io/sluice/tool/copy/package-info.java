/** Copies a snapshot to another bucket. Read {@link io.sluice.tool.copy.SnapshotCopy} first. */
@NullMarked
package io.sluice.tool.copy;

import org.jspecify.annotations.NullMarked;
