package io.sluice.tool.load;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** Collects items into bulks and has one of them under way at a time, so that the last line for an id wins. */
final class Lane implements Closeable {
    private static final int MAX_BATCH_CHARS = 2 << 20;

    private final LastLines loader;
    private final FieldTypeOrder newFields;
    private final int batchSize;
    private final ExecutorService threads;
    private final Map<String, Item> batch = new LinkedHashMap<>();
    private Map<Long, Set<String>> newPaths = new HashMap<>();
    private long batchChars;
    private Future<?> underWay = CompletableFuture.completedFuture(null);

    Lane(BulkSender sender, Destination destination, FieldTypeOrder newFields, int batchSize, ExecutorService threads) {
        this.loader = new LastLines(sender, destination);
        this.newFields = newFields;
        this.batchSize = batchSize;
        this.threads = threads;
    }

    /** Waits if the batch is full and the last one is not done. */
    void add(Item item, Set<String> unsettled) throws ExecutionException, InterruptedException {
        // In one bulk, the first of two lines could be retried after the second was loaded.
        if (batch.containsKey(item.id())) flush();
        batch.put(item.id(), item);
        if (!unsettled.isEmpty()) newPaths.put(item.line(), unsettled);
        batchChars += item.id().length() + item.source().length();
        if (batch.size() >= batchSize || batchChars >= MAX_BATCH_CHARS) flush();
    }

    void flush() throws ExecutionException, InterruptedException {
        if (batch.isEmpty()) return;
        await();
        List<Item> items = List.copyOf(batch.values());
        Map<Long, Set<String>> paths = newPaths;
        newPaths = new HashMap<>();
        batch.clear();
        batchChars = 0;
        underWay = threads.submit(() -> {
            for (Item loaded : loader.load(items)) newFields.onLoaded(paths.getOrDefault(loaded.line(), Set.of()));
            return true;
        });
    }

    void await() throws ExecutionException, InterruptedException {
        underWay.get();
    }

    @Override
    public void close() throws IOException {
        loader.close();
    }
}
