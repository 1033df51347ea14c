package io.sluice.query.text;

import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.SpelledForms;
import io.sluice.mapping.analysis.Trait;
import io.sluice.mapping.analysis.Untangled;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedTerms;
import io.sluice.mapping.field.MappedText;
import io.sluice.query.clause.CombinedWordQuery;
import io.sluice.query.clause.CrossFieldsQuery;
import io.sluice.query.clause.FurtherReading;
import io.sluice.query.clause.Queries;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.limit.QueryTokens;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.pattern.Fuzziness;
import io.sluice.query.pattern.Patterns;
import io.sluice.query.phrase.PhrasePrefixQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.QueryBuilder;
import org.apache.lucene.util.graph.GraphTokenStreamFiniteStrings;
import org.jspecify.annotations.Nullable;

/**
 * Lucene's walk over analyzed text, with each term looked up as its field's type demands. That usual reading finds what OpenSearch does.
 * Where it can miss, a {@link WordGraph}, an {@link IndexedText} and an {@link UntangledPhrase} are searched beside it. Used once.
 */
final class FieldQueryBuilder extends QueryBuilder {
    /** In hundreds of fields it takes long enough to outlast a search. */
    private static final int LONG_TEXT = 1_000;

    /** Of a cut graph, for which a sloppy phrase runs one by one. */
    private static final int MOST_READINGS = 64;

    private final TextMatcher matcher;
    private final MappedField field;
    private final Map<MappedField, Float> group;
    private final float tieBreaker;
    private final Map<Query, String> termsByQuery = new HashMap<>();
    private final TextClauses clauses;
    private int phraseExpansions;
    private boolean sawGraph;

    /** Whether filters may have left Lucene a graph whose paths are not the text's. */
    private boolean spoiled;

    private boolean spellingOut;
    private boolean starred;
    private boolean combined;

    /** Null for a phrase, which is confirmed as a whole, and for a text whose last word is unfinished. */
    private @Nullable String matched;

    private Map<MappedText, SynonymPhrases> synonymPhrases = Map.of();

    /** The group is the field alone, or the fields in which each term is looked up as if they were one. */
    FieldQueryBuilder(
            TextMatcher matcher,
            MappedField field,
            Analyzer analyzer,
            Map<MappedField, Float> group,
            float tieBreaker) {
        super(analyzer);
        this.matcher = matcher;
        this.field = field;
        this.group = group;
        this.tieBreaker = tieBreaker;
        this.clauses = new TextClauses(matcher.scope());
        setEnableGraphQueries(!Trait.SHINGLED.isOf(analyzer));
        boolean phrases = matcher.synonymPhrases();
        for (MappedField member : group.keySet()) phrases &= hasPositions(member);
        setAutoGenerateMultiTermSynonymsPhraseQuery(phrases);
    }

    /** Null if the text has no terms. */
    @Nullable
    Query build(MatchType type, String text, int slop) {
        if (type == MatchType.PHRASE_PREFIX && !(field instanceof MappedText)) {
            throw new IllegalArgumentException("Can only use phrase prefix queries on text fields, not on " + field);
        }
        if (!type.isPhrase() && type != MatchType.BOOL_PREFIX) matched = text;
        phraseExpansions = type == MatchType.PHRASE_PREFIX ? matcher.maxExpansions() : 0;
        Query query = type.isPhrase()
                ? createPhraseQuery(field.name(), text, slop)
                : createBooleanQuery(field.name(), text, matcher.operator());
        if (query == null) return null;
        if (type == MatchType.PHRASE_PREFIX
                && !spoiled
                && field instanceof MappedText words
                && query instanceof PhraseQuery phrase) {
            Query indexed = words.asUnfinished(phrase);
            if (indexed != null) return indexed;
        }
        if (type == MatchType.PHRASE_PREFIX) query = PhrasePrefixQuery.from(query, matcher.maxExpansions());
        if (type.isPhrase()) return withUntangled(query, text, slop);
        // Among synonyms of several words, OpenSearch does not ask whether the last word is finished.
        return type == MatchType.BOOL_PREFIX && field instanceof MappedTerms && (sawGraph || endsInAToken(text))
                ? withLastWord(query, this::asPrefix)
                : query;
    }

    /** For {@code combined_fields}. Null if the text has no terms. */
    @Nullable
    Query buildCombined(String text) {
        combined = true;
        setAutoGenerateMultiTermSynonymsPhraseQuery(false);
        return createBooleanQuery(field.name(), text, matcher.operator());
    }

