package io.sluice.index.folder;

import io.sluice.index.codec.checked.NotedBlocks;
import io.sluice.index.codec.checked.ResidentMemory;
import java.io.IOException;
import java.util.Collection;
import java.util.Set;
import org.apache.lucene.store.BaseDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.util.IOUtils;

/** Lucene's read-only view of a shard's whole files. */
public class FolderDirectory extends BaseDirectory implements ResidentMemory.Source {
    private static final int CHECKED_BYTES = 64 << 10;

    public final ShardFolder folder;

    public FolderDirectory(ShardFolder folder) {
        super(NoLockFactory.INSTANCE);
        this.folder = folder;
    }

    @Override
    public ResidentMemory residentMemory() {
        return folder.resident;
    }

    @Override
    public String[] listAll() {
        return folder.wholeFiles().stream()
                .map(whole -> whole.file.name())
                .sorted()
                .toArray(String[]::new);
    }

    @Override
    public long fileLength(String name) throws IOException {
        return folder.require(name).file.length();
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
        IndexInput in = folder.openAtRandom(name, context);
        if (!SegmentFiles.holdsChanges(name)) return in;
        try {
            return NotedBlocks.openFile(in, folder.require(name).file.checksum(), CHECKED_BYTES);
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(in);
            throw e;
        }
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        throw readOnly();
    }

    @Override
    public IndexOutput createTempOutput(String prefix, String suffix, IOContext context) throws IOException {
        throw readOnly();
    }

    @Override
    public void deleteFile(String name) {
        throw readOnly();
    }

    @Override
    public void rename(String source, String target) throws IOException {
        throw readOnly();
    }

    private static UnsupportedOperationException readOnly() {
        return new UnsupportedOperationException("a copy's files change only through replication");
    }

    /** The disk is only a cache, so nothing waits for it. */
    @Override
    public void sync(Collection<String> names) {}

    @Override
    public void syncMetaData() {}

    @Override
    public Set<String> getPendingDeletions() {
        return Set.of();
    }

    @Override
    public void close() {}
}
