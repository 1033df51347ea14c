package io.sluice.search.match;

import io.sluice.query.StoppableSearcher;
import io.sluice.query.clause.CombinedWordQuery;
import io.sluice.query.clause.CrossFieldsQuery;
import io.sluice.query.clause.FilterClause;
import io.sluice.query.clause.FurtherReading;
import io.sluice.query.clause.Spellings;
import io.sluice.query.nested.NestedQuery;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.script.ScriptQuery;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Technique;
import io.sluice.search.term.ShardTermStates;
import io.sluice.search.term.TermSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/** Makes the conditions of one search of one shard, and remembers what they were made from. One thread makes them. */
public final class Conditions {
    /** Three of six optional clauses take 29 conditions. */
    private static final int MOST_SPELLED_OUT = 6;

    private final StoppableSearcher searcher;
    private final ShardTermStates termStates;
    private final SegmentColumns columns;
    private final Map<Query, Query> rewritten;

    /** How often the clause that is being compiled may be opened, since those around it are spelled out. */
    private long timesOpened = 1;

    public Conditions(StoppableSearcher searcher, ShardTermStates termStates, SegmentColumns columns) {
        this(searcher, termStates, columns, new HashMap<>(4));
    }

    private Conditions(
            StoppableSearcher searcher,
            ShardTermStates termStates,
            SegmentColumns columns,
            Map<Query, Query> rewritten) {
        this.searcher = searcher;
        this.termStates = termStates;
        this.columns = columns;
        this.rewritten = rewritten;
    }

    /** For the same shard. It remembers nothing. */
    public Conditions blank() {
        return new Conditions(searcher, termStates, columns);
    }

    /** For another thread. */
    public Conditions copy() {
        return new Conditions(searcher, termStates, columns, new HashMap<>(rewritten));
    }

    /** The same queries, as this shard rewrote them, for a reader that no cache may learn from. */
    public Conditions on(LeafReader segment) {
        return new Conditions(
                searcher.on(segment),
                termStates.uncachedOn(segment),
                columns.withoutNumbers(),
                new HashMap<>(rewritten));
    }

    public IndexSearcher searcher() {
        return searcher;
    }

    public ShardTermStates termStates() {
        return termStates;
    }

    public ShardPlan plan() {
        return termStates.plan();
    }

    public SegmentColumns columns() {
        return columns;
    }

    public Condition of(Query query) throws IOException {
        boolean compiles = plan().allows(Technique.Query.MATCHERS);
        if (compiles) plan().onUsed(Technique.Query.MATCHERS);
        if (compiles && isPlain(query)) return compile(query);
        Query meaning = rewritten.get(query);
        if (meaning == null) {
            meaning = searcher.rewrite(query);
            rewritten.put(query, meaning);
        }
        return !compiles || FunctionScoreQuery.hasMinimum(meaning) || ScriptQuery.isIn(meaning)
                ? whole(meaning)
                : compile(meaning);
    }

    /** Whether it means the same in every shard. Rewriting a range would read the bounds of every segment. */
    private static boolean isPlain(Query query) {
        return switch (query) {
            case TermQuery _, SynonymQuery _, CrossFieldsQuery _, CombinedWordQuery _, MatchAllDocsQuery _ -> true;
            case PhraseQuery phrase -> phrase.getTerms().length > 1;
            case TermInSetQuery _, PrefixQuery _ -> readsPostings((MultiTermQuery) query);
            case ConstantScoreQuery constant -> isPlain(constant.getQuery());
            case FilterClause filter -> isPlain(filter.query());
            case BoostQuery boosted -> isPlain(boosted.getQuery());
            case NestedQuery nested -> isPlain(nested.children());
            case FunctionScoreQuery rescored -> rescored.keepsEveryMatch() && isPlain(rescored.query());
            case DisjunctionMaxQuery best -> {
                for (Query one : best) {
                    if (!isPlain(one)) yield false;
                }
                yield true;
            }
            case BooleanQuery bool -> {
                for (BooleanClause clause : bool) {
                    if (!isPlain(clause.query())) yield false;
                }
                yield bool.getMinimumNumberShouldMatch() <= 1 || isSpelledOut(bool);
            }
            default -> NumberRange.of(query) != null;
        };
    }

