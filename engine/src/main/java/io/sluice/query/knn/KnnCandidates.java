package io.sluice.query.knn;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** Filters from outside a {@code knn} query, such as an alias's. It must look among what they pass, or they would thin out its hits. */
public final class KnnCandidates {
    private static final ScopedValue<List<Query>> FILTERS = ScopedValue.newInstance();

    private KnnCandidates() {}

    /** Each {@code knn} that is compiled meanwhile looks only in whole documents that match the filter, if there is one. */
    public static <T> T among(@Nullable Query filter, Supplier<T> compiling) {
        if (filter == null) return compiling.get();
        return ScopedValue.where(
                        FILTERS,
                        Stream.concat(filters().stream(), Stream.of(filter)).toList())
                .call(compiling::get);
    }

    static List<Query> filters() {
        return FILTERS.orElse(List.of());
    }
}
