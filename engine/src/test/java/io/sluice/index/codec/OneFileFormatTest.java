package io.sluice.index.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.NIOFSDirectory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OneFileFormatTest {
    @TempDir
    private Path folder;

    @BeforeEach
    void writeASegment() throws IOException {
        try (Directory directory = new NIOFSDirectory(folder);
                IndexWriter writer = new IndexWriter(directory, new IndexWriterConfig().setCodec(new SluiceCodec()))) {
            writer.addDocument(List.of(
                    new TextField("title", "oak table", Field.Store.NO), new LongField("price", 7, Field.Store.NO)));
        }
    }

    @Test
    void aSegmentIsOneFile() throws IOException {
        try (Directory directory = new NIOFSDirectory(folder)) {
            assertThat(directory.listAll())
                    .filteredOn(name -> name.startsWith("_"))
                    .containsExactly("_0.cfs");
        }
        assertThat(countByPrice()).isOne();
    }

    @Test
    void damageToItsContentsOrALostEndIsReportedAsCorruption() throws IOException {
        Path file = folder.resolve("_0.cfs");
        byte[] whole = Files.readAllBytes(file);
        // The last eight bytes are the checksum of the whole, which opening does not test.
        for (int at = whole.length - 8 - 1; at > whole.length - 32; at--) {
            byte[] damaged = whole.clone();
            damaged[at] ^= 0x40;
            Files.write(file, damaged);
            assertThatThrownBy(this::countByPrice).isInstanceOf(CorruptIndexException.class);
            Files.write(file, Arrays.copyOf(whole, at));
            assertThatThrownBy(this::countByPrice).isInstanceOf(CorruptIndexException.class);
        }
    }

    private int countByPrice() throws IOException {
        try (Directory directory = new NIOFSDirectory(folder);
                DirectoryReader reader = DirectoryReader.open(directory)) {
            return new IndexSearcher(reader).count(LongField.newExactQuery("price", 7));
        }
    }
}
