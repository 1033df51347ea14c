package io.sluice.index.writer;

import io.sluice.index.folder.SegmentFiles;
import io.sluice.index.folder.WriteBack;
import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A file that a writer is making. It grows in memory while it is small and streams to disk after that, and its
 * checksums, Lucene's and ours, are taken on the way.
 */
final class SpillingOutput extends IndexOutput {
    private static final int FIRST_BUFFER_BYTES = 512;
    /** Just under the size at which the collector gives an array a region of its own. */
    private static final int MAX_BUFFER_BYTES = 500_000;

    private final WriterDirectory directory;
    private final CRC32 luceneChecksum = new CRC32();
    private final CRC32C fileChecksum = new CRC32C();
    private final WriteBack writeBack = new WriteBack();
    private byte[] buffer = new byte[FIRST_BUFFER_BYTES];
    private int buffered;
    /** How much of the buffer Lucene's checksum covers. */
    private int summed;

    private long spilled;
    private @Nullable FileChannel channel;
    private boolean closed;

    SpillingOutput(WriterDirectory directory, String name) {
        super(name, name);
        this.directory = directory;
    }

    @Override
    public void writeByte(byte value) throws IOException {
        if (buffered == buffer.length) makeRoom(1);
        buffer[buffered++] = value;
    }

    @Override
    public void writeBytes(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            if (buffered == buffer.length) makeRoom(length - done);
            int count = Math.min(length - done, buffer.length - buffered);
            System.arraycopy(bytes, offset + done, buffer, buffered, count);
            buffered += count;
            done += count;
        }
    }

    @Override
    public void copyBytes(DataInput input, long length) throws IOException {
        for (long done = 0; done < length; ) {
            if (buffered == buffer.length) makeRoom(length - done);
            int count = (int) Math.min(length - done, buffer.length - buffered);
            input.readBytes(buffer, buffered, count);
            buffered += count;
            done += count;
        }
    }

    private void makeRoom(long wanted) throws IOException {
        if (buffer.length == MAX_BUFFER_BYTES) spill();
        else
            buffer = Arrays.copyOf(buffer, Math.clamp(Math.max(buffered + wanted, 2L * buffered), 0, MAX_BUFFER_BYTES));
    }

    private void spill() throws IOException {
        directory.write(buffered, () -> {
            if (channel == null) channel = directory.createOnDisk(getName());
            directory.folder.write(getName(), channel, spilled, buffer, 0, buffered);
            writeBack.onWritten(channel, buffered);
        });
        updateLuceneChecksum();
        fileChecksum.update(buffer, 0, buffered);
        spilled += buffered;
        buffered = 0;
        summed = 0;
    }

    private void updateLuceneChecksum() {
        luceneChecksum.update(buffer, summed, buffered - summed);
        summed = buffered;
    }

    @Override
    public long getFilePointer() {
        return spilled + buffered;
    }

    @Override
    public long getChecksum() {
        updateLuceneChecksum();
        return luceneChecksum.getValue();
    }

    @Override
    public void close() throws IOException {
        if (closed) return;
        closed = true;
        if (channel == null && !SegmentFiles.isShipped(getName())) {
            directory.keepInMemory(getName(), Arrays.copyOf(buffer, buffered));
            return;
        }
        try {
            spill();
        } finally {
            IOUtils.close(channel);
        }
        directory.folder.markWhole(new IndexFile(getName(), spilled, (int) fileChecksum.getValue()));
    }
}
