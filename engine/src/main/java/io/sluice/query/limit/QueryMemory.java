package io.sluice.query.limit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.UnicodeUtil;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * Claims the queries of one request. Its body pays for compiling it once, but it is compiled again for each index, and a model's
 * features may each take the same parameter. Long lists of values are most of that, so equal ones are shared. Thread-safe.
 */
public final class QueryMemory {
    /** A list with fewer values counts with the rest of its query. */
    public static final int LEAST_SHARED_VALUES = 17;

    /** So few small queries are not worth weighing. */
    private static final int FREE_QUERIES = 8;

    private static final int FREE_CLAUSES = 64;
    private static final int FREE_CHARACTERS = 1_024;

    /** With its share of the queries around it. */
    private static final int BYTES_FOR_A_CLAUSE = 256;

    /** Among points, and in a hash table for doc values. */
    private static final int BYTES_FOR_A_NUMBER = 48;

    private final AtomicInteger queries = new AtomicInteger();
    private final int paidLists;

    /** Null until there is a list. */
    private @Nullable Lists lists;

    private record Lists(Map<Query, Query> distinct, Map<JsonNode, Map<Object, Query>> bySource) {}

    public QueryMemory() {
        this(0);
    }

    private QueryMemory(int paidLists) {
        this.paidLists = paidLists;
    }

    /**
     * For a search, whose body has paid for one list. Equal searches wait for one run, and may fill the budget with their bodies. If
     * that run then needed more, its refusal would be theirs too.
     */
    public static QueryMemory ofSearch() {
        return new QueryMemory(1);
    }

    /**
     * The query for a long list of values, or an equal one that the request has already.
     *
     * @param reading if that is equal for the same node, the query would be too. Null if it must be built to tell
     */
    public synchronized Query ofList(JsonNode values, @Nullable Object reading, Supplier<Query> builder) {
        if (lists == null) lists = new Lists(new HashMap<>(), new IdentityHashMap<>(2));
        Query known = reading == null
                ? null
                : lists.bySource.getOrDefault(values, Map.of()).get(reading);
        if (known != null) return known;
        Query built = builder.get();
        known = lists.distinct.putIfAbsent(built, built);
        RequestWork.claim(known == null && lists.distinct.size() > paidLists ? bytesOfList(built, values.size()) : 0);
        if (known != null) return known;
        if (reading != null)
            lists.bySource.computeIfAbsent(values, _ -> new HashMap<>(2)).put(reading, built);
        return built;
    }

    private static long bytesOfList(Query list, int values) {
        return switch (list) {
            case TermInSetQuery terms -> terms.ramBytesUsed();
            case ConstantScoreQuery any when any.getQuery() instanceof BooleanQuery -> bytesOf(list);
            default -> (long) BYTES_FOR_A_NUMBER * values;
        };
    }

    /** For values that a clause looks for as they are, which may be as long as the body wherever the clause stands. */
    public static void onValues(List<String> values) {
        long characters = 0;
        for (String value : values) characters += value.length();
        if (characters > FREE_CHARACTERS) RequestWork.claim(UnicodeUtil.MAX_UTF8_BYTES_PER_CHAR * characters);
    }

    /** Claims all of it but its long lists, and what has claimed for itself. */
    public void onCompiled(Query query, int clauses) {
        if (queries.incrementAndGet() <= FREE_QUERIES && clauses <= FREE_CLAUSES) return;
        // Functions and models show no visitor their clauses.
        RequestWork.claim(Math.max(bytesOf(query), (long) BYTES_FOR_A_CLAUSE * clauses));
    }

    private static long bytesOf(Query query) {
        long[] bytes = {0};
        query.visit(new QueryVisitor() {
            @Override
            public void consumeTerms(Query leaf, Term... terms) {
                for (Term term : terms) bytes[0] += BYTES_FOR_A_CLAUSE + term.bytes().length;
            }

            @Override
            public void consumeTermsMatching(Query leaf, String field, Supplier<ByteRunAutomaton> automaton) {
                bytes[0] += BYTES_FOR_A_CLAUSE;
            }

            @Override
            public void visitLeaf(Query leaf) {
                bytes[0] += BYTES_FOR_A_CLAUSE;
            }

            @Override
            public QueryVisitor getSubVisitor(Occur occur, Query parent) {
                return this;
            }
        });
        return bytes[0];
    }
}
