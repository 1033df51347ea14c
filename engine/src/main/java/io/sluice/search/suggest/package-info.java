/**
 * "Did you mean": each shard proposes other spellings from its own terms, and the gatherer merges them. Nothing is kept between
 * searches. Start with {@link io.sluice.search.suggest.Suggesters}.
 */
@NullMarked
package io.sluice.search.suggest;

import org.jspecify.annotations.NullMarked;
