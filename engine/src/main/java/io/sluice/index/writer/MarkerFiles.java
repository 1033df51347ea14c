package io.sluice.index.writer;

import io.sluice.index.codec.checked.NotedBlocks;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A writer's files of delete markers. They travel with its checkpoints as segments do, and only a primary reads them. What they
 * hold is the caller's business. Thread-safe.
 */
public final class MarkerFiles {
    /** A search for an id reads a few bytes in each of many places. */
    private static final int CHECKED_BYTES = 256;

    private final WriterDirectory directory;
    private final Map<String, IndexInput> open = new TreeMap<>();
    private long nextNumber;
    private boolean closed;

    MarkerFiles(WriterDirectory directory, long term) {
        this.directory = directory;
        this.nextNumber = SegmentFiles.firstNumber(term);
    }

    /** Takes over those among a commit point's files, which the caller holds meanwhile. */
    public synchronized void inherit(List<IndexFile> files) throws IOException {
        for (IndexFile file : files) {
            if (SegmentFiles.holdsMarkers(file.name())) take(file.name());
        }
    }

    /** Writes a new one, and returns its name. */
    public synchronized String write(IOConsumer<IndexOutput> content) throws IOException {
        if (closed) throw new IOException("the shard's writer is closed");
        String name = SegmentFiles.markers(nextNumber++);
        try (IndexOutput out = directory.createOutput(name, IOContext.DEFAULT)) {
            content.accept(out);
        }
        take(name);
        return name;
    }

    /** As {@link WriterDirectory#claim}. */
    public @Nullable Runnable claim(long bytes) {
        return directory.claim(bytes);
    }

    private void take(String name) throws IOException {
        directory.adopt(name);
        open.put(name, directory.openInput(name, IOContext.DEFAULT));
    }

    /** It serves one thread at a time, until the file is deleted or the writer closes. A read of damaged bytes fails. */
    public synchronized RandomAccessInput read(String name) throws IOException {
        IndexInput in = open.get(name);
        if (in == null) throw new NoSuchFileException(name);
        return NotedBlocks.openFile(
                in.clone(), directory.folder.require(name).file.checksum(), CHECKED_BYTES);
    }

    public synchronized void delete(String name) throws IOException {
        IOUtils.close(open.remove(name));
        directory.deleteFile(name);
    }

    /** Takes a capture, and adds the files as they were before it began, since writes go on while it is flushed. */
    public ShardWriter.Capture alongWith(IOSupplier<ShardWriter.Capture> capture) throws IOException {
        List<IndexFile> files = new ArrayList<>();
        Runnable unpin;
        synchronized (this) {
            for (String name : open.keySet()) files.add(directory.folder.require(name).file);
            unpin = directory.folder.pinWhole(List.copyOf(files));
        }
        try {
            ShardWriter.Capture segments = capture.get();
            files.addAll(0, segments.files());
            return new ShardWriter.Capture(List.copyOf(files), segments.readerState(), () -> {
                segments.release().run();
                unpin.run();
            });
        } catch (IOException | RuntimeException | Error e) {
            unpin.run();
            throw e;
        }
    }

    synchronized void close() throws IOException {
        closed = true;
        IOUtils.close(open.values());
    }
}
