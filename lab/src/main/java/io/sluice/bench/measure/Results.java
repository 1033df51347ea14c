package io.sluice.bench.measure;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * Everything that a window measured, in a form that adds up across the parts of a run. Histograms are in microseconds.
 *
 * @param settings the same for all parts of a run
 */
public record Results(
        JsonNode settings,
        long seconds,
        NavigableMap<String, Histogram> histograms,
        NavigableMap<String, Long> counts,
        List<String> wrongExamples,
        List<String> errorExamples) {

    static final int DIGITS = 3;
    /** Freshness is also kept in slices, from which any minute can be put together. */
    static final Duration SLICE = Duration.ofSeconds(10);

    private record Stored(
            String part,
            JsonNode settings,
            long seconds,
            Map<String, String> histograms,
            NavigableMap<String, Long> counts,
            List<String> wrongExamples,
            List<String> errorExamples) {}

    /** One generator's file. */
    public record OfPart(String part, Results results) {
        public void write(Path file) throws IOException {
            Map<String, String> encoded = new TreeMap<>();
            results.histograms.forEach((key, histogram) -> encoded.put(key, encode(histogram)));
            Files.write(
                    file,
                    Json.toBytes(new Stored(
                            part,
                            results.settings,
                            results.seconds,
                            encoded,
                            results.counts,
                            results.wrongExamples,
                            results.errorExamples)));
        }

        public static OfPart read(Path file) throws IOException {
            byte[] bytes = Files.readAllBytes(file);
            try {
                Stored stored = Json.MAPPER
                        .readerFor(Stored.class)
                        .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                        .readValue(bytes);
                NavigableMap<String, Histogram> histograms = new TreeMap<>();
                for (var entry : stored.histograms.entrySet()) {
                    histograms.put(entry.getKey(), decode(entry.getValue()));
                }
                return new OfPart(
                        stored.part,
                        new Results(
                                stored.settings,
                                stored.seconds,
                                histograms,
                                stored.counts,
                                stored.wrongExamples,
                                stored.errorExamples));
            } catch (IOException | DataFormatException | IllegalArgumentException e) {
                throw new IOException(file + " is not a file that 'bench --record' wrote");
            }
        }
    }

    static String sliceKey(int slice) {
        return "freshness@" + slice;
    }

    public long count(Count count) {
        return counts.getOrDefault(count.key(), 0L);
    }

    public Histogram histogram(Timing timing) {
        return sum(List.of(timing.key()));
    }

    public Duration p99(Timing timing) {
        return p99(histogram(timing));
    }

    /** The highest p99 of any minute that starts at a slice. A shorter run counts as one minute. */
    public Duration worstMinuteFreshness() {
        int slicesPerMinute = (int) Duration.ofMinutes(1).dividedBy(SLICE);
        int slices = (int) Math.ceilDiv(seconds, SLICE.toSeconds());
        return IntStream.rangeClosed(0, Math.max(0, slices - slicesPerMinute))
                .mapToObj(first -> p99(sum(IntStream.range(first, first + slicesPerMinute)
                        .mapToObj(Results::sliceKey)
                        .toList())))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** The share of what was sent that succeeded, and 1 if nothing was sent. */
    public double share(Count succeeded, Count sent) {
        return count(sent) == 0 ? 1 : (double) count(succeeded) / count(sent);
    }

    /** Slowness and refusals are figures. Only these are failures. */
    public boolean passed() {
        return count(Count.WRONG_ANSWERS) + count(Count.UNREADABLE_COPIES) + count(Count.MARKERS_NEVER_SEEN) == 0;
    }

    public Results plus(Results other) {
        if (!settings.equals(other.settings)) {
            throw new IllegalArgumentException(
                    "these are not parts of one run: " + settings + " differs from " + other.settings);
        }
        NavigableMap<String, Histogram> summed = new TreeMap<>();
        for (Results results : List.of(this, other)) {
            results.histograms.forEach((key, histogram) ->
                    summed.computeIfAbsent(key, _ -> new Histogram(DIGITS)).add(histogram));
        }
        NavigableMap<String, Long> added = new TreeMap<>(counts);
        other.counts.forEach((key, count) -> added.merge(key, count, Long::sum));
        return new Results(
                settings,
                seconds,
                summed,
                added,
                Stream.concat(wrongExamples.stream(), other.wrongExamples.stream())
                        .toList(),
                Stream.concat(errorExamples.stream(), other.errorExamples.stream())
                        .toList());
    }

    private Histogram sum(List<String> keys) {
        Histogram sum = new Histogram(DIGITS);
        keys.stream().map(histograms::get).filter(Objects::nonNull).forEach(sum::add);
        return sum;
    }

    private static Duration p99(Histogram histogram) {
        return Duration.ofNanos(1_000 * histogram.getValueAtPercentile(99));
    }

    /** A recorder that grew while it was written to can state a range too small for its own counts. */
    static Histogram decode(String encoded) throws DataFormatException {
        return Histogram.decodeFromCompressedByteBuffer(
                ByteBuffer.wrap(Base64.getDecoder().decode(encoded)), TimeUnit.HOURS.toMicros(1));
    }

    static String encode(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoCompressedByteBuffer(buffer);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }
}
