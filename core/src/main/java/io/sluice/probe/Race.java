package io.sluice.probe;

import io.sluice.binary.BulkInputStream;
import io.sluice.binary.Crc32c;
import io.sluice.binary.Encoder;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.Requests;
import io.sluice.blob.StoreRequest;
import io.sluice.runtime.Fibers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes to one key that reach the store at one instant, on one condition. A store that tests a condition and then writes,
 * with no lock around both, lets several win. So does MinIO with several pools, which picks one at random for a new key and
 * locks only there.
 *
 * @param winners the ETags of the writes that were accepted
 * @param judged how many the store looked at, which a 503 SlowDown prevents
 */
record Race(List<String> winners, int judged) {
    private static final long SETTLE_MILLIS = 10;
    private static final long SLOW_SETTLE_MILLIS = 250;
    private static final int SLOW_RACERS = 3;

    /** More than the HTTP client buffers, and less than a socket does. */
    private static final int SLOW_LEAD_BYTES = 20_000;

    static Race run(Fibers fibers, Requests requests, String key, Condition condition, int racers) {
        return run(fibers, requests, key, condition, racers, 0, SETTLE_MILLIS);
    }

    /** The racers wait for each other near the end of their bodies, when the store has begun with them all. */
    static Race runSlowly(Fibers fibers, Requests requests, String key) {
        return run(fibers, requests, key, Condition.ABSENT, SLOW_RACERS, SLOW_LEAD_BYTES, SLOW_SETTLE_MILLIS);
    }

    private static Race run(
            Fibers fibers,
            Requests requests,
            String key,
            Condition condition,
            int racers,
            int leadBytes,
            long settleMillis) {
        CompletableFuture<Boolean> go = new CompletableFuture<>();
        List<CompletableFuture<String>> writes = new ArrayList<>();
        List<CompletableFuture<Object>> linedUp = new ArrayList<>();
        for (int i = 0; i < racers; i++) {
            // Equal bodies have equal ETags, so one winner would leave If-Match true for the next.
            byte[] bytes = new Encoder()
                    .raw(new byte[leadBytes], 0, leadBytes)
                    .fixedLong(fibers.random().nextLong())
                    .toBytes();
            HeldBody body = new HeldBody(bytes, new CompletableFuture<>(), go);
            StoreRequest storeRequest = new StoreRequest(StoreRequest.Verb.PUT, key, bytes.length);
            writes.add(fibers.supply(() -> requests.sendOnce(storeRequest, store -> store.put(key, body, condition))));
            linedUp.add(CompletableFuture.anyOf(body.held(), writes.getLast()));
        }
        fibers.waitFor(CompletableFuture.allOf(linedUp.toArray(CompletableFuture<?>[]::new)), Fibers.FOREVER);
        fibers.sleep(settleMillis);
        go.complete(true);
        List<String> winners = new ArrayList<>();
        int throttled = 0;
        for (CompletableFuture<String> write : writes) {
            try {
                winners.add(fibers.await(write));
            } catch (BlobException e) {
                if (e.kind() == BlobException.Kind.THROTTLED) throttled++;
            }
        }
        return new Race(winners, racers - throttled);
    }

    /**
     * It waits for the others before its last eight bytes. If those are all, the request is signed and connected by then, and its headers
     * are in the HTTP client's buffer, so they leave together. On MinIO, one that comes a millisecond late waits for the winner.
     */
    private record HeldBody(byte[] bytes, CompletableFuture<Boolean> held, CompletableFuture<Boolean> go)
            implements BlobStore.Body {
        @Override
        public long length() {
            return bytes.length;
        }

        @Override
        public int checksum() {
            return Crc32c.of(bytes);
        }

        @Override
        public InputStream open() {
            InputStream content = new ByteArrayInputStream(bytes);
            return new BulkInputStream() {
                @Override
                protected int readSome(byte[] into, int offset, int length) throws IOException {
                    int lead = content.available() - Long.BYTES;
                    if (lead > 0) return content.read(into, offset, Math.min(length, lead));
                    held.complete(true);
                    go.join();
                    return content.read(into, offset, length);
                }
            };
        }
    }
}
