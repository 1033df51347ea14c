package io.sluice.job.byquery;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.indices.IndexExpression;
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
        long seed,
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
     */
    public record Copy(String index, WriteCondition.Kind condition, String routing, SourceFilter fields) {}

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

    static QueryOrder readFrom(Decoder in) {
        return new QueryOrder(
                in.choice(Verb.values()),
                new IndexExpression(in.strings(), in.flag(), in.flag(), in.flag(), in.flag()),
                in.strings(),
                in.string(),
                in.optional(Script::readFrom),
                in.number(),
                in.flag(),
                in.flag(),
                in.count(),
                in.number(),
                in.fixedLong(),
                in.optional(_ -> new Copy(
                        in.string(),
                        in.choice(WriteCondition.Kind.values()),
                        in.string(),
                        new SourceFilter(true, in.strings(), in.strings()))));
    }

    void writeTo(Encoder out) {
        out.number(verb.ordinal()).strings(indices.parts());
        out.flag(indices.ignoreUnavailable()).flag(indices.allowNoIndices());
        out.flag(indices.expandOpen()).flag(indices.expandClosed());
        out.strings(routing).string(query).optional(script, Script::writeTo);
        out.number(maxDocs).flag(proceeds).flag(refresh).number(batchSize);
        out.number(startMillis).fixedLong(seed).optional(copy, (to, _) -> {
            out.string(to.index()).number(to.condition().ordinal()).string(to.routing());
            out.strings(to.fields().includes()).strings(to.fields().excludes());
        });
    }
}
