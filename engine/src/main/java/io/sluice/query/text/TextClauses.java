package io.sluice.query.text;

import io.sluice.query.limit.QueryScope;
import io.sluice.query.pattern.Expansions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * Counts a text's clauses as Lucene does, after it has merged equal ones. A text may repeat a word, and {@code keyword_repeat} and
 * n-grams give a graph the same path many times over.
 */
final class TextClauses {
    private final QueryScope scope;
    private final Set<Query> distinct = new HashSet<>();
    private boolean hasRepeats;

    /** A fuzzy word would vanish on an empty index, though it costs at least what one term does. */
    private static final class Unexpanding extends IndexSearcher implements Expansions {
        private final Map<Query, Query> asSpelled;

        Unexpanding(IndexReader reader, Map<Query, Query> asSpelled) {
            super(reader);
            this.asSpelled = asSpelled;
        }

        @Override
        public Map<Query, Query> expansions() {
            return asSpelled;
        }
    }

    TextClauses(QueryScope scope) {
        this.scope = scope;
    }

    /** Builds one reading of the text, which must {@link #add} its leaves. */
    @Nullable
    Query counting(Supplier<@Nullable Query> reading) {
        distinct.clear();
        hasRepeats = false;
        Query query = reading.get();
        if (hasRepeats && query != null) {
            for (int unmerged = leavesAfterMerging(query) - distinct.size(); unmerged > 0; unmerged--)
                scope.countClause();
        }
        return query;
    }

    /** False if the reading has such a leaf already. */
    boolean add(Query leaf) {
        if (distinct.add(leaf)) {
            if (leaf instanceof FuzzyQuery) scope.countFuzzyWord();
            else scope.countClause();
            return true;
        }
        hasRepeats = true;
        scope.countRepeatedClause();
        return false;
    }

    /** An empty index will do. Terms across fields vanish on it, but Lucene counts only those that a shard has, when it searches. */
    private int leavesAfterMerging(Query query) {
        Map<Query, Query> asSpelled = new HashMap<>();
        for (Query leaf : distinct) {
            if (leaf instanceof FuzzyQuery word) asSpelled.put(word, new TermQuery(word.getTerm()));
        }
        var counter = new QueryVisitor() {
            int leaves;

            @Override
            public void consumeTerms(Query leaf, Term... terms) {
                leaves++;
            }

            @Override
            public void visitLeaf(Query leaf) {
                leaves++;
            }
        };
        try (var empty = new MultiReader()) {
            new Unexpanding(empty, asSpelled).rewrite(query).visit(counter);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return counter.leaves;
    }
}
