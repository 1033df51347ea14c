package io.sluice.tool.load;

import io.sluice.http.Gzip;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** The lines of a stream, plain or gzipped, in bounded memory, which end in LF, CRLF or CR. They stay bytes, so bad text spoils only its own line. */
final class Lines {
    static final int MAX_LINE_BYTES = 32 << 20;
    private static final int BUFFER_BYTES = 1 << 16;

    private final InputStream in;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private int start;
    private int end;
    private long number;
    private boolean afterReturn;

    /** @param bytes null if the line is over {@link #MAX_LINE_BYTES} */
    record Line(long number, byte @Nullable [] bytes) {}

    Lines(InputStream source) throws IOException {
        InputStream raw = new BufferedInputStream(source, BUFFER_BYTES);
        int mark;
        try {
            in = firstTwoBytes(raw) == GZIPInputStream.GZIP_MAGIC ? new BufferedInputStream(Gzip.inflating(raw)) : raw;
            mark = firstTwoBytes(in);
        } catch (IOException e) {
            throw unreadable(e);
        }
        if (mark == 0xFEFF || mark == 0xFFFE)
            throw new IOException(
                    "the input is UTF-16, and JSON Lines is UTF-8. Convert it with 'iconv -f UTF-16 -t UTF-8'");
    }

    /** Null at the end. */
    @Nullable
    Line next() throws IOException {
        if (afterReturn && fill() && buffer[start] == '\n') start++;
        if (!fill()) return null;
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        long length = 0;
        for (boolean ended = false; !ended && fill(); ) {
            int stop = start;
            while (stop < end && buffer[stop] != '\n' && buffer[stop] != '\r') stop++;
            length += stop - start;
            if (length <= MAX_LINE_BYTES) line.write(buffer, start, stop - start);
            ended = stop < end;
            afterReturn = ended && buffer[stop] == '\r';
            start = stop + 1;
        }
        return new Line(++number, length <= MAX_LINE_BYTES ? line.toByteArray() : null);
    }

    private boolean fill() throws IOException {
        if (start < end) return true;
        start = 0;
        try {
            end = in.read(buffer);
        } catch (IOException e) {
            throw unreadable(e);
        }
        return end > 0;
    }

    private IOException unreadable(IOException cause) {
        String reason = cause instanceof EOFException ? "its end is missing" : cause.getMessage();
        return new IOException("cannot read the input past line " + number + ": " + reason);
    }

    private static int firstTwoBytes(InputStream stream) throws IOException {
        stream.mark(2);
        int both = stream.read() | stream.read() << Byte.SIZE;
        stream.reset();
        return both;
    }
}
