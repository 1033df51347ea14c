package io.sluice.query.limit;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.Schema;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedIndexName;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/** What all the parts of one query share: the schema, the clock, and the count of clauses so far. */
public final class QueryScope {
    private static final int MAX_TEXT_LENGTH = 32_000;

    /** Room for all the {@code FurtherReading}s of a query that has as many clauses as it may. */
    private static final int MAX_FURTHER_CLAUSES = 4_096;

    /** Each is built, and across fields looked up, before it is merged with its equal. */
    private static final int MAX_REPEATED_CLAUSES = 16_384;

    /** Finding the terms near a word is costly even if there are none. */
    private static final int MAX_WITH_FUZZY_WORDS = 4_096;

    private static final int BYTES_FOR_A_REPEATED_CLAUSE = 1 << 10;

    private final Schema schema;
    private final List<String> indexNames;
    private final long nowMillis;
    private final AnalysisMeter meter = AnalysisMeter.forTexts(RequestWork::claim);
    private @Nullable MappedIndexName indexField;
    private Supplier<String> level = () -> "";
    private boolean usedNow;
    private int clauses;
    private int fuzzyWords;
    private int furtherClauses;
    private int repeatedClauses;
    private int unclaimedFurtherLists;
    private boolean inFurtherReading;
    private long automatonBytes;
    private final PhraseMemory phrases = new PhraseMemory();

    private final IdentityHashMap<Query, Supplier<List<String>>> declaredFields = new IdentityHashMap<>(0);
    private final QueryMemory memory;
    private final boolean compact;
    private boolean spelledOut;

    /** @param compact see {@link #maySpellOut} */
    public QueryScope(Schema schema, List<String> indexNames, long nowMillis, boolean compact, QueryMemory memory) {
        this.memory = memory;
        this.compact = compact;
        this.schema = schema;
        this.indexNames = indexNames;
        this.nowMillis = nowMillis;
    }

    public static JsonOptions options(JsonNode body, String type) {
        return JsonOptions.ofSearch(body, "[" + type + "] query", SluiceException::parsing);
    }

    /** For a query that is well formed but does not fit the index. */
    public static SluiceException failure(String reason) {
        return new SluiceException(400, "query_shard_exception", "failed to create query: " + reason);
    }

    /** Text that will be analyzed, and so held token by token in memory. */
    public static String text(JsonOptions options) {
        String text = options.requireText("query");
        if (text.length() > MAX_TEXT_LENGTH)
            throw options.error("has a text of more than " + MAX_TEXT_LENGTH + " characters");
        return text;
    }

    public Schema schema() {
        return schema;
    }

    /** Aliases move, so the query then counts as one that reads the clock. */
    private MappedField indexField() {
        usedNow = true;
        if (indexField == null) indexField = new MappedIndexName(schema.rules(), indexNames);
        return indexField;
    }

    /** For all the texts that the query analyzes. */
    public AnalysisMeter meter() {
        return meter;
    }

    public long now() {
        usedNow = true;
        return nowMillis;
    }

    public boolean usedNow() {
        return usedNow;
    }

    /** The supplier gives the path of the nested objects that the clause being compiled is about, or an empty one */
    public void trackLevel(Supplier<String> current) {
        level = current;
    }

    /** Null if the field is unmapped, and so matches nothing. */
    @Nullable
    public MappedField field(String name) {
        Schema.refuseInNested(name, level.get());
        MappedField field = schema.field(name);
        if (field == null && name.equals(MappedIndexName.NAME) && !indexNames.isEmpty()) return indexField();
        if (field == null && Schema.isReserved(name)) throw failure("queries on [" + name + "] are not supported");
        return field;
    }

    /** For a leaf that does not tell a visitor which fields of the mapping it is about. */
    public Query declaring(Query leaf, Supplier<List<String>> fields) {
        declaredFields.put(leaf, fields);
        return leaf;
    }

