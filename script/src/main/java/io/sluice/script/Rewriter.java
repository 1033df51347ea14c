package io.sluice.script;

import io.sluice.error.SluiceException;
import io.sluice.json.JsonSize;
import io.sluice.script.runtime.Run;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs one script on documents, each of which finds the parameters as the request gave them. Large ones are parsed once and cannot be
 * changed. A script that fails on those may have tried to, so it runs again with a copy of its own. Thread-safe.
 */
public final class Rewriter {
    private static final int LEAST_SHARED_LENGTH = 1 << 10;

    private static final Pattern CATCH = Pattern.compile("\\bcatch\\b");

    /** How often parameters are held while they are parsed, as a tree and as maps. */
    private static final int COPIES_OF_PARAMS = 2;

    private final Script script;
    private final long paramsBytes;
    private volatile @Nullable Map<String, Object> shared;

    /** Whether the room that was claimed for the shared parameters can take a copy. */
    private final AtomicBoolean isRoomFree = new AtomicBoolean();

    /** For one document. */
    public Rewriter(Script script) {
        this.script = script;
        paramsBytes = COPIES_OF_PARAMS
                * JsonSize.of(script.params().getBytes(StandardCharsets.UTF_8)).treeBytes();
    }

    /** It shares the parameters only if {@code hasRoom} claims their bytes, which it must hold for as long as the result is used. */
    public static Rewriter forMany(Script script, LongPredicate hasRoom) {
        Rewriter rewriter = new Rewriter(script);
        // A script that caught the refusal of a change would go on differently.
        if (script.params().length() >= LEAST_SHARED_LENGTH
                && !CATCH.matcher(script.source()).find()
                && hasRoom.test(rewriter.paramsBytes)) rewriter.shared = JsonValues.params(script, true);
        return rewriter;
    }

    /** Whether the next document is spared the parsing. */
    public boolean sharesParams() {
        return shared != null;
    }

    public Script script() {
        return script;
    }

    /**
     * As {@link Rewrite#of}, but it leaves {@code ctx} as it is.
     *
     * @param claim is told of what a copy of the parameters takes during this call
     */
    public Rewrite rewrite(Map<String, @Nullable Object> ctx, byte[] source, Run run, long seed, LongConsumer claim) {
        Rewrite rewrite = withShared(ctx, source, run, seed);
        if (rewrite != null) return rewrite;
        boolean borrows = isRoomFree.getAndSet(false);
        try {
            if (!borrows) claim.accept(paramsBytes);
            return Rewrite.of(script, new HashMap<>(ctx), source, run, seed);
        } finally {
            if (borrows) isRoomFree.set(true);
        }
    }

    private @Nullable Rewrite withShared(Map<String, @Nullable Object> ctx, byte[] source, Run run, long seed) {
        Map<String, Object> params = shared;
        try {
            return params == null ? null : Rewrite.of(script, params, new HashMap<>(ctx), source, run, seed);
        } catch (SluiceException e) {
            if (e.status() != 400) throw e;
            stopSharing();
            return null;
        }
    }

    private synchronized void stopSharing() {
        if (shared != null) isRoomFree.set(true);
        shared = null;
    }
}
