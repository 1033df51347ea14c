/**
 * Learned ranking. A {@link io.sluice.query.ltr.FeatureSet} turns a search's parameters into queries, whose scores are a document's
 * <i>features</i>, and a {@link io.sluice.query.ltr.RankingModel} makes one score of them. A feature whose query does not match is
 * missing, which is NaN. Start with {@link io.sluice.query.ltr.Ranker}. journal/learned-ranking.md has the reasons.
 */
@NullMarked
package io.sluice.query.ltr;

import org.jspecify.annotations.NullMarked;
