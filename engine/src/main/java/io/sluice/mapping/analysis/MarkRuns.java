package io.sluice.mapping.analysis;

import com.ibm.icu.text.Normalizer2;
import io.sluice.error.SluiceException;
import java.io.IOException;
import java.io.Reader;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** Refuses a long run of combining marks, which ICU puts in order in a time that grows by the square of its length. */
final class MarkRuns {
    private static final int LONGEST = 256;
    private static final Normalizer2 BOUNDARIES = Normalizer2.getNFKCCasefoldInstance();

    private int length;
    private char previous;

    private MarkRuns() {}

    private void read(char[] buffer, int start, int end) {
        for (int at = start; at < end; at++) {
            char unit = buffer[at];
            int character = Character.isSurrogatePair(previous, unit) ? Character.toCodePoint(previous, unit) : unit;
            previous = unit;
            if (Character.isHighSurrogate(unit)) continue;
            length = BOUNDARIES.hasBoundaryBefore(character) ? 0 : length + 1;
            if (length > LONGEST)
                throw SluiceException.illegalArgument(
                        "a text that ICU analyzes may have " + LONGEST + " combining or invisible characters in a row");
        }
    }

    static Reader limitedIn(Reader text) {
        MarkRuns runs = new MarkRuns();
        return new CharFilter(text) {
            @Override
            public int read(char[] buffer, int offset, int length) throws IOException {
                int read = input.read(buffer, offset, length);
                runs.read(buffer, offset, offset + read);
                return read;
            }

            @Override
            protected int correct(int offset) {
                return offset;
            }
        };
    }

    static TokenStream limitedIn(TokenStream tokens) {
        return new TokenFilter(tokens) {
            private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

            @Override
            public boolean incrementToken() throws IOException {
                if (!input.incrementToken()) return false;
                if (term.length() > LONGEST) new MarkRuns().read(term.buffer(), 0, term.length());
                return true;
            }
        };
    }
}
