package io.sluice.query.text;

import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.Trait;
import io.sluice.mapping.analysis.WholeGraph;
import io.sluice.mapping.field.MappedText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.PhraseQuery;
import org.jspecify.annotations.Nullable;

/**
 * What an index would store for a query's text. It keeps one position for a token, and not where its path goes on, so a graph's phrases
 * can miss the very text that they were made of.
 *
 * <p>The cure must find nothing else. So it asks for <em>all</em> the stored tokens, each in its place, and only if they include all that
 * the query's own analyzer asks for.
 */
final class IndexedText {
    private static final int BYTES_FOR_A_TOKEN = 160;

    /** A phrase takes memory for each, for which a long text must not be refused. */
    private static final int MOST_TOKENS = 1_024;

    private record Token(String term, int position, int length, int start, int end, boolean synonym) {}

    private final String field;
    private final List<Token> stored;
    private final List<Token> asked;
    private final Wording storedRow;
    private final Set<String> terms;
    private final AnalysisMeter meter;

    private IndexedText(String field, List<Token> stored, List<Token> asked, AnalysisMeter meter) {
        this.field = field;
        this.stored = stored;
        this.asked = asked;
        this.meter = meter;
        storedRow = row(stored);
        terms = stored.stream().map(Token::term).collect(Collectors.toSet());
    }

    /** Null unless the field's documents could have the text otherwise than the paths that the query's analyzer makes of it. */
    static @Nullable IndexedText ifUnlike(Analyzer searching, MappedText field, String text, AnalysisMeter meter) {
        Analyzer indexing = field.analyzer();
        boolean tangles = Trait.TANGLES_PATHS.isOf(searching);
        if (!tangles && !Trait.BRANCHES.isOf(indexing) && !Trait.ADDS_SYNONYMS.isOf(indexing)) return null;
        List<Token> stored = tokens(indexing, field.name(), text, meter);
        List<Token> asked = searching.equals(indexing) ? stored : tokens(searching, field.name(), text, meter);
        var indexed = new IndexedText(field.name(), stored, asked, meter);
        boolean stacksRepeats = stored.stream().anyMatch(Token::synonym) && indexed.storedRow.repeatsAWord();
        return (tangles && branches(asked)) || branches(stored) || stacksRepeats ? indexed : null;
    }

    /** Whether a phrase of these words would find it. */
    private boolean has(Wording phrase) {
        List<List<String>> words = phrase.part(phrase.start(), Math.max(phrase.start(), phrase.end()))
                .positions();
        List<List<String>> held = storedRow.positions();
        for (int start = 0; start + words.size() <= held.size(); start++) {
            int at = 0;
            while (at < words.size()
                    && (words.get(at).isEmpty() || !Collections.disjoint(words.get(at), held.get(start + at)))) at++;
            if (at == words.size()) return true;
            meter.addSteps(at);
        }
        return false;
    }

    /** Whether the query's tokens are a plain row that finds it, whatever their order. */
    boolean isFoundByWords() {
        return !isGraph(asked)
                && row(asked).positions().stream()
                        .allMatch(forms -> forms.isEmpty() || forms.stream().anyMatch(terms::contains));
    }

    /** With slop, Lucene takes two repeated terms for the same if a document has them at one position. */
    boolean isFoundByPhrase(int slop) {
        Wording phrase = row(asked);
        return !isGraph(asked) && !(slop > 0 && phrase.repeatsAWord()) && has(phrase);
    }

    /** All its tokens, each in its place. Null if that could find what the query's analyzer does not ask for. */
    @Nullable
    PhraseQuery exactly() {
        if (stored.isEmpty() || stored.size() > MOST_TOKENS || !hasAllThatIsAsked()) return null;
        var phrase = new PhraseQuery.Builder();
        int first = storedRow.start();
        for (int at = first; at < storedRow.positions().size(); at++) {
            for (String term : storedRow.positions().get(at)) phrase.add(new Term(field, term), at - first);
        }
        return phrase.build();
    }

    /** It may lack a synonym only if the rule has kept the words for which that stands. */
    private boolean hasAllThatIsAsked() {
        var kept = new BitSet();
        for (Token token : asked) if (!token.synonym) kept.set(token.start, token.end);
        return asked.stream()
                .allMatch(token -> terms.contains(token.term)
                        || (token.synonym && !kept.get(token.start, token.end).isEmpty()));
    }

    private static boolean isGraph(List<Token> tokens) {
        return tokens.stream().anyMatch(token -> token.length > 1);
    }

    /** Whether they are more than a row of the text's own words, each with its other forms. */
    private static boolean branches(List<Token> tokens) {
        Set<Integer> own = tokens.stream()
                .filter(token -> !token.synonym)
                .map(Token::position)
                .collect(Collectors.toSet());
        return isGraph(tokens) || tokens.stream().anyMatch(token -> !own.contains(token.position));
    }

    private static Wording row(List<Token> tokens) {
        List<List<String>> positions = new ArrayList<>();
        for (Token token : tokens) {
            while (positions.size() <= token.position) positions.add(new ArrayList<>(1));
            positions.getLast().add(token.term);
        }
        return new Wording(positions.stream()
                .map(forms -> forms.stream().distinct().toList())
                .toList());
    }

    private static List<Token> tokens(Analyzer analyzer, String field, String text, AnalysisMeter meter) {
        meter.addText(analyzer, text.length());
        try (TokenStream stream = analyzer.tokenStream(field, text)) {
            var term = stream.addAttribute(CharTermAttribute.class);
            var increment = stream.addAttribute(PositionIncrementAttribute.class);
            var length = stream.addAttribute(PositionLengthAttribute.class);
            var offsets = stream.addAttribute(OffsetAttribute.class);
            var type = stream.addAttribute(TypeAttribute.class);
            List<Token> tokens = new ArrayList<>();
            stream.reset();
            for (int position = -1; stream.incrementToken(); ) {
                int moved = increment.getPositionIncrement();
                position = Math.max(0, position + moved);
                meter.addBytes((long) BYTES_FOR_A_TOKEN * Math.max(1, moved) + 2L * term.length());
                tokens.add(new Token(
                        term.toString(),
                        position,
                        length.getPositionLength(),
                        offsets.startOffset(),
                        offsets.endOffset(),
                        WholeGraph.isSynonym(type)));
            }
            stream.end();
            return tokens;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
