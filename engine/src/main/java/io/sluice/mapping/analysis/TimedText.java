package io.sluice.mapping.analysis;

import java.io.IOException;
import java.io.Reader;
import org.apache.lucene.analysis.CharFilter;

/** A text that is read piece by piece, with a look at a {@link AnalysisMeter}'s clock before each. */
final class TimedText extends CharFilter {
    private final AnalysisMeter meter;
    private final int pieceLength;

    TimedText(Reader text, AnalysisMeter meter, int pieceLength) {
        super(text);
        this.meter = meter;
        this.pieceLength = pieceLength;
    }

    /** It fills the buffer as one read would, so that the tokenizer does the same as without it. */
    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int done = 0;
        while (true) {
            meter.checkTime();
            int wanted = Math.min(pieceLength, length - done);
            int read = input.read(buffer, offset + done, wanted);
            if (read < 0) return done == 0 ? read : done;
            done += read;
            if (read < wanted || done == length) return done;
        }
    }

    @Override
    protected int correct(int offset) {
        return offset;
    }
}
