package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.document.Amendment;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import io.sluice.index.writer.DocLocation;
import io.sluice.index.writer.ShardWriter;
import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.MultiBits;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/** Small steps that the tests of this package share. */
final class Shards {
    static final Analyzer ANALYZER = new StandardAnalyzer();

    private Shards() {}

    static void put(ShardWriter writer, String id, long version, String source) throws IOException {
        put(writer, id, version, source, null);
    }

    static void put(ShardWriter writer, String id, long version, String source, @Nullable DocLocation replaced)
            throws IOException {
        List<IndexableField> fields = List.of(
                new TextField("text", source, Field.Store.NO), new LongField("version", version, Field.Store.NO));
        String routing = version % 5 == 0 ? null : "seller" + version % 7;
        writer.put(
                Unmapped.document(id, routing, version, version, 1, source.getBytes(StandardCharsets.UTF_8)),
                fields,
                false,
                replaced);
    }

    /** For a document whose source is JSON with a {@code version}. */
    static void amend(ShardWriter writer, String id, long version) throws IOException {
        var edit = new Amendment.Edit("version", version, Long.toString(version), false);
        writer.amend(id, null, new Amendment(version, version, 1, List.of(edit)));
    }

    static IndexFile describe(String name, byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        return new IndexFile(name, content.length, (int) checksum.getValue());
    }

    static ShardView view(LuceneStorage storage) {
        return Objects.requireNonNull(storage.acquire(), "nothing is served");
    }

    /** Each live document's source by its id. It fails if an id is live twice. */
    static Map<String, String> documents(LuceneStorage storage) throws IOException {
        try (ShardView view = view(storage)) {
            return documents(view);
        }
    }

    static Map<String, String> documents(ShardView view) throws IOException {
        Map<String, String> found = new HashMap<>();
        StoredDocuments stored = new StoredDocuments(view.reader());
        Bits live = MultiBits.getLiveDocs(view.reader());
        for (int doc = 0; doc < view.reader().maxDoc(); doc++) {
            if (live != null && !live.get(doc)) continue;
            StoredDocument document = stored.read(doc, true);
            if (found.put(document.id(), new String(document.source(), StandardCharsets.UTF_8)) != null) {
                throw new AssertionError(document.id() + " is live twice");
            }
        }
        assertThat(view.reader().numDocs()).isEqualTo(found.size());
        return found;
    }

    static Set<String> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).collect(Collectors.toCollection(TreeSet::new));
        }
    }

    static void flipBit(Path file, long position) throws IOException {
        FileTime modified = Files.getLastModifiedTime(file);
        try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
            bytes.seek(position);
            int value = bytes.read();
            bytes.seek(position);
            bytes.write(value ^ 1);
        }
        try {
            Files.setLastModifiedTime(file, modified);
        } catch (NoSuchFileException _) {
            // A running audit has already found the damage, and deleted the file.
        }
    }

    static void truncate(Path file, long length) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(length);
        }
    }

    /** Repeats assertions until they pass, for what a background thread brings about. */
    static void eventually(IORunnable assertions) throws IOException {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (true) {
            try {
                assertions.run();
                return;
            } catch (AssertionError e) {
                if (System.nanoTime() - deadline > 0) throw e;
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
            }
        }
    }

    /** As rot does: only the first write to a mapped page sets the change time, and that one changes nothing. */
    static void rot(Path file, int position, IORunnable beforeTheFlip) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer bytes = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size());
            bytes.put(position, bytes.get(position));
            beforeTheFlip.run();
            bytes.put(position, (byte) (bytes.get(position) ^ 1));
        }
    }
}
