package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Runs the {@code http} blocks of a page of the manual. A line such as {@code # /hits/total/value: 2} says what an answer holds. */
final class ManualExamples {
    private ManualExamples() {}

    /** Returns how many such lines it checked. */
    static int run(String page, TestCluster cluster) throws IOException {
        Matcher blocks = Pattern.compile("(?s)```http\n(.*?)```").matcher(Files.readString(Path.of(page)));
        int checked = 0;
        while (blocks.find()) {
            for (String example : blocks.group(1).split("\n\n", -1)) {
                List<String> lines = example.lines().toList();
                String[] request = lines.getFirst().split(" ", -1);
                String body = lines.stream()
                        .skip(1)
                        .filter(line -> !line.startsWith("#"))
                        .collect(Collectors.joining());
                Response response = cluster.call(request[0], request[1], body);
                JsonNode answer = example.contains("# /error") ? response.json() : response.ok();
                for (String line : lines) {
                    if (!line.startsWith("# ")) continue;
                    String[] expected = line.substring(2).split(": ", 2);
                    assertThat(answer.at(expected[0])).as(example).hasToString(expected[1]);
                    checked++;
                }
            }
        }
        return checked;
    }
}
