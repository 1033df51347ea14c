package io.sluice.search.lucene;

import io.sluice.search.plan.Technique;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.jspecify.annotations.Nullable;

/**
 * A search for a page of hits in a group of shards, as the {@link Planner} and the strategies see it.
 *
 * @param order by relevance if the request has no sort
 * @param pageEnd where the previous page ended, if there was one
 */
record HitSearch(
        CompiledRequest compiled,
        ShardGroup group,
        Sort order,
        @Nullable PageEnd pageEnd) {
    Conjunction query() {
        return compiled.hitQuery;
    }

    int window() {
        return compiled.request.window();
    }

    boolean isCollapsed() {
        return compiled.collapse != null;
    }

    /** Whether hits come in the documents' own order, as they also do if all score alike. */
    boolean isInDocOrder() {
        return compiled.sort.isEmpty() ? query().scoresAlike() : order.getSort()[0].getType() == SortField.Type.DOC;
    }

    /** Whether the request has a sort, which begins with the best score. */
    boolean isSortedByScoreFirst() {
        return !compiled.sort.isEmpty() && compiled.request.sort().getFirst().isBestScoreFirst();
    }

    boolean allows(Technique technique) {
        return group.shards.getFirst().plan.allows(technique);
    }
}
