package io.sluice.search.match;

import io.sluice.query.DistanceQuery;
import io.sluice.query.clause.CombinedWordQuery;
import io.sluice.query.clause.FilterClause;
import io.sluice.query.clause.FurtherReading;
import io.sluice.query.clause.Spellings;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PointInSetQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/**
 * Tells the clauses that are cheap to open from those, such as wildcards, that find all their matches in a segment before they
 * answer for one document. A strategy that opens a clause several times must have only cheap ones.
 */
public final class OpeningCost {
    /** Lucene opens the terms of a set up to this size one by one. For a larger one it lists all their documents first. */
    static final int MAX_TERMS_OF_A_SET = 16;

    /** With positions. */
    private static final int BYTES_FOR_A_LIST = 6 << 10;

    private OpeningCost() {}

    public static boolean areLow(Iterable<Query> queries) {
        for (Query query : queries) {
            if (!isLow(query)) return false;
        }
        return true;
    }

    public static boolean isLow(Query query) {
        return switch (query) {
            case TermQuery _, SynonymQuery _, PhraseQuery _, IndexOrDocValuesQuery _, FieldExistsQuery _ -> true;
            case MatchAllDocsQuery _, MatchNoDocsQuery _, DistanceQuery _, CombinedWordQuery _, Spellings _ -> true;
            case TermInSetQuery set -> set.getTermsCount() <= MAX_TERMS_OF_A_SET;
            case ConstantScoreQuery constant -> isLow(constant.getQuery());
            case FilterClause filter -> isLow(filter.query());
            case FurtherReading further -> isLow(further.query());
            case BoostQuery boosted -> isLow(boosted.getQuery());
            case DisjunctionMaxQuery best -> areLow(best);
            case BooleanQuery bool -> bool.clauses().stream().allMatch(clause -> isLow(clause.query()));
            default -> false;
        };
    }

    public static boolean isLow(Condition condition) {
        return switch (condition) {
            case Condition.All all -> allAreLow(all.required()) && allAreLow(all.excluded());
            case Condition.HasChild nested -> isLow(nested.child());
            case Condition.Any any -> allAreLow(any.members());
            case Condition.Other other -> isLow(other.weight().getQuery());
            default -> true;
        };
    }

    /** The same for a plan that has no segment yet. A member that it holds several times is opened, and counts, each time. */
    public static long listsOf(List<Condition> conditions, long most) {
        return listsOf(conditions, 0, most);
    }

    /** The memory that opening them takes, as a number of lists of postings. It may stop counting once that is above the most. */
    static long listsOf(List<Condition> conditions, int maxDoc, long most) {
        long lists = 0;
        for (int i = 0; i < conditions.size() && lists <= most; i++) {
            long left = most - lists;
            lists += switch (conditions.get(i)) {
                case Condition.All all -> listsOf(all.required(), maxDoc, left) + listsOf(all.excluded(), maxDoc, left);
                case Condition.Any any -> Math.max(1, listsOf(any.members(), maxDoc, left));
                case Condition.HasChild nested -> listsOf(List.of(nested.child()), maxDoc, left);
                case Condition.Hinted hinted -> listsOf(List.of(hinted.condition()), maxDoc, left);
                case Condition.Other other -> listsOf(other.weight().getQuery(), maxDoc);
                default -> 1;
            };
        }
        return lists;
    }

    static long listsOf(Query query) {
        return listsOf(query, 0);
    }

    private static long listsOf(Query query, int maxDoc) {
        int ofASet = MAX_TERMS_OF_A_SET + maxDoc / Byte.SIZE / BYTES_FOR_A_LIST;
        long[] lists = {0};
        query.visit(new QueryVisitor() {
            @Override
            public void consumeTerms(Query leaf, Term... terms) {
                lists[0] += terms.length;
            }

            @Override
            public void consumeTermsMatching(Query leaf, String field, Supplier<ByteRunAutomaton> automaton) {
                lists[0] += ofASet;
            }

            @Override
            public void visitLeaf(Query leaf) {
                lists[0] += leaf instanceof PointInSetQuery ? ofASet : 1;
            }

            @Override
            public QueryVisitor getSubVisitor(Occur occur, Query parent) {
                return this;
            }
        });
        return Math.max(1, lists[0]);
    }

    /** Whether it has a prefix or a long list of terms, which is cheap to open only as a condition. */
    public static boolean hasASet(Condition condition) {
        return switch (condition) {
            case Condition.All all -> someHaveASet(all.required()) || someHaveASet(all.excluded());
            case Condition.HasChild nested -> hasASet(nested.child());
            case Condition.Any any -> someHaveASet(any.members());
            default -> condition instanceof Condition.HasAny;
        };
    }

    private static boolean someHaveASet(Iterable<Condition> members) {
        for (Condition member : members) {
            if (hasASet(member)) return true;
        }
        return false;
    }

    private static boolean allAreLow(Iterable<Condition> members) {
        for (Condition member : members) {
            if (!isLow(member)) return false;
        }
        return true;
    }
}
