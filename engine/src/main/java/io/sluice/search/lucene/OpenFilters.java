package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.query.CompiledQuery;
import io.sluice.query.phrase.PhrasePrefixQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanMultiTermQueryWrapper;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/**
 * Gives one shard's aggregations their filters, and claims what those take for certain. What depends on the segment is left to
 * {@link io.sluice.query.limit.OpenClauses}. Thread-safe.
 */
final class OpenFilters {
    /** Lucene's buffers for one term. */
    private static final int BYTES_FOR_A_LIST = 3 << 10;

    /** For a term that an unfinished phrase stands for, beside its text. It was measured. */
    private static final int BYTES_FOR_AN_ENDING = 144;

    private static final int LARGE_BYTES = 4 << 20;

    private final CompiledRequest plan;
    private final ShardScanner shard;
    private final Runnable onLarge;
    private final GrowingHold memory;
    private final Set<JsonNode> counted = Collections.newSetFromMap(new IdentityHashMap<>(2));
    private final Map<Query, Integer> bytesByClause = new HashMap<>(2);

    /** @param onLarge is run once they take megabytes */
    OpenFilters(CompiledRequest plan, ShardScanner shard, Runnable onLarge) {
        this.onLarge = onLarge;
        this.plan = plan;
        this.shard = shard;
        this.memory = new GrowingHold(shard.cancellation);
    }

    synchronized CompiledQuery compile(JsonNode json) {
        CompiledQuery filter = plan.filter(json);
        if (counted.add(json)) {
            memory.add((long) BYTES_FOR_A_LIST * filter.lists());
            for (Query clause : expandingClauses(filter.query())) memory.add(furtherBytes(clause));
            if (memory.bytes() > LARGE_BYTES) onLarge.run();
        }
        return filter;
    }

    /** Those that find their terms once for the shard. A pattern finds them in each segment. */
    private static List<Query> expandingClauses(Query filter) {
        List<Query> clauses = new ArrayList<>();
        filter.visit(new QueryVisitor() {
            @Override
            public void consumeTermsMatching(Query clause, String field, Supplier<ByteRunAutomaton> terms) {
                if (clause instanceof FuzzyQuery) clauses.add(clause);
            }

            @Override
            public void visitLeaf(Query clause) {
                if (clause instanceof PhrasePrefixQuery) clauses.add(clause);
            }

            @Override
            public QueryVisitor getSubVisitor(BooleanClause.Occur occur, Query parent) {
                if (!(parent instanceof SpanMultiTermQueryWrapper)) return this;
                clauses.add(parent);
                return EMPTY_VISITOR;
            }
        });
        return clauses;
    }

    /** The clause itself was counted as one list. */
    private int furtherBytes(Query clause) {
        return bytesByClause.computeIfAbsent(
                clause,
                _ -> termsOnceExpanded(clause).stream()
                        .mapToInt(term -> clause instanceof FuzzyQuery
                                ? BYTES_FOR_A_LIST
                                : BYTES_FOR_AN_ENDING + term.bytes().length)
                        .sum());
    }

    /** The shard remembers a fuzzy word's expansion. */
    private Set<Term> termsOnceExpanded(Query clause) {
        Set<Term> terms = new HashSet<>();
        try {
            shard.rewrite(clause).visit(QueryVisitor.termCollector(terms));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return terms;
    }
}
