package io.sluice.search.lucene;

import io.sluice.search.kept.KeptAnswers;
import io.sluice.search.kept.KeptList;
import io.sluice.search.kept.Question;
import io.sluice.search.match.MatchList;
import io.sluice.search.plan.Technique;
import io.sluice.search.plan.Technique.Cache;
import io.sluice.search.plan.Technique.Facets;
import io.sluice.search.plan.Technique.Hits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One search's use of the {@link KeptAnswers}. It asks one {@link Question} for its facets, and with a post filter another for its hits. */
final class Recall {
    /** One for each shard. */
    private static final class Asked {
        final List<Conjunction> queries;

        @Nullable
        Question question;
        /** Whether its matches are known to be in a {@link KeptList}. */
        boolean listed;

        Asked(List<Conjunction> queries) {
            this.queries = queries;
        }
    }

    private final KeptAnswers answers;
    private final List<ShardScanner> shards;
    private final List<CompiledRequest> requests;
    private final List<Asked> asked = new ArrayList<>(2);

    /** @param requests one for each shard */
    Recall(KeptAnswers answers, List<ShardScanner> shards, List<CompiledRequest> requests) {
        this.answers = answers;
        this.shards = shards;
        this.requests = requests;
    }

    /** Null if there is nothing to ask for or to keep. So it is if the matches are few and known, and the shards then have their lists. */
    @Nullable
    Question about(Function<CompiledRequest, Conjunction> queries) throws IOException {
        if (shards.isEmpty() || !(allows(Cache.LISTINGS) || allows(Cache.PAGES) || allows(Cache.COUNTS))) return null;
        List<Conjunction> own = new ArrayList<>(shards.size());
        for (CompiledRequest request : requests) own.add(queries.apply(request));
        Conjunction.Narrowing narrowing = own.getFirst().narrowing;
        for (Asked earlier : asked) {
            if (earlier.queries.equals(own)) return earlier.listed ? null : earlier.question;
            if (earlier.listed
                    && narrowing != null
                    && earlier.queries.getFirst().equals(narrowing.wider())) return null;
        }
        Asked next = new Asked(own);
        asked.add(next);
        Question question = ask(own);
        next.question = question;
        List<MatchList> lists = question != null && allows(Cache.LISTINGS) ? KeptList.recall(question) : null;
        if (lists == null) return question;
        for (int i = 0; i < lists.size(); i++) shards.get(i).adopt(own.get(i), lists.get(i));
        next.listed = true;
        return null;
    }

    private boolean allows(Technique cache) {
        return shards.getFirst().plan.allows(cache);
    }

    private @Nullable Question ask(List<Conjunction> queries) throws IOException {
        List<Question.Shard> each = new ArrayList<>(shards.size());
        for (int i = 0; i < shards.size(); i++)
            each.add(shards.get(i).asked(queries.get(i), requests.get(i).index.mappingVersion()));
        return Question.of(answers, each);
    }

    /** Keeps the lists that the shards have just made of the question's matches, and returns whether they are few enough for that. */
    boolean keepsList(Question question) {
        for (Asked one : asked) {
            if (one.listed || !question.equals(one.question) || !allows(Cache.LISTINGS)) continue;
            List<MatchList> lists =
                    listsOf(shards, one.queries::get, allows(Hits.MATCH_LIST) ? Hits.MATCH_LIST : Facets.MATCH_LIST);
            if (lists == null || !KeptList.takes(lists)) return false;
            KeptList.keep(question, lists);
            one.listed = true;
            return true;
        }
        return false;
    }

    /** Null unless each shard has listed its query's matches. */
    static @Nullable List<MatchList> listsOf(
            List<ShardScanner> shards, IntFunction<Conjunction> queries, Technique reader) {
        List<MatchList> lists = new ArrayList<>(shards.size());
        for (ShardScanner shard : shards) {
            MatchList list = shard.listFor(reader, queries.apply(lists.size()));
            if (list == null) return null;
            lists.add(list);
        }
        return lists;
    }

    /** Call it when the search has succeeded. */
    void end() {
        for (Asked one : asked) {
            if (one.question != null) one.question.end();
        }
    }
}
