package io.sluice.sim;

import io.sluice.id.CheckpointId;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A shard's disk and reader in the model, where a file is a list of operation ids. */
final class ModelStorage implements ShardStorage {
    /** What survives a restart: whole files, and the starts of unfinished ones. */
    record Folder(SortedMap<String, byte[]> files, SortedMap<String, List<ByteArrayOutputStream>> partial) {
        Folder() {
            this(new TreeMap<>(), new TreeMap<>());
        }

        /** The folder as an old disk has it: nothing more fits until a file that no checkpoint uses is deleted. */
        Folder crowdedCopy() {
            Folder copy = new Folder(new TreeMap<>(files), new TreeMap<>());
            if (!files.isEmpty()) copy.files().put(SUPERSEDED, new byte[0]);
            return copy;
        }
    }

    private static final String SUPERSEDED = "superseded";

    private static final int STAGED_STRIPES = 40;

    private final Folder folder;
    private final BooleanSupplier diskFull;
    private final BiConsumer<CheckpointId, BitSet> onServe;
    private final Map<String, Integer> pins = new HashMap<>();
    private final Set<String> downloading = new HashSet<>();
    /** The files that were opened early. The model reads each whole, so its end stands for all that searches read. */
    private final Map<String, byte[]> early = new HashMap<>();

    private @Nullable Runnable onOpenedEarly;
    private Runnable onLost = () -> {};
    private final Set<String> kept = new HashSet<>();
    private CheckpointId served = CheckpointId.NONE;
    private long servedSeqNo = -1;
    private boolean closed;
    private boolean readsFail;
    private boolean fullOfServedFiles;

    ModelStorage(Folder folder, BooleanSupplier diskFull, BiConsumer<CheckpointId, BitSet> onServe) {
        this.folder = folder;
        this.diskFull = diskFull;
        this.onServe = onServe;
    }

    static IndexFile describe(String name, byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return new IndexFile(name, bytes.length, (int) crc.getValue());
    }

    static BitSet operationsIn(Stream<byte[]> files) {
        BitSet operations = new BitSet();
        files.forEach(bytes -> {
            for (ByteBuffer ids = ByteBuffer.wrap(bytes); ids.hasRemaining(); ) operations.set(ids.getInt());
        });
        return operations;
    }

    CheckpointId served() {
        return served;
    }

    long servedSeqNo() {
        return servedSeqNo;
    }

    /** Writes a file for the primary, pinned once. */
    IndexFile write(String name, byte[] bytes) throws IOException {
        checkSpace();
        folder.files().put(name, bytes);
        IndexFile file = describe(name, bytes);
        pin(List.of(file), 1);
        return file;
    }

    void pin(List<IndexFile> files, int change) {
        for (IndexFile file : files) {
            if (pins.merge(file.name(), change, Integer::sum) == 0 && !kept.contains(file.name()) && !closed)
                folder.files().remove(file.name());
        }
    }

    List<byte[]> contents(List<IndexFile> files) throws IOException {
        List<byte[]> contents = new ArrayList<>();
        for (IndexFile file : files) {
            if (!has(file)) throw new NoSuchFileException(file.name());
            contents.add(bytesOf(file));
        }
        return contents;
    }

    @Override
    public boolean has(IndexFile file) {
        byte[] bytes = bytesOf(file);
        return !closed && bytes != null && describe(file.name(), bytes).equals(file);
    }

    private byte[] bytesOf(IndexFile file) {
        return early.getOrDefault(file.name(), folder.files().get(file.name()));
    }

    void allowPartialCopy(Runnable onOpenedEarly, Runnable onLost) {
        this.onOpenedEarly = onOpenedEarly;
        this.onLost = onLost;
    }

    @Override
    public boolean isPartial() {
        return !early.isEmpty();
    }

    @Override
    public int endBytes(IndexFile file) {
        return onOpenedEarly == null ? 0 : (int) file.length();
    }

