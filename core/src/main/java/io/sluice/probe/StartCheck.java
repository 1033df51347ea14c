package io.sluice.probe;

import io.sluice.binary.Crc32c;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStore.Blob;
import io.sluice.blob.BlobStore.Body;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.BlobStore.Upload;
import io.sluice.blob.Bucket;
import io.sluice.blob.Concatenation;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.RetryLimit;
import io.sluice.blob.StoreRequest;
import io.sluice.format.Keys;
import io.sluice.runtime.Fibers;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tries every kind of request that Sluice relies on, both where it must succeed and where it must fail. */
public final class StartCheck {
    private static final int RACERS = 8;
    private static final int REPLACERS = 4;
    /** In each of two series. A race of eight finds two equal pools of MinIO about four times in five. */
    private static final int RIVALS = 3 * (RACERS - 1);

    /** A node that is refused gets restarted again and again, and sooner or later a few races would all miss the flaw. */
    private static final int RIVALS_AFTER_A_FAILURE = 5 * RIVALS;

    /** These alone miss two equal pools once in 100,000 starts. */
    private static final int POOL_TRIALS = 40;

    private static final long RETRY_MILLIS = 250;

    private final Fibers fibers;
    private final Requests requests;
    private final String consequence;
    private final List<String> keys = new ArrayList<>();
    private boolean failed;
    private @Nullable String flaw;

    private StartCheck(Fibers fibers, Requests requests, String consequence) {
        this.fibers = fibers;
        this.requests = requests.onlyWhile(() -> !failed);
        this.consequence = consequence;
    }

    /**
     * Waits for a store that is down, and throws {@link IllegalStateException} for one that is unfit.
     *
     * @param address how this node reaches the store. Nodes with the same share their races.
     */
    public static void run(Fibers fibers, Bucket bucket, String address) {
        StartCheck check = new StartCheck(
                fibers,
                bucket.requests(Priority.URGENT, () -> true).givingUp(RetryLimit.IF_REFUSED),
                ". This node will not start; docs/operate/blob-store.md says what a store must do.");
        SharedRaces shared = new SharedRaces(fibers, check.requests, Keys.raceMarker(address));
        try {
            check.sideBySide(List.of(
                    shared::look,
                    check::conditions,
                    check::checksums,
                    check::uploads,
                    check::refusedUploads,
                    check::listings));
            // Only now, since cold code would spread the racers out.
            if (!shared.awaitPass()) {
                check.atomicity(RIVALS);
                check.keys.add(shared.key());
            }
            check.requests.delete(check.keys);
        } catch (BlobException e) {
            throw check.unfit("the blob store refuses this node: " + e.getMessage());
        }
    }

    /** The same tests for an operator: one at a time, and with the longer races. The caller removes what they leave. */
    public static void runAlone(Fibers fibers, Requests requests) {
        StartCheck check = new StartCheck(fibers, requests, "");
        check.conditions();
        check.checksums();
        check.uploads();
        check.refusedUploads();
        check.listings();
        check.atomicity(RIVALS_AFTER_A_FAILURE);
    }

    /** The first failure stops the others. */
    private void sideBySide(List<Runnable> checks) {
        CompletableFuture<Void> outcome = new CompletableFuture<>();
        List<CompletableFuture<Void>> running = checks.stream().map(fibers::run).toList();
        running.forEach(check -> check.whenComplete((_, failure) -> {
            if (failure != null) outcome.completeExceptionally(failure);
        }));
        try {
            fibers.await(CompletableFuture.anyOf(
                    outcome, CompletableFuture.allOf(running.toArray(CompletableFuture<?>[]::new))));
        } catch (RuntimeException e) {
            failed = true;
            throw e;
        }
    }

    private void conditions() {
        String key = newKey();
        String first = write(key, "first", Condition.ABSENT);
        requireRefused(key, Condition.ABSENT, "If-None-Match");
        write(key, "second", new Condition.Matches(first));
        requireRefused(key, new Condition.Matches(first), "If-Match");
        Blob read = requests.get(key);
        if (read == null || !Arrays.equals(read.bytes(), bytes("second")))
            throw unfit("the blob store does not return what was last written to a key");
        // A takeover goes by the ETag of a read, and a writer by that of its own write.
        write(key, "third", new Condition.Matches(read.etag()));
    }

    private String write(String key, String text, Condition condition) {
        if (requests.write(key, bytes(text), condition) instanceof Requests.Outcome.Won won) return won.etag();
        throw unfit("the blob store refuses a conditional write that it should accept");
    }