    private Query withUntangled(Query phrase, String text, int slop) {
        if (!(field instanceof MappedText words) || !hasPositions(field)) return phrase;
        QueryScope scope = matcher.scope();
        var untangled = new UntangledPhrase(scope, words, analyzer, slop, phraseExpansions);
        return scope.meter()
                .run(() -> scope.further(() -> {
                    Query right = untangled.confirmed(phrase, text, spoiled);
                    Query missed = untangled.beyond(phrase, text);
                    return missed == null ? right : Queries.best(List.of(right, new FurtherReading(missed)), 0);
                }));
    }

    /** For the text before a {@code *}. Its last word is a prefix, and so is each synonym of that. Null if it has no terms. */
    @Nullable
    Query buildWildcard(String text) {
        starred = true;
        return createBooleanQuery(field.name(), text, matcher.operator());
    }

    @Override
    protected @Nullable Query createFieldQuery(
            Analyzer analyzer, BooleanClause.Occur operator, String name, String text, boolean quoted, int slop) {
        AnalysisMeter meter = matcher.scope().meter();
        if (text.length() > LONG_TEXT) RequestWork.checkIn();
        meter.addText(analyzer, text.length());
        return meter.run(() -> readings(text, operator, quoted, slop));
    }

    private @Nullable Query readings(String text, BooleanClause.Occur operator, boolean quoted, int slop) {
        WordGraph graph = WordGraph.ifMisread(analyzer, field.name(), text, matcher.scope(), quoted && slop == 0);
        spoiled = graph != null || Trait.TANGLES_PATHS.isOf(analyzer);
        if (starred) return starredReadings(text, graph, operator);
        // OpenSearch refuses such an analyzer, so nothing calls for what Lucene makes of it.
        boolean onlyMended = graph != null && graph.isMended() && Trait.SPLITS_BEFORE_SYNONYMS.isOf(analyzer);
        Query usual = clauses.counting(() -> onlyMended
                ? mended(text, graph, operator, quoted, slop)
                : super.createFieldQuery(analyzer, operator, field.name(), text, quoted, slop));
        List<Query> others = new ArrayList<>(spelledOut(text, operator, quoted, slop));
        boolean joined = !others.isEmpty();
        Query mended = onlyMended
                ? null
                : matcher.scope().further(() -> clauses.counting(() -> mended(text, graph, operator, quoted, slop)));
        if (mended != null) others.add(mended);
        if (usual == null && others.isEmpty()) return null;
        if (usual == null) usual = others.removeFirst();
        PhraseQuery own = ifMissed(text, graph, quoted, slop);
        if (quoted) return anyPhrase(usual, others, own);
        return graph == null && !joined
                ? withUntangled(usual, text, operator, own)
                : Readings.of(usual, others, 1, own);
    }

    private List<Query> spelledOut(String text, BooleanClause.Occur operator, boolean quoted, int slop) {
        QueryScope scope = matcher.scope();
        return SpelledForms.read(
                analyzer,
                text,
                scope.meter(),
                (plain, form) -> scope.further(() -> clauses.counting(
                        () -> super.createFieldQuery(plain, operator, field.name(), form, quoted, slop))));
    }

    /** The words of a text whose synonyms are tangled by the query's filters, or by the field's. The further reading scores as one word. */
    private Query withUntangled(Query usual, String text, BooleanClause.Occur operator, @Nullable PhraseQuery own) {
        boolean tangles = WordGraph.isTangledBy(analyzer);
        boolean mayBeMoved = sawGraph && !indexedWithSynonyms().isEmpty();
        Analyzer untangled = tangles || mayBeMoved ? Untangled.of(analyzer) : null;
        WordGraph graph = untangled == null ? null : WordGraph.of(untangled, field.name(), text, matcher.scope());
        if (graph == null || !(mayBeMoved || graph.isMisreadBy(analyzer))) return Readings.of(usual, null, own);
        boolean usualSawGraph = sawGraph;
        Query words = matcher.scope().further(() -> clauses.counting(() -> mended(text, graph, operator, false, 0)));
        sawGraph = usualSawGraph;
        int terms = graph.stretches().stream().mapToInt(Wording::termsIn).sum();
        return Readings.of(usual, Stream.ofNullable(words).toList(), 1f / Math.max(2, terms), own);
    }

