package io.sluice.blob;

import io.sluice.binary.CorruptDataException;
import io.sluice.error.SluiceException;
import io.sluice.runtime.Fibers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps of work that comes round again and again, each of which holds up only itself. If one hangs or fails, the round goes on
 * without it, and later rounds skip it until it ends. Health names the damage that one meets twice in a row. For fibers only.
 */
public final class PeriodicSteps<K> {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicSteps.class);

    /** For a step that takes a few requests. */
    public static final long SHORT_MILLIS = 2_000;

    private final Fibers fibers;
    private final StoreHealth health;
    private final long patienceMillis;
    private final long roundMillis;
    private final Set<K> running = new HashSet<>();

    /** One meeting may be a race with a deletion. */
    private final Map<K, String> lastDamage = new HashMap<>();

    PeriodicSteps(Fibers fibers, StoreHealth health, long patienceMillis, long roundMillis) {
        this.fibers = fibers;
        this.health = health;
        this.patienceMillis = patienceMillis;
        this.roundMillis = roundMillis;
    }

    /** The step may end after this returns, so it leaves its result where a later round finds it. */
    public void run(K key, Runnable step) {
        if (!running.add(key)) return;
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        fibers.start(() -> {
            try {
                step.run();
                String mended = lastDamage.remove(key);
                if (mended != null) health.forgetDamage(mended);
            } catch (CorruptDataException e) {
                String cause = "cleanup is held up: " + e.getMessage();
                LOG.warn("{}", cause);
                if (cause.equals(lastDamage.put(key, cause))) health.noteDamage(cause, 2 * roundMillis + SHORT_MILLIS);
            } catch (BlobException | SluiceException e) {
                LOG.warn("the cleanup of {} stopped early: {}", key, e.getMessage());
            } catch (CancellationException _) {
                // Its requests are no longer wanted.
            } finally {
                running.remove(key);
                ended.complete(true);
            }
        });
        fibers.waitFor(ended, patienceMillis);
    }
}
