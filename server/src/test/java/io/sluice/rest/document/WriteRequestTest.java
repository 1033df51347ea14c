package io.sluice.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.Catalog;
import io.sluice.json.RawJson;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteRequestTest {
    /** So it is after a retry that finds the document changed again, since a receipt holds no source. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUpdateThatCannotShowTheSourceItWasAskedForSaysThatItWasSaved(boolean asked) {
        WriteRequest update = new WriteRequest(WriteRequest.Verb.UPDATE, MemoryClaim.uncounted());
        update.set("_index", "items");
        update.set("_id", "a");
        update.finish(RawJson.of(("{\"doc\": {}, \"_source\": " + asked + "}").getBytes(StandardCharsets.UTF_8)));
        update.outcome = new Outcome.Written(Outcome.Result.UPDATED, new Revision(2, 1, 1), null);

        if (asked)
            assertThat(update.error())
                    .hasMessageContaining("was saved")
                    .extracting("status")
                    .isEqualTo(503);
        else assertThat(update.error()).isNull();
    }

    @Test
    void aFirstWriteWhoseRoutingKeyCannotBeIndexedCreatesNoIndex() {
        WriteRequest write = new WriteRequest(WriteRequest.Verb.INDEX, MemoryClaim.uncounted());
        write.set("_index", "items");
        write.set("routing", "é".repeat(Checks.MAX_ROUTING_BYTES / 2 + 1));
        write.finish(RawJson.of("{}"));
        assertThat(new FirstWrites("items", List.of(write))
                        .create(_ -> new CompletableFuture<>(), Catalog.empty(new Random(1)), MemoryClaim.uncounted()))
                .isCompletedExceptionally();
        assertThat(write.error()).hasMessageContaining("[routing] must be no longer");
    }
}
