/**
 * A shard's files on the local disk: how they arrive, how they are checked and when they go. A file is <i>whole</i> once
 * its checksum is known to be right, and only whole files are read. Read {@link io.sluice.index.folder.ShardFolder} first.
 */
@NullMarked
package io.sluice.index.folder;

import org.jspecify.annotations.NullMarked;
