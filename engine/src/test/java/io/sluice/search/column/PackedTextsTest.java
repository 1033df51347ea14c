package io.sluice.search.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryLedger;
import io.sluice.memory.OffHeapMemory;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PackedTextsTest {
    @Test
    void eachOrdinalHasItsKeyword() throws IOException {
        List<String> many = IntStream.range(0, 2_500)
                .mapToObj(n -> "sku-" + n + "é".repeat(n % 5))
                .toList();
        for (List<String> keywords : List.of(many, List.of("only"), List.of("", "a"), List.of("ab", "abc", "abd"))) {
            PackedTexts texts = pack(keywords, 1 << 20);
            assertThat(IntStream.range(0, keywords.size())
                            .mapToObj(n -> texts.get(n).utf8ToString()))
                    .containsExactlyElementsOf(keywords.stream().sorted().toList());
        }
    }

    @Test
    void onlyWhatFollowsTheSharedPrefixCountsAsLength() throws IOException {
        String prefix = "https://example.com/listings/".repeat(3);
        assertThat(pack(List.of(prefix + "1", prefix + "2"), 4)).isNotNull();
        assertThat(pack(List.of(prefix + "1", prefix + "22"), 4)).isNull();
        assertThat(pack(List.of(prefix, "other"), 1 << 20)).isNull();
    }

    @Test
    void documentsHaveTheirOrdinalsOnlyIfNoneHasSeveralAndTheyFit() throws IOException {
        assertThat(ordinalsOf(1 << 20, "c", "", "a", "c", "b")).containsExactly(2, -1, 0, 2, 1);
        assertThat(ordinalsOf(1 << 20, "c", "a b")).isNull();
        assertThat(ordinalsOf(6, "c", "", "a", "c", "b")).isNull();
    }

    /** Each document is its keywords, with spaces between them. */
    private static long @Nullable [] ordinalsOf(long maxBytes, String... documents) throws IOException {
        OffHeapMemory memory = new MemoryLedger(1 << 30).offHeap();
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
            for (String keywords : documents)
                writer.addDocument(Stream.of(keywords.split(" ", -1))
                        .filter(keyword -> !keyword.isEmpty())
                        .map(keyword -> new SortedSetDocValuesField("sku", new BytesRef(keyword)))
                        .toList());
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                LeafReader segment = reader.leaves().getFirst().reader();
                return PackedTexts.of(memory, DocValues.getSortedSet(segment, "sku"), maxBytes)
                        .withOrdinals(memory, DocValues.getSortedSet(segment, "sku"), documents.length, maxBytes)
                        .ordinalsOf(IntStream.range(0, documents.length).toArray());
            }
        }
    }

    private static @Nullable PackedTexts pack(List<String> keywords, long maxBytes) throws IOException {
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
            for (String keyword : keywords)
                writer.addDocument(List.of(new SortedSetDocValuesField("sku", new BytesRef(keyword))));
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                return PackedTexts.of(
                        new MemoryLedger(1 << 30).offHeap(),
                        DocValues.getSortedSet(reader.leaves().getFirst().reader(), "sku"),
                        maxBytes);
            }
        }
    }
}
