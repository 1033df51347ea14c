package io.sluice.tool.store;

import io.sluice.blob.BlobStore.Blob;
import io.sluice.blob.BlobStore.Body;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.Concatenation;
import io.sluice.blob.Requests;
import io.sluice.runtime.Fibers;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What Sluice needs of a store and a starting node has no time to test. Each method throws {@link IllegalStateException} with
 * what is wrong. For fibers only.
 */
record Requirements(Fibers fibers, Requests requests) {
    /** The least that S3 takes for a part that is not the last. */
    static final int PART_BYTES = 5 << 20;

    private static final int REWRITES = 40;
    /** A head is replaced at each refresh, and more often in a failover. */
    private static final int LEAST_REWRITES_A_SECOND = 2;
    /** More than a page of a listing, or one request to delete, can hold. */
    private static final int MANY_KEYS = 1_010;

    private static final long LISTING_PATIENCE_MILLIS = 60_000;

    /** A proof of freshness and a takeover both trust a read to show the last write. */
    void readsShowTheLastWrite() {
        Condition condition = Condition.ABSENT;
        long writingMillis = 0;
        for (int version = 0; version < REWRITES; version++) {
            byte[] bytes = ("version " + version).getBytes(StandardCharsets.UTF_8);
            long sentAt = fibers.millis();
            if (!(requests.write("head", bytes, condition) instanceof Requests.Outcome.Won won))
                throw new IllegalStateException("it refused a write whose condition held");
            writingMillis += fibers.millis() - sentAt;
            Blob read = requests.get("head");
            if (read == null || !Arrays.equals(read.bytes(), bytes))
                throw new IllegalStateException("a read missed a write that had been confirmed. Writes could be lost");
            condition = new Condition.Matches(won.etag());
        }
        requests.delete(List.of("head"));
        if (requests.get("head") != null) throw new IllegalStateException("a deleted object could still be read");
        if (writingMillis > 1_000 * REWRITES / LEAST_REWRITES_A_SECOND)
            throw new IllegalStateException("replacing one object took " + writingMillis / REWRITES
                    + " ms each time, and Sluice must do that " + LEAST_REWRITES_A_SECOND + " times a second");
    }

    void partsAreJoined() {
        byte[] bytes = new byte[2 * PART_BYTES + 1_000];
        fibers.random().nextBytes(bytes);
        Concatenation content = new Concatenation();
        content.add(bytes);
        requests.putInParts("parts", content);
        for (int from : new int[] {0, PART_BYTES - 500, bytes.length - 1_000}) {
            if (!Arrays.equals(requests.read("parts", from, 1_000), Arrays.copyOfRange(bytes, from, from + 1_000)))
                throw new IllegalStateException("it returned wrong bytes for a range of an upload in three parts");
        }
    }

    /** A listing may be late, but cleanup frees only what one shows in the end. */
    void manyKeysAreListedAndDeleted() {
        List<String> keys =
                IntStream.range(0, MANY_KEYS).mapToObj("many/%04d"::formatted).toList();
        fibers.map(keys, 16, key -> {
            requests.putWhole(key, Body.of(new byte[1]));
            return key;
        });
        long deadline = fibers.millis() + LISTING_PATIENCE_MILLIS;
        for (List<String> listed = requests.list("many/"); !listed.equals(keys); listed = requests.list("many/")) {
            if (listed.size() >= keys.size() || fibers.millis() > deadline)
                throw new IllegalStateException("a listing of " + MANY_KEYS + " keys had " + listed.size()
                        + ", and should have each once and in order");
            fibers.sleep(1_000);
        }
        requests.delete(keys);
        if (requests.get(keys.getFirst()) != null || requests.get(keys.getLast()) != null)
            throw new IllegalStateException("a request to delete many keys left some");
    }
}
