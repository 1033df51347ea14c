package io.sluice.index.codec;

import io.sluice.index.codec.checked.NotedBlocks;
import io.sluice.index.codec.checked.ResidentMemory;
import io.sluice.index.codec.checked.SealedBlocks;
import io.sluice.index.codec.checked.Unchecked;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.CompoundDirectory;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersIndexInput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** The parts of a segment that {@link OneFileFormat} wrote. */
final class OneFile extends CompoundDirectory {
    private final String segment;
    private final byte[] id;
    private final boolean sealed;
    private final IndexInput file;
    private final ResidentMemory resident;
    private final Map<String, Contents.Part> parts;
    private final AtomicBoolean closed = new AtomicBoolean();
    /** They are read while the segment is being opened, and would be a quarter of its heap for as long as it lives. */
    private WeakReference<byte[]> descriptions;

    private OneFile(
            String segment, byte[] id, boolean sealed, IndexInput file, Contents contents, ResidentMemory resident) {
        this.resident = resident;
        this.id = id;
        this.sealed = sealed;
        this.segment = segment;
        this.file = file;
        this.parts = contents.parts();
        this.descriptions = new WeakReference<>(contents.unpacked());
    }

    /** Null for a segment that is in one of Lucene's own forms. */
    static @Nullable OneFile openIfAny(Directory directory, String segment, IOContext context) throws IOException {
        try {
            return open(directory, segment, context);
        } catch (NoSuchFileException | FileNotFoundException _) {
            return null;
        }
    }

    /** Null if the file is in Lucene's own compound format. */
    static @Nullable OneFile open(Directory directory, String segment, IOContext context) throws IOException {
        IndexInput file = directory.openInput(OneFileFormat.fileOf(segment), context);
        try {
            // A header starts with a magic number and the length of the format's name.
            file.seek(Integer.BYTES);
            if (file.readByte() != OneFileFormat.NAME.length()) {
                file.close();
                return null;
            }
            file.seek(0);
            int version = CodecUtil.checkHeader(
                    file, OneFileFormat.NAME, OneFileFormat.UNSEALED_VERSION, OneFileFormat.VERSION);
            byte[] id = new byte[StringHelper.ID_LENGTH];
            file.readBytes(id, 0, id.length);
            CodecUtil.retrieveChecksum(file);
            return new OneFile(
                    segment,
                    id,
                    version > OneFileFormat.UNSEALED_VERSION,
                    file,
                    Contents.readFrom(file),
                    ResidentMemory.of(directory));
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(file);
            throw e;
        }
    }

    private synchronized byte[] descriptions() throws IOException {
        byte[] unpacked = descriptions.get();
        if (unpacked != null) return unpacked;
        unpacked = Contents.readFrom(file.clone()).unpacked();
        descriptions = new WeakReference<>(unpacked);
        return unpacked;
    }

    private Contents.Part find(String name) throws NoSuchFileException {
        Contents.Part part = parts.get(IndexFileNames.stripSegmentName(name));
        if (part == null) throw new NoSuchFileException(name + " in " + file);
        return part;
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
        Contents.Part part = find(name);
        if (!part.isDescription()) return openChecked(name, part, context);
        ByteBuffer bytes = ByteBuffer.wrap(descriptions())
                .slice((int) part.start(), (int) part.length())
                .order(ByteOrder.LITTLE_ENDIAN);
        return new ByteBuffersIndexInput(new ByteBuffersDataInput(List.of(bytes)), name);
    }

    private IndexInput openChecked(String name, Contents.Part part, IOContext context) throws IOException {
        boolean checksItself = OneFileFormat.checksItself(name);
        long stored = sealed && !checksItself ? SealedBlocks.sealedLength(part.length()) : part.length();
        IndexInput in = file.slice(name, part.start(), stored, context);
        if (checksItself || context.hints().contains(Unchecked.HINT)) return in;
        return resident.serve(
                sealed
                        ? SealedBlocks.open(in, part.length(), OneFileFormat.saltOf(id, part.start()))
                        : NotedBlocks.openPart(in, id, name));
    }

    @Override
    public long fileLength(String name) throws IOException {
        return find(name).length();
    }

    @Override
    public String[] listAll() {
        // As in Lucene's own compound files, the segment's description does not count as a part.
        return parts.keySet().stream()
                .map(part -> segment + part)
                .filter(name -> !name.equals(NamedSegmentInfos.fileOf(segment)))
                .sorted()
                .toArray(String[]::new);
    }

    @Override
    public void checkIntegrity() throws IOException {
        CodecUtil.checksumEntireFile(file);
    }

    @Override
    public Set<String> getPendingDeletions() {
        return Set.of();
    }

    @Override
    public void close() throws IOException {
        if (!closed.getAndSet(true)) file.close();
    }
}
