package io.sluice.query.text;

import io.sluice.mapping.analysis.SynonymMarks;
import io.sluice.mapping.analysis.Trait;
import io.sluice.mapping.analysis.Untangled;
import io.sluice.mapping.field.MappedText;
import io.sluice.query.clause.FurtherReading;
import io.sluice.query.clause.Queries;
import io.sluice.query.limit.QueryScope;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Finds a phrase although filters tangle its synonyms. The query's side is mended by its {@link Untangled} analyzer. The index's side
 * cannot be, since a stored position depends on the words around it. There the positions only name candidates, and the source decides.
 *
 * @param expansions how many terms the last word may be a prefix of, or 0 if it is a whole word
 */
record UntangledPhrase(QueryScope scope, MappedText field, Analyzer searching, int slop, int expansions) {
    /** A phrase is one clause however long it is, and must not be refused for the terms of its candidates. */
    private static final int MOST_TERMS = 256;

    /** The hits that the phrase's other readings miss. Null if they can miss none for that reason. */
    @Nullable
    Query beyond(Query found, String text) {
        boolean tangles = WordGraph.isTangledBy(searching);
        if (!tangles && !Trait.ADDS_SYNONYMS.isOf(field.analyzer())) return null;
        Analyzer untangled = Untangled.of(searching);
        if (untangled == null) return null;
        WordGraph graph = WordGraph.of(untangled, field.name(), text, scope);
        List<List<Wording>> stretches = graph.isMended() ? GraphPhrase.trimmed(graph.stretches()) : List.of();
        int length = Wording.lengthOf(stretches);
        if (length == 0) return null;
        long displacement = length == 1 ? 0 : displacement(text, graph);
        boolean isMisread = tangles && graph.isMisreadBy(searching);
        if (displacement == 0) return isMisread ? beyond(found, stretches, 0) : null;
        int ofItsOwn = Untangled.displacement(field.analyzer(), text, hasOtherWords(graph), scope.meter());
        long others = crossesValues(stretches) ? length : Wording.gapsIn(stretches);
        long reach = slop + (long) ofItsOwn * length + displacement * (slop + others);
        // Only a synonym of several words moves others apart.
        SynonymsBetween doubtful = ofItsOwn > 0 || isMisread ? null : synonymsBetween(stretches, 2);
        return beyond(found, stretches, displacement, reach, doubtful);
    }

    private boolean crossesValues(List<List<Wording>> stretches) {
        return field.positionGap() < (long) Wording.lengthOf(stretches) + slop - 1;
    }

    /** Null if the index cannot tell where they are. */
    private @Nullable SynonymsBetween synonymsBetween(List<List<Wording>> stretches, int leastWidth) {
        SynonymMarks marks = SynonymMarks.of(field.analyzer());
        if (marks == null || expansions > 0 || startOf(stretches).size() < stretches.size()) return null;
        List<List<String>> words = stretches.stream()
                .filter(ways -> ways.stream().noneMatch(Wording::isGap))
                .map(ways -> ways.stream()
                        .flatMap(way -> way.distinctForms().stream())
                        .distinct()
                        .toList())
                .toList();
        if (words.isEmpty()) return null;
        long span = (long) Wording.lengthOf(stretches) + slop;
        return new SynonymsBetween(marks, leastWidth, words, span, crossesValues(stretches));
    }

    /** How far the field's synonyms can move a word of any form of the text. */
    int displacement(String text, WordGraph graph) {
        // With slop any word may lie between those of the phrase, and any synonym may reach past the end of a value.
        boolean anyWord = slop > 0 || field.positionGap() < Wording.lengthOf(graph.stretches()) - 1;
        return Untangled.displacement(field.analyzer(), text, anyWord || hasOtherWords(graph), scope.meter());
    }

    /** An unfinished word can become one that a rule has. */
    private boolean hasOtherWords(WordGraph graph) {
        return expansions > 0 || (graph.hasSynonyms() && !searching.equals(field.analyzer()));
    }

    /** The same for a phrase that is analyzed already. */
    @Nullable
    Query beyond(Query found, List<List<Wording>> stretches, long displacement) {
        return beyond(found, stretches, displacement, slop + displacement * Wording.lengthOf(stretches), null);
    }

    /** @param reach the slop of the candidates */
    private @Nullable Query beyond(
            Query found,
            List<List<Wording>> stretches,
            long displacement,
            long reach,
            @Nullable SynonymsBetween doubtful) {
        int length = Wording.lengthOf(stretches);
        // The other readings are opened a second time.
        for (int number = 1; number <= length; number++) scope.phrases().onToken(number, 1, 1);
        List<List<Wording>> start = startOf(stretches);
        boolean isCut = start.size() < stretches.size();
        if (isCut && Untangled.of(field.analyzer()) == null) return null;
        var words =
                new GraphPhrase(scope, field.name(), (int) Math.min(Integer.MAX_VALUE, reach), isCut ? 0 : expansions);
        return new UntangledPhraseQuery(
                field.name(),
                new FurtherReading(displacement == Untangled.ANY_DISTANCE ? words.anywhere(start) : words.build(start)),
                new FurtherReading(found),
                displacement > 0 || isCut
                        ? new SourcePhrase(scope.schema(), field, stretches, slop, expansions > 0, true, false)
                        : null,
                doubtful);
    }

