package io.sluice.query.text;

import io.sluice.mapping.analysis.AnalysisMeter;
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
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;

/**
 * A text's token graph with its stop words still in it. Dropping one from the start or end of a path cuts that path, and Lucene then
 * loses others too, or joins them. So does {@code remove_duplicates}, to two synonyms that start alike.
 *
 * <p>It keeps only the paths that still say what the text does; see {@link #isWhole}.
 */
final class WordGraph {
    /** For each position of each path, and for the path itself. */
    static final int BYTES_FOR_A_POSITION = 96;

    /** All the tokens from one node to another. */
    private static final class Link {
        final int from;
        final int to;
        final Set<String> forms = new LinkedHashSet<>();
        /** Whether one of them is the text's own, and no synonym. */
        boolean own;

        Link(int from, int to) {
            this.from = from;
            this.to = to;
        }
    }

    /** By the node that they leave, and the one that they reach. */
    private final TreeMap<Integer, Map<Integer, Link>> links = new TreeMap<>();

    private final List<List<Wording>> stretches = new ArrayList<>();
    private final List<List<Wording>> withCutPaths = new ArrayList<>();
    private final List<List<Wording>> clauses = new ArrayList<>();
    /** The nodes from which a part leaves, of a word that is still there as a whole. */
    private final BitSet insideAWord = new BitSet();

    private boolean twoPathsStartAlike;
    private boolean cut;
    private boolean hasGaps;
    private boolean branches;
    private boolean hasSynonyms;
    private boolean lostAWord;

    private WordGraph() {}

