package io.sluice.mapping.analysis;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;

/** A query's way to analyze a text so that no filter cuts a path of its token graph. What is indexed never depends on it. */
public final class WholeGraph {
    private static final String DROPPED = "<DROPPED>";
    private static final String DROPPED_SYNONYM = "<DROPPED SYNONYM>";

    private static final ScopedValue<WholeGraph> WANTED = ScopedValue.newInstance();

    /** What one list of synonyms has made of the text. */
    private record Expansion(SynonymWidths widths, List<SynonymPaths.Token> tokens) {}

    private final List<Expansion> expansions = new ArrayList<>();
    private boolean mended;

    public <T, E extends Exception> T during(ScopedValue.CallableOp<T, E> analysis) throws E {
        return ScopedValue.where(WANTED, this).call(analysis);
    }

    /** Whether a filter has told that it would have spoiled the graph, in a way that the tokens do not show. */
    public boolean wasMended() {
        return mended;
    }

    /** Whether the token would have been dropped. */
    public static boolean isDropped(TypeAttribute token) {
        return isDropped(token.type());
    }

    public static boolean isDropped(String type) {
        return type.equals(DROPPED) || type.equals(DROPPED_SYNONYM);
    }

    /** Whether a rule has added the token, so that it is no form of the text's own words. */
    public static boolean isSynonym(TypeAttribute token) {
        return isSynonym(token.type());
    }

    public static boolean isSynonym(String type) {
        return type.equals(SynonymGraphFilter.TYPE_SYNONYM) || type.equals(DROPPED_SYNONYM);
    }

    /** The greatest of the {@link SynonymWidths} of the text's words and their synonyms, or else of any word. */
    int widestSynonym(boolean ofAnyWord) {
        int widest = 0;
        for (Expansion list : expansions) {
            if (ofAnyWord) widest = Math.max(widest, list.widths().widest());
            for (SynonymPaths.Token token : list.tokens())
                if (token.word() != null)
                    widest = Math.max(widest, list.widths().of(token.word()));
        }
        return widest;
    }

    /** Whether a word of the text, or of its synonyms, may be in several rules. */
    boolean sharesWords() {
        return expansions.stream()
                .anyMatch(list -> list.tokens().stream()
                        .anyMatch(token -> token.word() != null && list.widths().isShared(token.word())));
    }

    /** Those that the text has gone through, in that order. */
    List<SynonymWidths> lists() {
        return expansions.stream().map(Expansion::widths).toList();
    }

    static void onSynonyms(SynonymWidths widths, List<SynonymPaths.Token> tokens) {
        WANTED.get().expansions.add(new Expansion(widths, tokens));
    }

    static void markDropped(TypeAttribute token) {
        token.setType(isSynonym(token) ? DROPPED_SYNONYM : DROPPED);
    }

    static void onMended() {
        WANTED.get().mended = true;
    }

    static boolean isWanted() {
        return WANTED.isBound();
    }
}
