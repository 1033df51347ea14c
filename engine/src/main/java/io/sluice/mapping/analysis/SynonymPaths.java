package io.sluice.mapping.analysis;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.util.AttributeSource.State;
import org.jspecify.annotations.Nullable;

/** Adds synonyms to a token graph, each as a path beside the words that it stands for. As in Lucene, the first and longest entry wins. */
final class SynonymPaths {
    /**
     * @param word null if it is dropped, or is an empty position
     * @param state null unless an earlier step made it
     */
    record Token(
            int from,
            int to,
            @Nullable String word,
            @Nullable State state) {
        private Place place() {
            return new Place(from, to);
        }
    }

    private record Place(int from, int to) {}

    /** Tokens that follow each other, and spell the start of an entry. */
    private record Walk(@Nullable Walk before, Token last, SynonymEntry entry) {
        List<Token> tokens() {
            List<Token> tokens = new ArrayList<>();
            for (Walk walk = this; walk != null; walk = walk.before()) tokens.add(walk.last());
            return tokens.reversed();
        }
    }

    private record SidePath(int to, List<String> words) {}

    private final AnalysisMeter meter = AnalysisMeter.current();
    private final TreeMap<Integer, List<Token>> leaving = new TreeMap<>();
    private final Map<Integer, Set<SidePath>> sidePaths = new HashMap<>();
    private final Set<Place> matched = new HashSet<>();
    private final Set<Token> replaced = new HashSet<>();

    /** An entry may pass over a stop word, but not over the dropped part of a word that is still there. */
    private final BitSet insideAWord = new BitSet();

    private SynonymPaths(List<Token> tokens) {
        for (Token token : withWords(tokens)) insideAWord.set(token.from(), token.to());
        for (Token token : tokens)
            leaving.computeIfAbsent(token.from(), _ -> new ArrayList<>()).add(token);
        for (int node = 0; node < leaving.lastKey(); node++) {
            if (leaving.putIfAbsent(node, List.of(new Token(node, node + 1, null, null))) == null)
                meter.addBytes(AnalysisMeter.bytesOfKeptToken(0));
        }
    }

    /** Both lists are in the order of the nodes that their tokens leave. */
    static List<Token> addTo(List<Token> tokens, SynonymMap rules) throws IOException {
        if (tokens.isEmpty()) return tokens;
        var paths = new SynonymPaths(tokens);
        boolean branches = tokens.stream().anyMatch(token -> token.to() > token.from() + 1);
        var root = new SynonymEntry(rules);
        List<Token> row = withWords(tokens);
        for (int i = 0; i < row.size(); i++) {
            Token token = row.get(i);
            Walk match = paths.matched.contains(token.place()) ? null : paths.longestMatch(token, root);
            if (match == null) continue;
            List<Token> words = withWords(match.tokens());
            paths.add(match, words.equals(row.subList(i, i + words.size())));
            // Lucene's filter loses the gap before the text's first word too, but that one means nothing.
            boolean losesGap = words.size() < match.tokens().size() || (i > 0 && paths.followsGap(token));
            if (branches || losesGap || words.stream().anyMatch(paths::hasOtherForms)) WholeGraph.onMended();
        }
        return paths.renumbered();
    }

    private static List<Token> withWords(List<Token> tokens) {
        return tokens.stream().filter(token -> token.word() != null).toList();
    }

    private @Nullable Walk longestMatch(Token first, SynonymEntry root) throws IOException {
        SynonymEntry start = root.then(Objects.requireNonNull(first.word()));
        if (start == null) return null;
        Walk longest = null;
        // Several forms or gaps can spell the same words, in as many ways as their product.
        record Spelled(int upTo, String words, boolean endsInGap) {}
        Set<Spelled> tried = new HashSet<>();
        Deque<Walk> open = new ArrayDeque<>(List.of(new Walk(null, first, start)));
        while (!open.isEmpty()) {
            Walk walk = open.pop();
            boolean longer =
                    longest == null || walk.last().to() > longest.last().to();
            if (longer && walk.last().word() != null && walk.entry().isWhole()) longest = walk;
            List<Token> following = leaving.getOrDefault(walk.last().to(), List.of());
            boolean isGap = !insideAWord.get(walk.last().to());
            for (Token next : following) {
                meter.addSteps(1);
                if (next.word() == null && !isGap) continue;
                SynonymEntry entry =
                        next.word() == null ? walk.entry() : walk.entry().then(next.word());
                if (entry != null && tried.add(new Spelled(next.to(), entry.words(), next.word() == null)))
                    open.push(new Walk(walk, next, entry));
            }
        }
        return longest;
    }

