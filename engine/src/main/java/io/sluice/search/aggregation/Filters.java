package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.column.MatchBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** A bucket for each of several queries, and perhaps one for the documents that match none. */
final class Filters implements Aggregation {
    private static final int MAX_FILTERS = 1_024;

    private final Aggregations children;
    private final boolean keyed;
    private final List<JsonNode> queries;

    /** One for each bucket, the one for other documents last. */
    private final List<String> keys = new ArrayList<>();

    Filters(JsonOptions options, Aggregations children) {
        JsonNode filters = options.get("filters");
        if (filters == null || filters.isEmpty()) throw SluiceException.illegalArgument("[filters] cannot be empty.");
        if (filters.size() > MAX_FILTERS)
            throw SluiceException.illegalArgument("[filters] has more than " + MAX_FILTERS + " queries");
        this.children = children;
        this.keyed = filters.isObject();
        if (keyed) filters.propertyStream().map(Map.Entry::getKey).sorted().forEach(keys::add);
        else keys.addAll(Collections.nCopies(filters.size(), ""));
        this.queries = keyed ? keys.stream().map(filters::get).toList() : JsonOptions.oneOrMany(filters);
        String otherKey = options.text("other_bucket_key");
        if (options.flag("other_bucket", otherKey != null)) keys.add(otherKey == null ? "_other_" : otherKey);
    }

    @Override
    public String type(Output output) {
        return "filters";
    }

    @Override
    public boolean isAdditive() {
        return children.isAdditive();
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new FixedBuckets(keys.size(), children, workspace) {
            @Override
            public void render(Output output) throws IOException {
                output.startBuckets(keyed);
                for (int i = 0; i < keys.size(); i++) {
                    output.startBucket(keyed ? keys.get(i) : null);
                    bucket(i).render(output);
                    output.json.writeEndObject();
                }
                output.endBuckets(keyed);
            }
        };
    }

    @Override
    public Binding bind(Scope scope) throws IOException {
        List<Selection> selections = new ArrayList<>();
        for (JsonNode query : queries) selections.add(Selection.matching(query, scope));
        Aggregations.Bound bound = children.bind(scope);
        return segment -> {
            Selection.Members[] members = new Selection.Members[selections.size()];
            for (int i = 0; i < members.length; i++)
                members[i] = selections.get(i).open(segment);
            Aggregations.Filler filler = bound.open(segment);
            return new Reader() {
                @Override
                public void collect(int doc, Tally tally) throws IOException {
                    boolean matched = false;
                    for (int i = 0; i < members.length; i++) {
                        if (!members[i].contains(doc)) continue;
                        matched = true;
                        filler.collect(doc, ((FixedBuckets) tally).bucket(i));
                    }
                    if (!matched && keys.size() > members.length)
                        filler.collect(doc, ((FixedBuckets) tally).bucket(members.length));
                }

                // Sub-aggregations read their segment in order, and so cannot take one bucket after another.
                @Override
                public boolean tookAll(MatchBatch batch, Tally tally) throws IOException {
                    if (!children.isEmpty() || keys.size() > members.length) return false;
                    for (int i = 0; i < members.length; i++) {
                        RequestWork.checkIn();
                        MatchBatch kept = batch.copy();
                        members[i].keep(kept);
                        ((FixedBuckets) tally).bucket(i).count += kept.size();
                    }
                    return true;
                }
            };
        };
    }
}
