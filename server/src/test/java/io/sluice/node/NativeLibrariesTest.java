package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NativeLibrariesTest {
    @Test
    void aFolderThatCannotBeWrittenIsPassedOver(@TempDir Path folder) throws IOException {
        // Under a plain file, which stops root too.
        Path unusable = Files.createFile(folder.resolve("file")).resolve("tmp");
        Path data = folder.resolve("data");

        assertThat(NativeLibraries.folderAmong(List.of(unusable, data))).isEqualTo(data);
        assertThat(data).isEmptyDirectory();
        assertThatThrownBy(() -> NativeLibraries.folderAmong(List.of(unusable))).hasMessageContaining("java.io.tmpdir");
    }
}
