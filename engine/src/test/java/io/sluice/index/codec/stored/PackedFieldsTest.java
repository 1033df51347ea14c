package io.sluice.index.codec.stored;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.codec.SluiceCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.MultiBits;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackedFieldsTest {
    private static final long SMALL = 10;
    private static final long LARGE = 1_000_000;
    private static final int ALIKE_BYTES = 20;

    private final Random random = new Random(1);
    private final Directory directory = new ByteBuffersDirectory();
    private final Map<String, byte[]> written = new HashMap<>();
    private int nextId;

    @Test
    void aSmallShardStaysPlainAndALargeOneShrinksWhenItMerges() throws IOException {
        write(SMALL, 4_000, this::listing, false);
        long plain = storedBytes();
        assertThat(plain).isGreaterThan(sourceBytes());

        write(LARGE, 1, this::listing, true);

        assertThat(storedBytes()).isLessThan(plain / 2);
        assertAllRead();
    }

    /** Each writer trains its own dictionary, as a new primary does. */
    @Test
    void segmentsOfEveryFormMergeIntoOne() throws IOException {
        write(LARGE, 4_000, this::listing, false);
        write(LARGE, 20, this::listing, false);
        write(SMALL, 20, this::listing, false);
        write(LARGE, 4_000, this::listing, false);
        assertAllRead();
        write(LARGE, 300, this::anything, true);
        assertAllRead();
        write(SMALL, 5, this::anything, true);
        assertAllRead();
    }

    @Test
    void aDictionaryOutlastsTheOtherReadersThatShareIt() throws IOException {
        write(LARGE, 4_000, this::listing, true);
        try (DirectoryReader reader = DirectoryReader.open(directory)) {
            BytesRef first = reader.storedFields().document(0).getBinaryValue("source");
            assertAllRead();
            assertThat(reader.storedFields().document(0).getBinaryValue("source"))
                    .isEqualTo(first);
        }
        assertAllRead();
    }

    @Test
    void valuesThatTeachNothingAreKept() throws IOException {
        write(LARGE, 2, () -> noise(3 << 20), true);
        write(LARGE, 3_000, () -> noise(1_000), true);
        write(LARGE, 3_000, () -> new byte[1_000], false);
        write(LARGE, 30_000, () -> new byte[0], false);
        assertAllRead();
    }

    @Test
    void whicheverBitRotsUnderAnOpenReaderNoOtherValueIsRead(@TempDir Path folder) throws IOException {
        write(SMALL, 3, () -> noise(20), true);
        write(LARGE, 1, () -> new byte[200], true);
        for (String file : directory.listAll()) {
            try (Directory onDisk = new MMapDirectory(folder)) {
                onDisk.copyFrom(directory, file, file, IOContext.DEFAULT);
            }
        }
        String name = Stream.of(directory.listAll())
                .filter(file -> file.endsWith(".fdt"))
                .findFirst()
                .orElseThrow();
        try (Directory onDisk = new MMapDirectory(folder);
                DirectoryReader reader = DirectoryReader.open(onDisk);
                FileChannel file =
                        FileChannel.open(folder.resolve(name), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer bytes = file.map(FileChannel.MapMode.READ_WRITE, 0, file.size());
            List<String> whole = describeAll(reader);
            int refused = 0;
            for (int bit = 0; bit < bytes.limit() * Byte.SIZE; bit++) {
                byte right = bytes.get(bit / Byte.SIZE);
                bytes.put(bit / Byte.SIZE, (byte) (right ^ (1 << (bit % Byte.SIZE))));
                try {
                    assertThat(describeAll(reader)).as("bit %d", bit).isEqualTo(whole);
                } catch (IOException _) {
                    refused++;
                }
                bytes.put(bit / Byte.SIZE, right);
            }
            assertThat(refused).isGreaterThan(60 * Byte.SIZE);
        }
    }

    /** As after a write that the disk lost or misplaced. The two segments have their documents at the same places. */
    @Test
    void noBytesOfAnotherSegmentAreRead(@TempDir Path folder) throws IOException {
        Path other = writeAlike(folder.resolve("other"));
        ByteBuffer stale = ByteBuffer.wrap(Files.readAllBytes(other));
        assertRefusedOrRight(writeAlike(folder.resolve("own")), (bytes, at) -> {
            bytes.put(at, stale, at, Math.min(2 * ALIKE_BYTES, bytes.limit() - at));
        });
    }

    @Test
    void noValueOfAnotherDocumentIsRead(@TempDir Path folder) throws IOException {
        Path part = writeAlike(folder);
        int first = Files.readString(part, StandardCharsets.ISO_8859_1).indexOf("the value");
        assertRefusedOrRight(part, (bytes, at) -> {
            bytes.put(at, bytes, first, Math.min(ALIKE_BYTES + Integer.BYTES, bytes.limit() - at));
        });
    }

    /** The checksum of no bytes is zero too. */
    @Test
    void zerosAreNotReadAsADocumentWithNoValues(@TempDir Path folder) throws IOException {
        assertRefusedOrRight(writeAlike(folder), (bytes, at) -> {
            bytes.put(at, new byte[Math.min(ALIKE_BYTES, bytes.limit() - at)]);
        });
    }

    /** Returns the stored fields of a new segment, whose values differ and have one length. */
    private Path writeAlike(Path folder) throws IOException {
        IndexWriterConfig config =
                new IndexWriterConfig().setCodec(new SluiceCodec(() -> SMALL)).setUseCompoundFile(false);
        try (Directory onDisk = new MMapDirectory(folder);
                IndexWriter writer = new IndexWriter(onDisk, config)) {
            for (int doc = 0; doc < 3; doc++) {
                byte[] value = "the value %010d".formatted(nextId++).getBytes(StandardCharsets.UTF_8);
                writer.addDocument(List.of(new StoredField("source", value)));
            }
        }
        return folder.resolve("_0.fdt");
    }

    /** Does that damage at each place in turn, under an open reader, and reads each document by itself. */
    private static void assertRefusedOrRight(Path part, ObjIntConsumer<ByteBuffer> damage) throws IOException {
        try (Directory onDisk = new MMapDirectory(part.getParent());
                DirectoryReader reader = DirectoryReader.open(onDisk);
                FileChannel file = FileChannel.open(part, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer bytes = file.map(FileChannel.MapMode.READ_WRITE, 0, file.size());
            byte[] right = Files.readAllBytes(part);
            List<String> whole = describeAll(reader);
            int refused = 0;
            for (int at = 0; at < right.length; at++) {
                damage.accept(bytes, at);
                for (int doc = 0; doc < whole.size(); doc++) {
                    try {
                        assertThat(reader.storedFields().document(doc))
                                .as("byte %d", at)
                                .hasToString(whole.get(doc));
                    } catch (IOException _) {
                        refused++;
                    }
                }
                bytes.put(0, right);
            }
            assertThat(refused).isPositive();
        }
    }

    private static List<String> describeAll(DirectoryReader reader) throws IOException {
        List<String> documents = new ArrayList<>();
        StoredFields fields = reader.storedFields();
        for (int doc = 0; doc < reader.maxDoc(); doc++)
            documents.add(fields.document(doc).toString());
        return documents;
    }

    private void write(long shardDocs, int docs, Supplier<byte[]> source, boolean merged) throws IOException {
        IndexWriterConfig config = new IndexWriterConfig()
                .setCodec(new SluiceCodec(() -> shardDocs))
                .setIndexSort(new Sort(new SortField("order", SortField.Type.INT)))
                .setUseCompoundFile(false);
        config.getMergePolicy().setNoCFSRatio(0);
        try (IndexWriter writer = new IndexWriter(directory, config)) {
            for (int i = 0; i < docs; i++) {
                String id = Integer.toString(i % 10 == 9 ? random.nextInt(nextId) : nextId++);
                written.put(id, source.get());
                writer.updateDocument(
                        new Term("id", id),
                        List.of(
                                new StringField("id", new BytesRef(id), Field.Store.YES),
                                new StoredField("source", written.get(id)),
                                new NumericDocValuesField("order", random.nextInt(100))));
            }
            if (merged) writer.forceMerge(1);
        }
    }

    private void assertAllRead() throws IOException {
        try (DirectoryReader reader = DirectoryReader.open(directory)) {
            assertThat(reader.numDocs()).isEqualTo(written.size());
            StoredFields fields = reader.storedFields();
            Bits live = MultiBits.getLiveDocs(reader);
            for (int doc = 0; doc < reader.maxDoc(); doc++) {
                if (live != null && !live.get(doc)) continue;
                fields.prefetch(doc);
                Document read = fields.document(doc);
                assertThat(read.getBinaryValue("source"))
                        .isEqualTo(new BytesRef(
                                written.get(read.getBinaryValue("id").utf8ToString())));
            }
        }
        try (CheckIndex check = new CheckIndex(directory)) {
            assertThat(check.checkIndex().clean).isTrue();
        }
    }

    private long storedBytes() throws IOException {
        long bytes = 0;
        for (String file : directory.listAll()) bytes += file.endsWith(".fdt") ? directory.fileLength(file) : 0;
        return bytes;
    }

    private long sourceBytes() {
        return written.values().stream().mapToLong(source -> source.length).sum();
    }

    private byte[] listing() {
        return random.ints(120, 0, 500)
                .mapToObj(word -> "word" + word)
                .collect(Collectors.joining(" ", "{\"description\":\"", "\"}"))
                .getBytes(StandardCharsets.UTF_8);
    }

    private byte[] anything() {
        return random.nextBoolean() ? noise(random.nextInt(1 << random.nextInt(16))) : listing();
    }

    private byte[] noise(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
