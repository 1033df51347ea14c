package io.sluice.index.folder;

import io.sluice.index.codec.checked.Unchecked;
import io.sluice.vector.format.VectorFormat;
import java.io.IOException;
import java.util.Set;
import org.apache.lucene.codecs.CompoundDirectory;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.store.NoLockFactory;

/**
 * Brings the parts of a segment that nearly every search reads into the page cache. It reads them and does not touch their
 * mapping: a thread that waits for the disk in a page fault holds up every collection of the heap, and pages that were never
 * mapped cost nothing to unmap.
 */
public final class SearchedParts {
    /** Sources, positions and the floats of vectors are most of a segment, and a search reads a few pages of them. */
    private static final Set<String> SELDOM_READ = Set.of("fdt", "pos", "pay", "tvd", VectorFormat.FLOATS);

    private static final int BUFFER_BYTES = 256 << 10;

    private SearchedParts() {}

    static boolean includes(String extension) {
        return !SELDOM_READ.contains(extension);
    }

    /** Returns how many bytes that was. */
    public static long pageIn(ShardFolder folder, SegmentInfo segment) throws IOException {
        long total = 0;
        byte[] buffer = new byte[BUFFER_BYTES];
        try (Directory files = new NIOFSDirectory(folder.path(), NoLockFactory.INSTANCE);
                CompoundDirectory parts = segment.getCodec().compoundFormat().getCompoundReader(files, segment)) {
            for (String name : parts.listAll()) {
                if (!includes(String.valueOf(IndexFileNames.getExtension(name)))) continue;
                try (IndexInput in = parts.openInput(name, IOContext.DEFAULT.withHints(Unchecked.HINT))) {
                    for (long left = in.length(); left > 0; left -= buffer.length) {
                        folder.ensureOpen();
                        in.readBytes(buffer, 0, (int) Math.min(left, buffer.length), false);
                    }
                    total += in.length();
                }
            }
        }
        return total;
    }
}