    /** The fields in which the phrase of a synonym may not find its words side by side. */
    private List<MappedText> indexedWithSynonyms() {
        List<MappedText> fields = new ArrayList<>();
        if (!getAutoGenerateMultiTermSynonymsPhraseQuery()) return fields;
        for (MappedField member : group.keySet())
            if (member instanceof MappedText words && Trait.ADDS_SYNONYMS.isOf(words.analyzer())) fields.add(words);
        return fields;
    }

    /** Going by position mixes the words of synonyms, and can miss the very word that was typed. So whole forms are searched too. */
    private @Nullable Query starredReadings(String text, @Nullable WordGraph graph, BooleanClause.Occur operator) {
        StarredText tokens = new StarredText(matcher, field, analyzer, text);
        Query usual = tokens.byPosition();
        if (usual == null) return null;
        Query whole = matcher.scope().further(() -> {
            Query words = clauses.counting(() -> spoiled || !tokens.isGraph()
                    ? mended(text, graph, operator, false, 0)
                    : super.createFieldQuery(analyzer, operator, field.name(), text, false, 0));
            return words == null
                    ? null
                    : withLastWord(
                            words,
                            word -> word instanceof SynonymQuery synonyms ? asPrefixes(synonyms) : asPrefix(word));
        });
        return Readings.of(usual, whole, ifMissed(text, graph, false, 0));
    }

    /** The text as it is indexed, unless the usual reading is sure to find that. */
    private @Nullable PhraseQuery ifMissed(String text, @Nullable WordGraph graph, boolean quoted, int slop) {
        IndexedText indexed = field instanceof MappedText words
                ? IndexedText.ifUnlike(analyzer, words, text, matcher.scope().meter())
                : null;
        return indexed == null || (graph == null && (quoted ? indexed.isFoundByPhrase(slop) : indexed.isFoundByWords()))
                ? null
                : asIndexed(indexed);
    }

    private @Nullable Query mended(
            String text, @Nullable WordGraph graph, BooleanClause.Occur operator, boolean quoted, int slop) {
        if (graph == null || !graph.isMended()) return null;
        return quoted ? phraseOf(graph, slop) : wordsOf(text, graph, operator);
    }

    private static Query anyPhrase(Query usual, List<Query> others, @Nullable PhraseQuery own) {
        List<Query> any = new ArrayList<>(List.of(usual));
        for (Query other : others) if (!other.equals(usual)) any.add(new FurtherReading(other));
        if (own != null && !own.equals(usual) && !others.contains(own)) any.add(Readings.asFurtherReading(own));
        return Queries.best(any, 0);
    }

    private @Nullable Query wordsOf(String text, WordGraph graph, BooleanClause.Occur operator) {
        Map<UntangledPhrase, Integer> displacements = new LinkedHashMap<>();
        for (MappedText member : indexedWithSynonyms()) {
            var phrase = new UntangledPhrase(matcher.scope(), member, analyzer, 0, 0);
            displacements.put(phrase, phrase.displacement(text, graph));
        }
        return new GraphWords(
                        operator,
                        word -> queryOf(word, false, 0),
                        way -> {
                            sawGraph = true;
                            return queryOf(way, getAutoGenerateMultiTermSynonymsPhraseQuery(), 0);
                        },
                        (ways, any) -> withMovedWords(ways, any, displacements))
                .build(graph);
    }

    /** A source is read only for a document that has no form of the stretch by its positions, and nearly has one. */
    private static Query withMovedWords(List<Wording> ways, Query found, Map<UntangledPhrase, Integer> displacements) {
        List<Wording> phrases = ways.stream().filter(way -> way.words() > 1).toList();
        if (phrases.isEmpty()) return found;
        List<Query> any = new ArrayList<>(List.of(found));
        displacements.forEach((phrase, displacement) -> {
            Query missed = displacement == 0
                    ? null
                    : phrase.beyond(found, GraphPhrase.trimmed(List.of(phrases)), displacement);
            if (missed != null) any.add(missed);
        });
        // As a list of clauses, a lone stretch stays one clause for [minimum_should_match].
        return any.size() == 1 ? found : Queries.any(any);
    }

    private @Nullable PhraseQuery asIndexed(IndexedText indexed) {
        PhraseQuery phrase = group.size() == 1 && hasPositions(field) ? indexed.exactly() : null;
        if (phrase == null) return null;
        QueryScope scope = matcher.scope();
        return scope.further(() -> {
            scope.countClause();
            for (int number = 1; number <= phrase.getTerms().length; number++)
                scope.phrases().onToken(number, 1, 1);
            return phrase;
        });
    }

