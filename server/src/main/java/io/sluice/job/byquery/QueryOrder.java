package io.sluice.job.byquery;

import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.IndexResolver;
import io.sluice.schema.Fixed64;
import io.sluice.schema.Tag;
import io.sluice.script.Script;
import io.sluice.source.SourceFilter;
import io.sluice.write.WriteCondition;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * What a request asks for, as it is kept in the bucket.
 *
 * @param query JSON
 * @param proceeds whether it goes on after a conflict
 * @param batchSize how many documents a throttled job takes at once
 * @param startMillis the {@code now} of its query and its script
 * @param copy only for a reindex
 */
public record QueryOrder(
        Verb verb,
        IndexExpression indices,
        List<String> routing,
        String query,
        @Nullable Script script,
        long maxDocs,
        boolean proceeds,
        boolean refresh,
        int batchSize,
        long startMillis,
        @Fixed64 long seed,
        @Nullable Copy copy) {
    private static final int MAX_DESCRIPTION_CHARS = 1_000;

    public enum Verb {
        UPDATE("update_by_query", "indices:data/write/update/byquery"),
        DELETE("delete_by_query", "indices:data/write/delete/byquery"),
        REINDEX("reindex", "indices:data/write/reindex");

        public final String label;
        final String action;

        Verb(String label, String action) {
            this.label = label;
            this.action = action;
        }
    }

    /**
     * Where and how documents are copied.
     *
     * @param routing {@code keep}, {@code discard}, or {@code =} and a key
     * @param requiresAlias whether every name that it writes to, those that its script gives too, must be an alias
     * @param writable the names that its sender may write to, or null for all
     */
    public record Copy(
            String index,
            WriteCondition.Kind condition,
            String routing,
            List<String> includes,
            List<String> excludes,
            @Tag(1) boolean requiresAlias,
            @Tag(value = 2, critical = true) @Nullable Scope writable) {
        SourceFilter fields() {
            return new SourceFilter(true, includes, excludes);
        }

        /** Throws a 403 or 404 if it may not write to that name. */
        public void requireAllowed(String name, Catalog catalog) {
            IndexResolver.requireWithin(catalog, name, Scope.orAll(writable));
            if (requiresAlias && catalog.byAlias(name).isEmpty())
                throw new SluiceException(
                        404,
                        SluiceException.INDEX_NOT_FOUND,
                        "[require_alias] request flag is [true] and [" + name + "] is not an alias");
        }
    }

    String description() {
        String text = verb == Verb.REINDEX
                ? "reindex from " + indices.parts() + " to ["
                        + Objects.requireNonNull(copy).index() + "]"
                : verb.label.replace('_', '-') + " " + indices.parts();
        return text.substring(0, Math.min(text.length(), MAX_DESCRIPTION_CHARS));
    }

    /** How many matches it can need. As in OpenSearch, conflicts and no-ops do not count toward {@code max_docs}. */
    long mostMatches() {
        return proceeds || script != null ? Long.MAX_VALUE : maxDocs;
    }

    /** The position below which every match is needed, once so many have been left unwritten. */
    long neededBelow(long unwritten) {
        return maxDocs + Math.min(unwritten, Long.MAX_VALUE - maxDocs);
    }

    long seedAt(long position) {
        return new SplittableRandom(seed + position).nextLong();
    }
}
