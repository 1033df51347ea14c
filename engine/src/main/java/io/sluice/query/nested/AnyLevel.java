package io.sluice.query.nested;

import io.sluice.mapping.Schema;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;

/** For the places where OpenSearch lets a query name a nested field without a {@code nested} around it. */
public final class AnyLevel {
    private AnyLevel() {}

    /** Matches the roots that the query matches, and those with a matching object at the level of one of its fields. */
    public static Query of(Query query, Schema schema) {
        Set<String> levels = new TreeSet<>();
        query.visit(new QueryVisitor() {
            @Override
            public boolean acceptField(String field) {
                levels.add(schema.levelOf(field));
                return false;
            }

            @Override
            public void consumeTerms(Query leaf, Term... terms) {
                for (Term term : terms) acceptField(term.field());
            }

            @Override
            public QueryVisitor getSubVisitor(Occur occur, Query parent) {
                return parent instanceof NestedQuery ? EMPTY_VISITOR : super.getSubVisitor(occur, parent);
            }
        });
        levels.remove("");
        if (levels.isEmpty()) return query;
        var any = new BooleanQuery.Builder().add(query, Occur.SHOULD);
        for (String level : levels)
            any.add(new NestedQuery("", level, query, NestedQuery.Fold.NONE, null), Occur.SHOULD);
        return any.build();
    }
}
