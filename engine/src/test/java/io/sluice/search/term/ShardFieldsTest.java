package io.sluice.search.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class ShardFieldsTest {
    private static final int FIELDS = 200;

    /** A search holds on to each field that it has asked for. */
    @Test
    void onlyAFewOfManyFieldsKeepTheirDictionaries() throws IOException {
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
            writer.addDocument(IntStream.range(0, FIELDS)
                    .mapToObj(n -> new StringField("f" + n, "red", Field.Store.NO))
                    .toList());
            try (DirectoryReader shard = DirectoryReader.open(writer)) {
                ShardFields fields = new ShardFields(shard, null, null);
                LeafReaderContext segment = shard.leaves().getFirst();
                int kept = 0;
                for (int n = 0; n < FIELDS; n++) {
                    ShardField field = fields.get("f" + n);
                    TermsEnum dictionary = field.borrow(segment);
                    field.giveBack(segment, dictionary);
                    if (field.borrow(segment).equals(dictionary)) kept++;
                }
                assertThat(kept).isBetween(1, 16);
            }
        }
    }
}
