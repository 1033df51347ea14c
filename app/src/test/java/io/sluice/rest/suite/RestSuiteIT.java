package io.sluice.rest.suite;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Runs OpenSearch's YAML REST suite against a real cluster. {@code -Drest.suite=DIR} names the folder that holds its
 * {@code api} and {@code test}, and {@code -Drest.suite.only=REGEX} picks cases. Each case's outcome goes to
 * target/rest-suite.txt.
 */
@EnabledIfSystemProperty(named = "rest.suite", matches = ".+")
class RestSuiteIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster("--node-arg=--allow-wildcard-deletes", "--nodes=2", "--store-rps=0");

    private static final SortedMap<String, Integer> COUNTS = new TreeMap<>();
    private static final List<String> REPORT = new ArrayList<>();

    /** A line of the skip list: the start of a case's {@code file | name}, and the feature that the case needs. */
    private record Skip(String prefix, String feature) {}

    @TestFactory
    Stream<DynamicTest> cases() throws IOException {
        Path suite = Path.of(System.getProperty("rest.suite"));
        Pattern only = Pattern.compile(System.getProperty("rest.suite.only", ""));
        List<Skip> skips = readSkips();
        List<Case> cases = Case.readAll(suite.resolve("test"));
        assertThat(cases).as("cases under " + suite).isNotEmpty();
        return cases.stream()
                .filter(test -> only.matcher(test.toString()).find())
                .map(test -> DynamicTest.dynamicTest(test.toString(), () -> judge(test, suite, skips)));
    }

    private static void judge(Case test, Path suite, List<Skip> skips) {
        test.exclusion().ifPresent(reason -> {
            record("excluded", test, reason);
            Assumptions.abort(reason);
        });
        Optional<Skip> skip = skips.stream()
                .filter(line -> (test + "$").startsWith(line.prefix()))
                .findFirst();
        // A skipped case runs too, so that the list cannot keep one that has come to pass.
        Optional<Throwable> failure = attempt(test, suite);
        if (failure.isPresent() && skip.isPresent()) {
            record("skipped", test, skip.get().feature());
            Assumptions.abort("needs " + skip.get().feature());
        }
        record(
                failure.isPresent() ? "failed" : "passed",
                test,
                failure.map(Throwable::toString).orElse(""));
        if (failure.isPresent())
            throw new AssertionError(test + ": " + failure.get().getMessage(), failure.get());
        assertThat(skip).as("%s passes, so it must leave the skip list", test).isEmpty();
    }

    private static Optional<Throwable> attempt(Case test, Path suite) {
        try {
            new CaseRun(new ApiCaller(
                            suite.resolve("api"),
                            CLUSTER.nodeNames().stream().map(CLUSTER::url).toList()))
                    .run(test);
            return Optional.empty();
        } catch (Exception | AssertionError e) {
            return Optional.of(e);
        } finally {
            if (CLUSTER.call("DELETE", "/_all", "").status() == 403) {
                CLUSTER.call("PUT", "/_settings", "{\"blocks.read_only\": false}")
                        .ok();
                CLUSTER.call("DELETE", "/_all", "").ok();
            }
        }
    }

    private static List<Skip> readSkips() throws IOException {
        List<Skip> skips = new ArrayList<>();
        String feature = "";
        try (InputStream in = RestSuiteIT.class.getResourceAsStream("/rest-suite-skips.txt")) {
            for (String line : new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList()) {
                if (line.isBlank() || line.startsWith("#")) continue;
                if (line.startsWith(" ")) skips.add(new Skip(line.strip(), feature));
                else feature = line;
            }
        }
        return skips;
    }

    private static void record(String outcome, Case test, String detail) {
        COUNTS.merge(outcome, 1, Integer::sum);
        REPORT.add(outcome + "\t" + test + "\t" + detail.replace('\n', ' '));
    }

    @AfterAll
    static void report() throws IOException {
        Files.write(Path.of("target", "rest-suite.txt"), REPORT);
        System.out.println("REST suite: " + COUNTS);
    }
}
