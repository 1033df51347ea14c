package io.sluice.index.folder;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.Crc32c;
import io.sluice.index.codec.checked.ResidentMemory;
import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileAuditTest {
    /** The kernel frees a deleted file's room only once nobody has it open. */
    @Test
    void aCheckLetsGoOfAFileThatIsDeleted(@TempDir Path path) throws IOException, InterruptedException {
        byte[] bytes = new byte[64 << 20];
        Files.write(path.resolve("_0.cfs"), bytes);
        ShardFolder folder = new ShardFolder(path, Runnable::run, ResidentMemory.NONE, DiskSpace::of);
        WholeFile file = folder.markWhole(new IndexFile("_0.cfs", bytes.length, Crc32c.of(bytes)));
        long checkedAt = file.checkedAtNanos;
        List<IOException> damage = new ArrayList<>();
        Thread patrol = Thread.ofPlatform().start(() -> new FileAudit(folder, damage::add).patrol(Duration.ZERO));
        while (patrol.getState() != Thread.State.TIMED_WAITING && patrol.isAlive()) LockSupport.parkNanos(100_000);
        folder.discard("_0.cfs");
        patrol.join();
        assertThat(file.checkedAtNanos).as("it was not read to its end").isEqualTo(checkedAt);
        assertThat(damage).isEmpty();
    }
}
