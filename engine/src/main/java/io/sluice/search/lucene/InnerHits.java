package io.sluice.search.lucene;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sluice.index.document.StoredDocuments;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.mapping.Schema;
import io.sluice.query.nested.NestedQuery;
import io.sluice.search.best.ListScorer;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.match.Children;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.request.InnerRequest;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.request.SortKey;
import io.sluice.search.syntax.JsonOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.jspecify.annotations.Nullable;

/** The nested objects that each hit shows, for one version of one index. Threads share it. */
final class InnerHits {
    private record Entry(String name, NestedQuery query, CompiledRequest plan, InnerHits inner) {}

    private final Map<String, Entry> entries = new LinkedHashMap<>();

    /** As in OpenSearch, a {@code nested} query that is excluded, or is inside one without {@code inner_hits}, shows none. */
    InnerHits(Query query, CompiledRequest search) {
        query.visit(new QueryVisitor() {
            @Override
            public QueryVisitor getSubVisitor(BooleanClause.Occur occur, Query parent) {
                if (!(parent instanceof NestedQuery nested)) return super.getSubVisitor(occur, parent);
                if (nested.shown() != null) add(nested, nested.shown(), search);
                return EMPTY_VISITOR;
            }

            @Override
            public boolean acceptField(String field) {
                return false;
            }
        });
    }

    private void add(NestedQuery query, NestedQuery.Shown shown, CompiledRequest search) {
        InnerRequest wanted = InnerRequest.parse(shown.options(), shown.query());
        wanted.requireWindowWithin(search.schema.rules().maxInnerWindow());
        for (SortKey key : wanted.request().sort()) Schema.refuseInNested(key.field(), query.path());
        String name = Objects.requireNonNullElse(wanted.name(), query.path());
        CompiledRequest plan = search.ofInnerHits(wanted.request(), query.path());
        Entry entry = new Entry(name, query, plan, new InnerHits(query.children(), search));
        if (entries.put(name, entry) != null) throw InnerRequest.namedTwice(name);
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Finds them in one shard, for one search. */
    static final class Finder {
        /** @param scorer null if no score is wanted */
        private record Prepared(
                Condition.HasChild matching, @Nullable ListScorer scorer) {}

        private final ShardScanner shard;
        private final StoredDocuments documents;
        private final CancellationCheck cancellation;
        private final MatchedNames names;
        private final IdentityHashMap<Entry, Prepared> prepared = new IdentityHashMap<>();

        Finder(ShardScanner shard, StoredDocuments documents, CancellationCheck cancellation) {
            this.shard = shard;
            this.documents = documents;
            this.cancellation = cancellation;
            this.names = new MatchedNames(shard);
        }

        /** A rendered hit, with its {@code inner_hits} as a last member. */
        byte[] added(InnerHits wanted, byte[] hit, int doc) throws IOException {
            if (wanted.isEmpty()) return hit;
            JsonOutput out = new JsonOutput(1 << 10);
            out.json().writeStartObject();
            for (Entry entry : wanted.entries.values()) {
                out.json().writeObjectFieldStart(entry.name());
                write(entry, doc, out);
                out.json().writeEndObject();
            }
            out.json().writeEndObject();
            Map<String, RawJson> members = RawJson.ofValid(hit).members();
            members.put("inner_hits", RawJson.of(out.finish()));
            return RawJson.object(members).toBytes();
        }

        private void write(Entry entry, int doc, JsonOutput out) throws IOException {
            cancellation.check();
            Matches found = find(entry, doc);
            JsonGenerator json = out.json();
            json.writeObjectFieldStart("hits");
            json.writeObjectField(
                    "total", Json.object().put("value", found.total()).put("relation", "eq"));
            out.score("max_score", found.maxScore());
            json.writeArrayFieldStart("hits");
            SearchRequest request = entry.plan().request;
            for (int i = request.from(); i < found.hits().size(); i++) {
                Hit hit = found.hits().get(i);
                Explanation why =
                        request.contents().explain() ? explain(entry.query().children(), hit.doc()) : null;
                byte[] rendered = entry.plan().renderer.render(hit, shard, documents, why, cancellation);
                rendered = names.added(entry.plan(), rendered, hit.doc());
                cancellation.hold(2L * rendered.length);
                out.raw(added(entry.inner(), rendered, hit.doc()));
            }
            json.writeEndArray();
            json.writeEndObject();
        }

        /** The searcher's own way would take a nested object for a deleted document. */
        private Explanation explain(Query query, int object) throws IOException {
            LeafReaderContext segment = shard.segmentOf(object);
            return shard.createWeight(shard.rewrite(query), ScoreMode.COMPLETE, 1)
                    .explain(segment, object - segment.docBase);
        }

        private Matches find(Entry entry, int doc) throws IOException {
            LeafReaderContext segment = shard.segmentOf(doc);
            Prepared query = prepare(entry);
            // Hits come in no order, so each opens the segment anew.
            Children children = Children.of(query.matching(), segment);
            if (children == null) return Matches.NONE;
            children.find(new int[] {doc - segment.docBase}, 0, 1);
            int count = children.size();
            if (count == 0 || entry.plan().request.size() == 0) return new Matches(count, Float.NaN, List.of());
            int[] docs = Arrays.copyOf(children.docs(), count);
            float[] scores = new float[count];
            if (query.scorer() == null) Arrays.fill(scores, Float.NaN);
            else System.arraycopy(query.scorer().open(segment).score(docs, count), 0, scores, 0, count);
            for (int i = 0; i < count; i++) docs[i] += segment.docBase;
            return BucketHits.rank(entry.plan(), shard, docs, scores);
        }

        private Prepared prepare(Entry entry) throws IOException {
            Prepared known = prepared.get(entry);
            if (known != null) return known;
            NestedQuery query = entry.query();
            Conditions conditions = shard.conditions();
            Query scored = new Conjunction(query.children(), true, null).scored;
            Prepared made = new Prepared(
                    new Condition.HasChild(query.level(), query.path(), conditions.of(query.children())),
                    entry.plan().needsScores()
                            ? ListScorer.of(scored == null ? query.children() : scored, conditions)
                            : null);
            prepared.put(entry, made);
            return made;
        }
    }
}
