package io.sluice.index.codec.checked;

import java.io.IOException;
import java.util.Set;
import org.apache.lucene.codecs.CompoundDirectory;
import org.apache.lucene.codecs.CompoundFormat;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;

/** Opens segments in Lucene's own compound format, with {@link NotedBlocks} for each part. */
public final class NotedCompoundFormat extends CompoundFormat {
    private final CompoundFormat plain;

    public NotedCompoundFormat(CompoundFormat plain) {
        this.plain = plain;
    }

    @Override
    public void write(Directory directory, SegmentInfo segment, IOContext context) throws IOException {
        plain.write(directory, segment, context);
    }

    @Override
    public CompoundDirectory getCompoundReader(Directory directory, SegmentInfo segment) throws IOException {
        return new Parts(plain.getCompoundReader(directory, segment), segment.getId());
    }

    private static final class Parts extends CompoundDirectory {
        private final CompoundDirectory plain;
        private final byte[] segmentId;

        Parts(CompoundDirectory plain, byte[] segmentId) {
            this.plain = plain;
            this.segmentId = segmentId;
        }

        @Override
        public IndexInput openInput(String name, IOContext context) throws IOException {
            IndexInput part = plain.openInput(name, context);
            return context.hints().contains(Unchecked.HINT) ? part : NotedBlocks.openPart(part, segmentId, name);
        }

        @Override
        public long fileLength(String name) throws IOException {
            return plain.fileLength(name);
        }

        @Override
        public String[] listAll() throws IOException {
            return plain.listAll();
        }

        @Override
        public void checkIntegrity() throws IOException {
            plain.checkIntegrity();
        }

        @Override
        public Set<String> getPendingDeletions() throws IOException {
            return plain.getPendingDeletions();
        }

        @Override
        public void close() throws IOException {
            plain.close();
        }
    }
}
