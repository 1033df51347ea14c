/**
 * The arithmetic of a {@code hybrid} query. A {@link io.sluice.search.fusion.Normalization} brings each of its queries' scores to a
 * common scale, and a {@link io.sluice.search.fusion.Fusion}, which is what a search pipeline defines, makes one score of them.
 */
@NullMarked
package io.sluice.search.fusion;

import org.jspecify.annotations.NullMarked;
