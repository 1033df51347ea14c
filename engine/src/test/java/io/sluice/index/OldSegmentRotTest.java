package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.KeptBucket;
import io.sluice.format.Manifest;
import io.sluice.format.StoredFile;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.folder.Damage;
import io.sluice.shard.ShardStorage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The segments of earlier releases have no checksums for their blocks, and still nothing is read with its rot. */
final class OldSegmentRotTest {
    private interface Rot {
        /** Returns how many reads were refused. */
        int in(LuceneStorage storage, Path segment) throws IOException;
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void noChangedSourceIsRead(String release, @TempDir Path root) throws IOException {
        inEachSegment(release, root, OldSegmentRotTest::rotEachSource);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void noChangedTermOrValueIsRead(String release, @TempDir Path root) throws IOException {
        inEachSegment(release, root, OldSegmentRotTest::rotAnywhere);
    }

    private static int rotAnywhere(LuceneStorage storage, Path path) throws IOException {
        List<Object> right = termsAndValues(storage);
        int refused = 0;
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer bytes = file.map(FileChannel.MapMode.READ_WRITE, 0, file.size());
            for (int at = 0; at < bytes.limit(); at += 1 + bytes.limit() / 100) {
                bytes.put(at, (byte) (bytes.get(at) ^ 1));
                try {
                    assertThat(termsAndValues(storage)).isEqualTo(right);
                } catch (IOException | RuntimeException e) {
                    assertThat(Damage.behind(e)).as("%s", e).isNotNull();
                    refused++;
                }
                bytes.put(at, (byte) (bytes.get(at) ^ 1));
            }
        }
        return refused;
    }

    private static List<Object> termsAndValues(LuceneStorage storage) throws IOException {
        List<Object> read = new ArrayList<>();
        try (ShardView view = Shards.view(storage)) {
            for (LeafReaderContext leaf : view.reader().leaves()) {
                for (FieldInfo field : leaf.reader().getFieldInfos()) {
                    TermsEnum terms = Terms.getTerms(leaf.reader(), field.name).iterator();
                    while (terms.next() != null)
                        read.add(List.of(
                                BytesRef.deepCopyOf(terms.term()),
                                terms.postings(null).nextDoc()));
                }
                NumericDocValues values = DocValues.getNumeric(leaf.reader(), MetadataFields.SEQ_NO);
                while (values.nextDoc() != PostingsEnum.NO_MORE_DOCS) read.add(values.longValue());
            }
        }
        return read;
    }

    private static void inEachSegment(String release, Path root, Rot rot) throws IOException {
        KeptBucket bucket = KeptBucket.load(release);
        int refused = 0;
        try (IndexResources resources = Unaudited.resources()) {
            for (Manifest manifest : bucket.manifests()) {
                Path folder = root.resolve(manifest.shard().toString());
                LuceneStorage storage = LuceneStorage.open(folder, resources, _ -> {});
                try (Closeable _ = storage::close) {
                    for (StoredFile file : manifest.files()) receive(storage, file, bucket);
                    storage.serve(manifest.id(), manifest.commitPoint());
                    for (StoredFile file : manifest.files()) {
                        if (file.file().name().endsWith(".cfs"))
                            refused +=
                                    rot.in(storage, folder.resolve(file.file().name()));
                    }
                }
            }
        }
        assertThat(refused).isPositive();
    }

    /** Returns how many reads were refused. */
    private static int rotEachSource(LuceneStorage storage, Path path) throws IOException {
        Map<String, String> whole = Shards.documents(storage);
        int refused = 0;
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer bytes = file.map(FileChannel.MapMode.READ_WRITE, 0, file.size());
            String content =
                    StandardCharsets.ISO_8859_1.decode(bytes.duplicate()).toString();
            for (int at = content.indexOf("{\""); at >= 0; at = content.indexOf("{\"", at + 1)) {
                byte right = bytes.get(at);
                bytes.put(at, (byte) (right ^ 1));
                try {
                    assertThat(Shards.documents(storage)).isEqualTo(whole);
                } catch (CorruptIndexException _) {
                    refused++;
                }
                bytes.put(at, right);
            }
        }
        return refused;
    }

    static void receive(LuceneStorage storage, StoredFile file, KeptBucket bucket) throws IOException {
        try (ShardStorage.Download download = storage.download(file.file(), 1)) {
            download.stripes().getFirst().append(bucket.objects().get(file.key()), (int) file.offset(), (int)
                    file.file().length());
            download.finish();
        }
    }
}
