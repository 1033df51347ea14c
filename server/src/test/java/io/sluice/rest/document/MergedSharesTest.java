package io.sluice.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.IndexMetadata;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.FakeCatalog;
import io.sluice.write.FirstSeqNo;
import io.sluice.write.Lineage;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import io.sluice.write.WriteCondition;
import io.sluice.write.route.WriteRouter.Item;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bulk whose items all have one id. Those in capitals were applied in one shard of the source, and the others met the switch in another. */
final class MergedSharesTest {
    private static final IndexMetadata SOURCE = new FakeCatalog(2, "{}").index();
    private static final IndexMetadata UNRELATED =
            new FakeCatalog(1, "{}").index().copy("new", "u2", 0);

    private static WriteRequest item(String verb) {
        boolean applied = Character.isUpperCase(verb.charAt(0));
        boolean deletes = verb.equalsIgnoreCase("delete");
        Operation operation = deletes ? Operations.delete("x", WriteCondition.NONE) : Operations.index("x", "{}");
        WriteRequest write =
                new WriteRequest(deletes ? WriteRequest.Verb.DELETE : WriteRequest.Verb.INDEX, MemoryClaim.uncounted());
        write.item = new Item(SOURCE, SOURCE.shard(applied ? 0 : 1), operation);
        if (applied)
            write.outcome = new Outcome.Written(
                    deletes ? Outcome.Result.DELETED : Outcome.Result.CREATED, new Revision(1, 0, 1), null);
        return write;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            rebuilt   | delete INDEX        | OWN_SHARD
            rebuilt   | INDEX delete        | OWN_SHARD
            rebuilt   | index delete INDEX  | 409 OWN_SHARD
            rebuilt   | INDEX index         | NONE
            rebuilt   | index INDEX DELETE  | NONE
            level-one | delete INDEX        | 409
            unrelated | index delete INDEX  | NONE NONE
            stranger  | index delete INDEX  | NONE NONE
            """)
    void noItemUndoesWhatAnotherShardsShareHasWrittenOutOfTurn(String kind, String bulk, String expected) {
        IndexMetadata target = switch (kind) {
            case "rebuilt" -> Lineage.descend(SOURCE, FirstSeqNo.beyond(SOURCE, UNRELATED));
            case "level-one" -> FirstSeqNo.beyond(SOURCE, UNRELATED);
            case "stranger" -> Lineage.descend(SOURCE.copy("other", "u3", 0), FirstSeqNo.beyond(SOURCE, UNRELATED));
            default -> UNRELATED;
        };
        List<WriteRequest> writes =
                Stream.of(bulk.split(" ", -1)).map(MergedSharesTest::item).toList();
        List<WriteRequest> resent =
                writes.stream().filter(write -> write.outcome == null).toList();
        MergedShares shares = new MergedShares(writes);
        resent.forEach(write -> shares.check(write, target));
        assertThat(resent)
                .map(write -> write.outcome instanceof Outcome.Failed failed
                        ? "" + failed.cause().status()
                        : write.operation("x", null, null).condition().kind().name())
                .containsExactly(expected.split(" ", -1));
    }
}