    /** @param inARow false if another form comes between its words. Indexing then sees no entry and stores them, so they must stay. */
    private void add(Walk match, boolean inARow) {
        List<Token> tokens = match.tokens();
        List<List<String>> synonyms = new ArrayList<>(match.entry().synonyms());
        List<String> entry =
                tokens.stream().map(Token::word).filter(Objects::nonNull).toList();
        // A rule may give an entry as its own synonym, and a query must know which words the text had.
        boolean isOwnSynonym = synonyms.remove(entry);
        if (isOwnSynonym || match.entry().keepsItself()) {
            if (entry.size() < tokens.size()) synonyms.add(entry);
        } else if (inARow) {
            // The later words go with the first and its other forms, unless another path leads to them.
            replaced.add(tokens.getFirst());
            for (Token other :
                    Objects.requireNonNull(leaving.get(tokens.getFirst().from()))) {
                if (tokens.size() > 1 && other.to() == tokens.getFirst().to()) replaced.add(other);
            }
        }
        tokens.stream().skip(1).map(Token::place).forEach(matched::add);
        for (List<String> words : synonyms) {
            words.forEach(word -> meter.addBytes(AnalysisMeter.bytesOfKeptToken(word.length())));
            sidePaths
                    .computeIfAbsent(tokens.getFirst().from(), _ -> new LinkedHashSet<>())
                    .add(new SidePath(tokens.getLast().to(), words));
        }
    }

    /** Lucene's filter would lay them one after another. */
    private boolean hasOtherForms(Token token) {
        return withWords(leaving.getOrDefault(token.from(), List.of())).size() > 1;
    }

    private boolean followsGap(Token first) {
        return leaving.getOrDefault(first.from() - 1, List.of()).stream().anyMatch(token -> token.word() == null);
    }

    /** The inner nodes of the side paths follow the node that they leave. A node that nothing reaches any more is left out. */
    private List<Token> renumbered() {
        TreeMap<Integer, Integer> numbers = new TreeMap<>(Map.of(0, 0));
        int next = 0;
        for (Integer node = 0; node != null; node = numbers.higherKey(node)) {
            numbers.put(node, next++);
            for (Token token : kept(node)) numbers.put(token.to(), 0);
            for (SidePath path : sidePaths.getOrDefault(node, Set.of())) {
                numbers.put(path.to(), 0);
                next += path.words().size() - 1;
            }
        }
        List<Token> tokens = new ArrayList<>();
        numbers.forEach((node, start) -> {
            int inner = start;
            for (SidePath path : sidePaths.getOrDefault(node, Set.of())) {
                for (int i = 0, from = start; i < path.words().size(); i++) {
                    int to = i == path.words().size() - 1 ? Objects.requireNonNull(numbers.get(path.to())) : ++inner;
                    tokens.add(new Token(from, to, path.words().get(i), null));
                    from = to;
                }
            }
            for (Token token : kept(node)) {
                if (token.state() != null)
                    tokens.add(new Token(
                            start, Objects.requireNonNull(numbers.get(token.to())), token.word(), token.state()));
            }
        });
        tokens.sort(Comparator.comparingInt(Token::from));
        return tokens;
    }

    private List<Token> kept(int node) {
        return leaving.getOrDefault(node, List.of()).stream()
                .filter(token -> !replaced.contains(token))
                .toList();
    }
}