    /**
     * The hits that truly have the phrase. Lucene's filters and OpenSearch's spans lose a query's gap beside a synonym or a split word,
     * and synonyms at indexing move a document's words together. Only hits are taken away, and no score changes.
     *
     * @param spoiled whether filters may have left Lucene a graph whose paths are not the text's
     */
    Query confirmed(Query phrase, String text, boolean spoiled) {
        boolean mayLoseGaps = spoiled && (Trait.DROPS.isOf(searching) || Trait.SHIFTS_NODES.isOf(searching));
        boolean mayJoin = Trait.ADDS_SYNONYMS.isOf(field.analyzer());
        Analyzer untangled = mayLoseGaps || mayJoin ? Untangled.of(searching) : null;
        if (untangled == null) return phrase;
        WordGraph graph = WordGraph.of(untangled, field.name(), text, scope);
        List<List<Wording>> stretches = GraphPhrase.trimmed(graph.withCutPaths());
        Query check = null;
        if (mayLoseGaps && hasGap(stretches) && (!Trait.TANGLES_PATHS.isOf(searching) || graph.isMisreadBy(searching)))
            check = withGaps(phrase, stretches);
        else if (mayJoin && Wording.lengthOf(stretches) > 1) check = ifJoined(phrase, text, graph, stretches);
        return check == null ? phrase : filtered(phrase, check);
    }

    /** The hits whose sources have the words, and those that are certain. */
    Query confirmed(Query phrase, Wording words, Query certain) {
        return filtered(phrase, bySource(phrase, List.of(List.of(words)), certain, null));
    }

    private static Query filtered(Query phrase, Query check) {
        Query both = new BooleanQuery.Builder()
                .add(phrase, Occur.MUST)
                .add(new FurtherReading(check), Occur.FILTER)
                .build();
        // A bare list of clauses would be given a [minimum_should_match].
        return new DisjunctionMaxQuery(List.of(both), 0);
    }

    /** Null if the field's synonyms cannot have moved its words together. */
    private @Nullable Query ifJoined(Query phrase, String text, WordGraph graph, List<List<Wording>> stretches) {
        Analyzer indexing = field.analyzer();
        if (Untangled.mayJoin(indexing, text, hasOtherWords(graph), scope.meter()) || mayShareAWord(text))
            return bySource(phrase, stretches);
        // No rule touches its words, but one may touch a word between them.
        boolean hasGap = hasGap(stretches);
        if ((slop == 0 && !hasGap) || !Untangled.narrowsGaps(indexing)) return null;
        Query sideBySide = hasGap || startOf(stretches).size() < stretches.size()
                ? MatchNoDocsQuery.INSTANCE
                : new GraphPhrase(scope, field.name(), 0, expansions).build(stretches);
        return bySource(
                phrase,
                stretches,
                sideBySide,
                Untangled.narrowsAllGaps(indexing) ? null : synonymsBetween(stretches, 1));
    }

    /** Whether two of its words are synonyms in the field, so that with slop one word of a document would do for both. */
    private boolean mayShareAWord(String text) {
        Analyzer untangled = slop > 0 ? Untangled.of(field.analyzer()) : null;
        if (untangled == null) return false;
        WordGraph stored = WordGraph.of(untangled, field.name(), text, scope);
        List<List<String>> forms = stored.stretches().stream()
                .flatMap(List::stream)
                .flatMap(way -> way.positions().stream())
                .toList();
        return stored.hasSynonyms() && new Wording(forms).repeatsAWord();
    }

    private static boolean hasGap(List<List<Wording>> stretches) {
        return stretches.stream()
                .flatMap(List::stream)
                .anyMatch(way -> way.words() < way.positions().size());
    }

    /** It goes by the source if the stored positions may have lost the gap too. Null if that cannot tell either. */
    private @Nullable Query withGaps(Query phrase, List<List<Wording>> stretches) {
        Analyzer indexing = field.analyzer();
        if (Stream.of(Trait.ADDS_SYNONYMS, Trait.BRANCHES, Trait.SHIFTS_NODES)
                .noneMatch(moves -> moves.isOf(indexing))) {
            List<List<Wording>> start = startOf(stretches);
            return new GraphPhrase(scope, field.name(), slop, start.size() < stretches.size() ? 0 : expansions)
                    .build(start);
        }
        return Untangled.of(indexing) == null ? null : bySource(phrase, stretches);
    }

    private Query bySource(Query phrase, List<List<Wording>> stretches) {
        return bySource(phrase, stretches, MatchNoDocsQuery.INSTANCE, null);
    }

    /** @param certain the hits whose sources need not be read */
    private Query bySource(
            Query phrase, List<List<Wording>> stretches, Query certain, @Nullable SynonymsBetween doubtful) {
        // The phrase is opened a second time.
        int length = Wording.lengthOf(stretches);
        for (int number = 1; number <= length; number++) scope.phrases().onToken(number, 1, 1);
        var check = new SourcePhrase(
                scope.schema(), field, stretches, slop, expansions > 0, false, Trait.KEEPS_TOKENS.isOf(searching));
        Query checked = new UntangledPhraseQuery(field.name(), new FurtherReading(phrase), certain, check, doubtful);
        return certain instanceof MatchNoDocsQuery ? checked : Queries.any(List.of(certain, checked));
    }

    /** As much of a long phrase as candidates are found by. */
    private static List<List<Wording>> startOf(List<List<Wording>> stretches) {
        int end = 1;
        for (int terms = Wording.termsIn(stretches.getFirst()); end < stretches.size(); end++) {
            terms += Wording.termsIn(stretches.get(end));
            if (terms > MOST_TERMS) break;
        }
        return stretches.subList(0, end);
    }
}
