package io.sluice.blob;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** An upload made of pieces that are read only while it is sent, so that no file sits in the heap. */
public final class Concatenation implements BlobStore.Body {
    /** Opens a range of one piece. */
    @FunctionalInterface
    public interface Source {
        InputStream open(long offset, long length) throws IOException;
    }

    private record Piece(Source source, long offset, long length) {}

    private final List<Piece> pieces = new ArrayList<>();
    private long length;

    /** Returns the offset at which the piece starts. */
    public long add(Source source, long pieceLength) {
        return add(new Piece(source, 0, pieceLength));
    }

    public long add(byte[] bytes) {
        return add((offset, count) -> new ByteArrayInputStream(bytes, (int) offset, (int) count), bytes.length);
    }

    private long add(Piece piece) {
        pieces.add(piece);
        length += piece.length();
        return length - piece.length();
    }

    Concatenation range(long offset, long count) {
        Concatenation range = new Concatenation();
        long start = 0;
        for (Piece piece : pieces) {
            long from = Math.max(offset, start);
            long to = Math.min(offset + count, start + piece.length());
            if (from < to) range.add(new Piece(piece.source(), piece.offset() + from - start, to - from));
            start += piece.length();
        }
        return range;
    }

    @Override
    public long length() {
        return length;
    }

    @Override
    public InputStream open() throws IOException {
        List<InputStream> streams = new ArrayList<>();
        try {
            for (Piece piece : pieces) streams.add(piece.source().open(piece.offset(), piece.length()));
        } catch (IOException e) {
            for (InputStream stream : streams) stream.close();
            throw e;
        }
        return new SequenceInputStream(Collections.enumeration(streams));
    }
}
