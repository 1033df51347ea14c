package io.sluice.mapping.analysis;

import java.io.IOException;
import java.io.Reader;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.CharFilter;
import org.jspecify.annotations.Nullable;

/** One text on its way through a chain's character filters, which tells a {@link AnalysisMeter} what they make of it. */
final class MeteredText extends CharFilter {
    /** A filter may hold its whole input and its whole output, and a table of their offsets. */
    private static final int BYTES_FOR_AN_ADDED_CHARACTER = 12;

    final AnalysisMeter meter;
    private final @Nullable MeteredText source;
    private long characters;
    private long added;

    /** The text as it was given. */
    MeteredText(Reader text, AnalysisMeter meter) {
        this(text, meter, null);
    }

    private MeteredText(Reader text, AnalysisMeter meter, @Nullable MeteredText source) {
        super(text);
        this.meter = meter;
        this.source = source;
    }

    MeteredText through(UnaryOperator<Reader> filter) {
        return new MeteredText(filter.apply(this), meter, source == null ? this : source);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int read = input.read(buffer, offset, length);
        if (read <= 0) return read;
        characters += read;
        if (source == null) {
            meter.addCharacters(read);
        } else if (characters - source.characters > added) {
            meter.addBytes(BYTES_FOR_AN_ADDED_CHARACTER * (characters - source.characters - added));
            added = characters - source.characters;
        }
        meter.addScanned(read);
        return read;
    }

    @Override
    protected int correct(int offset) {
        return offset;
    }
}
