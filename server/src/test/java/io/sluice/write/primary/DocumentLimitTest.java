package io.sluice.write.primary;

import static io.sluice.Waiting.eventually;
import static io.sluice.write.Operations.delete;
import static io.sluice.write.Operations.index;
import static io.sluice.write.Operations.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.index.ShardView;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.index.IndexWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lucene's limit is lowered to 10,000 documents, so writes stop at 9,900. A listing with its nested objects is ten. */
class DocumentLimitTest {
    private static final int FITTING = 990;
    private static final String OFFERS = "'offers':[" + "{'size':'s'},".repeat(8) + "{'size':'m'}]";

    private ShardRig rig;

    @BeforeEach
    void open(@TempDir Path folder) throws Exception {
        setLimit(10_000);
        rig = new ShardRig(folder, """
                {'dynamic':false,'properties':{'price':{'type':'long'},
                 'offers':{'type':'nested','properties':{'size':{'type':'keyword'}}}}}""", 1 << 30);
    }

    @AfterEach
    void close() throws Exception {
        setLimit(IndexWriter.MAX_DOCS);
        rig.close();
    }

    private static void setLimit(int docs) throws ReflectiveOperationException {
        Field field = IndexWriter.class.getDeclaredField("actualMaxDocs");
        field.setAccessible(true);
        field.setInt(null, docs);
    }

    private static Operation listing(int id) {
        return index("" + id, "{'price':1," + OFFERS + "}");
    }

    private List<String> write(int from, int to, IntFunction<Operation> operation) {
        return rig.write(IntStream.range(from, to).mapToObj(operation).toArray(Operation[]::new));
    }

    private void deleteRange(int from, int to) {
        assertThat(write(from, to, id -> delete("" + id, WriteCondition.NONE)))
                .allMatch(outcome -> outcome.startsWith("DELETED"));
    }

    private int publishedListings() throws IOException {
        rig.publish();
        try (ShardView view = rig.storage.acquire()) {
            return view.reader().numDocs();
        }
    }

    /** Large listings make a load, whose documents Lucene hears of only at the flush. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20_000})
    void whatIsAcknowledgedCanBePublishedAndReplayed(int padding) throws IOException {
        String source = "{'notes':'" + "x".repeat(padding) + "'," + OFFERS + "}";
        long created = 0;
        for (int first = 0; first < 1_200; first += 100) {
            created += write(first, first + 100, id -> index("" + id, source)).stream()
                    .filter(outcome -> outcome.startsWith("CREATED"))
                    .count();
            if (first == 300) rig.publish();
        }
        assertThat(created).isEqualTo(FITTING);
        rig.failOver();
        assertThat(publishedListings()).isEqualTo(FITTING);
    }

    @Test
    void aFullShardSaysWhyAndTakesWhatAddsNoDocument() throws IOException {
        write(0, FITTING, DocumentLimitTest::listing);
        rig.publish();
        ShardRequest.Writes replacement = rig.batch(index("0", "{" + OFFERS + "}"));
        assertThat(((ShardReply.Done) rig.send(replacement, false).join()).outcomes())
                .singleElement()
                .isInstanceOfSatisfying(
                        Outcome.Failed.class,
                        failed -> assertThat(failed.cause()).hasMessageContainingAll("9,900 documents", "nested"));
        assertThat(rig.write(update("1", "{'price':2}"), delete("2", WriteCondition.NONE), listing(2)))
                .map(outcome -> outcome.replaceAll(" v.*", ""))
                .containsExactly("UPDATED", "DELETED", "failed 400");
    }

    @Test
    void deletingMakesRoomOnceACheckpointHasTheMerge() throws IOException {
        write(0, FITTING, DocumentLimitTest::listing);
        rig.publish();
        CompletableFuture<Void> admitted = new CompletableFuture<>();
        rig.link.onMerge = _ -> admitted;
        deleteRange(0, 50);
        rig.publish();
        assertThat(rig.write(listing(0))).containsExactly("failed 429");

        admitted.complete(null);
        eventually(() -> assertThat(rig.primary.docsInShard()).isEqualTo(10 * (FITTING - 50)));
        assertThat(rig.write(listing(0)))
                .as("a successor would start from the segment that the merge replaces")
                .containsExactly("failed 429");

        rig.publish();
        assertThat(write(0, 50, DocumentLimitTest::listing)).allMatch(outcome -> outcome.startsWith("CREATED"));
        assertThat(publishedListings()).isEqualTo(FITTING);
    }

    /** Release 0.5.0 acknowledged such writes. The replay's merges wait for no replica. */
    @Test
    void aLogThatPassesTheLimitIsReplayedIfDeletedDocumentsMakeRoom() throws Exception {
        setLimit(20_000);
        write(0, 1_000, DocumentLimitTest::listing);
        deleteRange(0, 15);
        rig.publish();
        write(1_000, 1_012, DocumentLimitTest::listing);
        setLimit(10_000);
        rig.onMerge = _ -> new CompletableFuture<>();

        rig.failOver();
        assertThat(publishedListings()).isEqualTo(997);
        deleteRange(15, 16);
    }

    @Test
    void oneWithTooManyLiveDocumentsNamesTheLimit() throws Exception {
        setLimit(20_000);
        write(0, 900, DocumentLimitTest::listing);
        rig.publish();
        write(900, 1_001, DocumentLimitTest::listing);
        setLimit(10_000);

        assertThatThrownBy(rig::failOver).hasMessageContainingAll("its log does not fit", "10,000 documents");
    }
}
