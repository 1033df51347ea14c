/**
 * Scores that functions compute. Read {@link io.sluice.query.score.FunctionScoreQuery} first.
 */
@NullMarked
package io.sluice.query.score;

import org.jspecify.annotations.NullMarked;
