package io.sluice.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.StoredScripts;
import io.sluice.error.SluiceException;
import io.sluice.json.RawJson;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.RestResponse;
import io.sluice.runtime.Deadline;
import io.sluice.write.Checks;
import io.sluice.write.Operations;
import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteRequestTest {
    /** So it is after a retry that finds the document changed again, since a receipt holds no source. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUpdateThatCannotShowTheSourceItWasAskedForStillSucceeds(boolean asked) {
        WriteRequest update = new WriteRequest(WriteRequest.Verb.UPDATE, MemoryClaim.uncounted());
        update.set("_index", "items");
        update.set("_id", "a");
        update.finish(RawJson.of(("{\"doc\": {}, \"_source\": " + asked + "}").getBytes(StandardCharsets.UTF_8)));
        update.outcome = new Outcome.Written(Outcome.Result.UPDATED, new Revision(2, 1, 1), null);

        RestResponse answer =
                DocumentAnswers.single(MemoryClaim.uncounted(), update, null, out -> update.writeFields(out, false));

        assertThat(answer.status()).isEqualTo(200);
        assertThat(answer.body())
                .asString(StandardCharsets.UTF_8)
                .contains("\"result\":\"updated\"", "\"_version\":2")
                .doesNotContain("\"get\"");
    }

    @Test
    void aSavedWriteWithNoRoomForItsAnswerGetsNoStatusThatClientsRetry() {
        WriteRequest write = new WriteRequest(WriteRequest.Verb.UPDATE, MemoryClaim.uncounted());
        write.outcome = new Outcome.Written(Outcome.Result.UPDATED, new Revision(2, 1, 1), null);
        assertThat(Repeats.unanswered(List.of(write), SluiceException.rejected("no room")))
                .hasMessageContaining("was saved")
                .extracting("status")
                .isEqualTo(500);
    }

    @Test
    void aBulkFailsAsAWholeOnlyIfItAchievedNothingAndIsSafeToRepeat() {
        Outcome inDoubt = new Outcome.Failed(new SluiceException(503, "unavailable_shards_exception", "no answer"));
        Outcome refused = new Outcome.Failed(SluiceException.rejected("full"));
        Outcome saved = new Outcome.Written(Outcome.Result.CREATED, new Revision(1, 1, 1), null);
        assertThat(Repeats.failureOfWhole(List.of(item("a", refused), item("b", inDoubt))))
                .extracting("status")
                .isEqualTo(503);
        for (WriteRequest other : List.of(item("a", saved), item(null, inDoubt)))
            assertThat(Repeats.failureOfWhole(List.of(item("b", inDoubt), other)))
                    .isNull();
        assertThat(Repeats.failureOfWhole(List.of(item("a", refused)))).isNull();
    }

    private static WriteRequest item(@Nullable String id, Outcome outcome) {
        WriteRequest write = new WriteRequest(WriteRequest.Verb.INDEX, MemoryClaim.uncounted());
        write.index = "items";
        write.id = id;
        write.finish(RawJson.of(new byte[] {'{', '}'}));
        write.outcome = outcome;
        return write;
    }

    @Test
    void aDeleteIsNotToldOfAMissingIndexWhileAnEarlierWriteMayYetCreateIt() {
        MemoryBudget full = new MemoryBudget(64 << 20);
        full.open().force(64 << 20);
        List<WriteRequest> writes =
                BulkParser.parse(Operations.json("""
                {'update':{'_index':'items','_id':'x'}}
                {'script':'ctx._source.all = new long[100000]','scripted_upsert':true,'upsert':{}}
                {'delete':{'_index':'items','_id':'x'}}"""), verb -> new WriteRequest(verb, MemoryClaim.uncounted()));
        var _ = new FirstWrites("items", writes)
                .create((_, _) -> new CompletableFuture<>(), Catalog.empty(new Random(1)), Deadline.NONE, full.open());
        assertThat(writes).allMatch(write -> write.outcome != null && write.outcome.isRefusal());
    }

    @Test
    void theItemsOfABulkShareItsStoredScript() {
        Catalog catalog =
                Catalog.empty(new Random(1)).with(StoredScripts.NONE.with("up", "ctx._source.n++;".repeat(100)));
        MemoryClaim memory = new MemoryBudget(1 << 20).open();
        List<WriteRequest> writes = BulkParser.parse(
                Operations.json("{'update':{'_index':'items','_id':'x'}}\n{'script':{'id':'up'}}\n".repeat(1_000)),
                verb -> new WriteRequest(verb, memory));
        writes.forEach(write -> write.operation("x", null, catalog));
        assertThat(memory.bytes()).isLessThan(10_000);
    }

    @Test
    void aFirstWriteWhoseRoutingKeyCannotBeIndexedCreatesNoIndex() {
        WriteRequest write = new WriteRequest(WriteRequest.Verb.INDEX, MemoryClaim.uncounted());
        write.set("_index", "items");
        write.set("routing", "é".repeat(Checks.MAX_ROUTING_BYTES / 2 + 1));
        write.finish(RawJson.of("{}"));
        assertThat(new FirstWrites("items", List.of(write))
                        .create(
                                (_, _) -> new CompletableFuture<>(),
                                Catalog.empty(new Random(1)),
                                Deadline.NONE,
                                MemoryClaim.uncounted()))
                .isCompletedExceptionally();
        assertThat(write.error()).hasMessageContaining("[routing] must be no longer");
    }
}
