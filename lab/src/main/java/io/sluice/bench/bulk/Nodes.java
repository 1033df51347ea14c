package io.sluice.bench.bulk;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.bench.traffic.Listing;
import io.sluice.client.Access;
import io.sluice.client.Client;
import io.sluice.client.Endpoint;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.launch.ClusterProcess;
import io.sluice.launch.LocalCluster;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** A local cluster, called through whichever of its nodes are running. Any thread may call it. */
final class Nodes {
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    final LocalCluster cluster;
    private final Client client;
    private final List<Endpoint> endpoints;

    Nodes(Vertx vertx, LocalCluster cluster) {
        this.cluster = cluster;
        this.endpoints = cluster.nodes().stream().map(Nodes::endpoint).toList();
        this.client = new Client(vertx, endpoints, new Access(null, null));
    }

    private static Endpoint endpoint(ClusterProcess member) {
        return new Endpoint(URI.create(member.url()));
    }

    /** One try, on any node. */
    Reply call(String method, String path, String body) {
        Endpoint any = endpoints.get(ThreadLocalRandom.current().nextInt(endpoints.size()));
        return client.sendOnce(any, Request.of(method, path, body)).await();
    }

    Reply callOn(ClusterProcess member, String method, String path, String body) {
        return client.sendOnce(endpoint(member), Request.of(method, path, body)).await();
    }

    /** Tries until it succeeds. */
    JsonNode require(String method, String path, String body) throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (true) {
            Reply reply = call(method, path, body);
            if (!(reply.mayPass() || reply.status() == 408) || Instant.now().isAfter(deadline)) return reply.json();
            Thread.sleep(20);
        }
    }

    void createIndex(String name, int shards, int replicas) throws IOException, InterruptedException {
        require("PUT", "/" + name, """
                {"settings": {"number_of_shards": %d, "number_of_replicas": %d},
                 "mappings": {"dynamic": "strict", "properties": %s}}""".formatted(shards, replicas, Listing.MAPPED_FIELDS));
        awaitGreen();
    }

    void awaitGreen() throws IOException, InterruptedException {
        require("GET", "/_cluster/health?wait_for_status=green&timeout=10s", "");
    }

    JsonNode store(String method, String path, String body) throws IOException {
        return callOn(cluster.member("store"), method, path, body).json();
    }

    Duration cpuTime() {
        return cluster.nodes().stream()
                .map(node ->
                        node.process().orElseThrow().info().totalCpuDuration().orElseThrow())
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** The sum of a metric's series on one node. */
    double metric(ClusterProcess node, String name) throws IOException {
        Reply reply = callOn(node, "GET", "/_metrics", "");
        if (!reply.ok()) throw new IOException(node.name() + " gives no metrics: " + reply.summary());
        return new String(reply.body(), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }
}
