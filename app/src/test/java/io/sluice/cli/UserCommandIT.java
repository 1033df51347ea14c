package io.sluice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.Script;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UserCommandIT {
    @Test
    void commandsThatOverlapKeepEveryChange(@TempDir Path folder) {
        Script.run("secure", "--dir", folder.toString(), "--hosts", "localhost").succeeded();
        List<String> names = List.of("feed", "auditor", "shop", "support");
        List<CompletableFuture<Script>> runs = names.stream()
                .map(name -> CompletableFuture.supplyAsync(
                        () -> Script.run("user", "--security", folder.toString(), "--role", "read", name),
                        Thread::startVirtualThread))
                .toList();
        runs.forEach(run -> run.join().succeeded());
        for (String name : names) {
            assertThat(folder.resolve("users")).content().contains(name + ":");
            assertThat(folder.resolve("passwords")).content().contains(name + ":");
        }
    }
}
