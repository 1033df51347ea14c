package io.sluice.query.knn;

import io.sluice.error.SluiceException;
import io.sluice.mapping.Descent;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedFeature;
import io.sluice.mapping.field.MappedField;
import io.sluice.query.clause.FilterClause;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.nested.NestedQuery;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.script.ScriptQuery;
import io.sluice.vector.format.SegmentVectors;
import io.sluice.vector.nearest.Eligible;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * The documents among which a {@code knn} query looks.
 *
 * @param level the path of the nested objects that have the vectors, or nothing
 * @param ofRoots what the document that is not nested must match
 * @param ofObjects what the nested object itself must match
 */
record KnnFilter(
        String level, @Nullable Query ofRoots, @Nullable Query ofObjects) {
    /** Each required clause of a nested vector's filter is about its own object if it names that one's fields, and else about the root. */
    static KnnFilter of(@Nullable Query filter, String level, QueryScope scope) {
        if (filter == null || level.isEmpty()) return new KnnFilter(level, filter, null);
        // As in OpenSearch, a filter that is nothing but a query on these same objects is about the one with the
        // vector.
        if (filter instanceof NestedQuery nested && nested.path().equals(level))
            return new KnnFilter(level, null, nested.children());
        Set<String> levels = levelsIn(filter, scope);
        if (!levels.contains(level)) return new KnnFilter(level, filter, null);
        if (levels.size() == 1) return new KnnFilter(level, null, filter);
        if (filter instanceof FilterClause clause) return of(clause.query(), level, scope);
        if (!(filter instanceof BooleanQuery all)
                || !all.getClauses(Occur.SHOULD).isEmpty()) throw mixed(level);
        var roots = new BooleanQuery.Builder().add(MatchAllDocsQuery.INSTANCE, Occur.FILTER);
        var objects = new BooleanQuery.Builder().add(MatchAllDocsQuery.INSTANCE, Occur.FILTER);
        for (BooleanClause clause : all) {
            KnnFilter part = of(clause.query(), level, scope);
            if (clause.isProhibited() && part.ofRoots != null && part.ofObjects != null) throw mixed(level);
            if (part.ofRoots != null) roots.add(part.ofRoots, clause.occur());
            if (part.ofObjects != null) objects.add(part.ofObjects, clause.occur());
        }
        return new KnnFilter(level, roots.build(), objects.build());
    }

    KnnFilter among(List<Query> filtersOfRoots) {
        if (filtersOfRoots.isEmpty()) return this;
        var roots = new BooleanQuery.Builder();
        if (ofRoots != null) roots.add(ofRoots, Occur.FILTER);
        for (Query filter : filtersOfRoots) roots.add(filter, Occur.FILTER);
        return new KnnFilter(level, roots.build(), ofObjects);
    }

    private static SluiceException mixed(String level) {
        return QueryScope.failure("the [filter] of [knn] may join fields of [" + level
                + "] with others only by [must], [filter] and [must_not]");
    }

    private static Set<String> levelsIn(Query filter, QueryScope scope) {
        Schema schema = scope.schema();
        Set<String> levels = new HashSet<>();
        filter.visit(new QueryVisitor() {
            @Override
            public boolean acceptField(String field) {
                boolean sharedByLevels = field.equals(MappedField.FIELD_NAMES) || field.equals(MappedFeature.SINGLES);
                if (!sharedByLevels) levels.add(schema.levelOf(field));
                return sharedByLevels;
            }

            @Override
            public void consumeTerms(Query query, Term... terms) {
                for (Term term : terms)
                    levels.add(
                            schema.levelOf(term.field().equals(MappedField.FIELD_NAMES) ? term.text() : term.field()));
            }

            @Override
            public void visitLeaf(Query leaf) {
                if (leaf instanceof ScriptQuery script) {
                    levels.add(script.level());
                    script.namedFields().forEach(this::acceptField);
                }
                scope.fieldsDeclaredBy(leaf).forEach(this::acceptField);
            }

            @Override
            public QueryVisitor getSubVisitor(Occur occur, Query parent) {
                if (parent instanceof FunctionScoreQuery scored && !scored.keepsEveryMatch()) {
                    scored.namedFields().forEach(this::acceptField);
                    for (Query condition : scored.filters()) condition.visit(this);
                }
                if (!(parent instanceof NestedQuery nested)) return this;
                levels.add(nested.level());
                return EMPTY_VISITOR;
            }
        });
        return levels;
    }

    /** In each segment that has vectors in the field. Each document of the counted level heads a family. */
    List<Eligible> eligible(IndexSearcher shard, String field, String counted) throws IOException {
        var quick = ofRoots != null && shard instanceof QuickFilters own ? own.inEachSegment(ofRoots) : null;
        IOFunction<LeafReaderContext, FixedBitSet> roots = ofRoots == null
                ? null
                : quick == null
                        ? matchesOf(ofRoots, shard, true)
                        : segment -> quick.apply(segment).list();
        var objects = ofObjects == null ? null : matchesOf(ofObjects, shard, false);
        List<Eligible> segments = new ArrayList<>();
        for (LeafReaderContext segment : shard.getLeafContexts()) {
            SegmentVectors vectors = SegmentVectors.of(segment.reader(), field);
            if (vectors == null) continue;
            if (quick != null && level.isEmpty()) {
                segments.add(Eligible.passing(quick.apply(segment), segment, vectors));
                continue;
            }
            Bits docs = roots == null ? segment.reader().getLiveDocs() : roots.apply(segment);
            Descent descent = level.isEmpty() ? null : Descent.of(segment.reader(), "", level);
            if (descent != null) docs = objectsOf(docs, descent, objects == null ? null : objects.apply(segment));
            Descent families = descent == null ? null : Descent.of(segment.reader(), counted, level);
            segments.add(new Eligible(segment.docBase, vectors, docs, families == null ? null : families.parents()));
        }
        return segments;
    }

    private static IOFunction<LeafReaderContext, FixedBitSet> matchesOf(
            Query filter, IndexSearcher shard, boolean onlyLive) throws IOException {
        Weight weight = shard.createWeight(shard.rewrite(filter), ScoreMode.COMPLETE_NO_SCORES, 1);
        return segment -> {
            RequestWork.claim(segment.reader().maxDoc() / Byte.SIZE);
            FixedBitSet matches = new FixedBitSet(segment.reader().maxDoc());
            Scorer scorer = weight.scorer(segment);
            if (scorer != null) matches.or(scorer.iterator());
            Bits live = onlyLive ? segment.reader().getLiveDocs() : null;
            if (live != null) live.applyMask(matches, 0);
            return matches;
        };
    }

    /** Null stands for all. It may change the matching objects. */
    private static @Nullable Bits objectsOf(@Nullable Bits roots, Descent descent, @Nullable FixedBitSet matching)
            throws IOException {
        if (roots == null) return matching;
        if (matching != null) {
            matching.forEach(0, matching.length(), 0, object -> {
                if (!roots.get(descent.parentFrom(object))) matching.clear(object);
            });
            return matching;
        }
        if (roots instanceof FixedBitSet few) {
            FixedBitSet objects = new FixedBitSet(few.length());
            few.forEach(0, few.length(), 0, root -> objects.set(Math.min(root, descent.firstChildOf(root)), root));
            return objects;
        }
        return new Bits() {
            @Override
            public boolean get(int object) {
                return roots.get(descent.parentFrom(object));
            }

            @Override
            public int length() {
                return roots.length();
            }
        };
    }
}
