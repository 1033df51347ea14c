package io.sluice.index.draft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.index.codec.SluiceCodec;
import io.sluice.index.document.ListedTokens;
import io.sluice.index.document.MetadataFields;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.custom.CustomAnalyzer;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.FeatureField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.InetAddressPoint;
import org.apache.lucene.document.IntPoint;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A draft must become the segment that Lucene would make of the same documents, and take none that Lucene would refuse. */
final class SegmentDraftTest {
    private static final Field.Store NO = Field.Store.NO;
    private static final List<String> WORDS =
            List.of("the", "a", "red", "Shoes", "running", "größe", "日本", "internationalization", "internationally");

    /** It leaves holes, stacks tokens, and makes nothing of some texts. */
    private final Analyzer analyzer = CustomAnalyzer.builder()
            .withTokenizer("standard")
            .addTokenFilter("lowercase")
            .addTokenFilter("stop")
            .addTokenFilter("keywordRepeat")
            .addTokenFilter("porterStem")
            .withPositionIncrementGap(100)
            .build();

    SegmentDraftTest() throws IOException {}

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aDraftBecomesLucenesOwnSegment(long seed) throws IOException {
        Random random = new Random(seed);
        SegmentDraft draft =
                draftAfter(Stream.generate(() -> root(random)).limit(200).toList());
        try (IndexWriter plain = writer();
                IndexWriter drafted = writer()) {
            BitSet dropped = new BitSet();
            int families = seed % 3 == 0 ? 1_500 : 1 + random.nextInt(20);
            for (int i = 0; i < families; i++) {
                List<List<IndexableField>> block = new ArrayList<>();
                while (seed % 2 == 0 && random.nextBoolean()) block.add(fields(random));
                block.add(root(random));
                int fate = i == 0 ? -1 : random.nextInt(10);
                if (fate == 0) {
                    block.getLast().add(new KeywordField("keyword", "k".repeat(40_000), NO));
                    assertThat(draft.add("id", block)).isEqualTo(SegmentDraft.NOT_TAKEN);
                    continue;
                }
                int number = draft.add("id", block);
                assertThat(number).isNotNegative();
                if (fate == 1) dropped.set(number);
                else plain.addDocuments(block);
            }
            drafted.addIndexes(draft.finish((_, block) -> !dropped.get(block)));
            assertSameContent(drafted, plain);
        }
    }

    @Test
    void mergedDraftsAreWhatLucenesOwnCodecMakes() throws IOException {
        Random random = new Random(1);
        List<List<IndexableField>> earlier =
                Stream.generate(() -> root(random)).limit(200).toList();
        try (IndexWriter plain = writer(new Lucene104Codec());
                IndexWriter drafted = writer()) {
            for (int segment = 0, root = 0; segment < 5; segment++) {
                SegmentDraft draft = draftAfter(earlier);
                for (int i = 0; i < 300; i++) {
                    // No two tie, since a merge may take its segments in any order.
                    List<IndexableField> document = fields(random);
                    document.add(new NumericDocValuesField(MetadataFields.ROUTING, Integer.reverse(root++)));
                    assertThat(draft.add("id", List.of(document))).isNotNegative();
                    plain.addDocument(document);
                }
                drafted.addIndexes(draft.finish((_, _) -> true));
            }
            drafted.forceMerge(1);
            assertSameContent(drafted, plain);
        }
    }

    private static void assertSameContent(IndexWriter drafted, IndexWriter plain) throws IOException {
        Map<String, List<String>> expected = contentOf(plain);
        Map<String, List<String>> actual = contentOf(drafted);
        assertThat(actual.keySet()).isEqualTo(expected.keySet());
        expected.forEach((part, lines) -> assertThat(actual.get(part)).as(part).isEqualTo(lines));
    }

    @Test
    void whatLuceneRefusesIsNotTaken() throws IOException {
        List<IndexableField> usual = List.of(
                new KeywordField("keyword", "k", NO),
                new LongField("number", 1, NO),
                new TextField("text", "t", NO),
                new NumericDocValuesField("single", 1),
                new LongPoint("point", 1));
        List<List<IndexableField>> refused = List.of(
                List.of(new StringField("keyword", "no doc values", NO)),
                List.of(new KeywordField("keyword", "k".repeat(IndexWriter.MAX_TERM_LENGTH + 1), NO)),
                List.of(new LongField("keyword", 1, NO)),
                List.of(new LongPoint("number", 1)),
                List.of(new StoredField("number", new byte[1])),
                List.of(new StringField("text", "no positions", NO)),
                List.of(text("text", "no norms", IndexOptions.DOCS_AND_FREQS_AND_POSITIONS, false)),
                List.of(new NumericDocValuesField("single", 1), new NumericDocValuesField("single", 2)),
                List.of(new IntPoint("point", 1)),
                List.of(new IntPoint("point", 1, 2)),
                List.of(new NumericDocValuesField(MetadataFields.PARENT, 1)));
        SegmentDraft draft = draftAfter(List.of(usual));
        for (List<IndexableField> document : refused) {
            try (IndexWriter lucene = writer()) {
                lucene.addDocument(usual);
                assertThatThrownBy(() -> lucene.addDocument(document)).isInstanceOf(IllegalArgumentException.class);
            }
            assertThat(draft.add("id", List.of(document))).as("%s", document).isEqualTo(SegmentDraft.NOT_TAKEN);
            assertThat(draft.add("id", List.of(usual))).isNotNegative();
        }
    }

