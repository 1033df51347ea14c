package io.sluice.blob;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CancellationException;

/**
 * Deletes garbage, and sets aside a batch that keeps failing. A fiber of its own goes on with those keys, in batches that it halves
 * until the bad ones stand alone, and health names the failure for as long as any is left. For fibers only.
 */
public final class Deletions {
    private static final int TRIES = 3;
    private static final long PAUSE_MILLIS = 500;

    private final Sender sender;
    private final SequencedSet<String> setAside = new LinkedHashSet<>();
    private boolean retrying;

    Deletions(Sender sender) {
        this.sender = sender;
    }

    /** Returns once each key is deleted or set aside. */
    public void delete(List<String> keys) {
        List<String> fresh =
                keys.stream().filter(key -> !setAside.contains(key)).toList();
        for (int from = 0; from < fresh.size(); from += Requests.KEYS_PER_DELETE) {
            List<String> batch = fresh.subList(from, Math.min(fresh.size(), from + Requests.KEYS_PER_DELETE));
            try {
                send(batch, TRIES);
            } catch (BlobException _) {
                setAside.addAll(batch);
                if (!retrying) sender.fibers().start(this::retry);
                retrying = true;
            }
        }
    }

    /** How many keys are set aside. */
    public int waiting() {
        return setAside.size();
    }

    private void retry() {
        try (FailureStreak streak = sender.watch(new StoreRequest(StoreRequest.Verb.DELETE, setAside.getFirst(), 1))) {
            for (int size = Requests.KEYS_PER_DELETE; !setAside.isEmpty(); ) {
                List<String> batch = setAside.stream().limit(size).toList();
                try {
                    send(batch, 1);
                    batch.forEach(setAside::remove);
                    size = Math.min(Requests.KEYS_PER_DELETE, 2 * size);
                } catch (BlobException e) {
                    sender.onFailure(streak, e);
                    if (batch.size() == 1) setAside.addLast(batch.getFirst());
                    size = Math.max(1, batch.size() / 2);
                    sender.pause(PAUSE_MILLIS);
                }
            }
        } catch (CancellationException _) {
            // Whoever cleans up next finds these keys by a listing.
        } finally {
            retrying = false;
        }
    }

    private void send(List<String> batch, int tries) {
        sender.givingUp((_, failures) -> failures >= tries)
                .send(
                        new StoreRequest(StoreRequest.Verb.DELETE, batch.getFirst(), batch.size()),
                        store -> store.delete(batch));
    }
}
