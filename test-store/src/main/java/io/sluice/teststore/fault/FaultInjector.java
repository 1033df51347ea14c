package io.sluice.teststore.fault;

import io.sluice.teststore.fault.Fate.Mishap;
import io.sluice.teststore.protocol.S3Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides the fate of each request. The same seed, rules and sequence of requests give the same fates. Thread-safe. */
public final class FaultInjector {
    private static final long DEFAULT_LATE_WRITE_MS = 2000;

    /** A rule with its own cap, for when it has one. */
    private record Active(FaultRule rule, TokenBucket bucket) {}

    private final LatencyModel latency;
    private final double standardCap;
    private final LongSupplier nanoClock;
    private final RandomGenerator random;
    private final TokenBucket standardBucket = new TokenBucket();
    private volatile List<Active> rules = List.of();
    private CompletableFuture<Boolean> rulesReplaced = new CompletableFuture<>();
    private double share = 1;
    private String farClients = "";
    private long farLatencyMs;

    /** A cap of 0 means none. */
    public FaultInjector(LatencyModel latency, double requestsPerSecond, long seed, LongSupplier nanoClock) {
        this.latency = latency;
        this.standardCap = requestsPerSecond;
        this.nanoClock = nanoClock;
        this.random = new SplittableRandom(seed);
    }

    public synchronized void replace(List<FaultRule> replacement) {
        rules = replacement.stream()
                .map(rule -> new Active(rule, new TokenBucket()))
                .toList();
        rulesReplaced.complete(true);
        rulesReplaced = new CompletableFuture<>();
    }

    /** Those clients' requests take so much longer, whatever the rules are. */
    public synchronized void setDistance(String clients, long latencyMs) {
        farClients = clients;
        farLatencyMs = latencyMs;
    }

    /** Sets the fraction of every cap that this process may use. */
    public synchronized void setShare(double fraction) {
        share = fraction;
    }

    public synchronized Fate decide(String client, S3Operation operation, List<String> keys) {
        boolean write = operation.isWrite();
        Supplier<List<Active>> selection = () -> rules.stream()
                .filter(active -> active.rule.selects(client, operation, keys))
                .toList();
        List<Active> selected = selection.get();
        long lateWriteMs = selected.stream()
                .map(active -> active.rule.lateWriteMs())
                .filter(Objects::nonNull)
                .max(Long::compare)
                .orElse(DEFAULT_LATE_WRITE_MS);
        return new Fate(
                mishap(selected, write),
                selected.stream()
                        .map(active -> active.rule.error())
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null),
                selected.stream()
                        .flatMap(active -> Stream.ofNullable(active.rule.quirks()))
                        .flatMap(List::stream)
                        .collect(Collectors.toSet()),
                write && selected.stream().anyMatch(active -> active.rule.hold()),
                latency.draw(write, random)
                        .plusMillis(largest(selected, FaultRule::latencyMs))
                        .plusMillis(FaultRule.names(farClients, client) ? farLatencyMs : 0),
                Duration.ofMillis(random.nextLong(lateWriteMs / 2, lateWriteMs + 1)),
                random.nextDouble(),
                Duration.ofMillis(largest(selected, FaultRule::listDelayMs)),
                // Asked again for each chunk, so that a long transfer follows a change of rules.
                () -> bytesPerSecond(selection.get()),
                rulesReplaced);
    }

    private Mishap mishap(List<Active> selected, boolean write) {
        for (Active active : selected) {
            String outage = active.rule.outage();
            if (outage != null) return outage.equals("refuse") ? Mishap.REFUSED : Mishap.BLACKHOLED;
        }
        if (!admit(selected)) return Mishap.THROTTLED;
        if (strikes(selected, FaultRule::errorRate)) return Mishap.ERROR;
        if (!write) return strikes(selected, FaultRule::cutBodyRate) ? Mishap.CUT_BODY : Mishap.NONE;
        if (strikes(selected, FaultRule::flipBitRate)) return Mishap.FLIPPED_BIT;
        if (strikes(selected, FaultRule::lateWriteRate)) return Mishap.LATE_WRITE;
        return strikes(selected, FaultRule::lostReplyRate) ? Mishap.LOST_REPLY : Mishap.NONE;
    }

    /** A request takes a token from every cap over it, or from none. */
    private boolean admit(List<Active> selected) {
        long now = nanoClock.getAsLong();
        List<TokenBucket> buckets = new ArrayList<>();
        double overallCap = standardCap;
        for (Active active : selected) {
            Double cap = active.rule.rps();
            if (cap == null) continue;
            if (active.rule.selectsEverything()) {
                overallCap = cap;
            } else if (cap > 0) {
                if (!active.bucket.hasToken(cap * share, now)) return false;
                buckets.add(active.bucket);
            }
        }
        if (overallCap > 0) {
            if (!standardBucket.hasToken(overallCap * share, now)) return false;
            buckets.add(standardBucket);
        }
        buckets.forEach(TokenBucket::take);
        return true;
    }

    private boolean strikes(List<Active> selected, ToDoubleFunction<FaultRule> rate) {
        return selected.stream().anyMatch(active -> random.nextDouble() < rate.applyAsDouble(active.rule));
    }

    private long bytesPerSecond(List<Active> selected) {
        return selected.stream()
                .map(active -> active.rule.bytesPerSecond())
                .filter(Objects::nonNull)
                .min(Long::compare)
                .orElse(latency.bytesPerSecond());
    }

    private static long largest(List<Active> selected, ToLongFunction<FaultRule> value) {
        return selected.stream().map(Active::rule).mapToLong(value).max().orElse(0);
    }
}
