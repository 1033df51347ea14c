package io.sluice.write.primary;

import static io.sluice.write.Operations.delete;
import static io.sluice.write.Operations.external;
import static io.sluice.write.Operations.index;
import static io.sluice.write.Operations.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.binary.CorruptDataException;
import io.sluice.index.ShardView;
import io.sluice.index.document.MetadataFields;
import io.sluice.runtime.SafetyTimes;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.BatchStamp;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.document.LongField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermQuery;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PrimaryShardTest {
    private static final String MAPPINGS = "{'properties':{'tag':{'type':'keyword'},'price':{'type':'long'}}}";
    private ShardRig rig;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        rig = new ShardRig(folder, MAPPINGS, 1 << 30);
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    @Test
    void noAnswerLeavesBeforeTheLogConfirmsIt() {
        ShardRequest.Writes first = rig.batch(index("a", "{'price':1}"));
        rig.send(first, false).join();
        rig.link.hold();
        List<CompletableFuture<ShardReply>> replies = Stream.of(
                        first,
                        rig.batch(index("a", "{}", WriteCondition.ABSENT)),
                        rig.batch(update("a", "{'price':1}")),
                        rig.batch(update("b", "{'price':1}")),
                        new ShardRequest.Reads(List.of(Operations.get("a"))),
                        new ShardRequest.Refresh(),
                        rig.batch(index("c", "{}")))
                .map(request -> rig.send(request, false))
                .toList();
        assertThat(replies).noneMatch(CompletableFuture::isDone);
        rig.link.seal();
        assertThat(replies).allMatch(reply -> reply.join() instanceof ShardReply.Unknown);
    }

    @Test
    void aDeleteMarkerLastsItsMinuteThroughFailovers() throws IOException {
        rig.write(delete("published", external(5)));
        rig.pass(30_000);
        rig.publish();
        rig.write(delete("logged", external(5)));
        rig.failOver();
        rig.pass(29_000);
        assertThat(rig.write(index("published", "{}", external(4)), index("logged", "{}", external(4))))
                .containsOnly("conflict");
        rig.pass(1000);
        assertThat(rig.write(index("published", "{}", external(4)), index("logged", "{}", external(4))))
                .containsExactly("CREATED v4 s2 t2", "conflict");
    }

    @Test
    void aLateFirstAttemptCannotUndoAConflictThatTheClientWasTold() throws IOException {
        rig.write(index("a", "{}"));
        ShardRequest.Writes create =
                new ShardRequest.Writes(new BatchStamp(2, 0, 0), 1, List.of(index("a", "{}", WriteCondition.ABSENT)));
        assertThat(ShardRig.outcomes(rig.send(create, true))).containsExactly("conflict");
        rig.write(delete("a", WriteCondition.NONE));
        rig.failOver();
        rig.send(create, false).join();
        assertThat(rig.get("a")).isEqualTo("missing");
    }

    @Test
    void aRepeatIsAnsweredEvenWhileNewWritesAreRefused() {
        ShardRequest.Writes first = rig.batch(index("a", "{'price':1}"), update("a", "{'price':2}"));
        rig.send(first, false).join();
        rig.link.full = true;
        ShardReply.Done repeat = (ShardReply.Done) rig.send(first, true).join();
        assertThat(((Outcome.Written) repeat.outcomes().getLast()).source()).isEqualTo(Operations.json("{'price':2}"));
        assertThat(rig.send(rig.batch(index("b", "{}")), false).join()).isInstanceOf(ShardReply.Refused.class);
        assertThat(rig.get("b")).isEqualTo("missing");
    }

    @Test
    void aDocumentThatLuceneRefusesFailsAloneAndKeepsTheOldOne() throws IOException {
        Operation immenseTerm =
                new Operation("a", "r".repeat(40_000), WriteCondition.NONE, new Operation.Index(Operations.json("{}")));
        assertThat(rig.write(index("a", "{'price':1}"), immenseTerm, update("a", "{'tag':'x'}"), immenseTerm))
                .containsExactly("CREATED v1 s0 t1", "failed 400", "UPDATED v2 s1 t1", "failed 400");
        rig.publish();
        assertThat(rig.get("a")).isEqualTo("v2 s1 t1 {'price':1,'tag':'x'}");
    }

    @Test
    void newFieldsAreInTheCatalogBeforeASnapshotHoldsThem() throws IOException {
        assertThat(rig.write(
                        index("a", "{'size':1}"), update("a", "{'colour':'red'}"), index("b", "{'size':{'eu':40}}")))
                .containsExactly("CREATED v1 s0 t1", "UPDATED v2 s1 t1", "failed 400");
        assertThat(rig.catalog.index().mappings().path("properties").has("colour"))
                .isTrue();
        assertThat(rig.publish().mappingVersion())
                .isEqualTo(rig.catalog.index().mappingVersion())
                .isEqualTo(2);
    }

    @Test
    void replayKeepsAWriteThatALaterMappingWouldRefuse() throws IOException {
        rig.catalog.replaceMappings("{\"dynamic\":\"false\"}");
        rig.write(index("a", "{'size':'large','other':1}"));
        rig.catalog.replaceMappings("{\"dynamic\":\"strict\",\"properties\":{\"size\":{\"type\":\"long\"}}}");
        rig.failOver();
        assertThat(rig.get("a")).isEqualTo("v1 s0 t1 {'size':'large','other':1}");
    }

    @Test
    void aLogWithAGapIsNotReplayed() {
        rig.write(index("a", "{}"));
        rig.write(index("b", "{}"));
        rig.link.records.removeFirst();
        assertThatThrownBy(rig::failOver)
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("missing");
    }

    @Test
    void anUpdateLeavesOtherValuesAsTheyWereWritten() {
        rig.write(index("a", "{'big':1.10,'o':{'x':1e3,'y':[1, 2]},'tag':'caf\\u00e9'}"));
        assertThat(rig.write(update("a", "{'tag':'café','o':{'y':[1,2]}}"), update("a", "{'o':{'y':[3]}}")))
                .containsExactly("NOOP v1 s0 t1", "UPDATED v2 s1 t1");
        assertThat(rig.get("a")).isEqualTo("v2 s1 t1 {'big':1.10,'o':{'x':1e3,'y':[3]},'tag':'caf\\u00e9'}");
    }

    @Test
    void anUpdateKeepsEveryDigitThatItWasGiven() {
        rig.write(index("a", "{'n':1234567890123456.78,'o':{'list':[0.1],'tiny':1e-9999999999},'tag':1.1}"));
        assertThat(rig.write(
                        update("a", "{'tag':1.10}"),
                        update("a", "{'n':1234567890123456.79,'tag':1.10}"),
                        update("a", "{'o':{'list':[0.10000000000000000001]}}"),
                        update("a", "{'o':{'tiny':2e-9999999999}}")))
                .containsExactly("NOOP v1 s0 t1", "UPDATED v2 s1 t1", "UPDATED v3 s2 t1", "UPDATED v4 s3 t1");
        assertThat(rig.get("a"))
                .endsWith(
                        "{'n':1234567890123456.79,'o':{'list':[0.10000000000000000001],'tiny':2e-9999999999},'tag':1.10}");
    }

    @Test
    void aStoppedPrimaryRefusesReadsAndStillCaptures() throws IOException {
        assertThat(rig.primary.changed()).isFalse();
        rig.write(index("a", "{}"));
        rig.primary.stop();
        assertThat(rig.send(new ShardRequest.Reads(List.of(Operations.get("a"))), false)
                        .join())
                .isInstanceOf(ShardReply.NotHere.class);
        assertThat(rig.send(rig.batch(index("b", "{}")), false).join()).isInstanceOf(ShardReply.NotHere.class);
        assertThat(rig.primary.changed()).isTrue();
        assertThat(rig.publish().maxSeqNo()).isZero();
    }

    @Test
    void aCaptureHoldsWholeBatchesOnly() throws Exception {
        CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> {
            for (int batch = 0; batch < 300; batch++) {
                String prefix = batch + "-";
                rig.write(IntStream.range(0, 10)
                        .mapToObj(i -> index(prefix + i, "{'price':1}"))
                        .toArray(Operation[]::new));
            }
        });
        do {
            long operations = rig.publish().maxSeqNo() + 1;
            try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
                assertThat((long) view.reader().numDocs()).isEqualTo(operations);
                assertThat(operations % 10).isZero();
            }
        } while (!writing.isDone());
        writing.join();
    }

    @Test
    void aCaptureHoldsNoUpdateOrDeleteThatCameWhileItFlushed() throws Exception {
        rig.write(index("counter", "{'price':0}"), index("round0", "{}"));
        AtomicBoolean enough = new AtomicBoolean();
        CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> {
            for (int round = 1; !enough.get(); round++) {
                List<String> outcomes = rig.write(
                        delete("round" + (round - 1), WriteCondition.NONE),
                        update("counter", "{'price':" + round + "}"),
                        index("round" + round, "{}"));
                assertThat(outcomes.get(1)).startsWith("UPDATED v" + (round + 1) + " ");
                rig.pass(rig.catalog.index().keepDeletes().toMillis());
            }
        });
        try {
            for (int capture = 0; capture < 100; capture++) {
                long rounds = rig.publish().maxSeqNo() / 3;
                try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
                    IndexSearcher searcher = new IndexSearcher(view.reader());
                    assertThat(view.reader().numDocs()).isEqualTo(2);
                    assertThat(searcher.count(new TermQuery(new Term(MetadataFields.ID, "round" + rounds))))
                            .isOne();
                    assertThat(searcher.count(LongField.newExactQuery("price", rounds)))
                            .isOne();
                }
            }
        } finally {
            enough.set(true);
            writing.join();
        }
    }

    @Test
    void theWriterStateShrinksOnceSendersAreIdle() throws IOException {
        rig.write(IntStream.range(0, 500).mapToObj(i -> index("d" + i, "{}")).toArray(Operation[]::new));
        assertThat(rig.publish().writerState().length).isLessThan(4000);
        rig.pass(SafetyTimes.BATCH_OUTCOME_KEPT);
        assertThat(rig.publish().writerState().length).isLessThan(27);
        rig.pass(SafetyTimes.SENDER_KEPT);
        assertThat(rig.publish().writerState()).hasSize(11);
    }

    @Test
    void aWriteWhoseNewFieldIsRefusedLeavesLaterWritesToItsIdAsTheyWouldBeAlone() {
        rig.write(index("shirt", "{}"));
        assertThat(rig.write(
                        index("shoe", "{'size':42}"), update("shirt", "{'size':'XL'}"), update("shirt", "{'off':10}")))
                .containsExactly("CREATED v1 s1 t1", "failed 400", "UPDATED v2 s2 t1");
        assertThat(rig.write(
                        index("rope", "{'length':5}"),
                        index("skirt", "{'length':'midi'}"),
                        update("skirt", "{'length':70,'lining':true}")))
                .containsExactly("CREATED v1 s3 t1", "failed 400", "missing");
        assertThat(rig.catalog.index().mappings().path("properties").has("lining"))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"index", "update", "new field"})
    void manyWritesWhoseNewFieldsAreRefusedEachFailAloneThoughTheirIdsComeAgain(String again) {
        rig.write(index("first", "{'price':1}"));
        List<Operation> batch = new ArrayList<>();
        for (int n = 0; n < 20; n++) {
            rig.write(index("b" + n, "{'price':1}"));
            batch.add(index("a" + n, "{'size" + n + "':10}"));
            batch.add(index("b" + n, "{'size" + n + "':'n/a'}"));
            String mended = "{'" + (again.equals("new field") ? "note" : "size") + n + "':11}";
            batch.add(again.equals("index") ? index("b" + n, mended) : update("b" + n, mended));
        }
        long before = rig.catalog.index().mappingVersion();
        List<String> outcomes = rig.write(batch.toArray(Operation[]::new));
        for (int i = 0; i < batch.size(); i++)
            assertThat(outcomes.get(i))
                    .startsWith(
                            List.of("CREATED v1", "failed 400", "UPDATED v2").get(i % 3));
        if (!again.equals("new field"))
            assertThat(rig.catalog.index().mappingVersion()).isEqualTo(before + 1);
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void refusedWritesWhoseIdsComeAgainWithNewFieldsShareChangesOfTheCatalog(boolean whole, boolean atOnce) {
        List<Operation> batch = new ArrayList<>();
        List<Operation> atTheEnd = new ArrayList<>();
        List<String> expected = new ArrayList<>();
        for (int n = 0; n < 20; n++) {
            rig.write(index("b" + n, "{'price':1}"));
            batch.add(index("a" + n, "{'size" + n + "':10}"));
            batch.add(index("b" + n, "{'lining':1,'size" + n + "':'n/a'}"));
            expected.addAll(List.of("CREATED v1", "failed 400"));
            String mended = "{'note" + n + "':11}";
            (atOnce ? batch : atTheEnd).add(whole ? index("b" + n, mended) : update("b" + n, mended));
            if (atOnce) expected.add("UPDATED v2");
        }
        batch.addAll(atTheEnd);
        atTheEnd.forEach(_ -> expected.add("UPDATED v2"));
        long before = rig.catalog.index().mappingVersion();
        assertThat(rig.write(batch.toArray(Operation[]::new)))
                .zipSatisfy(expected, (outcome, start) -> assertThat(outcome).startsWith(start));
        assertThat(rig.catalog.index().mappings().path("properties").has("lining"))
                .isFalse();
        assertThat(rig.catalog.index().mappingVersion()).isEqualTo(before + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWriteThatFollowsARefusedOneGivesTypesInItsTurn(boolean whole) {
        rig.write(index("b", "{'price':1}"));
        String mended = "{'early':1,'late':1}";
        List<String> outcomes = rig.write(
                index("a", "{'size':10}"),
                index("b", "{'size':'n/a'}"),
                index("c", "{'early':'words'}"),
                whole ? index("b", mended) : update("b", mended),
                index("d", "{'late':'words'}"));
        assertThat(outcomes)
                .zipSatisfy(
                        List.of("CREATED v1", "failed 400", "CREATED v1", "UPDATED v2", "failed 400"),
                        (outcome, start) -> assertThat(outcome).startsWith(start));
    }

    @Test
    void aBadValueFailsAloneThoughAGoodOneAskedForTheSameField() {
        rig.write(index("c", "{'price':1}"));
        List<String> outcomes = rig.write(
                index("a", "{'size':10}"),
                index("b", "{'size':'11'}"),
                index("c", "{'size':'n/a'}"),
                update("c", "{'note':1}"));
        assertThat(outcomes)
                .zipSatisfy(
                        List.of("CREATED v1", "CREATED v1", "failed 400", "UPDATED v2"),
                        (outcome, start) -> assertThat(outcome).startsWith(start));
    }
}
