package io.sluice.bench.verify;

/** Says how an answer is wrong. */
public final class WrongAnswer extends Exception {
    public WrongAnswer(String how) {
        super(how, null, false, false);
    }

    static void expectEqual(String what, Object expected, Object actual) throws WrongAnswer {
        if (!expected.equals(actual)) throw new WrongAnswer(what + " should be " + expected + ", was " + actual);
    }
}