    @Test
    void newAndUnusualFieldsAreLeftToLucene() throws IOException {
        List<IndexableField> unusual = List.of(
                new InetAddressPoint("address", InetAddress.getLoopbackAddress()),
                new FeatureField("feature", "rank", 7),
                new BinaryDocValuesField("bytes", new BytesRef("b")),
                text("distinct", "a word", IndexOptions.DOCS, true));
        SegmentDraft draft = draftAfter(List.of(unusual));
        for (IndexableField field : unusual)
            assertThat(draft.add("id", List.of(List.of(field))))
                    .as(field.name())
                    .isEqualTo(SegmentDraft.NOT_TAKEN);
        assertThat(draft.add("id", List.of(List.of(new StringField("new", "n", NO)))))
                .isEqualTo(SegmentDraft.NOT_TAKEN);
    }

    private IndexWriter writer() throws IOException {
        return writer(new SluiceCodec());
    }

    private IndexWriter writer(Codec codec) throws IOException {
        return new IndexWriter(
                new ByteBuffersDirectory(),
                new IndexWriterConfig(analyzer)
                        .setCodec(codec)
                        .setIndexSort(MetadataFields.ORDER)
                        .setParentField(MetadataFields.PARENT)
                        .setRAMBufferSizeMB(256));
    }

    private SegmentDraft draftAfter(List<List<IndexableField>> earlier) throws IOException {
        Map<String, FieldInfo> known = new HashMap<>();
        try (IndexWriter lucene = writer()) {
            for (List<IndexableField> document : earlier) lucene.addDocument(document);
            try (DirectoryReader reader = DirectoryReader.open(lucene)) {
                FieldInfos.getMergedFieldInfos(reader).forEach(field -> known.put(field.name, field));
            }
        }
        return new SegmentDraft(known, analyzer);
    }

    private static List<IndexableField> root(Random random) {
        List<IndexableField> fields = fields(random);
        if (random.nextInt(4) > 0) fields.add(new SortedDocValuesField(MetadataFields.ORDER_KEY, term(random, 2)));
        if (random.nextInt(4) > 0)
            fields.add(new NumericDocValuesField(MetadataFields.ROUTING, random.nextLong(-4, 4) << 29));
        fields.add(new StoredField("header", term(random, 9)));
        fields.add(new StoredField(MetadataFields.SOURCE, new BytesRef("{\"n\":" + random.nextInt() + "}")));
        return fields;
    }

    private static List<IndexableField> fields(Random random) {
        List<IndexableField> fields = new ArrayList<>();
        for (int left = random.nextInt(14); left > 0; left--) {
            long number = random.nextBoolean() ? random.nextLong() : random.nextInt(-3, 3);
            String words = Stream.generate(() -> WORDS.get(random.nextInt(WORDS.size())))
                    .limit(random.nextInt(random.nextInt(10) == 0 ? 80 : 5))
                    .collect(Collectors.joining(" "));
            switch (random.nextInt(12)) {
                case 9 -> fields.add(listed("text", words.replaceAll("\\P{ASCII}", "")));
                case 8 -> fields.add(new LatLonPoint("place", random.nextInt(-3, 3), random.nextDouble(-180, 180)));
                case 0 -> fields.add(new KeywordField("keyword", term(random, 24), NO));
                case 1 -> fields.add(new StringField("term", term(random, 9), NO));
                case 2 -> fields.add(new SortedSetDocValuesField("set", term(random, 3)));
                case 3 -> fields.add(new LongField("number", number, NO));
                case 4 -> fields.add(new LongPoint("point", number));
                case 5 -> fields.add(new SortedNumericDocValuesField("column", number));
                case 6 -> fields.add(new TextField("text", words, NO));
                case 7 -> fields.add(text("freqs", words, IndexOptions.DOCS_AND_FREQS, true));
                default ->
                    Collections.addAll(
                            fields,
                            text("both", words, IndexOptions.DOCS, false),
                            new SortedSetDocValuesField("both", term(random, 4)));
            }
        }
        return fields;
    }

    /** Many share a long start, or differ only in how many zeros they end with. */
    private static BytesRef term(Random random, int longest) {
        byte[] bytes = new byte[longest + 2];
        for (int i = 0; i < bytes.length; i++) bytes[i] = random.nextInt(6) > 0 ? 0 : (byte) (85 * random.nextInt(4));
        return new BytesRef(bytes, random.nextInt(3), random.nextInt(longest + 1));
    }

