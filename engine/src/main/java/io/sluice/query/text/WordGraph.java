package io.sluice.query.text;

import io.sluice.mapping.analysis.Meter;
import io.sluice.mapping.analysis.Trait;
import io.sluice.mapping.analysis.WholeGraph;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.limit.QueryTokens;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;

/**
 * A text's token graph with its stop words still in it. Dropping one from the start or end of a synonym cuts that synonym's path, and
 * Lucene then loses it, or joins it to another. So does {@code remove_duplicates}, to two synonyms that start alike.
 */
final class WordGraph {
    /** For each position of each path, and for the path itself. */
    static final int BYTES_FOR_A_POSITION = 96;

    /** All the tokens from one node to another. */
    private static final class Link {
        final int to;
        final Set<String> forms = new LinkedHashSet<>();
        /** Whether one of them is the text's own, and no synonym. */
        boolean own;

        boolean keepsOwn;

        Link(int to) {
            this.to = to;
        }
    }

    /** By the node that they leave, and the one that they reach. */
    private final TreeMap<Integer, Map<Integer, Link>> links = new TreeMap<>();

    private final List<List<Wording>> stretches = new ArrayList<>();
    private final List<List<Wording>> clauses = new ArrayList<>();
    private boolean drops;
    private boolean twoPathsStartAlike;
    private boolean neighborsHaveSynonyms;
    private boolean cut;

    private WordGraph() {}

