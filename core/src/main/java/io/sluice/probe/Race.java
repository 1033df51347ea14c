package io.sluice.probe;

import io.sluice.binary.BulkInputStream;
import io.sluice.binary.Crc32c;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.Errand;
import io.sluice.blob.Requests;
import io.sluice.runtime.Fibers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes to one key that are all under way at once, on one condition. A store that tests a condition and then writes,
 * with no lock around both, lets several win. So does MinIO with several pools, which picks one at random for a new key and
 * locks only there.
 *
 * @param winners the ETags of the writes that were accepted
 * @param judged how many the store looked at, which a 503 SlowDown prevents
 */
record Race(List<String> winners, int judged) {
    /** More than the HTTP client holds back, so that the store has each request before any is whole. */
    private static final int BODY_BYTES = 20 << 10;

    private static final long LINE_UP_MILLIS = 1_000;
    private static final long OVERLAP_MILLIS = 30;

    static Race run(Fibers fibers, Requests requests, String key, Condition condition, int racers) {
        CompletableFuture<Boolean> go = new CompletableFuture<>();
        List<CompletableFuture<String>> writes = new ArrayList<>();
        List<CompletableFuture<Object>> linedUp = new ArrayList<>();
        for (int i = 0; i < racers; i++) {
            byte[] bytes = new byte[BODY_BYTES];
            // Equal bodies have equal ETags, so one winner would leave If-Match true for the next.
            ByteBuffer.wrap(bytes).putLong(fibers.random().nextLong());
            HeldBody body = new HeldBody(bytes, new CompletableFuture<>(), go);
            Errand errand = new Errand(Errand.Verb.PUT, key, BODY_BYTES);
            writes.add(fibers.supply(() -> requests.sendOnce(errand, store -> store.put(key, body, condition))));
            linedUp.add(CompletableFuture.anyOf(body.held(), writes.getLast()));
        }
        fibers.waitFor(CompletableFuture.allOf(linedUp.toArray(CompletableFuture<?>[]::new)), LINE_UP_MILLIS);
        fibers.sleep(OVERLAP_MILLIS);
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

    /** Its last byte waits for the others. */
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
            InputStream allButLast = new ByteArrayInputStream(bytes, 0, bytes.length - 1);
            InputStream last = new ByteArrayInputStream(bytes, bytes.length - 1, 1);
            return new BulkInputStream() {
                @Override
                protected int readSome(byte[] into, int offset, int length) throws IOException {
                    if (allButLast.available() > 0) return allButLast.read(into, offset, length);
                    held.complete(true);
                    go.join();
                    return last.read(into, offset, length);
                }
            };
        }
    }
}
