package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Registration;
import io.sluice.format.Roll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class IncarnationsTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void onlyARunOnTheSameFolderShowsThatAnEarlierOneHasEnded(@TempDir Path folder) throws IOException {
        Path lock = Files.createFile(folder.resolve("lock"));
        long first = Incarnations.next(lock);
        assertThat(hasEnded(first, Incarnations.next(lock))).isTrue();
        assertThat(hasEnded(first, Incarnations.next(Files.copy(lock, folder.resolve("copy")))))
                .isFalse();
    }

    @Test
    void aFolderKnowsItsEarlierRunsAndACopyNoneAfterItWasMade(@TempDir Path folder) throws IOException {
        Path runs = folder.resolve("runs");
        assertThat(Incarnations.record(runs, 1)).isEmpty();
        Path copy = Files.copy(runs, folder.resolve("copy"));
        assertThat(Incarnations.record(runs, 2)).containsExactly(1L);
        assertThat(Incarnations.record(runs, 3)).containsExactly(2L, 1L);
        assertThat(Incarnations.record(copy, 4)).containsExactly(1L);
        assertThat(Incarnations.record(Files.writeString(runs, "damaged"), 5)).isEmpty();
    }

    private static boolean hasEnded(long earlier, long running) {
        return earlier != running
                && new Registration("node", "", "", "", running)
                        .isOrSucceeds(new Roll.Entry("node", "", true, earlier, false, Roll.FIRST_LEVEL));
    }
}
