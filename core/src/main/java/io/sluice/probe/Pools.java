package io.sluice.probe;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore.Body;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.BlobStore.Upload;
import io.sluice.blob.Requests;
import io.sluice.blob.StoreRequest;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds MinIO with several pools without a race, which busy cores would spread out. An upload in parts picks its pool when it starts,
 * and a PUT to the same new key may then pick a later one. The upload's {@code If-None-Match} does not see that object. With two equal
 * pools, one trial in four goes so. For fibers only.
 */
final class Pools {
    private static final int AT_ONCE = 4;
    private static final int FIRST_TRIES = 5;
    private static final Body FILLER = Body.of(new byte[1]);

    private enum Outcome {
        OBJECT_SEEN,
        /** The store looks at an upload's parts before its condition, or has no such condition. MinIO does neither. */
        OTHER_STORE,
        OBJECT_REPLACED,
        UNKNOWN
    }

    private final Fibers fibers;
    private final Requests requests;
    private Outcome inOnePool = Outcome.UNKNOWN;

    Pools(Fibers fibers, Requests requests) {
        this.fibers = fibers;
        this.requests = requests;
    }

    /** The flaw, if one of so many trials shows it. The caller deletes the keys. */
    @Nullable
    String test(int trials, Supplier<String> newKey) {
        // Sluice itself completes no upload on a condition, so a store that never honours one is not unfit.
        for (int tries = 0; inOnePool == Outcome.UNKNOWN && tries < FIRST_TRIES; tries++)
            inOnePool = trial(newKey.get(), true);
        for (int done = 0; inOnePool == Outcome.OBJECT_SEEN && done < trials; done += AT_ONCE) {
            Moment start = Moment.now(fibers);
            List<Outcome> outcomes =
                    fibers.map(Stream.generate(newKey).limit(AT_ONCE).toList(), AT_ONCE, key -> trial(key, false));
            if (outcomes.contains(Outcome.OBJECT_REPLACED) && !ProbeKeys.mayBeSwept(start))
                return "the blob store's conditional writes are not atomic: an upload with If-None-Match replaced an object,"
                        + " as happens on MinIO with more than one pool. Acknowledged writes could be lost";
        }
        return null;
    }

    /** An upload that starts after the PUT follows it into its pool. No request is sent twice, so none lands out of turn. */
    private Outcome trial(String key, boolean putFirst) {
        StoreRequest storeRequest = new StoreRequest(StoreRequest.Verb.UPLOAD, key, 0);
        try {
            if (putFirst) put(key);
            Upload upload = new Upload(key, requests.sendOnce(storeRequest, store -> store.startUpload(key)));
            try {
                if (!putFirst) put(key);
                return complete(storeRequest, upload, putFirst);
            } finally {
                requests.abort(upload);
            }
        } catch (BlobException _) {
            return Outcome.UNKNOWN;
        }
    }

    private Outcome complete(StoreRequest storeRequest, Upload upload, boolean putFirst) {
        try {
            requests.sendOnce(storeRequest, store -> store.completeUploadIfAbsent(upload, null));
        } catch (BlobException e) {
            if (e.kind() == Kind.CONDITION_FAILED) return Outcome.OBJECT_SEEN;
            if (e.kind() == Kind.UNKNOWN || e.kind() == Kind.THROTTLED) throw e;
        }
        if (putFirst) return Outcome.OTHER_STORE;
        // Which of two errors a store gives proves nothing, and a false verdict would stop every write.
        String receipt = requests.sendOnce(storeRequest, store -> store.uploadPart(upload, 1, FILLER));
        requests.sendOnce(storeRequest, store -> store.completeUploadIfAbsent(upload, receipt));
        return Outcome.OBJECT_REPLACED;
    }

    private void put(String key) {
        requests.sendOnce(
                new StoreRequest(StoreRequest.Verb.PUT, key, 1), store -> store.put(key, FILLER, Condition.NONE));
    }
}
