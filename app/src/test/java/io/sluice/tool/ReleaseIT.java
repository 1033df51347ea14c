package io.sluice.tool;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.PortBlock;
import io.sluice.launch.Script;
import io.sluice.security.Security;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The archive, unpacked elsewhere and used as its README and docs/operate/migrating.md use it. It needs the packaged jar. */
class ReleaseIT {
    @TempDir
    Path folder;

    private Archive archive;
    private String password = "";

    @BeforeEach
    void unpack() throws Exception {
        archive = Archive.unpackInto(folder);
    }

    @Test
    void theCommandsOfItsReadmeWork() throws Exception {
        String readme = Files.readString(archive.file("README.md"));
        String commands = String.join("", archive.commandsOf("README.md"));
        try (PortBlock ports = PortBlock.reserve()) {
            try {
                assertThat(run("set -e; cd 'my sluice'\n" + commands.replace("9200", String.valueOf(ports.first())))
                                .succeeded()
                                .output())
                        .contains("2 loaded, 0 rejected", "oak desk", "\"state\":\"SUCCESS\"", "{\"count\":2,")
                        .doesNotContain("brass lamp", "\"error\"");
            } finally {
                run("./sluice down --dir 'my sluice/shop'");
            }
        }
        assertThat(readme).containsPattern("(?s)\n## Limits\n.*\n## Known issues\n.*\\| How to avoid it \\|");
        assertThat(Pattern.compile("]\\((.*?)[#)]").matcher(readme).results().map(link -> link.group(1)))
                .isNotEmpty()
                .allSatisfy(link -> assertThat(archive.file(link)).isNotEmptyFile());
    }

    @Test
    void runsOutsideTheCheckout() throws Exception {
        for (String file :
                List.of("LICENSE", "CHANGELOG.md", "docs/operate/runbook.md", "ops/systemd/sluice-node.service"))
            assertThat(archive.file(file)).isNotEmptyFile();
        run("./sluice secure --dir keys --hosts localhost").succeeded();
        try (PortBlock ports = PortBlock.reserve()) {
            try {
                run("./sluice up --dir c --nodes 3 --heap 512m --store-latency none --security keys --port "
                                + ports.first())
                        .succeeded();
                useAsEachRole(" --url https://localhost:" + ports.first());
            } finally {
                run("./sluice down --dir c");
            }
        }
    }

    private void useAsEachRole(String url) throws Exception {
        Security keys = new Security(folder.resolve("keys"));
        String as = url + " --ca keys/ca.pem --user ";
        assertThat(run("./sluice status" + as + "read").failure()).contains("valid password");
        password = keys.password("write");
        assertThat(run("./sluice status --user write" + url).failure()).contains("--ca", "certification path");
        assertThat(run("seq 3000 | sed 's/.*/{\"n\": &}/' | gzip | ./sluice load items -" + as + "write")
                        .succeeded()
                        .output())
                .contains("3,000 loaded, 0 rejected");
        assertThat(run("./sluice drain node-1" + as + "write").failure()).contains("admin");
        assertThat(run("./sluice drain nobody --cluster c").failure()).contains("no such node");
        assertThat(run("./sluice drain node-1 --cluster c").succeeded().output())
                .contains("node-1 is empty");
        assertThat(run("./sluice status --all" + as + "write").output())
                .containsPattern("node-1 +draining +default +0 +0 ")
                .contains("items[0]");
        assertThat(run("./sluice verify --cluster c").succeeded().output()).contains("No damage");
    }

    private Script run(String command) throws Exception {
        return archive.run(command, password);
    }
}
