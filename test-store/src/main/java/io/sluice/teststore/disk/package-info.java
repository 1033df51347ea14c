/**
 * The store's objects on disk. Bodies are <i>data files</i> with random names, so no key ever becomes a path. A synced
 * <i>change log</i> says which files make up which object, and a write takes effect when its change is in that log.
 * Read {@link io.sluice.teststore.disk.ObjectStore} first.
 */
@NullMarked
package io.sluice.teststore.disk;

import org.jspecify.annotations.NullMarked;
