package io.sluice.index.folder;

import io.sluice.index.codec.stored.DictionaryFiles;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.index.SegmentInfo;

/** The names of a shard's files. Each is random or holds a number that starts with its term, so no two terms share one. */
public final class SegmentFiles {
    public static final String DATA = ".cfs";
    private static final String INFO = ".si";
    private static final String ENTRIES = ".cfe";
    private static final String BITMAP = ".del";
    private static final String MARKERS = ".gone";
    private static final String ROWS = ".row";

    private SegmentFiles() {}

    /** The first of the 2^32 numbers that a term has for its segments, and again for each other kind of file. */
    public static long firstNumber(long term) {
        if (term < 1 || term > Integer.MAX_VALUE) throw new IllegalArgumentException("term out of range: " + term);
        return term << 32;
    }

    /** All that a reader of the segment opens, its own first. */
    public static List<String> of(SegmentInfo segment) {
        return Stream.concat(segment.files().stream().sorted(), DictionaryFiles.usedBy(segment).stream())
                .toList();
    }

    public static String bitmap(String segment, long number) {
        return segment + "_" + Long.toString(number, Character.MAX_RADIX) + BITMAP;
    }

    public static String rows(String segment, long number) {
        return segment + "_" + Long.toString(number, Character.MAX_RADIX) + ROWS;
    }

    /** With no leading underscore, so that Lucene does not take it for a segment's file that it has lost track of. */
    public static String markers(long number) {
        return Long.toString(number, Character.MAX_RADIX) + MARKERS;
    }

    public static boolean holdsMarkers(String name) {
        return name.endsWith(MARKERS);
    }

    /** Deletes or rows, which have no checksum inside. */
    static boolean holdsChanges(String name) {
        return name.endsWith(BITMAP) || name.endsWith(ROWS);
    }

    /** Only segments of older releases have these two. Lucene reads them whole, and tests their checksums, each time that it opens the segment. */
    static boolean isCheckedOnEveryRead(String name) {
        return name.endsWith(ENTRIES) || name.endsWith(INFO);
    }

    public static boolean isShipped(String name) {
        return name.endsWith(DATA)
                || name.endsWith(BITMAP)
                || name.endsWith(ROWS)
                || name.endsWith(DictionaryFiles.SUFFIX)
                || holdsMarkers(name);
    }
}
