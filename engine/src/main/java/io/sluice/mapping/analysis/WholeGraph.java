package io.sluice.mapping.analysis;

import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;

/** A query's way to analyze a text so that no filter cuts a path of its token graph. What is indexed never depends on it. */
public final class WholeGraph {
    private static final String DROPPED = "<DROPPED>";
    private static final String DROPPED_SYNONYM = "<DROPPED SYNONYM>";

    private static final ScopedValue<WholeGraph> WANTED = ScopedValue.newInstance();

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
        return token.type().equals(DROPPED) || token.type().equals(DROPPED_SYNONYM);
    }

    /** Whether a rule has added the token, so that it is no form of the text's own words. */
    public static boolean isSynonym(TypeAttribute token) {
        return token.type().equals(SynonymGraphFilter.TYPE_SYNONYM)
                || token.type().equals(DROPPED_SYNONYM);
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