    private Condition compile(Query query) throws IOException {
        return switch (query) {
            case TermQuery term -> new Condition.HasTerm(termStates.find(term.getTerm()));
            case MatchAllDocsQuery _ -> new Condition.Everything();
            case ConstantScoreQuery constant -> compile(constant.getQuery());
            case FilterClause filter -> compile(filter.query());
            case FurtherReading further -> compile(further.query());
            case BoostQuery boosted -> compile(boosted.getQuery());
            case NestedQuery nested ->
                new Condition.HasChild(nested.level(), nested.path(), compile(nested.children()));
            case FunctionScoreQuery rescored when rescored.keepsEveryMatch() -> compile(rescored.query());
            case SynonymQuery synonyms -> anyTerm(synonyms.getTerms());
            case CrossFieldsQuery word -> anyTerm(word.terms());
            case CombinedWordQuery word -> anyTerm(word.terms());
            case TermInSetQuery set
            when isSmall(set) ->
                termStates.mayOpen(set.getTermsCount()) ? anyTerm(termsOf(set)) : whole(searcher.rewrite(set));
            case MultiTermQuery many
            when readsPostings(many) -> {
                TermSet set = termStates.setOf(many, searcher.listener());
                yield set != null ? new Condition.HasAny(set) : whole(searcher.rewrite(many));
            }
            case PhraseQuery phrase when phrase.getTerms().length > 1 -> phrase(phrase);
            case Spellings word -> any(word.terms());
            case DisjunctionMaxQuery best -> any(best.getDisjuncts());
            case BooleanQuery bool when bool.getMinimumNumberShouldMatch() <= 1 -> all(bool);
            case BooleanQuery bool
            when isSpelledOut(bool) -> mayRepeat(bool) ? all(bool) : whole(searcher.rewrite(bool));
            default -> {
                MultiTermQuery set = setBehind(query);
                yield set != null ? compile(set) : whole(query);
            }
        };
    }

    /** Beside a clause that must be rewritten, such as a fuzzy word, Lucene wraps a prefix or a set of terms in a class of its own. */
    public @Nullable MultiTermQuery setBehind(Query query) throws IOException {
        List<Query> leaves = new ArrayList<>(1);
        query.visit(new QueryVisitor() {
            @Override
            public void consumeTerms(Query leaf, Term... terms) {
                if (leaves.isEmpty()) leaves.add(leaf);
            }

            @Override
            public void consumeTermsMatching(Query leaf, String field, Supplier<ByteRunAutomaton> automaton) {
                consumeTerms(leaf);
            }
        });
        return !leaves.isEmpty()
                        && leaves.getFirst() instanceof MultiTermQuery set
                        && (set instanceof TermInSetQuery || set instanceof PrefixQuery)
                        && readsPostings(set)
                        && set.rewrite(searcher).equals(query)
                ? set
                : null;
    }

    private Condition whole(Query query) throws IOException {
        Weight weight = searcher.createWeight(query, ScoreMode.COMPLETE_NO_SCORES, 1);
        NumberRange range = NumberRange.of(query);
        if (range != null && plan().allows(Technique.Query.MATCHERS))
            return new Condition.InRange(range, weight, columns);

        return new Condition.Other(weight, false);
    }

    private static boolean isSmall(TermInSetQuery set) {
        return set.getTermsCount() <= OpeningCost.MAX_TERMS_OF_A_SET && readsPostings(set);
    }

    private static boolean readsPostings(MultiTermQuery query) {
        return query.getRewriteMethod().equals(MultiTermQuery.CONSTANT_SCORE_BLENDED_REWRITE);
    }

    /** Whether it needs several of a few optional clauses, which can each be opened more than once. */
    private static boolean isSpelledOut(BooleanQuery bool) {
        Collection<Query> optional = bool.getClauses(Occur.SHOULD);
        return optional.size() <= MOST_SPELLED_OUT && OpeningCost.areLow(optional);
    }

