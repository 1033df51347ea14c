package io.sluice.write.primary;

import static io.sluice.write.Operations.delete;
import static io.sluice.write.Operations.index;
import static io.sluice.write.Operations.json;
import static io.sluice.write.Operations.script;
import static io.sluice.write.Operations.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.write.Operation;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.ShardReply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No record is larger than what its batch had reserved of the log. */
class LogRoomTest {
    private static final String BLOB = "x".repeat(400_000);

    private static final String LONG_ID = "€".repeat(169);

    private ShardRig rig;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        rig = new ShardRig(folder, """
                {'properties':{'blob':{'type':'text','index':false},'tag':{'type':'keyword'},
                 'offers':{'type':'nested','properties':{'price':{'type':'long'}}}}}""", 1 << 30);
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    /** Sends again what a batch leaves out, as a router does, and returns the outcomes. */
    private List<String> writeAll(List<Operation> operations) {
        List<String> outcomes = new ArrayList<>();
        while (outcomes.size() < operations.size()) {
            int records = rig.link.records.size();
            var reply = rig.send(
                    rig.batch(operations
                            .subList(outcomes.size(), operations.size())
                            .toArray(Operation[]::new)),
                    false);
            assertThat(reply.join()).isInstanceOf(ShardReply.Done.class);
            outcomes.addAll(ShardRig.outcomes(reply));
            if (rig.link.records.size() > records)
                assertThat((long) rig.link.records.getLast().length).isLessThanOrEqualTo(rig.link.admittedAtLastAppend);
        }
        assertThat(rig.link.admittedBytes).hasValue(0);
        return outcomes;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void updatesOfLargeDocumentsAheadOfANewField(int ids) {
        for (int id = 0; id < ids; id++) rig.write(index("" + id, "{'blob':'" + BLOB + "'}"));
        List<Operation> bulk = new ArrayList<>();
        for (int n = 0; n < 30; n++) bulk.add(update("" + n % ids, "{'tag':'t" + n + "'}"));
        bulk.add(index("new", "{'fresh':1}"));
        rig.link.roomBytes = 4 << 20;

        assertThat(writeAll(bulk)).noneMatch(outcome -> outcome.startsWith("failed"));
    }

    @Test
    void aShortScriptThatChangesManyNumbersInPlace() throws IOException {
        rig.write(index("a", "{'offers':[" + String.join(",", Collections.nCopies(900, "{'price':1}")) + "]}"));
        rig.publish();

        assertThat(writeAll(List.of(script("a", "for (def offer : ctx._source.offers) offer.price++", "{}"))))
                .singleElement()
                .asString()
                .startsWith("UPDATED");
        assertThat(RecordSummaries.of(rig.link.records.getLast()).writes().amended())
                .isEqualTo(1);
    }

    @Test
    void anUpdateLogsTheRoutingKeyOfItsDocument() {
        writeAll(List.of(new Operation("a", "€".repeat(10_000), WriteCondition.NONE, new Operation.Index(json("{}")))));
        writeAll(List.of(update("a", "{'tag':'b'}")));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anyMixOfWrites(long seed) {
        Random random = new Random(seed);
        for (int id = 0; id < 3; id++) rig.write(index(LONG_ID + id, "{'blob':'" + BLOB + "'}"));
        for (int bulk = 0; bulk < 3; bulk++) {
            rig.link.roomBytes = (6L << 20) + random.nextInt(1 << 20);
            rig.lastOriginal = rig.primary.maxSeqNo();
            writeAll(Stream.concat(
                            Stream.generate(() -> randomWrite(random)).limit(40 + random.nextInt(20)),
                            Stream.of(index("last", "{'new" + bulk + "':1}")))
                    .toList());
        }
    }

    private static Operation randomWrite(Random random) {
        String id = LONG_ID + random.nextInt(3);
        String field = random.nextInt(6) == 0 ? "f" + random.nextInt(1_000) : "tag";
        return switch (random.nextInt(24)) {
            case 0 -> delete(id, WriteCondition.NONE);
            case 1 -> index(id, "{'blob':'" + BLOB.substring(random.nextInt(300_000, BLOB.length())) + "'}");
            case 2 -> script(id, "ctx._source.blob += 'y'", "{}");
            case 3 -> script(id, "ctx._source.tag = 'v" + random.nextInt() + "'", "{}");
            default -> update(id, "{'" + field + "':'v" + random.nextInt() + "'}");
        };
    }
}