    /**
     * Null if the text's graph is whole without its stop words.
     *
     * @param addedByIndexing whether a document of this text would be given that word as a synonym
     */
    static @Nullable WordGraph ifCut(
            Analyzer analyzer, String field, String text, QueryScope scope, Predicate<String> addedByIndexing) {
        try (TokenStream tokens = new QueryTokens(analyzer.tokenStream(field, text), scope, 1, false)) {
            var whole = new WholeGraph();
            WordGraph graph = whole.during(() -> read(tokens));
            graph.cut = whole.wasMended() || (Trait.KEEPS_POSITION.isOf(analyzer) && graph.twoPathsStartAlike);
            if (!graph.cut && !graph.drops) return null;
            // Such neighbors may be the words of one synonym, and a gap for one would let the other match alone.
            boolean noGaps = Trait.TANGLES_PATHS.isOf(analyzer) && graph.neighborsHaveSynonyms;
            graph.findStretches(scope.meter(), word -> noGaps || addedByIndexing.test(word));
            return graph.cut ? graph : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The wordings between each two nodes at which all paths meet. One is a gap only if the text itself has nothing else there. */
    List<List<Wording>> stretches() {
        return stretches;
    }

    /** The {@link #stretches}, but word by word where filters have left only one path: such words have no synonym to bind them. */
    List<List<Wording>> clauses() {
        return clauses;
    }

    double readingCount() {
        return stretches.stream()
                .mapToDouble(
                        ways -> ways.stream().mapToDouble(Wording::combinations).sum())
                .reduce(1, (one, other) -> one * other);
    }

    /** Each way through the whole text, with one form of each word. */
    List<Wording> readings() {
        return Wording.eachChoice(stretches.stream()
                .map(ways ->
                        ways.stream().flatMap(way -> way.spelledOut().stream()).toList())
                .toList());
    }

    private static WordGraph read(TokenStream tokens) throws IOException {
        var term = tokens.addAttribute(CharTermAttribute.class);
        var increment = tokens.addAttribute(PositionIncrementAttribute.class);
        var length = tokens.addAttribute(PositionLengthAttribute.class);
        var type = tokens.addAttribute(TypeAttribute.class);
        var graph = new WordGraph();
        Set<String> wordsOfNode = new HashSet<>();
        var withSynonyms = new BitSet();
        tokens.reset();
        for (int node = -1; tokens.incrementToken(); ) {
            if (increment.getPositionIncrement() > 0) wordsOfNode = new HashSet<>();
            node = Math.max(0, node + increment.getPositionIncrement());
            Link link = graph.links
                    .computeIfAbsent(node, _ -> new LinkedHashMap<>())
                    .computeIfAbsent(node + length.getPositionLength(), Link::new);
            boolean own = !WholeGraph.isSynonym(type);
            link.own |= own;
            if (!own) {
                withSynonyms.set(node);
                graph.neighborsHaveSynonyms |= node > 0 && withSynonyms.get(node - 1);
            }
            if (WholeGraph.isDropped(type)) {
                graph.drops = true;
                continue;
            }
            link.keepsOwn |= own;
            String word = term.toString();
            if (link.forms.add(word) && !wordsOfNode.add(word)) graph.twoPathsStartAlike = true;
        }
        tokens.end();
        return graph;
    }

    private void findStretches(Meter meter, Predicate<String> rulesOutGap) {
        for (int start = 0, end; !links.isEmpty() && start <= links.lastKey(); start = end) {
            end = start + 1;
            for (int node = start; node < end; node++) {
                for (int to :
                        links.computeIfAbsent(node, WordGraph::emptyPosition).keySet()) end = Math.max(end, to);
            }
            addStretch(paths(start, end, meter), rulesOutGap);
        }
    }

    private static Map<Integer, Link> emptyPosition(int node) {
        return Map.of(node + 1, new Link(node + 1));
    }

    private List<List<Link>> paths(int start, int end, Meter meter) {
        List<List<Link>> paths = new ArrayList<>();
        List<Link> walked = new ArrayList<>();
        List<Iterator<Link>> untried = new ArrayList<>(List.of(leaving(start)));
        while (!untried.isEmpty()) {
            if (!untried.getLast().hasNext()) {
                untried.removeLast();
                if (!walked.isEmpty()) walked.removeLast();
                continue;
            }
            Link link = untried.getLast().next();
            walked.add(link);
            if (link.to < end) {
                untried.add(leaving(link.to));
                continue;
            }
            if (paths.size() == IndexSearcher.getMaxClauseCount()) throw new IndexSearcher.TooManyClauses();
            meter.addBytes(BYTES_FOR_A_POSITION
                    * (1L
                            + walked.stream()
                                    .mapToInt(step -> Math.max(1, step.forms.size()))
                                    .sum()));
            paths.add(List.copyOf(walked));
            walked.removeLast();
        }
        return paths;
    }

    private Iterator<Link> leaving(int node) {
        return Objects.requireNonNull(links.get(node)).values().iterator();
    }

    /**
     * A synonym that has only stop words is left out, since it would match anything. If the text's own words are such, its documents
     * have a gap there, unless indexing adds the synonyms too.
     */
    private void addStretch(List<List<Link>> paths, Predicate<String> rulesOutGap) {
        List<Wording> all = paths.stream().map(WordGraph::wording).toList();
        cut |= all.size() > 1
                && all.stream()
                        .anyMatch(path -> path.start() > 0
                                || path.end() < path.positions().size());
        List<Wording> kept =
                all.stream().filter(path -> !path.isGap()).distinct().toList();
        List<List<Link>> own = paths.stream()
                .filter(path -> path.stream().allMatch(link -> link.own))
                .toList();
        boolean ownIsGap = !own.isEmpty() && own.stream().flatMap(List::stream).noneMatch(link -> link.keepsOwn);
        List<Wording> stretch = new ArrayList<>(kept);
        if (kept.isEmpty()) {
            stretch.add(own.isEmpty() ? all.getFirst() : wording(own.getFirst()));
        } else if (ownIsGap && kept.stream().noneMatch(path -> hasOnly(path, rulesOutGap))) {
            stretch.add(new Wording(
                    own.getFirst().stream().map(_ -> List.<String>of()).toList()));
            cut = true;
        }
        stretches.add(stretch);
        if (stretch.size() == 1 && all.stream().filter(path -> !path.isGap()).count() == 1) {
            for (List<String> forms : stretch.getFirst().positions()) clauses.add(List.of(new Wording(List.of(forms))));
        } else {
            clauses.add(stretch);
        }
    }

    private static boolean hasOnly(Wording path, Predicate<String> words) {
        return path.positions().stream()
                .allMatch(forms -> forms.isEmpty() || forms.stream().anyMatch(words));
    }

    private static Wording wording(List<Link> path) {
        return new Wording(path.stream().map(link -> List.copyOf(link.forms)).toList());
    }
}