    private void requireRefused(String key, Condition condition, String header) {
        try {
            requests.send(
                    new StoreRequest(StoreRequest.Verb.PUT, key, 0),
                    store -> store.put(key, Body.of(bytes("wrong")), condition));
        } catch (BlobException e) {
            if (e.kind() == Kind.CONDITION_FAILED) return;
            throw e;
        }
        throw unfit("the blob store ignores conditional writes: a PUT with a failing " + header
                + " succeeded. Acknowledged writes could be lost");
    }

    private void atomicity(int rivals) {
        boolean hasFailed = requests.get(Keys.FAILED_RACE) != null;
        int wanted = hasFailed ? RIVALS_AFTER_A_FAILURE : rivals;
        sideBySide(List.of(
                () -> races(wanted),
                () -> races(wanted),
                () -> note(Atomicity.testSlowly(fibers, requests, newKey()))));
        if (flaw == null) note(new Pools(fibers, requests).test(POOL_TRIALS, this::newKey));
        if (flaw != null) {
            Atomicity.noteFailure(requests);
            throw unfit(flaw);
        }
        if (hasFailed) keys.add(Keys.FAILED_RACE);
    }

    private void races(int wanted) {
        for (int rivals = 0; rivals < wanted && flaw == null; ) {
            Atomicity found = Atomicity.test(fibers, requests, newKey(), RACERS, rivals == 0 ? REPLACERS : 0);
            note(found.flaw());
            rivals += found.rivals();
            if (found.rivals() < RACERS - 1) fibers.sleep(fibers.random().nextLong(RETRY_MILLIS, 4 * RETRY_MILLIS));
        }
    }

    private void note(@Nullable String found) {
        if (found != null) flaw = found;
    }

    private void checksums() {
        String key = newKey();
        requireChecked(
                new StoreRequest(StoreRequest.Verb.PUT, key, 0), store -> store.put(key, damaged(), Condition.NONE));
    }

    private void uploads() {
        String key = newKey();
        Concatenation content = new Concatenation();
        content.add(bytes("a part"));
        requests.putInParts(key, content);
        if (!Arrays.equals(requests.read(key, 2, 3), bytes("par")))
            throw unfit("the blob store returns the wrong range of an object");
        if (requests.send(new StoreRequest(StoreRequest.Verb.GET, key, 0), store -> store.keepsVersionsOf(key)))
            throw unfit(
                    "the bucket has versioning on, so it would keep a million old heads every 12 days and cleanup would free nothing. Suspend versioning");
    }

    private void refusedUploads() {
        String key = newKey();
        StoreRequest storeRequest = new StoreRequest(StoreRequest.Verb.UPLOAD, key, 0);
        Upload upload = new Upload(key, requests.send(storeRequest, store -> store.startUpload(key)));
        requireChecked(storeRequest, store -> store.uploadPart(upload, 1, damaged()));
        requests.abort(upload);
    }

    private void requireChecked(StoreRequest storeRequest, Function<BlobStore, CompletableFuture<String>> sendDamaged) {
        try {
            requests.givingUp((kind, _) -> kind != Kind.UNKNOWN && kind != Kind.THROTTLED)
                    .send(storeRequest, sendDamaged);
        } catch (BlobException e) {
            // Stores differ in their word for it. One that refuses sound bodies too fails another check.
            if (e.kind() == Kind.DAMAGED || e.kind() == Kind.REFUSED) return;
            throw e;
        }
        throw unfit("the blob store ignores checksums: it accepted " + storeRequest.verb()
                + " with a wrong x-amz-checksum-crc32c. A write could be acknowledged and be unreadable");
    }

    private void listings() {
        requests.list(Keys.newProbe(fibers.random()) + "/");
        requests.unfinishedUploads();
        // Without s3:ListBucket, S3 answers 403 for a key that is absent.
        requests.get(Keys.newProbe(fibers.random()));
    }

    private String newKey() {
        keys.add(Keys.newProbe(fibers.random()));
        return keys.getLast();
    }

    private static Body damaged() {
        Concatenation body = new Concatenation();
        byte[] bytes = bytes("damaged");
        body.add((_, _) -> new ByteArrayInputStream(bytes), bytes.length, ~Crc32c.of(bytes));
        return body;
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    private IllegalStateException unfit(String reason) {
        return new IllegalStateException(reason + consequence);
    }
}
