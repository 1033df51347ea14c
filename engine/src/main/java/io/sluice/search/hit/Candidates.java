package io.sluice.search.hit;

import io.sluice.search.request.Hybrid;
import io.sluice.search.request.SearchRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The hits of a {@link Hybrid}'s queries before they are fused. A candidate travels as a hit whose only sort value is the number of the
 * query that found it, so a document may be among them once for each query.
 */
public final class Candidates {
    private static final Comparator<Hit> BEST_FIRST = Hit.order(List.of());

    private record Document(int rank, int doc) {}

    private Candidates() {}

    public static Matches of(int query, Matches found) {
        List<Hit> marked = found.hits().stream()
                .map(hit -> new Hit(hit.rank(), hit.doc(), hit.score(), List.of((long) query), null, Hit.NOT_FETCHED))
                .toList();
        return new Matches(0, Float.NaN, marked);
    }

    /** However many shards there are, a query keeps no more than one of them may give. */
    static List<Hit> best(List<Hit> all, Hybrid hybrid) {
        return all.size() <= Hybrid.MAX_DEPTH
                ? all
                : byQuery(all, hybrid).stream().flatMap(List::stream).toList();
    }

    private static List<List<Hit>> byQuery(List<Hit> all, Hybrid hybrid) {
        List<List<Hit>> lists = new ArrayList<>();
        hybrid.queries().forEach(_ -> lists.add(new ArrayList<>()));
        for (Hit hit : all) {
            if (hit.sortValues().getFirst() instanceof Long query)
                lists.get(query.intValue()).add(hit);
        }
        for (List<Hit> list : lists) {
            list.sort(BEST_FIRST);
            list.subList(Math.min(Hybrid.MAX_DEPTH, list.size()), list.size()).clear();
        }
        return lists;
    }

    /** Takes the matches of all a search's shards. Those that are no candidates, or were fused already, stay as they are. */
    public static Matches fused(Matches all, SearchRequest request) {
        Hybrid hybrid = request.fusing();
        if (hybrid == null
                || all.hits().isEmpty()
                || all.hits().getFirst().sortValues().isEmpty()) return all;
        List<Hit> hits = new ArrayList<>();
        normalized(all.hits(), hybrid).forEach((document, scores) -> {
            float score = hybrid.fusion().combine(scores);
            if (score < hybrid.minScore()) return;
            hits.add(new Hit(document.rank, document.doc, score, List.of(), null, Hit.NOT_FETCHED));
        });
        hits.sort(BEST_FIRST);
        List<Hit> best = List.copyOf(hits.subList(0, Math.min(request.window(), hits.size())));
        float maxScore = best.isEmpty() ? Float.NaN : best.getFirst().score();
        return Float.isNaN(hybrid.minScore())
                ? new Matches(all.total(), all.atLeast(), maxScore, best)
                : new Matches(hits.size(), maxScore, best);
    }

    private static Map<Document, float[]> normalized(List<Hit> all, Hybrid hybrid) {
        List<List<Hit>> lists = byQuery(all, hybrid);
        Map<Document, float[]> documents = HashMap.newHashMap(all.size());
        for (int query = 0; query < lists.size(); query++) {
            List<Hit> list = lists.get(query);
            float[] scores = new float[list.size()];
            for (int i = 0; i < scores.length; i++) scores[i] = list.get(i).score();
            hybrid.fusion().normalize(query, scores);
            for (int i = 0; i < scores.length; i++) {
                Document document = new Document(list.get(i).rank(), list.get(i).doc());
                documents.computeIfAbsent(document, _ -> new float[lists.size()])[query] = scores[i];
            }
        }
        return documents;
    }
}