    private @Nullable Query phraseOf(WordGraph graph, int slop) {
        Wording row = GraphPhrase.asRow(graph.stretches());
        if (row != null) return row.isGap() ? null : queryOf(row, true, slop);
        spellingOut = slop > 0
                && graph.readingCount() <= MOST_READINGS
                && matcher.scope().maySpellOut();
        if (spellingOut) {
            return Queries.best(
                    graph.readings().stream()
                            .filter(reading -> !reading.isGap())
                            .map(reading -> queryOf(reading, true, slop))
                            .toList(),
                    0);
        }
        try {
            return phrases(other -> graphPhrase(other, slop).build(graph.stretches()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private GraphPhrase graphPhrase(String name, int slop) {
        return new GraphPhrase(matcher.scope(), name, slop, phraseExpansions);
    }

    private Query queryOf(Wording words, boolean quoted, int slop) {
        return Objects.requireNonNull(
                createFieldQuery(words.tokens(), BooleanClause.Occur.MUST, field.name(), quoted, slop));
    }

    @Override
    protected @Nullable Query createFieldQuery(
            TokenStream tokens, BooleanClause.Occur operator, String name, boolean quoted, int slop) {
        var counted = new QueryTokens(tokens, matcher.scope(), group.size(), quoted);
        return super.createFieldQuery(counted, operator, name, quoted, slop);
    }

    @Override
    protected Query analyzeGraphBoolean(String name, TokenStream stream, BooleanClause.Occur operator)
            throws IOException {
        // Lucene fails on a graph that filters have left with no path to its end.
        if (!new GraphTokenStreamFiniteStrings(stream).getFiniteStrings().hasNext()) return MatchNoDocsQuery.INSTANCE;
        sawGraph = true;
        return super.analyzeGraphBoolean(name, stream, operator);
    }

    /** One word with its synonyms is no list of clauses for {@code minimum_should_match}, even after a stop word. */
    @Override
    protected Query analyzeMultiBoolean(String name, TokenStream stream, BooleanClause.Occur operator)
            throws IOException {
        var words = (BooleanQuery) super.analyzeMultiBoolean(name, stream, operator);
        return words.clauses().size() == 1 ? words.clauses().getFirst().query() : words;
    }

    @Override
    protected Query newTermQuery(Term term, float boost) {
        if (group.size() > 1 || combined) return acrossFields(List.of(term.bytes()));
        String text = term.text();
        Fuzziness fuzziness = matcher.fuzziness();
        Query query = fuzziness == null ? termQuery(field, text) : leaf(() -> Patterns.fuzzy(field, text, fuzziness));
        termsByQuery.put(query, text);
        return query;
    }

    private Query termQuery(MappedField member, String text) {
        return leaf(() -> member.termQuery(text, matcher.scope()::now));
    }

    private Query leaf(Supplier<Query> builder) {
        Query query = matcher.uncountedLeaf(builder);
        clauses.add(query);
        return query;
    }

    @Override
    protected Query newSynonymQuery(String name, TermAndBoost[] terms) {
        if (group.size() > 1 || combined)
            return acrossFields(Stream.of(terms).map(TermAndBoost::term).toList());
        Query query = super.newSynonymQuery(name, terms);
        clauses.add(query);
        return query;
    }

    @Override
    protected Query analyzePhrase(String name, TokenStream stream, int slop) throws IOException {
        return phrases(other -> super.analyzePhrase(other, stream, slop));
    }

    @Override
    protected Query analyzeMultiPhrase(String name, TokenStream stream, int slop) throws IOException {
        Query phrase = phrases(other -> super.analyzeMultiPhrase(other, stream, slop));
        return phraseExpansions > 0 ? phrase : Queries.scoringEveryMatch(phrase);
    }

    @Override
    protected Query analyzeGraphPhrase(TokenStream stream, String name, int slop) throws IOException {
        if (slop == 0 && spoiled && matcher.scope().maySpellOut())
            return phrases(other -> graphPhrase(other, 0).asOrderedSpans(stream));
        spellingOut =
                slop > 0 && GraphPhrase.hasFewPaths(stream) && matcher.scope().maySpellOut();
        if (spellingOut) return super.analyzeGraphPhrase(stream, name, slop);
        return phrases(other -> graphPhrase(other, slop).build(stream));
    }

    private interface PhraseBuilder {
        Query build(String field) throws IOException;
    }

    private Query phrases(PhraseBuilder builder) throws IOException {
        List<Query> phrases = new ArrayList<>();
        for (var member : group.entrySet()) {
            if (!hasPositions(member.getKey())) {
                throw new IllegalArgumentException(
                        member.getKey() + " was indexed without position data; cannot run a phrase query");
            }
            Query phrase = builder.build(member.getKey().name());
            // Once its prefix is expanded, Lucene counts each word of a phrase as a clause.
            if (clauses.add(phrase) && spellingOut && phraseExpansions > 0 && phrase instanceof PhraseQuery words) {
                for (int i = 1; i < words.getTerms().length; i++)
                    matcher.scope().countClause();
            }
            phrases.add(Queries.boost(confirmed(phrase, member.getKey()), group.size() == 1 ? 1 : member.getValue()));
        }
        return Queries.best(phrases, tieBreaker);
    }

    private Query confirmed(Query phrase, MappedField member) {
        String text = matched;
        if (text == null
                || !(phrase instanceof PhraseQuery words && member instanceof MappedText indexed)
                || !Trait.ADDS_SYNONYMS.isOf(indexed.analyzer())) return phrase;
        if (synonymPhrases.isEmpty()) synonymPhrases = new HashMap<>();
        return synonymPhrases
                .computeIfAbsent(indexed, _ -> new SynonymPhrases(matcher.scope(), indexed, analyzer, text))
                .confirmed(words);
    }

    private Query combinedWord(BytesRef word) {
        List<CrossFieldsQuery.Member> members = new ArrayList<>();
        group.forEach((member, weight) -> {
            var _ = termQuery(member, word.utf8ToString());
            members.add(new CrossFieldsQuery.Member(new Term(member.name(), word), weight));
        });
        return new CombinedWordQuery(members);
    }

    private Query acrossFields(List<BytesRef> alternatives) {
        // With all but the best counting in full, the synonyms of a word stay one clause for [minimum_should_match].
        if (combined)
            return Queries.best(alternatives.stream().map(this::combinedWord).toList(), 1);
        List<Query> queries = new ArrayList<>();
        List<CrossFieldsQuery.Member> blended = new ArrayList<>();
        group.forEach((member, boost) -> {
            for (BytesRef alternative : alternatives) {
                Query query = termQuery(member, alternative.utf8ToString());
                if (query instanceof TermQuery term) blended.add(new CrossFieldsQuery.Member(term.getTerm(), boost));
                else queries.add(Queries.boost(query, boost));
            }
        });
        if (!blended.isEmpty()) queries.add(new CrossFieldsQuery(blended, tieBreaker));
        return Queries.best(queries, tieBreaker);
    }

    private static Query withLastWord(Query query, UnaryOperator<Query> change) {
        if (query instanceof Readings readings) return readings.withEach(words -> withLastWord(words, change), true);
        if (!(query instanceof BooleanQuery bool) || bool.clauses().isEmpty()) return change.apply(query);
        List<BooleanClause> clauses = bool.clauses();
        return new BooleanQuery.Builder()
                .add(clauses.subList(0, clauses.size() - 1))
                .add(change.apply(clauses.getLast().query()), clauses.getLast().occur())
                .build();
    }

    private Query asPrefix(Query lastWord) {
        String term = termsByQuery.get(lastWord);
        if (term != null) return Patterns.prefix(field, term);
        boolean synonymPhrases = (lastWord instanceof BooleanQuery || lastWord instanceof DisjunctionMaxQuery)
                && getAutoGenerateMultiTermSynonymsPhraseQuery();
        return synonymPhrases ? PhrasePrefixQuery.from(lastWord, matcher.maxExpansions()) : lastWord;
    }

    private Query asPrefixes(SynonymQuery synonyms) {
        var any = new BooleanQuery.Builder();
        for (Term term : synonyms.getTerms())
            any.add(matcher.leaf(() -> Patterns.prefix(field, term.text())), BooleanClause.Occur.SHOULD);
        return any.build();
    }

    /** A word that has something after it, even a space, is finished, and is no prefix. */
    private boolean endsInAToken(String text) {
        try (TokenStream tokens = analyzer.tokenStream(field.name(), text)) {
            OffsetAttribute offsets = tokens.addAttribute(OffsetAttribute.class);
            tokens.reset();
            int lastEnd = -1;
            while (tokens.incrementToken()) lastEnd = offsets.endOffset();
            tokens.end();
            return lastEnd == offsets.endOffset();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean hasPositions(MappedField field) {
        return field instanceof MappedTerms terms && terms.indexed() && terms.hasPositions();
    }
}
