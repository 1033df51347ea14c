package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Frameworks that shops are built with, each in a program of its own and with its own tests. */
class ApplicationsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2");

    @Test
    void springDataWorksOnBothJavaClients() throws Exception {
        assertThat(run("app/src/test/spring", "mvn", "--batch-mode", "--no-transfer-progress", "test"))
                .contains("HighLevelClientTest", "JavaClientTest");
    }

    @Test
    void springAiStoresAndSearchesVectors() throws Exception {
        assertThat(run("app/src/test/spring-ai", "mvn", "--batch-mode", "--no-transfer-progress", "test"))
                .contains("VectorStoreTest");
    }

    @Test
    void searchkitServesAStorefront() throws Exception {
        assertThat(run("app/src/test/js", "node", "--test", "searchkit.test.js"))
                .contains("every facet");
    }

    @Test
    void langChainStoresAndSearchesVectors() throws Exception {
        assertThat(run("app/src/test/js", "node", "--test", "langchain.test.js"))
                .contains("the nearest texts");
    }

    private static String run(String folder, String... command) throws Exception {
        return run(CLUSTER, folder, command);
    }

    /** The output of a program that must succeed. */
    static String run(TestCluster cluster, String folder, String... command) throws Exception {
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(Path.of(folder).toFile()).redirectErrorStream(true);
        builder.environment().putAll(Map.of("SLUICE_URL", cluster.url(), "JAVA_HOME", System.getProperty("java.home")));
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
