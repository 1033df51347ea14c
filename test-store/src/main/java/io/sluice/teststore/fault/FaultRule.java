package io.sluice.teststore.fault;

import com.fasterxml.jackson.core.JacksonException;
import io.sluice.json.Json;
import io.sluice.teststore.protocol.S3Error;
import io.sluice.teststore.protocol.S3Operation;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The body of {@code PUT /_admin/faults}: selectors, effects, and any further rules. docs/testing/test-store.md has each key. */
public record FaultRule(
        @Nullable List<String> clients,
        @Nullable List<String> methods,
        @Nullable List<S3Operation> operations,
        @Nullable Pattern keyPattern,
        double errorRate,
        @Nullable Integer errorStatus,
        @Nullable String errorCode,
        double flipBitRate,
        @Nullable List<Quirk> quirks,
        double lostReplyRate,
        double lateWriteRate,
        @Nullable Long lateWriteMs,
        double cutBodyRate,
        long listDelayMs,
        long latencyMs,
        @Nullable Long bytesPerSecond,
        @Nullable Double rps,
        @Nullable String outage,
        boolean hold,
        @Nullable List<FaultRule> rules) {
    public static final long MAX_LIST_DELAY_MS = 300_000;

    private static final long MAX_DELAY_MS = 3_600_000;
    private static final List<String> METHODS = List.of("GET", "HEAD", "LIST", "PUT", "POST", "DELETE");

    public FaultRule {
        requireWithin("errorRate", errorRate, 0, 1);
        requireWithin("errorStatus", errorStatus, 400, 599);
        requireWithin("flipBitRate", flipBitRate, 0, 1);
        if (quirks != null && quirks.stream().anyMatch(Objects::isNull))
            throw new IllegalArgumentException("a quirk must be a name");
        requireWithin("lostReplyRate", lostReplyRate, 0, 1);
        requireWithin("lateWriteRate", lateWriteRate, 0, 1);
        requireWithin("cutBodyRate", cutBodyRate, 0, 1);
        requireWithin("listDelayMs", listDelayMs, 0, MAX_LIST_DELAY_MS);
        requireWithin("latencyMs", latencyMs, 0, MAX_DELAY_MS);
        requireWithin("lateWriteMs", lateWriteMs, 0, MAX_DELAY_MS);
        requireWithin("bytesPerSecond", bytesPerSecond, 1, Long.MAX_VALUE);
        requireWithin("rps", rps, 0, Integer.MAX_VALUE);
        if (methods != null && !METHODS.containsAll(methods))
            throw new IllegalArgumentException("methods must be among " + METHODS);
        if (outage != null && !List.of("refuse", "blackhole").contains(outage))
            throw new IllegalArgumentException("outage must be refuse or blackhole");
        if (rules != null && rules.stream().anyMatch(Objects::isNull))
            throw new IllegalArgumentException("a rule must be an object");
    }

    /** Returns the rule and all the rules inside it. Throws IllegalArgumentException that names what is wrong. */
    public static List<FaultRule> parse(byte[] json) throws IOException {
        try {
            FaultRule rule = Json.MAPPER.readValue(json, FaultRule.class);
            if (rule == null) throw new IllegalArgumentException("the faults must be an object");
            return rule.withInner().toList();
        } catch (JacksonException e) {
            throw e.getCause() instanceof IllegalArgumentException invalid
                    ? invalid
                    : new IllegalArgumentException(e.getOriginalMessage(), e);
        }
    }

    boolean selects(String client, S3Operation operation, List<String> keys) {
        return (clients == null || clients.stream().anyMatch(name -> names(name, client)))
                && (methods == null || methods.contains(operation.method()))
                && (operations == null || operations.contains(operation))
                && (keyPattern == null || keys.stream().anyMatch(keyPattern.asPredicate()));
    }

    /** A name may end in a star, which stands for any rest. */
    static boolean names(String name, String client) {
        return name.endsWith("*") ? client.startsWith(name.substring(0, name.length() - 1)) : name.equals(client);
    }

    boolean selectsEverything() {
        return clients == null && methods == null && operations == null && keyPattern == null;
    }

    /** The reply for {@link #errorRate}, unless it is the usual one. */
    @Nullable
    S3Error error() {
        if (errorStatus == null) return null;
        return new S3Error(errorStatus, Objects.requireNonNullElse(errorCode, "AccessDenied"), "An injected fault.");
    }

    private Stream<FaultRule> withInner() {
        return Stream.concat(
                Stream.of(this), Stream.ofNullable(rules).flatMap(List::stream).flatMap(FaultRule::withInner));
    }

    private static void requireWithin(String name, @Nullable Number value, long min, long max) {
        if (value != null && !(value.doubleValue() >= min && value.doubleValue() <= (double) max)) {
            throw new IllegalArgumentException(name + " must be from " + min + " to " + max + ", but is " + value);
        }
    }
}
