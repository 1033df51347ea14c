package io.sluice.indices.metadata;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A change to the catalog that notes the indices to which it forbids some writes. It compares the catalogs, so no kind of change
 * can leave one out.
 */
public final class Narrowing implements UnaryOperator<Catalog> {
    private final UnaryOperator<Catalog> change;
    private final Function<Catalog, List<IndexMetadata>> repeated;
    private volatile List<IndexMetadata> indices = List.of();

    /** For a change that is refused if it is sent again, or that forbids nothing. */
    public Narrowing(UnaryOperator<Catalog> change) {
        this(change, _ -> List.of());
    }

    /**
     * A request that was not acknowledged is sent again, and then finds its change in place. {@code repeated} picks, from the catalog
     * before, the indices that the first may have narrowed.
     */
    public Narrowing(UnaryOperator<Catalog> change, Function<Catalog, List<IndexMetadata>> repeated) {
        this.change = change;
        this.repeated = repeated;
    }

    @Override
    public Catalog apply(Catalog before) {
        Catalog after = change.apply(before);
        Map<String, IndexMetadata> found = new LinkedHashMap<>();
        repeated.apply(before).forEach(index -> found.put(index.uuid(), index));
        for (IndexMetadata now : after.indicesNotIn(before)) {
            IndexMetadata was = before.byUuid(now.uuid());
            if (was != null && takesLess(was, now)) found.put(now.uuid(), now);
            now.aliases().forEachEntry((alias, options) -> {
                if (was != null && options.equals(was.aliases().get(alias))) return;
                IndexMetadata displaced = displaced(alias, before, after);
                if (displaced != null) found.put(displaced.uuid(), displaced);
            });
        }
        indices = List.copyOf(found.values());
        return after;
    }

    /** Those of its last run, which is the one that was stored. */
    public List<IndexMetadata> indices() {
        return indices;
    }

    /** An alias that takes no writes counts too, since a deletion by query goes through it. */
    private static boolean takesLess(IndexMetadata was, IndexMetadata now) {
        return (was.writeRefusal() == null && now.writeRefusal() != null)
                || was.aliases()
                        .propertyStream()
                        .anyMatch(
                                alias -> !alias.getValue().equals(now.aliases().get(alias.getKey())));
    }

    /** The index that took an alias's writes, if it is left and no longer does. */
    private static @Nullable IndexMetadata displaced(String alias, Catalog before, Catalog after) {
        IndexMetadata written = before.writeIndexOf(alias);
        IndexMetadata left = written == null ? null : after.byUuid(written.uuid());
        return left == null || left.equals(after.writeIndexOf(alias)) ? null : left;
    }
}
