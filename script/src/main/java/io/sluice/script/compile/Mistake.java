package io.sluice.script.compile;

import org.antlr.v4.runtime.Token;

/** What is wrong with a script's text, and where. */
public final class Mistake extends RuntimeException {
    private final int offset;

    Mistake(int offset, String reason) {
        super(reason, null, false, false);
        this.offset = offset;
    }

    Mistake(Token at, String reason) {
        this(at.getStartIndex(), reason);
    }

    /** In code points. */
    public int offset() {
        return offset;
    }
}
