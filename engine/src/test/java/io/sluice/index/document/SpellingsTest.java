package io.sluice.index.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.IndexResources;
import io.sluice.index.ShardView;
import io.sluice.json.Json;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.Schema;
import io.sluice.search.RigShard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.document.DocumentStoredFieldVisitor;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.IOConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What this release and 0.4.0, which finds a vector only by counting the arrays before it, make of each other's notes. */
final class SpellingsTest {
    private static final Schema SCHEMA = Schema.ofNew(
            Json.object(),
            (ObjectNode)
                    Json.parse(
                            bytes(
                                    "{'dynamic':false,'properties':{'n':{'type':'nested','properties':{'v':{'type':'knn_vector','dimension':2}}}}}")));
    private static final String LISTED = "{'size':[5],'n':[{'v':[1,2.0]},{'v':[3, 4]}],'tags':[]}";
    private static final String AMENDED = LISTED.replace("[5]", "6");

    @TempDir
    Path folder;

    @Test
    void aSourceThatAnOldMergeLeftWithTooHighACountComesBackWhole() throws IOException {
        var merged = new Spellings(of(AMENDED).source(), of(LISTED).notes());
        with(LISTED, segment -> assertThat(wholeOf(merged, segment)).isEqualTo(bytes(AMENDED)));
    }

    @Test
    void aMergeCountsTheArraysAgain() throws IOException {
        var amendment = new Amendment(2, 1, 1, List.of(new Amendment.Edit("size", 6, "6", true)));
        var merged = new DocumentStoredFieldVisitor();
        with(LISTED, segment -> segment.storedFields().document(2, new AmendingVisitor(amendment, merged)));
        assertThat(merged.getDocument().getBinaryValue(MetadataFields.SPELLINGS).bytes)
                .isEqualTo(of(AMENDED).notes());
    }

    @Test
    void anEmptyArrayThatWasNeverAVectorStaysEmpty() throws IOException {
        String source = "{'n':[{'v':[]},{'v':[3,4]}]}";
        with(source, segment -> assertThat(wholeOf(of(source), segment)).isEqualTo(bytes(source)));
    }

    @Test
    void aVectorWithNoPlaceIsAnErrorThatNamesItsDocument() throws IOException {
        var spoiled = new Spellings(
                bytes("{'size':[5],'n':[{'v':[]}],'tags':[]}"), of(LISTED).notes());
        with(
                LISTED,
                segment -> assertThatThrownBy(() -> wholeOf(spoiled, segment))
                        .isInstanceOf(CorruptIndexException.class)
                        .hasMessageContainingAll("[lamp]", "[n.v]"));
    }

    private void with(String source, IOConsumer<LeafReader> check) throws IOException {
        try (IndexResources resources = new IndexResources();
                RigShard shard = new RigShard(folder, resources, SCHEMA)) {
            shard.put("lamp", source.replace('\'', '"'));
            shard.publish();
            try (ShardView view = shard.acquire()) {
                check.accept(view.reader().leaves().getFirst().reader());
            }
        }
    }

    private static byte[] wholeOf(Spellings spellings, LeafReader segment) throws IOException {
        return spellings.whole("lamp", segment, segment.maxDoc() - 1);
    }

    private static Spellings of(String source) {
        return Spellings.of(bytes(source), DocumentParser.parseLenient(SCHEMA, "lamp", bytes(source)));
    }

    private static byte[] bytes(String singleQuoted) {
        return singleQuoted.replace('\'', '"').getBytes(UTF_8);
    }
}