    private static Field listed(String name, String ascii) {
        return new Field(name, ascii, TextField.TYPE_NOT_STORED) {
            @Override
            public TokenStream tokenStream(Analyzer analyzer, TokenStream reuse) {
                return Objects.requireNonNull(ListedTokens.ofStandard(ascii, 7, reuse));
            }
        };
    }

    private static Field text(String name, String words, IndexOptions options, boolean norms) {
        FieldType type = new FieldType();
        type.setIndexOptions(options);
        type.setOmitNorms(!norms);
        return new Field(name, words, type);
    }

    private static Map<String, List<String>> contentOf(IndexWriter writer) throws IOException {
        writer.close();
        try (CheckIndex check = new CheckIndex(writer.getDirectory())) {
            check.setLevel(CheckIndex.Level.MIN_LEVEL_FOR_SLOW_CHECKS);
            check.setThreadCount(1);
            check.setFailFast(true);
            assertThat(check.checkIndex().clean).isTrue();
        }
        Map<String, List<String>> content = new TreeMap<>();
        try (DirectoryReader reader = DirectoryReader.open(writer.getDirectory())) {
            assertThat(reader.leaves()).hasSize(1);
            LeafReader segment = reader.leaves().getFirst().reader();
            List<String> stored = new ArrayList<>();
            for (int doc = 0; doc < segment.maxDoc(); doc++)
                stored.add(segment.storedFields().document(doc).toString());
            content.put("stored " + segment.getMetaData(), stored);
            for (FieldInfo field : segment.getFieldInfos()) {
                content.put(field.name + " " + field.getIndexOptions(), postingsOf(segment, field));
                content.put(field.name + " column " + field.getDocValuesType(), columnsOf(segment, field));
                content.put(field.name + " points", pointsOf(segment, field));
            }
        }
        return content;
    }

    private static List<String> postingsOf(LeafReader segment, FieldInfo field) throws IOException {
        List<String> lines = new ArrayList<>();
        Terms all = Terms.getTerms(segment, field.name);
        lines.add(all.getDocCount() + " " + all.getSumDocFreq() + " " + all.getSumTotalTermFreq());
        for (TermsEnum terms = all.iterator(); terms.next() != null; ) {
            lines.add(terms.term() + " " + terms.docFreq() + " " + terms.totalTermFreq());
            for (PostingsEnum docs = terms.postings(null, PostingsEnum.ALL); docs.nextDoc() < segment.maxDoc(); ) {
                lines.add("doc " + docs.docID() + " " + docs.freq());
                for (int i = 0; all.hasPositions() && i < docs.freq(); i++) lines.add("at " + docs.nextPosition());
            }
        }
        return lines;
    }

    private static List<String> columnsOf(LeafReader segment, FieldInfo field) throws IOException {
        List<String> lines = new ArrayList<>();
        List<SortedNumericDocValues> numbers = new ArrayList<>();
        if (field.hasNorms()) numbers.add(DocValues.singleton(segment.getNormValues(field.name)));
        switch (field.getDocValuesType()) {
            case NUMERIC, SORTED_NUMERIC -> numbers.add(DocValues.getSortedNumeric(segment, field.name));
            case SORTED, SORTED_SET -> {
                for (SortedSetDocValues set = DocValues.getSortedSet(segment, field.name);
                        set.nextDoc() < segment.maxDoc(); ) {
                    for (int i = 0; i < set.docValueCount(); i++) {
                        long ordinal = set.nextOrd();
                        lines.add(set.docID() + " " + ordinal + " " + set.lookupOrd(ordinal));
                    }
                }
            }
            case NONE, BINARY -> {}
        }
        for (SortedNumericDocValues column : numbers) {
            while (column.nextDoc() < segment.maxDoc()) {
                for (int i = 0; i < column.docValueCount(); i++) lines.add(column.docID() + " " + column.nextValue());
            }
        }
        return lines;
    }

    private static List<String> pointsOf(LeafReader segment, FieldInfo field) throws IOException {
        List<String> lines = new ArrayList<>();
        if (field.getPointDimensionCount() == 0) return lines;
        segment.getPointValues(field.name).intersect(new PointValues.IntersectVisitor() {
            @Override
            public void visit(int doc) {
                throw new AssertionError("every cell crosses the query");
            }

            @Override
            public void visit(int doc, byte[] point) {
                lines.add(doc + " " + HexFormat.of().formatHex(point));
            }

            @Override
            public PointValues.Relation compare(byte[] least, byte[] most) {
                return PointValues.Relation.CELL_CROSSES_QUERY;
            }
        });
        // Only in one dimension does a tree fix their order.
        if (field.getPointDimensionCount() > 1) Collections.sort(lines);
        return lines;
    }
}