    public List<String> fieldsDeclaredBy(Query leaf) {
        return declaredFields.getOrDefault(leaf, List::of).get();
    }

    public Analyzer analyzer(String name) {
        return schema.rules().analyzers().requireAnalyzer(name, QueryScope::failure);
    }

    /** Called before each leaf is built, so that an oversized query is refused before it takes time or memory. */
    public void countClause() {
        if (inFurtherReading) furtherClauses++;
        else clauses++;
        requireFewClauses();
    }

    /** It becomes a clause for each term that is near it, and perhaps none. Lucene counts those once a shard has found them. */
    public void countFuzzyWord() {
        if (inFurtherReading) furtherClauses++;
        else fuzzyWords++;
        requireFewClauses();
    }

    private void requireFewClauses() {
        int most = IndexSearcher.getMaxClauseCount();
        if (clauses > most
                || clauses + fuzzyWords > (spelledOut ? most : MAX_WITH_FUZZY_WORDS)
                || furtherClauses > (spelledOut ? most : MAX_FURTHER_CLAUSES)) throw new IndexSearcher.TooManyClauses();
        claimFurtherLists();
    }

    /** For a leaf that equals an earlier one. It is {@linkplain #countClause a clause} as well if Lucene cannot merge the two. */
    public void countRepeatedClause() {
        if (++repeatedClauses > MAX_REPEATED_CLAUSES) throw new IndexSearcher.TooManyClauses();
        if (clauses + repeatedClauses > IndexSearcher.getMaxClauseCount())
            RequestWork.claim(BYTES_FOR_A_REPEATED_CLAUSE);
    }

    /** Builds the query of a {@code FurtherReading}, whose clauses are counted apart. */
    public <T extends @Nullable Query> T further(Supplier<T> reading) {
        if (inFurtherReading) return reading.get();
        int before = lists();
        inFurtherReading = true;
        try {
            return reading.get();
        } finally {
            inFurtherReading = false;
            unclaimedFurtherLists += lists() - before;
            claimFurtherLists();
        }
    }

    /** They are free only while the limit on clauses would have had room for them. */
    private void claimFurtherLists() {
        if (clauses + fuzzyWords + furtherClauses <= IndexSearcher.getMaxClauseCount()) return;
        phrases.onFurtherTerms(unclaimedFurtherLists);
        unclaimedFurtherLists = 0;
    }

    /**
     * Asked by a sloppy phrase that would take a clause for each combination of its synonyms, and so score as in OpenSearch. A query
     * that has too many clauses then is compiled again, compactly.
     */
    public boolean maySpellOut() {
        spelledOut = !compact;
        return spelledOut;
    }

    public boolean hasSpelledOut() {
        return spelledOut;
    }

    /** About how many lists of documents the query reads at once, apart from those of long phrases. */
    public int lists() {
        return clauses + fuzzyWords + furtherClauses + phrases.freeTerms();
    }

    /** That of the whole request. */
    public QueryMemory memory() {
        return memory;
    }

    public PhraseMemory phrases() {
        return phrases;
    }

    /** Each pattern is limited, and so must be their sum: the time to build an automaton follows its size. */
    public Query charged(Query leaf) {
        if (leaf instanceof AutomatonQuery pattern) charge(pattern);
        // A keyword's pattern may be matched against two fields.
        else if (leaf instanceof ConstantScoreQuery constant && constant.getQuery() instanceof BooleanQuery both) {
            both.visit(new QueryVisitor() {
                @Override
                public void consumeTermsMatching(Query part, String field, Supplier<ByteRunAutomaton> automaton) {
                    if (part instanceof AutomatonQuery pattern) charge(pattern);
                }
            });
        }
        return leaf;
    }

    private void charge(AutomatonQuery pattern) {
        automatonBytes += pattern.ramBytesUsed();
        RequestWork.claim(pattern.ramBytesUsed());
        if (automatonBytes > Automatons.MAX_BYTES)
            throw failure("its patterns are too complex together. Use fewer, or name fewer fields");
    }
}
