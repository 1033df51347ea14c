package io.sluice.index.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.index.reader.SegmentCores;
import java.io.IOException;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.FilterCodec;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.Test;

final class NamedSegmentInfosTest {
    @Test
    void aSegmentIsOpenedWithTheCodecThatWroteIt() throws IOException {
        String other = Codec.getDefault().getName();
        assertThat(writeAndRead(other).getCodec().getName()).isEqualTo(other);
    }

    @Test
    void aCodecOfALaterReleaseIsRefusedByName() {
        assertThatThrownBy(() -> writeAndRead("Sluice99"))
                .hasMessageContainingAll("the codec Sluice99", "upgrade this node");
    }

    private static SegmentInfo writeAndRead(String codecName) throws IOException {
        Codec codec = new FilterCodec(codecName, new SluiceCodec()) {};
        try (Directory directory = new ByteBuffersDirectory()) {
            try (IndexWriter writer = new IndexWriter(directory, new IndexWriterConfig().setCodec(codec))) {
                writer.addDocument(new Document());
            }
            return SegmentCores.readInfo(directory, "_0");
        }
    }
}
