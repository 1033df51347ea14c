/**
 * {@code sluice check-store}: tests a user's bucket for what Sluice assumes, and times it. Start with
 * {@link io.sluice.tool.store.CheckStoreCommand}.
 */
@NullMarked
package io.sluice.tool.store;

import org.jspecify.annotations.NullMarked;
