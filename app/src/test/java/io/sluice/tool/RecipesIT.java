package io.sluice.tool;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.PortBlock;
import io.sluice.launch.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs every command of the recipes that share the storefront's cluster, from the release archive alone. */
final class RecipesIT {
    @Test
    void aShopOpensFindsASlowSearchAndHoldsASale(@TempDir Path folder) throws IOException {
        Archive archive = Archive.unpackInto(folder);
        try (PortBlock ports = PortBlock.reserve()) {
            try {
                openTheStorefront(new Recipe(archive, ports, "storefront"));
                findASlowSearch(new Recipe(archive, ports, "slow-search"));
                holdASale(new Recipe(archive, ports, "sale-day"));
            } finally {
                extraNode(folder).ifPresent(ProcessHandle::destroyForcibly);
                archive.run("./sluice down --dir c");
            }
        }
    }

    private static void openTheStorefront(Recipe recipe) throws IOException {
        assertThat(recipe.step().output()).contains("3 loaded, 0 rejected");
        String search = recipe.blocks().next();
        eventually(() -> {
            JsonNode found = recipe.run(search).lastLine();
            assertThat(found.findValuesAsText("_id")).containsExactlyInAnyOrder("a1", "b1");
            assertThat(found.at("/aggregations/brands").findValuesAsText("key")).containsExactly("Fell", "Tarn");
        });
        Script sale = recipe.step();
        assertThat(sale.output()).contains("\"result\":\"updated\"");
        assertThat(sale.lastLine().findValuesAsText("_id")).containsExactly("b1");
        assertThat(recipe.blocks()).isExhausted();
    }

    private static void findASlowSearch(Recipe recipe) throws IOException {
        assertThat(recipe.step().output()).contains("\"costliest\"", "\"query_total\"");
        assertThat(recipe.step().lastLine().path("acknowledged").asBoolean()).isTrue();
        JsonNode profiled = recipe.step().lastLine();
        assertThat(profiled.at("/profile/shards/0").fieldNames())
                .toIterable()
                .contains("queue_time_in_nanos", "cpu_time_in_nanos", "techniques");
        assertThat(recipe.step().lastLine().at("/hits/hits").findValuesAsText("_id"))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(profiled.at("/hits/hits").findValuesAsText("_id"));
        assertThat(recipe.step().lastLine().path("acknowledged").asBoolean()).isTrue();
        assertThat(recipe.step().lastLine().has("nodes")).isTrue();
        assertThat(recipe.blocks()).isExhausted();
    }

    private static void holdASale(Recipe recipe) throws IOException {
        assertThat(recipe.step().output()).contains("30m");
        recipe.step();
        eventually(() -> assertThat(recipe.run("curl 'localhost:9200/items/_count?preference=_only_nodes:extra-1'")
                        .output())
                .contains("{\"count\":3,"));
        String status = recipe.blocks().next();
        eventually(() -> assertThat(recipe.run(status).output()).contains("extra-1"));
        recipe.step();
        eventually(() -> assertThat(
                        recipe.run("curl localhost:9200/_cat/shards/items").output())
                .hasLineCount(8)
                .doesNotContain("extra-1"));
        assertThat(recipe.blocks()).isExhausted();
    }

    private static Optional<ProcessHandle> extraNode(Path folder) throws IOException {
        Path file = folder.resolve("extra-1.pid");
        return Files.exists(file)
                ? ProcessHandle.of(Long.parseLong(Files.readString(file).strip()))
                : Optional.empty();
    }

    private record Recipe(Archive archive, PortBlock ports, Iterator<String> blocks) {
        private static final Pattern PORT = Pattern.compile("\\b92(\\d\\d)\\b");
        private static final String SHELL =
                "set -e; PATH=\"$PWD/my sluice/bin:$PATH\"; curl() { command curl -sS \"$@\"; echo; }\n";

        Recipe(Archive archive, PortBlock ports, String name) throws IOException {
            this(
                    archive,
                    ports,
                    archive.commandsOf("docs/recipes/" + name + ".md").iterator());
        }

        Script step() throws IOException {
            return run(blocks.next());
        }

        Script run(String commands) throws IOException {
            String moved = PORT.matcher(commands)
                    .replaceAll(port -> String.valueOf(ports.first() + Integer.parseInt(port.group(1))));
            String output = archive.run(SHELL + moved).succeeded().output();
            assertThat(output).doesNotContain("\"error\"");
            return new Script(0, output.strip());
        }
    }
}
