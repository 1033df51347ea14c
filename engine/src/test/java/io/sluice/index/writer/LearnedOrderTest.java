package io.sluice.index.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.document.MetadataFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LearnedOrderTest {
    private static final int DOCS = 3_000;
    private static final int CATEGORIES = 40;

    private final Random random = new Random(1);
    private LearnedOrder order = new LearnedOrder(DOCS);
    private boolean wordsFollowCategories = true;
    private boolean timesRise;
    private int offers;

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aLargeShardIsOrderedByTheKeywordThatItsWordsFollow(int nested) throws IOException {
        offers = nested;
        order.learnFrom(segment());
        order.onShardSize(DOCS - 1);
        assertThat(runsOfCategories(segment())).isGreaterThan(DOCS / 2);

        order.onShardSize(DOCS);
        assertThat(runsOfCategories(segment())).isEqualTo(CATEGORIES);
    }

    @Test
    void aLaterPrimaryGoesOnWithTheOrder() throws IOException {
        learn();
        LeafReader ordered = segment();

        order = new LearnedOrder(DOCS);
        order.adopt(ordered);
        order.onShardSize(DOCS);
        assertThat(runsOfCategories(segment())).isEqualTo(CATEGORIES);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void noOrderIsLearnedIfWordsFollowNoKeyword(int nested) throws IOException {
        offers = nested;
        wordsFollowCategories = false;
        assertThat(OrderTrial.bestKeyword(segment())).isNull();
    }

    @Test
    void aLogStaysInTheOrderOfItsTimes() throws IOException {
        timesRise = true;
        assertThat(OrderTrial.bestKeyword(segment())).isNull();
    }

    @Test
    void anOrderThatTheIndexNamesComesFirst() throws IOException {
        learn();
        List<IndexableField> fields = listing(0);
        fields.add(new SortedDocValuesField(MetadataFields.ORDER_KEY, new BytesRef("\1own")));
        List<IndexableField> before = List.copyOf(fields);
        order.addKeyTo(fields);
        assertThat(fields).isEqualTo(before);
    }

    private void learn() throws IOException {
        order.learnFrom(segment());
        order.onShardSize(DOCS);
    }

    private LeafReader segment() throws IOException {
        ByteBuffersDirectory directory = new ByteBuffersDirectory();
        try (IndexWriter writer = new IndexWriter(
                directory,
                new IndexWriterConfig().setIndexSort(MetadataFields.ORDER).setParentField(MetadataFields.PARENT))) {
            for (int i = 0; i < DOCS; i++) {
                List<List<IndexableField>> block = new ArrayList<>(
                        Stream.generate(() -> List.of(keyword("offers.size", random.nextInt(CATEGORIES))))
                                .limit(offers)
                                .toList());
                block.add(listing(i));
                order.addKeyTo(block.getLast());
                writer.addDocuments(block);
            }
            writer.forceMerge(1);
        }
        return DirectoryReader.open(directory).leaves().getFirst().reader();
    }

    private List<IndexableField> listing(int number) {
        int category = random.nextInt(CATEGORIES);
        int topic = wordsFollowCategories ? category : random.nextInt(CATEGORIES);
        String title = "any%d own%dx%d".formatted(random.nextInt(200), topic, random.nextInt(5));
        return new ArrayList<>(List.of(
                keyword("brand", random.nextInt(CATEGORIES)),
                keyword("department", category / 2),
                keyword("category", category),
                new SortedNumericDocValuesField("time", (timesRise ? number : 0) + random.nextInt(50)),
                new TextField("title", title, Field.Store.NO)));
    }

    private static IndexableField keyword(String field, int value) {
        return new SortedSetDocValuesField(field, new BytesRef("v" + value));
    }

    private static int runsOfCategories(LeafReader segment) throws IOException {
        SortedSetDocValues categories = DocValues.getSortedSet(segment, "category");
        int runs = 0;
        for (long last = -1; categories.nextDoc() != DocIdSetIterator.NO_MORE_DOCS; ) {
            long category = categories.nextOrd();
            if (category != last) runs++;
            last = category;
        }
        return runs;
    }
}
