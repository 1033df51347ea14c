package io.sluice.rest.suite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** One named test of OpenSearch's YAML suite, with its file's setup steps in front. */
record Case(String file, String name, List<JsonNode> steps) {
    private static final YAMLMapper YAML = new YAMLMapper();
    private static final Runtime.Version API_VERSION = version("3.8.0");

    /** Sluice sends no deprecation warnings, so a case that expects one is run for its other assertions. */
    private static final Set<String> RUNNER_FEATURES = Set.of(
            "allowed_warnings",
            "arbitrary_key",
            "contains",
            "default_shards",
            "embedded_stash_key",
            "headers",
            "node_selector",
            "stash_in_key",
            "stash_in_path",
            "warnings");

    static List<Case> readAll(Path tests) throws IOException {
        List<Case> cases = new ArrayList<>();
        try (Stream<Path> files = Files.walk(tests)) {
            for (Path file : files.filter(path -> path.toString().endsWith(".yml"))
                    .sorted()
                    .toList()) {
                cases.addAll(read(tests.relativize(file).toString(), file));
            }
        }
        return cases;
    }

    private static List<Case> read(String label, Path file) throws IOException {
        Map<String, JsonNode> sections = new LinkedHashMap<>();
        for (JsonNode document : YAML.readerFor(JsonNode.class)
                .<JsonNode>readValues(Files.readString(file))
                .readAll()) {
            document.forEachEntry(sections::put);
        }
        List<JsonNode> setup =
                sections.getOrDefault("setup", Json.object()).valueStream().toList();
        // Every index is deleted after each case, which is all that a teardown could do here.
        sections.keySet().removeAll(List.of("setup", "teardown"));
        return sections.entrySet().stream()
                .map(section -> new Case(
                        label,
                        section.getKey(),
                        Stream.concat(setup.stream(), section.getValue().valueStream())
                                .toList()))
                .toList();
    }

    /** Why the suite itself leaves this case out, for our version or for a runner like this one. */
    Optional<String> exclusion() {
        for (JsonNode step : steps) {
            JsonNode skip = step.path("skip");
            if (covers(skip.path("version").asText("")))
                return Optional.of("for other versions: " + skip.path("version").asText());
            JsonNode features = skip.path("features");
            for (JsonNode feature : features.isTextual() ? List.of(features) : features) {
                if (!RUNNER_FEATURES.contains(feature.asText()))
                    return Optional.of("needs the optional feature [" + feature.asText() + "]");
            }
        }
        return Optional.empty();
    }

    private static boolean covers(String ranges) {
        if (ranges.isBlank() || ranges.strip().equals("all")) return !ranges.isBlank();
        return Stream.of(ranges.split(",", -1))
                .map(range -> range.split("-", -1))
                .anyMatch(ends -> (ends[0].isBlank() || version(ends[0]).compareTo(API_VERSION) <= 0)
                        && (ends[1].isBlank() || version(ends[1]).compareTo(API_VERSION) >= 0));
    }

    /** The JDK's versions order as these do, but may neither start nor end with a zero. */
    private static Runtime.Version version(String text) {
        return Runtime.Version.parse("1." + text.strip() + ".1");
    }

    @Override
    public String toString() {
        return file + " | " + name;
    }
}