    /**
     * Null if Lucene reads the text's graph rightly, or if the analyzer leaves no paths to follow.
     *
     * @param exact whether it is for an exact phrase, in which OpenSearch loses the gaps of any graph
     */
    static @Nullable WordGraph ifMisread(
            Analyzer analyzer, String field, String text, QueryScope scope, boolean exact) {
        if (!Trait.CUTS_BRANCHES.isOf(analyzer) && !(exact && Trait.BRANCHES.isOf(analyzer))) return null;
        if (Trait.TANGLES_PATHS.isOf(analyzer) || Trait.SHIFTS_NODES.isOf(analyzer)) return null;
        try (TokenStream tokens = new QueryTokens(analyzer.tokenStream(field, text), scope, 1, false)) {
            var whole = new WholeGraph();
            WordGraph graph = whole.during(() -> read(tokens));
            graph.cut = whole.wasMended() || (Trait.KEEPS_POSITION.isOf(analyzer) && graph.twoPathsStartAlike);
            if (!graph.cut && !(graph.hasGaps && graph.branches)) return null;
            graph.findStretches(scope.meter());
            return graph.cut || exact ? graph : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The graph of an analyzer that {@link io.sluice.mapping.analysis.Untangled} has given. */
    static WordGraph of(Analyzer untangled, String field, String text, QueryScope scope) {
        scope.meter().addText(untangled, text.length());
        try (TokenStream tokens = new QueryTokens(untangled.tokenStream(field, text), scope, 1, false)) {
            var whole = new WholeGraph();
            WordGraph graph = whole.during(() -> read(tokens));
            graph.cut = whole.wasMended();
            graph.findStretches(scope.meter());
            return graph;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean hasSynonyms() {
        return hasSynonyms;
    }

    /** Whether the analyzer adds synonyms, and has a step that mixes their paths. */
    static boolean isTangledBy(Analyzer analyzer) {
        return Trait.ADDS_SYNONYMS.isOf(analyzer)
                && (Trait.TANGLES_PATHS.isOf(analyzer) || Trait.SHIFTS_NODES.isOf(analyzer));
    }

    /** Whether an analyzer that tangles can get this graph wrong. A row of single words survives all but the steps that move them. */
    boolean isMisreadBy(Analyzer tangling) {
        boolean isRow = stretches.stream()
                .flatMap(List::stream)
                .allMatch(way -> way.positions().size() == 1);
        return hasSynonyms
                && (branches || cut || !isRow || Trait.SHIFTS_NODES.isOf(tangling) || Trait.SPLITS.isOf(tangling));
    }

    /** False if some stretch has words, but no whole path. Such a graph is not searched. */
    boolean isMended() {
        return !lostAWord;
    }

    /** The wordings between each two nodes at which all paths meet. A gap is alone in its stretch. */
    List<List<Wording>> stretches() {
        return stretches;
    }

    /** The same with the paths that are not whole, if any of their words is left. */
    List<List<Wording>> withCutPaths() {
        return withCutPaths;
    }

    /** The {@link #stretches} that are no gaps, but word by word where filters have left only one path: such words have no synonym to bind them. */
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
        tokens.reset();
        for (int node = -1; tokens.incrementToken(); ) {
            if (increment.getPositionIncrement() > 0) wordsOfNode = new HashSet<>();
            node = Math.max(0, node + increment.getPositionIncrement());
            int to = node + length.getPositionLength();
            Link link = graph.link(node, to);
            boolean own = !WholeGraph.isSynonym(type);
            link.own |= own;
            graph.hasSynonyms |= !own;
            graph.branches |= to > node + 1;
            graph.hasGaps |= increment.getPositionIncrement() > 1 || WholeGraph.isDropped(type);
            if (WholeGraph.isDropped(type)) continue;
            if (own) graph.insideAWord.set(node, to);
            String word = term.toString();
            if (link.forms.add(word) && !wordsOfNode.add(word)) graph.twoPathsStartAlike = true;
        }
        tokens.end();
        return graph;
    }

    private Link link(int from, int to) {
        return links.computeIfAbsent(from, _ -> new LinkedHashMap<>()).computeIfAbsent(to, _ -> new Link(from, to));
    }

    private void findStretches(AnalysisMeter meter) {
        for (int start = 0, end; !links.isEmpty() && start <= links.lastKey(); start = end) {
            end = start + 1;
            for (int node = start; node < end; node++) {
                if (!links.containsKey(node)) link(node, node + 1).own = true;
                for (Iterator<Link> next = leaving(node); next.hasNext(); ) end = Math.max(end, next.next().to);
            }
            addStretch(paths(start, end, meter));
        }
    }

    private List<List<Link>> paths(int start, int end, AnalysisMeter meter) {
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

    private void addStretch(List<List<Link>> paths) {
        List<Wording> all = paths.stream().map(WordGraph::wording).toList();
        if (all.stream().allMatch(Wording::isGap)) {
            stretches.add(List.of(
                    wording(paths.stream().filter(WordGraph::isOwn).findFirst().orElse(paths.getFirst()))));
            withCutPaths.add(stretches.getLast());
            cut |= all.size() > 1;
            return;
        }
        cut |= all.size() > 1 && !all.stream().allMatch(Wording::hasItsEnds);
        withCutPaths.add(all.stream().filter(way -> !way.isGap()).distinct().toList());
        List<Wording> whole =
                paths.stream().filter(this::isWhole).map(WordGraph::wording).toList();
        lostAWord |= whole.isEmpty();
        stretches.add(whole.stream().distinct().toList());
        if (whole.size() != 1) clauses.add(stretches.getLast());
        else {
            for (List<String> forms : whole.getFirst().positions())
                if (!forms.isEmpty()) clauses.add(List.of(new Wording(List.of(forms))));
        }
    }

    /**
     * Whether a path may stand for its stretch, though filters have dropped some of it. The text may lose its own stop words, as it does
     * without synonyms. But {@code tb} is no form of {@code 2tb} while that is left, and {@code shirt} is no synonym of {@code tee}.
     */
    private boolean isWhole(List<Link> path) {
        for (int at = 0; at < path.size(); at++) {
            Link link = path.get(at);
            if (!link.forms.isEmpty()) continue;
            if (link.own ? insideAWord.get(link.from) : !isSynonym(path, at - 1) || !isSynonym(path, at + 1))
                return false;
        }
        return !wording(path).isGap();
    }

    /** An entry can begin or end inside a split word, whose other parts are then on its synonyms' paths too. */
    private static boolean isSynonym(List<Link> path, int at) {
        return at >= 0 && at < path.size() && !path.get(at).own;
    }

    private static boolean isOwn(List<Link> path) {
        return path.stream().allMatch(link -> link.own);
    }

    private static Wording wording(List<Link> path) {
        return new Wording(path.stream().map(link -> List.copyOf(link.forms)).toList());
    }
}
