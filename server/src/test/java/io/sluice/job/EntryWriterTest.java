package io.sluice.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.CatalogService;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.transport.Transport;
import io.sluice.write.FakeCatalog;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each node has a catalog of its own here, which shows who has written. */
final class EntryWriterTest {
    private final FakeCatalog ofController = new FakeCatalog(1, "{}");
    private final FakeCatalog ofOther = new FakeCatalog(1, "{}");
    private final Link toController = new Link();

    private static final class Link implements Transport {
        private Handler handler = (_, _) -> CompletableFuture.failedFuture(new IllegalStateException("no such action"));

        @Override
        public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
            return handler.handle(node, request);
        }

        @Override
        public void register(Action action, Handler next) {
            handler = next;
        }
    }

    private EntryWriter node(String name, FakeCatalog catalog) {
        FakeView view = new FakeView(name);
        view.accept(new Layout(1, 1, "controller", new TreeMap<>(), new TreeMap<>()));
        return new EntryWriter(catalog, toController, view);
    }

    @Test
    void theControllerStoresAllThatWaitWithOneWrite() {
        EntryWriter other = node("other", ofOther);
        node("controller", ofController);
        CompletableFuture<Boolean> writing = new CompletableFuture<>();
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        AtomicInteger writes = new AtomicInteger();
        ofController.telling = () -> {
            writes.incrementAndGet();
            writing.complete(true);
            return new CatalogService.Change(answered.join());
        };
        var first = other.add(0);
        writing.join();
        List<CompletableFuture<byte[]>> rest =
                LongStream.range(1, 20).mapToObj(other::add).toList();
        answered.complete(true);
        first.join();
        rest.forEach(CompletableFuture::join);

        assertThat(ofController.current().jobIds()).hasSize(20);
        assertThat(writes).hasValue(2);
        assertThat(ofOther.current().jobIds()).isEmpty();
    }

    @Test
    void aNodeStoresItsOwnIfTheControllerDoesNot() {
        EntryWriter other = node("other", ofOther);
        toController.handler = new Link().handler;
        other.add(7).join();
        assertThat(ofOther.current().jobIds()).containsExactly(7L);
    }
}