    /** Charges the search for about how many more clauses it opens than it has. Those of any kind count. */
    private boolean mayRepeat(BooleanQuery bool) {
        Collection<Query> optional = bool.getClauses(Occur.SHOULD);
        long lists = 0;
        for (Query clause : optional) lists += OpeningCost.listsOf(clause);
        return termStates.mayOpen(timesOpened * lists * Math.max(0, optional.size() - 2));
    }

    private Condition atLeast(int least, Collection<Query> queries) throws IOException {
        record Ranked(Condition condition, long docs) {}
        List<Ranked> members = new ArrayList<>();
        long around = timesOpened;
        timesOpened *= Math.max(1, queries.size() - 1);
        for (Query query : queries) {
            Condition member = compile(query);
            members.add(new Ranked(
                    member, searcher.getLeafContexts().isEmpty() ? 0 : MatchList.bound(member, termStates.largest())));
        }
        timesOpened = around;
        members.sort(Comparator.comparingLong(Ranked::docs));
        return Condition.atLeast(least, members.stream().map(Ranked::condition).toList());
    }

    private static List<Term> termsOf(TermInSetQuery set) throws IOException {
        List<Term> terms = new ArrayList<>();
        BytesRefIterator all = set.getBytesRefIterator();
        for (BytesRef term = all.next(); term != null; term = all.next()) terms.add(new Term(set.getField(), term));
        return terms;
    }

    /** Its positions are read last, and only in the segments where all else leaves a document. */
    private Condition phrase(PhraseQuery phrase) throws IOException {
        List<Condition> required = hasEach(new LinkedHashSet<>(List.of(phrase.getTerms())));
        required.add(new Condition.Other(
                weigh((PhraseQuery) searcher.rewrite(phrase), ScoreMode.COMPLETE_NO_SCORES, 1), true));
        return new Condition.All(required, List.of());
    }

    /** For a rewritten phrase of which only some documents are asked about. */
    public Weight weigh(PhraseQuery phrase, ScoreMode mode, float boost) throws IOException {
        return ShortPhraseWeight.takes(phrase)
                ? searcher.cached(ShortPhraseWeight.of(phrase, mode, boost, this), mode)
                : searcher.createWeight(phrase, mode, boost);
    }

    private Condition anyTerm(List<Term> terms) {
        List<Condition> members = hasEach(terms);
        return members.size() == 1 ? members.getFirst() : new Condition.Any(members);
    }

    private List<Condition> hasEach(Collection<Term> terms) {
        List<Condition> each = new ArrayList<>(terms.size() + 1);
        for (Term term : terms) each.add(new Condition.HasTerm(termStates.find(term)));
        return each;
    }

    private Condition any(Collection<Query> queries) throws IOException {
        List<Condition> members = new ArrayList<>();
        for (Query query : queries) {
            Condition member = compile(query);
            if (member instanceof Condition.Any inner) members.addAll(inner.members());
            else members.add(member);
        }
        return members.size() == 1 ? members.getFirst() : new Condition.Any(members);
    }

    private Condition all(BooleanQuery bool) throws IOException {
        List<Condition> required = new ArrayList<>();
        List<Condition> excluded = new ArrayList<>();
        for (Occur occur : List.of(Occur.FILTER, Occur.MUST)) {
            for (Query query : bool.getClauses(occur)) {
                Condition clause = compile(query);
                if (clause instanceof Condition.All inner) {
                    required.addAll(inner.required());
                    excluded.addAll(inner.excluded());
                } else {
                    required.add(clause);
                }
            }
        }
        if (bool.getMinimumNumberShouldMatch() > 1)
            required.add(atLeast(bool.getMinimumNumberShouldMatch(), bool.getClauses(Occur.SHOULD)));
        else if (required.isEmpty() || bool.getMinimumNumberShouldMatch() == 1)
            required.add(any(bool.getClauses(Occur.SHOULD)));
        for (Query query : bool.getClauses(Occur.MUST_NOT)) excluded.add(compile(query));
        if (required.size() > 1) required.removeIf(Condition.Everything.class::isInstance);
        if (required.isEmpty()) required.add(new Condition.Everything());
        return required.size() == 1 && excluded.isEmpty() ? required.getFirst() : new Condition.All(required, excluded);
    }
}
