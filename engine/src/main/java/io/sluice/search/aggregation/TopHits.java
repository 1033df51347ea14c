package io.sluice.search.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.Schema;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.request.SortKey;
import io.sluice.search.syntax.InnerTotals;
import io.sluice.search.syntax.Options;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.internal.hppc.IntArrayList;

/** The best hits of a bucket. Its documents are listed, and ranked only if the bucket is kept or the list grows long. */
final class TopHits implements Aggregation {
    private static final List<String> OPTIONS = List.of(
            "from",
            "size",
            "sort",
            "track_scores",
            "_source",
            "version",
            "seq_no_primary_term",
            "stored_fields",
            "docvalue_fields",
            "fields",
            "script_fields",
            "highlight");
    private static final int DEFAULT_SIZE = 3;
    private static final int MAX_WINDOW = 100;
    private static final int MAX_LISTED = 4_096;

    private final SearchRequest request;

    TopHits(JsonOptions options) {
        options.onlyDefault("explain", "false");
        ObjectNode body = Json.object().put("size", DEFAULT_SIZE);
        for (String name : OPTIONS) {
            if (options.get(name) != null) body.set(name, options.get(name));
        }
        request = SearchRequest.parse(Options.of("search", body));
        if (request.size() == 0 || request.window() > MAX_WINDOW)
            throw SluiceException.illegalArgument(
                    "[top_hits] needs a [size] above 0, and [from] + [size] of at most " + MAX_WINDOW);
        if (request.sort().stream().anyMatch(SortKey::isShardDoc)) throw options.error("cannot sort by [_shard_doc]");
    }

    @Override
    public String type(Output output) {
        return "top_hits";
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new Best(workspace);
    }

    @Override
    public Binding bind(Scope scope) {
        for (SortKey key : request.sort()) Schema.refuseInNested(key.field(), scope.level());
        HitPicker picker = scope.pickers().apply(request);
        return segment -> (doc, tally) -> ((Best) tally).list(picker, segment.docBase + doc);
    }

    private final class Best implements Tally {
        private final Workspace workspace;
        private final Map<HitPicker, IntArrayList> listed = new HashMap<>();
        private final Map<HitPicker, Matches> ranked = new HashMap<>();
        private final Map<Integer, HitPicker> byRank = new HashMap<>();
        private Matches best = Matches.NONE;
        private long rankedBytes;

        Best(Workspace workspace) {
            this.workspace = workspace;
        }

        void list(HitPicker shard, int doc) throws IOException {
            IntArrayList docs = listed.computeIfAbsent(shard, _ -> {
                workspace.charge(Workspace.BYTES_PER_BUCKET);
                return new IntArrayList();
            });
            int room = docs.buffer.length;
            docs.add(doc);
            workspace.charge((long) Integer.BYTES * (docs.buffer.length - room));
            if (docs.size() < MAX_LISTED) return;
            ranked.put(shard, rank(shard, docs));
            holdRanked(ranked.values().stream().mapToLong(Matches::memoryBytes).sum());
        }

        /** Takes all that is kept of a shard, listed or ranked, and gives its best. */
        private Matches rank(HitPicker shard, IntArrayList docs) throws IOException {
            Matches earlier = Objects.requireNonNullElse(ranked.remove(shard), Matches.NONE);
            if (docs.isEmpty()) return earlier;
            Matches found = shard.best(earlier, docs.sort().toArray());
            docs.clear();
            return found;
        }

        private void holdRanked(long bytes) {
            workspace.charge(Math.max(0, bytes - rankedBytes));
            rankedBytes = Math.max(bytes, rankedBytes);
        }

        @Override
        public void writeTo(Encoder out, boolean whole) {
            try {
                for (Map.Entry<HitPicker, IntArrayList> shard : listed.entrySet()) {
                    Matches found = shard.getKey().rescored(rank(shard.getKey(), shard.getValue()), request.window());
                    if (found.hits().isEmpty()) continue;
                    byRank.put(found.hits().getFirst().rank(), shard.getKey());
                    best = Matches.merge(List.of(best, found), request);
                    holdRanked(best.hits().stream().mapToLong(Hit::textBytes).sum());
                }
                out.number(best.total())
                        .fixedInt(Float.floatToIntBits(best.maxScore()))
                        .number(best.hits().size());
                for (Hit hit : best.hits())
                    charged(Objects.requireNonNull(byRank.get(hit.rank())).fetch(hit))
                            .writeTo(out);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void add(Decoder in) {
            long total = in.number();
            float maxScore = Float.intBitsToFloat(in.fixedInt());
            List<Hit> hits = new ArrayList<>();
            for (int left = in.count(); left > 0; left--) hits.add(charged(Hit.readFrom(in)));
            best = Matches.merge(List.of(best, new Matches(total, maxScore, hits)), request);
        }

        private Hit charged(Hit hit) {
            workspace.charge(hit.json().length);
            return hit;
        }

        @Override
        public void render(Output output) throws IOException {
            JsonGenerator json = output.json;
            json.writeObjectFieldStart("hits");
            if (output.totalAsInt) json.writeNumberField("total", best.total());
            else
                json.writeObjectField(
                        "total", Json.object().put("value", best.total()).put("relation", "eq"));
            if (Float.isNaN(best.maxScore())) json.writeNullField("max_score");
            else json.writeNumberField("max_score", best.maxScore());
            json.writeArrayFieldStart("hits");
            for (int i = request.from(); i < best.hits().size(); i++)
                json.writeRawValue(new String(
                        InnerTotals.shown(best.hits().get(i).json(), output.totalAsInt), StandardCharsets.UTF_8));
            json.writeEndArray();
            json.writeEndObject();
        }
    }
}
