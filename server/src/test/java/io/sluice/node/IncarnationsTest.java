package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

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
        assertThat(Incarnations.hasEnded(first, Incarnations.next(lock))).isTrue();
        assertThat(Incarnations.hasEnded(first, Incarnations.next(Files.copy(lock, folder.resolve("copy")))))
                .isFalse();
    }
}
