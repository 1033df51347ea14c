package io.sluice.index.codec.stored;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.compare.Dice;
import io.sluice.index.codec.SluiceCodec;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.SourceVisitor;
import io.sluice.source.MemberChoice;
import io.sluice.source.SourceFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.Test;

class SplitSourceTest {
    private static final long SMALL = 10;
    private static final long LARGE = 1_000_000;
    private static final List<String> NAMES = List.of("a", "b.c", "ab", "\\u0064", "é");

    private final Dice dice = new Dice(1);
    private final Directory directory = new ByteBuffersDirectory();
    private final List<String> written = new ArrayList<>();

    @Test
    void aLongTextThatIsNotWantedIsNotRead() throws IOException {
        String text = "long ".repeat(100);
        write(SMALL, List.of("{\"a\": \"" + text + "\", \"b\": \"short\"}"));
        try (DirectoryReader reader = DirectoryReader.open(directory)) {
            assertThat(read(reader.storedFields(), 0, (_, _, _) -> false).get(MetadataFields.SOURCE))
                    .asString(UTF_8)
                    .isEqualTo("{\"a\": \"\", \"b\": \"short\"}");
        }
    }

    /** The merges meet plain parts, packed ones, and those of another writer's dictionary. */
    @Test
    void everySourceAndEveryFilteredOneIsAsIfStoredWhole() throws IOException {
        for (long[] step : new long[][] {{SMALL, 100}, {LARGE, 100}, {LARGE, 1_200}, {LARGE, 10}, {SMALL, 10}}) {
            write(step[0], dice.some((int) step[1], (int) step[1], this::source));
            try (DirectoryReader reader = DirectoryReader.open(directory)) {
                assertThat(reader.maxDoc()).isEqualTo(written.size());
                for (int doc = 0; doc < reader.maxDoc(); doc++) assertRead(reader.storedFields(), doc);
            }
        }
    }

    private void assertRead(StoredFields fields, int doc) throws IOException {
        SourceFilter.Compiled filter = new SourceFilter(true, patterns(), patterns()).compiled();
        Map<String, byte[]> some = read(fields, doc, filter);
        String whole = written.get(Integer.parseInt(new String(some.get("number"), UTF_8)));
        assertThat(fields.document(doc).getBinaryValue(MetadataFields.SOURCE).utf8ToString())
                .isEqualTo(whole);
        assertThat(some)
                .hasEntrySatisfying(
                        MetadataFields.SOURCE,
                        source -> assertThat(filter.apply(source)).isEqualTo(filter.apply(whole.getBytes(UTF_8))));
    }

    private List<String> patterns() {
        return dice.some(0, 2, () -> dice.pick("a", "b", "b.c", "a*", "*.c", "a.x", "d", "é", "m7"));
    }

    private String source() {
        StringJoiner members = new StringJoiner(dice.pick(",", " ,\n"), dice.pick("{", "{", "{ ", " {"), "}");
        for (int i = 0, count = dice.pick(0, 1, 5, 5, 60); i < count; i++) {
            String text = '"' + String.join("", dice.some(0, dice.pick(5, 300, 300), this::word)) + '"';
            String value = dice.pick(text, text, text, "[" + text + "]", "{\"x\":" + text + "}", "1.50");
            members.add('"' + (i < NAMES.size() ? NAMES.get(i) : "m" + i) + '"' + dice.pick(":", " : ") + value);
        }
        return members.toString();
    }

    private String word() {
        return dice.pick("oak ", "table ", "\\\"", "\\\\", "[", "},", "ü", "w" + dice.between(0, 999));
    }

    private void write(long shardDocs, List<String> sources) throws IOException {
        try (var writer =
                new IndexWriter(directory, new IndexWriterConfig().setCodec(new SluiceCodec(() -> shardDocs)))) {
            for (String source : sources) {
                writer.addDocument(List.of(
                        new StoredField(MetadataFields.SOURCE, source.getBytes(UTF_8)),
                        new StoredField(
                                "number", Integer.toString(written.size()).getBytes(UTF_8))));
                written.add(source);
            }
            writer.forceMerge(1);
        }
    }

    private static Map<String, byte[]> read(StoredFields fields, int doc, MemberChoice members) throws IOException {
        Map<String, byte[]> values = new HashMap<>();
        fields.document(doc, new SourceVisitor() {
            @Override
            public MemberChoice members() {
                return members;
            }

            @Override
            public Status needsField(FieldInfo field) {
                return Status.YES;
            }

            @Override
            public void binaryField(FieldInfo field, byte[] value) {
                values.put(field.name, value);
            }
        });
        return values;
    }
}
