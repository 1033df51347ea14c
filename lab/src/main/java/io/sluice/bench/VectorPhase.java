package io.sluice.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.measure.ServerSampler;
import io.sluice.bench.vector.BruteForce;
import io.sluice.bench.vector.BruteForce.Sample;
import io.sluice.bench.vector.EmbeddingSource;
import io.sluice.bench.vector.EmbeddingSource.Embedded;
import io.sluice.bench.vector.VectorCatalog;
import io.sluice.bench.vector.VectorFilter;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.json.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;

/** One stretch of vector searches, each with a new vector, from clients that each wait for their last answer. */
final class VectorPhase {
    /** What all the phases of a run share. */
    record Stage(
            ShopIndex index,
            EmbeddingSource source,
            VectorUpdates updates,
            ServerSampler sampler,
            SplittableRandom random,
            int clients,
            int checks) {}

    final ObjectNode figures = Json.object();

    /** Drawn evenly from all the answers. */
    final List<Sample> samples = new ArrayList<>();

    private final Stage stage;
    private final List<VectorFilter> filters;
    private final int effort;
    private final Histogram micros = new Histogram(3);
    private int refused;
    private int errors;

    /** The effort is {@code ef_search}, or 0 to leave that to the server. */
    VectorPhase(Stage stage, List<VectorFilter> filters, int effort) {
        this.stage = stage;
        this.filters = filters;
        this.effort = effort;
    }

    VectorPhase runUntil(BooleanSupplier over) throws InterruptedException, ExecutionException {
        List<Callable<Object>> clients = stage.random
                .splits(stage.clients)
                .map(random -> Executors.callable(() -> {
                    while (!over.getAsBoolean()) search(random);
                }))
                .toList();
        var _ = stage.sampler.growth();
        try (ExecutorService threads = Executors.newFixedThreadPool(stage.clients)) {
            for (var finished : threads.invokeAll(clients)) finished.get();
        }
        double cpuMillis = (double) ServerSampler.cpuMillis(stage.sampler.growth(), "node");
        figures.put("cpu_ms_per_search", ShopReport.round(cpuMillis / Math.max(1, micros.getTotalCount())))
                .put("refused", refused)
                .put("errors", errors)
                .set("ms", ShopPhase.percentiles(micros));
        return this;
    }

    private void search(RandomGenerator random) {
        Embedded query = stage.source.query(random);
        VectorFilter.Drawn filter = filters.get(random.nextInt(filters.size())).draw(query.department(), random);
        Request request = Request.of("POST", "/" + stage.index.name() + "/_search", body(query, filter));
        int leastUpdates = stage.updates.surelyVisible();
        long start = System.nanoTime();
        Reply reply = stage.index.client().call(request);
        long tookMicros = (System.nanoTime() - start) / 1_000;
        try {
            List<BruteForce.Scored> hits = hits(ShopPhase.read(reply));
            answered(
                    new Sample(query, filter, leastUpdates, stage.updates.possiblyVisible(), hits), tookMicros, random);
        } catch (IOException e) {
            failed(reply, e);
        }
    }

    private String body(Embedded query, VectorFilter.Drawn filter) {
        return "{\"_source\":false,\"query\":{\"knn\":{\"" + VectorCatalog.FIELD + "\":{\"k\":" + BruteForce.HITS
                + (effort == 0 ? "" : ",\"method_parameters\":{\"ef_search\":" + effort + "}")
                + (filter.query().isEmpty() ? "" : ",\"filter\":" + filter.query())
                + ",\"vector\":" + Arrays.toString(query.vector()) + "}}}}";
    }

    private static List<BruteForce.Scored> hits(JsonNode answer) {
        return answer.at("/hits/hits")
                .valueStream()
                .map(hit -> new BruteForce.Scored(
                        hit.path("_id").asInt(), hit.path("_score").asDouble()))
                .toList();
    }

    private synchronized void answered(Sample sample, long tookMicros, RandomGenerator random) {
        micros.recordValue(tookMicros);
        long place = random.nextLong(micros.getTotalCount());
        if (samples.size() < stage.checks) samples.add(sample);
        else if (place < stage.checks) samples.set((int) place, sample);
    }

    private synchronized void failed(Reply reply, IOException cause) {
        if (reply.status() == 429) refused++;
        else if (errors++ == 0) System.err.println(cause.getMessage());
    }
}
