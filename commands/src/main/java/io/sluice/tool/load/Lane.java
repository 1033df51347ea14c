package io.sluice.tool.load;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** Collects items into bulks and has one of them under way at a time, so that the last line for an id wins. */
final class Lane {
    private static final int MAX_BATCH_CHARS = 2 << 20;

    private final BulkSender sender;
    private final int batchSize;
    private final ExecutorService threads;
    private final Map<String, Item> batch = new LinkedHashMap<>();
    private long batchChars;
    private Future<?> underWay = CompletableFuture.completedFuture(null);

    Lane(BulkSender sender, int batchSize, ExecutorService threads) {
        this.sender = sender;
        this.batchSize = batchSize;
        this.threads = threads;
    }

    /** Waits if the batch is full and the last one is not done. */
    void add(Item item) throws ExecutionException, InterruptedException {
        // In one bulk, the first of two lines could be retried after the second was loaded.
        if (batch.containsKey(item.id())) flush();
        batch.put(item.id(), item);
        batchChars += item.action().length();
        if (batch.size() >= batchSize || batchChars >= MAX_BATCH_CHARS) flush();
    }

    void flush() throws ExecutionException, InterruptedException {
        if (batch.isEmpty()) return;
        await();
        List<Item> items = List.copyOf(batch.values());
        batch.clear();
        batchChars = 0;
        underWay = threads.submit(() -> {
            sender.send(items);
            return true;
        });
    }

    void await() throws ExecutionException, InterruptedException {
        underWay.get();
    }
}
