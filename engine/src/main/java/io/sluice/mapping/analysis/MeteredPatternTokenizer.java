package io.sluice.mapping.analysis;

import io.sluice.json.JsonOptions;
import java.io.IOException;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;

/** The {@code pattern} tokenizer. Lucene's own takes a bare pattern, whose work cannot be limited. */
final class MeteredPatternTokenizer extends Tokenizer {
    /** In place of a group: the tokens are what lies between the matches. */
    static final int SPLIT = -1;

    private static final int[] NO_SPANS = {};

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final OffsetAttribute offsets = addAttribute(OffsetAttribute.class);
    private final MeteredPattern pattern;
    private final int group;
    private String text = "";
    private int[] spans = NO_SPANS;
    private int next;

    private MeteredPatternTokenizer(MeteredPattern pattern, int group) {
        this.pattern = pattern;
        this.group = group;
    }

    static Supplier<Tokenizer> read(JsonOptions options, int group) {
        MeteredPattern pattern = PatternOptions.compile(
                options, "pattern", options.text("pattern", "\\W+"), PatternOptions.flags(options), true);
        if (group > pattern.groupCount()) throw options.error("has a [pattern] with no [group] " + group);
        return () -> new MeteredPatternTokenizer(pattern, group);
    }

    @Override
    public void reset() throws IOException {
        super.reset();
        text = input.readAllAsString();
        spans = pattern.spans(text, Math.max(0, group), Math.max(0, group));
        if (input instanceof MeteredText metered)
            metered.meter.addBytes((long) Character.BYTES * text.length() + (long) Integer.BYTES * spans.length);
        // What lies between the matches is the same list of places, read one place out of step.
        next = group == SPLIT ? -1 : 0;
    }

    @Override
    public boolean incrementToken() {
        while (next < spans.length) {
            int start = place(next++);
            int end = place(next++);
            if (start == end) continue;
            clearAttributes();
            term.append(text, start, end);
            offsets.setOffset(correctOffset(start), correctOffset(end));
            return true;
        }
        return false;
    }

    private int place(int at) {
        if (at < 0) return 0;
        return at < spans.length ? spans[at] : text.length();
    }

    @Override
    public void end() throws IOException {
        super.end();
        int last = correctOffset(text.length());
        offsets.setOffset(last, last);
    }

    @Override
    public void close() throws IOException {
        super.close();
        text = "";
        spans = NO_SPANS;
    }
}
