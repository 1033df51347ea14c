package io.sluice.search.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryLedger;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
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
