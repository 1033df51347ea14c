package io.sluice.index.codec.postings;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.codec.SluiceCodec;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A merge of many sorted segments, which spans several windows, has the postings that Lucene's own makes. */
final class WindowedPostingsTest {
    private static final int DOCS = 150_000;

    @ParameterizedTest
    @EnumSource(names = {"DOCS", "DOCS_AND_FREQS", "DOCS_AND_FREQS_AND_POSITIONS"})
    void aWideMergeIsLucenes(IndexOptions options) throws IOException {
        assertThat(merged(new SluiceCodec(), options))
                .hasSizeGreaterThan(DOCS)
                .isEqualTo(merged(new Lucene104Codec(), options));
    }

    private static int[] merged(Codec codec, IndexOptions options) throws IOException {
        LogDocMergePolicy allAtOnce = new LogDocMergePolicy();
        allAtOnce.setMergeFactor(1_000);
        FieldType type = new FieldType();
        type.setIndexOptions(options);
        Random random = new Random(1);
        try (IndexWriter writer = new IndexWriter(
                new ByteBuffersDirectory(),
                new IndexWriterConfig(new WhitespaceAnalyzer())
                        .setCodec(codec)
                        .setIndexSort(new Sort(new SortField("key", SortField.Type.INT)))
                        .setMaxBufferedDocs(4_000)
                        .setMergePolicy(allAtOnce))) {
            for (int doc = 0; doc < DOCS; doc++) {
                StringBuilder text = new StringBuilder("all");
                for (int left = random.nextInt(5); left > 0; left--)
                    text.append(' ').append(random.nextInt(1 << random.nextInt(16)));
                writer.addDocument(
                        List.of(new Field("text", text, type), new NumericDocValuesField("key", Integer.reverse(doc))));
            }
            writer.deleteDocuments(new Term("text", "7"));
            writer.forceMerge(1);
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                assertThat(reader.maxDoc()).isBetween(1 << 17, DOCS - 1);
                return postingsOf(Terms.getTerms(reader.leaves().getFirst().reader(), "text"));
            }
        }
    }

    private static int[] postingsOf(Terms all) throws IOException {
        IntStream.Builder read = IntStream.builder();
        for (TermsEnum terms = all.iterator(); terms.next() != null; ) {
            read.add(terms.term().hashCode());
            PostingsEnum docs = terms.postings(null, PostingsEnum.POSITIONS);
            while (docs.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
                read.add(docs.docID()).add(docs.freq());
                for (int i = 0; all.hasPositions() && i < docs.freq(); i++) read.add(docs.nextPosition());
            }
        }
        return read.build().toArray();
    }
}
