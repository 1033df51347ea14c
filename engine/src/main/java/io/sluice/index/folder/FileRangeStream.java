package io.sluice.index.folder;

import io.sluice.binary.BulkInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Part of a file on disk, on its way to the bucket. A published file that is corrupt could never be fetched, so the
 * last read fails if the file changed, or if the range is the whole file and its checksum is wrong.
 */
public final class FileRangeStream extends BulkInputStream {
    private final WholeFile file;
    private final FileAudit audit;
    private final FileChannel channel;
    private final @Nullable CRC32C checksum;
    private final long end;
    private long position;

    public FileRangeStream(WholeFile file, long offset, long length, FileAudit audit) throws IOException {
        this.file = file;
        this.audit = audit;
        try {
            this.channel = FileChannel.open(file.path);
        } catch (NoSuchFileException e) {
            audit.reportDamage(file, e);
            throw e;
        }
        this.checksum = length == file.file.length() ? new CRC32C() : null;
        this.position = offset;
        this.end = offset + length;
    }

    @Override
    protected int readSome(byte[] into, int offset, int length) throws IOException {
        if (position == end) return -1;
        int count = channel.read(ByteBuffer.wrap(into, offset, (int) Math.min(length, end - position)), position);
        if (count < 0) throw damaged("it ends at byte " + position);
        position += count;
        if (checksum != null) checksum.update(into, offset, count);
        if (position == end && !isIntact()) throw damaged("wrong checksum");
        return count;
    }

    private boolean isIntact() throws IOException {
        if (checksum != null) return (int) checksum.getValue() == file.file.checksum();
        return (!file.unread && FileStamp.of(file.path).equals(file.stamp)) || WholeFile.matches(file.path, file.file);
    }

    private IOException damaged(String how) {
        IOException failure = new IOException(file.path + " is damaged: " + how);
        audit.reportDamage(file, failure);
        return failure;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
