package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.codec.postings.SizedPostingsFormat;
import io.sluice.index.reader.LiveSegment;
import io.sluice.query.CompiledQuery;
import io.sluice.query.PhrasePrefixQuery;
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
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.queries.spans.SpanMultiTermQueryWrapper;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/** Gives one shard's aggregations their filters, and claims what those take while they are all open on a segment. Thread-safe. */
final class OpenFilters {
    /** Lucene's buffers for one term. */
    private static final int BYTES_FOR_A_LIST = 3 << 10;

    /** A pattern's terms each have a scorer too. Both were measured. */
    private static final int BYTES_FOR_A_PATTERNS_LIST = 6 << 10;

    private static final int BYTES_FOR_A_PATTERNS_LEAN_LIST = 3 << 9;

    /** If a pattern has more terms, Lucene gathers their documents in one set, but for this many of its common terms. */
    private static final int MOST_LISTS_OF_A_PATTERN = 16;

    private static final int MOST_DOCS_OF_A_RARE_TERM = 512;

    /** So many are claimed at their worst, which spares a usual search a second look at their terms. */
    private static final int PATTERNS_NOT_LOOKED_AT = 8;

    private static final int LARGE_BYTES = 4 << 20;

    private final Plan plan;
    private final ShardScanner shard;
    private final Runnable onLarge;
    private final GrowingHold memory;
    private final Set<JsonNode> counted = Collections.newSetFromMap(new IdentityHashMap<>(2));
    private final Map<Query, Integer> bytesByClause = new HashMap<>(2);
    private int patterns;

    /** @param onLarge is run once they take megabytes */
    OpenFilters(Plan plan, ShardScanner shard, Runnable onLarge) {
        this.onLarge = onLarge;
        this.plan = plan;
        this.shard = shard;
        this.memory = new GrowingHold(shard.pulse);
    }

    synchronized CompiledQuery compile(JsonNode json) {
        CompiledQuery filter = plan.filter(json);
        if (counted.add(json)) {
            memory.add((long) BYTES_FOR_A_LIST * filter.lists());
            for (Query clause : clausesOfSeveralTerms(filter.query())) memory.add(furtherBytes(clause));
            if (memory.bytes() > LARGE_BYTES) onLarge.run();
        }
        return filter;
    }

    private static List<Query> clausesOfSeveralTerms(Query filter) {
        List<Query> clauses = new ArrayList<>();
        filter.visit(new QueryVisitor() {
            @Override
            public void consumeTermsMatching(Query clause, String field, Supplier<ByteRunAutomaton> terms) {
                clauses.add(clause);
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
        if (isPattern(clause) && ++patterns <= PATTERNS_NOT_LOOKED_AT)
            return (1 + MOST_LISTS_OF_A_PATTERN) * BYTES_FOR_A_PATTERNS_LIST;
        return bytesByClause.computeIfAbsent(clause, _ -> {
            try {
                return isPattern(clause)
                        ? bytesOfPattern((MultiTermQuery) clause)
                        : BYTES_FOR_A_LIST * termsOnceExpanded(clause);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** A pattern finds its terms in each segment. Any other clause is expanded once for the shard. */
    private static boolean isPattern(Query clause) {
        return clause instanceof MultiTermQuery && !(clause instanceof FuzzyQuery);
    }

    /** The shard remembers a fuzzy word's expansion. */
    private int termsOnceExpanded(Query clause) throws IOException {
        Set<Term> terms = new HashSet<>();
        shard.rewrite(clause).visit(QueryVisitor.termCollector(terms));
        return terms.size();
    }

    /** Its reader of terms counts as one more list. */
    private int bytesOfPattern(MultiTermQuery pattern) throws IOException {
        int most = 0;
        for (LeafReaderContext segment : shard.getLeafContexts()) {
            Terms terms = segment.reader().terms(pattern.getField());
            if (terms == null) continue;
            boolean lean = SizedPostingsFormat.isLean(
                    LiveSegment.of(segment.reader()).core().getSegmentInfo().info);
            int each = lean ? BYTES_FOR_A_PATTERNS_LEAN_LIST : BYTES_FOR_A_PATTERNS_LIST;
            most = Math.max(most, each * (1 + listsOf(pattern.getTermsEnum(terms))));
        }
        return most;
    }

    private int listsOf(TermsEnum matches) throws IOException {
        shard.pulse.beat();
        long terms = 0;
        int common = 0;
        while (common < MOST_LISTS_OF_A_PATTERN && matches.next() != null) {
            terms++;
            if (matches.docFreq() > MOST_DOCS_OF_A_RARE_TERM) common++;
        }
        return terms <= MOST_LISTS_OF_A_PATTERN ? (int) terms : common;
    }
}
