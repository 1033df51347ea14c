package io.sluice.index.codec.postings;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.codec.SluiceCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The same writes, flushes and merges go to Lucene's codec and to ours, and every segment must read the same. */
final class SizedPostingsFormatTest {
    private static final List<String> FIELDS = List.of("id", "bytes", "docs", "freqs", "positions", "no norms");

    private final Set<Boolean> leanness = new HashSet<>();

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "2, 60, 4", "3, 400, 30", "4, 900, 100", "5, 7000, 1500"})
    void everySegmentReadsAsLucenesOwn(long seed, int documents, int mostInAFlush) throws IOException {
        Random random = new Random(seed);
        try (Directory ours = new ByteBuffersDirectory();
                IndexWriter actual = writer(ours, new SluiceCodec());
                IndexWriter expected = writer(new ByteBuffersDirectory(), Codec.getDefault())) {
            for (int written = 0; written < documents; ) {
                for (int left = 1 + random.nextInt(mostInAFlush); left > 0; left--, written++) {
                    Term id = new Term("id", Integer.toString(random.nextInt(2 * documents)));
                    List<Field> document = document(id, random);
                    actual.updateDocument(id, document);
                    expected.updateDocument(id, document);
                }
                compare(actual, expected, random);
            }
            actual.commit();
            try (CheckIndex check = new CheckIndex(ours, null)) {
                check.setLevel(CheckIndex.Level.MIN_LEVEL_FOR_SLOW_CHECKS);
                assertThat(check.checkIndex().clean).isTrue();
            }
            actual.forceMerge(1);
            expected.forceMerge(1);
            compare(actual, expected, random);
        }
        assertThat(leanness).contains(true).hasSize(documents > 5_000 ? 2 : 1);
    }

    private static IndexWriter writer(Directory directory, Codec codec) throws IOException {
        LogDocMergePolicy policy = new LogDocMergePolicy();
        policy.setMinMergeDocs(1);
        policy.setMergeFactor(3);
        return new IndexWriter(
                directory,
                new IndexWriterConfig(new WhitespaceAnalyzer())
                        .setCodec(codec)
                        .setIndexSort(new Sort(new SortField("order", SortField.Type.INT)))
                        .setMergePolicy(policy)
                        .setMergeScheduler(new SerialMergeScheduler()));
    }

    private static List<Field> document(Term id, Random random) {
        List<Field> fields = new ArrayList<>();
        for (int left = random.nextInt(3); left > 0; left--)
            fields.add(new StringField("bytes", bytes(random), Field.Store.NO));
        fields.add(text("docs", IndexOptions.DOCS, random));
        fields.add(text("freqs", IndexOptions.DOCS_AND_FREQS, random));
        fields.add(text("positions", IndexOptions.DOCS_AND_FREQS_AND_POSITIONS, random));
        fields.add(text("no norms", IndexOptions.DOCS_AND_FREQS_AND_POSITIONS, random));
        fields.removeIf(_ -> random.nextInt(5) == 0);
        fields.add(new StringField("id", id.bytes(), Field.Store.NO));
        fields.add(new NumericDocValuesField("order", random.nextInt(50)));
        return fields;
    }

    /** From empty to the longest allowed, with many that share a start or differ only in zeros at their end. */
    private static BytesRef bytes(Random random) {
        byte[] bytes = new byte[random.nextInt(500) == 0 ? IndexWriter.MAX_TERM_LENGTH : random.nextInt(20)];
        for (int i = random.nextInt(12); i < bytes.length; i++) bytes[i] = (byte) (random.nextInt(3) - 1);
        return new BytesRef(bytes);
    }

    private static Field text(String name, IndexOptions options, Random random) {
        FieldType type = new FieldType();
        type.setIndexOptions(options);
        type.setOmitNorms(name.equals("no norms"));
        String words = IntStream.range(0, random.nextInt(random.nextInt(100) == 0 ? 2_000 : 12))
                .mapToObj(_ -> Integer.toString((int) Math.exp(9 * random.nextDouble()), 5))
                .collect(Collectors.joining(" "));
        return new Field(name, words, type);
    }

    private void compare(IndexWriter actual, IndexWriter expected, Random random) throws IOException {
        try (DirectoryReader ours = DirectoryReader.open(actual);
                DirectoryReader lucenes = DirectoryReader.open(expected)) {
            assertThat(ours.leaves()).hasSameSizeAs(lucenes.leaves());
            for (int i = 0; i < ours.leaves().size(); i++) {
                SegmentReader segment = (SegmentReader) ours.leaves().get(i).reader();
                leanness.add(segment.terms("id").iterator() instanceof LeanTermsEnum);
                long seed = random.nextLong();
                for (String field : FIELDS)
                    assertThat(read(segment, field, seed))
                            .isEqualTo(read(lucenes.leaves().get(i).reader(), field, seed));
            }
        }
    }

    /** What a walk of all the terms sees, and then some seeks. */
    private static List<Object> read(LeafReader segment, String field, long seed) throws IOException {
        Random random = new Random(seed);
        Terms terms = Terms.getTerms(segment, field);
        List<Object> seen = new ArrayList<>(
                List.of(terms.size(), terms.getDocCount(), terms.getSumDocFreq(), terms.getSumTotalTermFreq()));
        List<BytesRef> targets = new ArrayList<>();
        TermsEnum walk = terms.iterator();
        while (walk.next() != null) {
            readTerm(walk, terms.hasPositions(), 1, random, seen);
            if (random.nextInt(10) == 0) targets.addAll(List.of(BytesRef.deepCopyOf(walk.term()), bytes(random)));
        }
        for (BytesRef target : targets) {
            TermsEnum.SeekStatus status = walk.seekCeil(target);
            seen.add(status);
            if (status == TermsEnum.SeekStatus.END) continue;
            seen.add(walk.seekExact(BytesRef.deepCopyOf(walk.term())));
            TermsEnum other = terms.iterator();
            // Or the next step of Lucene's would start over.
            other.next();
            other.seekExact(walk.term(), walk.termState());
            readTerm(other, terms.hasPositions(), 1 + segment.maxDoc() / 5, random, seen);
            if (other.next() != null) readTerm(other, terms.hasPositions(), 3, random, seen);
        }
        return seen;
    }

    private static void readTerm(TermsEnum at, boolean hasPositions, int stride, Random random, List<Object> seen)
            throws IOException {
        seen.addAll(List.of(BytesRef.deepCopyOf(at.term()), at.docFreq(), at.totalTermFreq()));
        PostingsEnum docs = at.postings(null, PostingsEnum.POSITIONS);
        while (docs.advance(docs.docID() + 1 + random.nextInt(stride)) != PostingsEnum.NO_MORE_DOCS) {
            seen.addAll(List.of(docs.docID(), docs.freq()));
            if (!hasPositions) continue;
            for (int left = stride == 1 ? docs.freq() : random.nextInt(docs.freq() + 1); left > 0; left--)
                seen.add(docs.nextPosition());
        }
    }
}