    /** Its many stripes keep the copy partial for seconds, since requests are scarce. */
    @Override
    public StagedDownload downloadInStages(IndexFile file, byte[] end, LongToIntFunction stripes) {
        Download whole = download(file, STAGED_STRIPES, i -> Math.min(i, 2));
        return new StagedDownload() {
            @Override
            public List<? extends Stripe> stripes() {
                return whole.stripes();
            }

            @Override
            public boolean openEarly(Demand demand) {
                early.put(file.name(), end);
                Objects.requireNonNull(onOpenedEarly).run();
                var _ = demand.fetch(file.length() - 1, 1);
                return true;
            }

            @Override
            public void patch(long offset, byte[] bytes) {
                if (bytes[0] != end[(int) offset]) throw new AssertionError("a wrong byte on demand for " + file);
            }

            @Override
            public void finish() throws IOException {
                whole.finish();
                close();
                if (!closed && !kept.contains(file.name())) pin(List.of(file), 0);
            }

            @Override
            public void fail(IOException cause) throws IOException {
                close();
                onLost.run();
            }

            @Override
            public void close() throws IOException {
                early.remove(file.name());
                whole.close();
            }
        };
    }

    @Override
    public Download download(IndexFile file, int count) {
        return download(file, count, _ -> 0);
    }

    private Download download(IndexFile file, int count, IntUnaryOperator stages) {
        if (!downloading.add(file.name())) throw new AssertionError("two downloads of " + file.name());
        List<ByteArrayOutputStream> received = folder.partial()
                .compute(
                        file.name(),
                        (_, earlier) -> earlier != null && earlier.size() == count
                                ? earlier
                                : Stream.generate(ByteArrayOutputStream::new)
                                        .limit(count)
                                        .toList());
        return new Download() {
            @Override
            public List<Stripe> stripes() {
                return IntStream.range(0, count)
                        .mapToObj(i -> stripe(
                                file.length() * i / count,
                                file.length() * (i + 1) / count,
                                stages.applyAsInt(i),
                                received.get(i)))
                        .toList();
            }

            @Override
            public void finish() {
                folder.partial().remove(file.name());
                ByteArrayOutputStream whole = new ByteArrayOutputStream();
                received.forEach(stripe -> whole.writeBytes(stripe.toByteArray()));
                if (!describe(file.name(), whole.toByteArray()).equals(file))
                    throw new AssertionError("wrong bytes for " + file);
                folder.files().put(file.name(), whole.toByteArray());
            }

            @Override
            public void close() {
                downloading.remove(file.name());
            }
        };
    }

    private Stripe stripe(long start, long end, int stage, ByteArrayOutputStream received) {
        return new Stripe() {
            @Override
            public long position() {
                return start + received.size();
            }

            @Override
            public long end() {
                return end;
            }

            @Override
            public int stage() {
                return stage;
            }

            @Override
            public void append(byte[] bytes, int offset, int length) throws IOException {
                checkSpace();
                received.write(bytes, offset, length);
            }
        };
    }

    /** Nothing more fits beside the files that its reader pins, until it is closed. */
    void fillWithServedFiles() {
        fullOfServedFiles = true;
    }

    void failReads() {
        readsFail = true;
    }

    @Override
    public InputStream read(IndexFile file, long offset, long length) throws IOException {
        if (early.containsKey(file.name())) throw new AssertionError("an upload of the unfinished " + file);
        if (readsFail) throw new IOException("an I/O error");
        return new ByteArrayInputStream(contents(List.of(file)).getFirst(), (int) offset, (int) length);
    }

    @Override
    public void warm(List<IndexFile> segment) throws IOException {
        contents(segment);
    }

    @Override
    public void serve(CheckpointId id, CommitPoint commitPoint) throws IOException {
        if (!id.isAfter(served)) throw new AssertionError("P2: " + id + " is applied after " + served);
        onServe.accept(id, operationsIn(contents(commitPoint.files()).stream()));
        commitPoint.files().forEach(file -> kept.add(file.name()));
        served = id;
        servedSeqNo = commitPoint.maxSeqNo();
    }

    @Override
    public void keepOnly(Set<String> fileNames) {
        kept.clear();
        kept.addAll(fileNames);
        pins.values().removeIf(count -> count == 0);
        folder.files().keySet().removeIf(name -> !fileNames.contains(name) && !pins.containsKey(name));
        folder.partial().keySet().retainAll(fileNames);
    }

    @Override
    public CheckpointId oldestInUse() {
        return served;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void checkSpace() throws IOException {
        if (closed) throw new IOException("the shard is closed");
        if (diskFull.getAsBoolean() || fullOfServedFiles || folder.files().containsKey(SUPERSEDED))
            throw new IOException("no space left on device");
    }
}
