/** A hit, and the best hits of some shards, as nodes find, send and merge them. */
@NullMarked
package io.sluice.search.hit;

import org.jspecify.annotations.NullMarked;
