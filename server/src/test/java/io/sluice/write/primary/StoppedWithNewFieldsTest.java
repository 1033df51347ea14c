package io.sluice.write.primary;

import static io.sluice.write.Operations.index;
import static io.sluice.write.Operations.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.write.message.ShardReply;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A router keeps an item's 4xx through a move only if the old primary clears that item of having left fields. */
final class StoppedWithNewFieldsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPrimaryNamesOnlyTheWritesWhoseFieldsItStored(boolean stopsWhileStoringThem, @TempDir Path folder)
            throws IOException {
        try (var rig = new ShardRig(folder, "{}", 1 << 30)) {
            rig.link.hold();
            rig.catalog.rival = catalog -> {
                if (stopsWhileStoringThem) rig.primary.stop();
                return catalog;
            };
            var reply = rig.send(rig.batch(update("missing", "{'colour':'red'}"), index("lamp", "{'size':1}")), false);
            rig.link.seal();
            rig.primary.stop();
            rig.pass(0);
            assertThat(reply).isDone();
            assertThat(reply.join())
                    .isInstanceOfSatisfying(
                            ShardReply.Unknown.class,
                            unknown -> assertThat(unknown.withNewFields()).containsExactly(1));
        }
    }
}
