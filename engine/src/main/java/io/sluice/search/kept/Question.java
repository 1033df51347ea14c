package io.sluice.search.kept;

import io.sluice.search.column.Thresholds;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.MatchList;
import io.sluice.search.plan.Technique;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * What one search matches in all the shards of its call, and what earlier searches have {@link Kept} of the answer. Searches share it
 * whatever their pages, orders and facets are.
 *
 * <p>Only large segments are covered, since a part is lost when one of its segments is merged. The small ones are searched each time.
 * One thread uses it.
 */
public final class Question {
    /** A smaller segment is searched as quickly as it is corrected. */
    private static final int LEAST_DOCS = 4_096;
    /** A smaller part of a shard is merged too soon. */
    private static final int MOST_SHARD_PER_SEGMENT = 256;
    /** A search that goes through fewer postings is as quick as a correction. */
    private static final int LEAST_POSTINGS = 2_048;

    // Asking about a changed document costs about as much as counting a match, or as going through so many postings of
    // a short list, or of a long one, which has notes.
    private static final int POSTINGS_A_CHANGE = 2;
    private static final int NOTED_POSTINGS_A_CHANGE = 16;
    /** Starting a search costs about as much as asking about so many. */
    private static final int CHANGES_A_START = 4_096;

    /** One shard, with the version of the mapping that its query was compiled by. */
    public record Shard(Conditions conditions, Query query, Condition condition, long mappingVersion) {
        public List<LeafReaderContext> segments() {
            return conditions.searcher().getLeafContexts();
        }

        boolean isLarge(LeafReaderContext segment) {
            int docs = segment.reader().maxDoc();
            return docs >= segment.parent.reader().maxDoc() / MOST_SHARD_PER_SEGMENT
                    && docs >= Thresholds.size(LEAST_DOCS, 2);
        }
    }

    final List<Shard> shards;
    /** About how many a search goes through, in the large segments. */
    private final long postings;

    private final KeptAnswers answers;
    private final Signature signature;
    private final List<ShardSegment> large;
    private final List<Kept> kept;
    private final List<Kept> made = new ArrayList<>(2);
    private final Map<Coverage, Corrections> corrections = new HashMap<>(2);
    private @Nullable Coverage coverage;

    private Question(
            KeptAnswers answers, List<Shard> shards, Signature signature, List<ShardSegment> large, long postings) {
        this.answers = answers;
        this.shards = shards;
        this.signature = signature;
        this.large = large;
        this.postings = postings;
        this.kept = answers.get(signature);
    }

    /** Null if the search is too cheap to keep anything of, or if more than a document's own values decides whether it matches. */
    public static @Nullable Question of(KeptAnswers answers, List<Shard> shards) throws IOException {
        List<ShardSegment> large = new ArrayList<>();
        long postings = 0;
        for (int i = 0; i < shards.size(); i++) {
            Shard shard = shards.get(i);
            for (LeafReaderContext segment : shard.segments()) {
                if (!shard.isLarge(segment)) continue;
                large.add(new ShardSegment(i, segment));
                postings += MatchList.bound(shard.condition, segment);
            }
        }
        if (postings < Thresholds.size(LEAST_POSTINGS, 1)) return null;
        Signature.Builder name = new Signature.Builder();
        for (Shard shard : shards) {
            // Two shards with one identity only push out each other's answers, since a coverage names its segments.
            name.number(shard.conditions.termStates().identity()).number(shard.mappingVersion);
            name.condition(shard.condition, shard.segments());
        }
        Signature signature = name.build();
        return signature == null ? null : new Question(answers, shards, signature, large, postings);
    }

    public List<Shard> shards() {
        return shards;
    }

    /** The newest first. */
    public List<Kept> kept() {
        return kept;
    }

    /** The segments that a new part is to be about, in the order of its {@link #coverage}. */
    public List<ShardSegment> large() {
        return large;
    }

    public Coverage coverage() {
        if (coverage == null) coverage = new Coverage(large);
        return coverage;
    }

    /**
     * Null if a segment of the part is gone, or searching afresh is less work.
     *
     * @param counted how many matches that would count
     */
    public @Nullable Corrections correctionsOf(Kept part, long counted) throws IOException {
        Corrections known = corrections.get(part.coverage());
        if (known != null) return known;
        long mostChanges =
                counted + Math.min(postings / POSTINGS_A_CHANGE, CHANGES_A_START + postings / NOTED_POSTINGS_A_CHANGE);
        known = Corrections.of(this, part.coverage(), mostChanges + Thresholds.size(0, 1_000));
        if (known != null) corrections.put(part.coverage(), known);
        return known;
    }

    public void onUsed(Technique cache) {
        for (Shard shard : shards) shard.conditions.plan().onUsed(cache);
    }

    /** It reaches the cache when the search {@link #end}s. */
    public void keep(Kept part) {
        made.addFirst(part);
    }

    public void end() {
        if (!made.isEmpty()) answers.put(signature, made, kept);
    }
}
