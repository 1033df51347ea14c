/** The names of shards and checkpoints, and the tokens that clients carry. */
@NullMarked
package io.sluice.id;

import org.jspecify.annotations.NullMarked;
