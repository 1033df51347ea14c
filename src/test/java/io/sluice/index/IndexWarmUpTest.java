package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexWarmUpTest {
    @Test
    void leavesNothingBehind(@TempDir Path root) throws IOException {
        try (IndexResources resources = new IndexResources()) {
            IndexWarmUp.run(root.resolve("warm-up"), resources);
            assertThat(root).isEmptyDirectory();
        }
    }
}
