package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.memory.MemoryClaim;
import io.sluice.script.Rewrite;
import io.sluice.script.Rewriter;
import io.sluice.script.ScriptErrors;
import io.sluice.script.runtime.Run;
import io.sluice.write.Document;
import io.sluice.write.Operation;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the scripts of one batch, and keeps them within the node's memory and a fair share of the shard's turn. Thread-safe. */
final class ScriptAccount {
    /** About a second, in which the shard takes no other write. */
    private static final long MAX_STEPS = 10 * Run.MAX_STEPS;

    /** For work that steps misjudge or leave out, such as compiling a script and parsing its parameters. */
    private static final long MAX_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A job's batch has its parameters only once, so its size does not bound how much parsing it brings. */
    private static final long MAX_PARSED_CHARACTERS = 16 << 20;

    private final MemoryClaim memory;
    private final AtomicLong steps;
    private final AtomicLong parsedForJob;
    private final BusyTime time;

    /** All of a job's batch has one script. */
    private final AtomicReference<@Nullable Rewriter> ofJob;

    private final LongFunction<SluiceException> refusal;

    ScriptAccount(MemoryClaim memory) {
        this(memory, System::nanoTime);
    }

    ScriptAccount(MemoryClaim memory, LongSupplier clock) {
        this(
                memory,
                new AtomicLong(),
                new AtomicLong(),
                new BusyTime(clock),
                new AtomicReference<>(),
                memory::refusalOf);
    }

    private ScriptAccount(
            MemoryClaim memory,
            AtomicLong steps,
            AtomicLong parsedForJob,
            BusyTime time,
            AtomicReference<@Nullable Rewriter> ofJob,
            LongFunction<SluiceException> refusal) {
        this.memory = memory;
        this.steps = steps;
        this.parsedForJob = parsedForJob;
        this.time = time;
        this.ofJob = ofJob;
        this.refusal = refusal;
    }

    /** The same account, for a write that holds other memory too, and so has its own error for a script that needs so many bytes. */
    ScriptAccount refusingWith(LongFunction<SluiceException> ofTheWrite) {
        return new ScriptAccount(memory, steps, parsedForJob, time, ofJob, ofTheWrite);
    }

    boolean hasParsedEnough() {
        return parsedForJob.get() > MAX_PARSED_CHARACTERS;
    }

    private Rewriter rewriterOf(Operation.Scripted scripted) {
        if (!scripted.byQuery()) return new Rewriter(scripted.script());
        synchronized (ofJob) {
            Rewriter known = ofJob.get();
            if (known == null || !known.script().equals(scripted.script())) {
                known = Rewriter.forMany(scripted.script(), memory::tryAdd);
                ofJob.set(known);
            }
            return known;
        }
    }

    /**
     * Throws a 400 if the script fails, and a 429 if there is no room for it now.
     *
     * @param current null if the source is the upsert
     */
    Rewrite run(Operation.Scripted scripted, String id, @Nullable Document current, byte[] source) {
        if (steps.get() > MAX_STEPS || time.nanos() > MAX_NANOS) {
            throw SluiceException.rejected(
                    "this request's scripts have taken the shard too long. This item was not applied; send it again");
        }
        Map<String, @Nullable Object> ctx = new HashMap<>();
        ctx.put("op", current == null ? "create" : "index");
        ctx.put("_index", scripted.index());
        ctx.put("_id", id);
        if (current != null) {
            ctx.put("_version", current.revision().version());
            ctx.put("_routing", current.routing());
        }
        long[] claimed = {0};
        LongConsumer claim = more -> {
            time.onProgress();
            if (more == 0) return;
            if (!memory.tryAdd(more)) throw refusal.apply(claimed[0] + more);
            claimed[0] += more;
        };
        Run run = new Run(scripted.nowMillis(), claim);
        time.onStart();
        try {
            Rewriter rewriter = rewriterOf(scripted);
            Rewrite rewrite = rewriter.rewrite(ctx, source, run, scripted.seed(), claim);
            if (scripted.byQuery()) {
                if (!rewriter.sharesParams())
                    parsedForJob.addAndGet(scripted.script().params().length());
                rewrite.requireKnownContext();
                ctx.forEach((name, value) -> {
                    if (!name.equals("op")
                            && !Objects.equals(value, rewrite.ctx().get(name)))
                        throw SluiceException.illegalArgument("Modifying [" + name + "] not allowed");
                });
            }
            return rewrite;
        } catch (SluiceException e) {
            throw scripted.byQuery() ? e : ScriptErrors.inUpdate(e);
        } finally {
            time.onEnd();
            steps.addAndGet(run.steps());
            memory.release(claimed[0]);
        }
    }
}
