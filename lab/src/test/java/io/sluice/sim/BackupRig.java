package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.IndexMetadata;
import io.sluice.format.Keys;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** One simulated node on a bucket of its own, for stories about what it keeps there. */
final class BackupRig implements AutoCloseable {
    final World world;
    final SimBucket bucket = new SimBucket();
    final LuceneNode node;
    private final SimThreads threads = new SimThreads();

    BackupRig(long seed, Path directory) {
        world = new World(seed);
        node = new LuceneNode(
                new LuceneNode.Site(world, threads, bucket, new SimNetwork(world), directory, 1L << 20, 1L << 26),
                "node1");
        SimController controller = new SimController(world, List.of(node), List.of());
        await("the start", () -> node.run().ready);
        world.every(200, () -> {
            controller.place(catalog().indices().values().stream()
                    .flatMap(index -> index.shardIds().stream())
                    .toList());
            controller.tick();
        });
    }

    Catalog catalog() {
        return CatalogObject.decode(bucket.get(Keys.CATALOG).bytes()).catalog();
    }

    /** The settings have single quotes. */
    static IndexMetadata withSettings(IndexMetadata index, String settings) {
        var tree = (ObjectNode) Json.parse(settings.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
        return index.with(index.definition().next(tree, index.mappings()));
    }

    void change(UnaryOperator<Catalog> change) {
        finish(node.run().catalog.update(change));
    }

    <T> T finish(CompletableFuture<T> request) {
        await("an answer", request::isDone);
        return request.join();
    }

    void restartAfter(Runnable whileDown) {
        node.fibers().kill();
        world.runFor(1_000);
        whileDown.run();
        node.restart();
        await("the restart", () -> node.run().ready);
    }

    List<String> problems() {
        return node.run().health.damage();
    }

    void await(String what, BooleanSupplier done) {
        assertThat(world.runUntil(done, 120_000)).as("waiting for " + what).isTrue();
    }

    @Override
    public void close() throws IOException {
        world.end();
        threads.release();
        node.close();
    }
}
