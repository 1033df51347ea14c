package io.sluice.index.codec.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.Version;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DictionaryFilesTest {
    /** Under other names, since this process knows the one that it wrote. */
    @Test
    void anotherProcessReadsTheFileUnlessItIsDamaged(@TempDir Path folder) throws IOException {
        byte[] bytes = {1, 2, 3};
        try (Directory directory = new MMapDirectory(folder)) {
            String name = DictionaryFiles.write(Dictionary.of(bytes), directory);
            byte[] file = Files.readAllBytes(folder.resolve(name));
            Files.write(folder.resolve("whole" + name), file);
            file[1] ^= 1;
            Files.write(folder.resolve("damaged" + name), file);

            assertThat(Objects.requireNonNull(DictionaryFiles.open(naming("whole" + name, directory))).bytes)
                    .isEqualTo(bytes);
            assertThatThrownBy(() -> DictionaryFiles.open(naming("damaged" + name, directory)))
                    .isInstanceOf(CorruptIndexException.class);
        }
    }

    private static SegmentInfo naming(String file, Directory directory) {
        SegmentInfo segment = new SegmentInfo(
                directory,
                Version.LATEST,
                null,
                "_0",
                1,
                true,
                false,
                null,
                Map.of(),
                StringHelper.randomId(),
                Map.of(),
                null);
        DictionaryFiles.name(file, segment);
        return segment;
    }
}
