package io.sluice.query.text;

import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.AnalyzedWord;
import io.sluice.mapping.analysis.WholeGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/** One value of a document as a token graph, with the synonyms that indexing adds. A phrase is looked for along its paths. */
final class DocumentGraph {
    /**
     * @param word null if it is dropped
     * @param repeats whether an earlier token is that word too
     */
    private record Edge(int to, @Nullable String word, boolean synonym, boolean repeats) {}

    /** The words that one position of a path has. */
    record Link(int to, List<String> words, boolean repeats) {}

    /** By the node that they leave. */
    private final List<List<Edge>> edges = new ArrayList<>();

    /** The nodes between two words of a synonym. No phrase begins or ends there, or {@code apple tv} would find {@code ny tv}. */
    private final BitSet insideASynonym = new BitSet();

    private final boolean wholeSynonyms;
    private final AnalysisMeter meter;

    /**
     * @param untangled see {@link io.sluice.mapping.analysis.Untangled}
     * @param wholeSynonyms false to treat the words of synonyms as the text's own
     */
    DocumentGraph(Analyzer untangled, String text, boolean wholeSynonyms, AnalysisMeter meter) {
        this.wholeSynonyms = wholeSynonyms;
        this.meter = meter;
        Set<String> seen = new HashSet<>();
        var ownNodes = new BitSet();
        int node = -1;
        for (AnalyzedWord token : new WholeGraph().during(() -> AnalyzedWord.of(untangled, text, meter))) {
            node = Math.max(0, node + token.increment());
            int to = node + token.span();
            while (edges.size() <= to) edges.add(new ArrayList<>(1));
            boolean synonym = WholeGraph.isSynonym(token.type());
            String word = WholeGraph.isDropped(token.type()) ? null : token.text();
            edges.get(node).add(new Edge(to, word, synonym, word != null && !seen.add(word)));
            if (wholeSynonyms) insideASynonym.set(node + 1, to);
            if (synonym) continue;
            ownNodes.set(node);
            ownNodes.set(to);
        }
        insideASynonym.andNot(ownNodes);
        for (int hole = 0; hole < edges.size() - 1; hole++) {
            if (edges.get(hole).isEmpty()) edges.get(hole).add(new Edge(hole + 1, null, false, false));
        }
    }

    int lastNode() {
        return Math.max(0, edges.size() - 1);
    }

    boolean isInsideASynonym(int node) {
        return insideASynonym.get(node);
    }

    /**
     * By node, at least how many positions a path passes before it has one of the words.
     *
     * @param fromTheEnd that of the last node
     */
    int[] distancesTo(Set<String> words, int fromTheEnd) {
        meter.addBytes((long) Integer.BYTES * edges.size());
        int[] distances = new int[lastNode() + 1];
        distances[lastNode()] = fromTheEnd;
        for (int node = lastNode() - 1; node >= 0; node--) {
            long least = Integer.MAX_VALUE;
            for (Edge edge : edges.get(node)) {
                boolean isOne = edge.word() != null && words.contains(edge.word());
                least = Math.min(least, isOne ? 0 : distances[edge.to()] + (edge.repeats() ? 0L : 1L));
            }
            distances[node] = (int) least;
        }
        return distances;
    }

    Stream<String> words() {
        return edges.stream().flatMap(List::stream).flatMap(edge -> Stream.ofNullable(edge.word()));
    }

    /** A word and its synonym are two. To keep a hit of Lucene's, the forms that filters make of a word are one: a compound has all its parts. */
    List<Link> linksFrom(int node) {
        List<Link> links = new ArrayList<>();
        Map<Integer, List<Edge>> forms = new TreeMap<>();
        for (Edge edge : edges.get(node)) {
            if (wholeSynonyms || edge.synonym()) links.add(linkOf(List.of(edge)));
            else forms.computeIfAbsent(edge.to(), _ -> new ArrayList<>()).add(edge);
        }
        for (List<Edge> ofOneWord : forms.values()) links.add(linkOf(ofOneWord));
        return links;
    }

    private static Link linkOf(List<Edge> parallel) {
        return new Link(
                parallel.getFirst().to(),
                parallel.stream()
                        .flatMap(edge -> Stream.ofNullable(edge.word()))
                        .distinct()
                        .toList(),
                parallel.getFirst().repeats());
    }

    /**
     * Whether a path has one wording of each stretch, in their order.
     *
     * @param slop how many other words may come between them
     * @param unfinished whether the last word is a prefix
     */
    boolean hasPhrase(List<List<Wording>> stretches, int slop, boolean unfinished) {
        // By each node at which the words so far can end, the least slop that this takes.
        TreeMap<Integer, Integer> ends = new TreeMap<>();
        for (int node = 0; node < edges.size(); node++) if (!insideASynonym.get(node)) ends.put(node, 0);
        for (int at = 0; at < stretches.size() && !ends.isEmpty(); at++) {
            TreeMap<Integer, Integer> next = new TreeMap<>();
            for (Wording wording : stretches.get(at))
                follow(ends, wording, at == 0, slop, unfinished && at == stretches.size() - 1)
                        .forEach((node, used) -> next.merge(node, used, Math::min));
            ends = next;
        }
        return ends.keySet().stream().anyMatch(node -> !insideASynonym.get(node));
    }

    private Map<Integer, Integer> follow(
            Map<Integer, Integer> starts, Wording wording, boolean begins, int slop, boolean unfinished) {
        Map<Integer, Integer> ends = starts;
        for (int at = 0; at < wording.positions().size(); at++) {
            if (slop > 0 && (at > 0 || !begins)) ends = withSkips(ends, slop);
            ends = step(
                    ends,
                    matcherOf(
                            wording.positions().get(at),
                            unfinished && at == wording.positions().size() - 1));
        }
        return ends;
    }

    /** The gap of a stop word takes any one word, but not a synonym that stands for several. */
    private Predicate<Edge> matcherOf(List<String> forms, boolean isPrefix) {
        if (forms.isEmpty()) return edge -> edge.word() == null || !(wholeSynonyms && edge.synonym());
        return edge -> edge.word() != null
                && (isPrefix ? forms.stream().anyMatch(edge.word()::startsWith) : forms.contains(edge.word()));
    }

    private Map<Integer, Integer> step(Map<Integer, Integer> starts, Predicate<Edge> matches) {
        TreeMap<Integer, Integer> ends = new TreeMap<>();
        starts.forEach((node, used) -> {
            for (Edge edge : leaving(node)) if (matches.test(edge)) ends.merge(edge.to(), used, Math::min);
        });
        return ends;
    }

    private Map<Integer, Integer> withSkips(Map<Integer, Integer> starts, int slop) {
        TreeMap<Integer, Integer> ends = new TreeMap<>(starts);
        for (Map.Entry<Integer, Integer> at = ends.firstEntry(); at != null; at = ends.higherEntry(at.getKey())) {
            if (at.getValue() == slop) continue;
            for (Edge edge : leaving(at.getKey())) ends.merge(edge.to(), at.getValue() + 1, Math::min);
        }
        return ends;
    }

    private List<Edge> leaving(int node) {
        meter.addSteps(1 + edges.get(node).size());
        return edges.get(node);
    }
}
