package io.sluice.index.folder;

import io.sluice.index.codec.PartPlace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;

/**
 * The bytes of one stripe of a download.
 *
 * @param stage 0 for what a segment cannot be searched without, 1 for what only some queries read, and 2 for what only hits need
 */
record FileRange(long start, long end, int stage) {
    /** Opening a part reads its header and its end, where stored fields have their dictionary. */
    private static final long HEAD_BYTES = 4 << 10;

    private static final long TAIL_BYTES = 96 << 10;

    /** Before that come the documents' offsets, which spare a request for each one that is read on demand. */
    private static final int OFFSETS_ARE_ONE_IN = 128;

    /** A shorter range is not worth a request of its own. */
    private static final long LEAST_LATE_BYTES = 256 << 10;

    /** A segment's file, with the parts that are seldom read in later stages. */
    static List<FileRange> inStages(long length, List<PartPlace> parts, LongToIntFunction stripes) {
        List<FileRange> ranges = new ArrayList<>();
        long done = 0;
        for (PartPlace part : parts) {
            long from = part.start() + HEAD_BYTES;
            long to = part.end() - TAIL_BYTES - (part.end() - part.start()) / OFFSETS_ARE_ONE_IN;
            if (SearchedParts.includes(part.extension()) || to - from < LEAST_LATE_BYTES) continue;
            ranges.add(new FileRange(done, from, 0));
            ranges.add(new FileRange(from, to, part.extension().equals("fdt") ? 2 : 1));
            done = to;
        }
        ranges.add(new FileRange(done, length, 0));
        return ranges.stream()
                .flatMap(range -> range.split(stripes.applyAsInt(range.end - range.start)).stream())
                .toList();
    }

    /** Into equal ranges. */
    List<FileRange> split(int count) {
        long length = end - start;
        return IntStream.range(0, count)
                .mapToObj(i -> new FileRange(start + length * i / count, start + length * (i + 1) / count, stage))
                .toList();
    }
}
