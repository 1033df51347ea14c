package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.json.JsonSize;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Claims what one batch takes while its documents are parsed, merged, indexed and logged. A write pays for its sources first, and
 * then for what the mapping makes of them, as that is made. It also ends a batch that has had the shard for too long. Thread-safe.
 */
final class WriteMemory {
    /** On its way to a turn an operation is claimed this often: twice as a body or a frame, and once as a request. */
    private static final int COPIES_ON_THE_WAY = 3;
    /** A batch that makes this much more of its sources than is usual is heavy. */
    private static final int LIGHT_BYTES = 16 << 20;

    /** For deciding a batch's writes. Indexing their texts takes about as long again. */
    private static final long MAX_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** What is looked over in so long can then be both decided and indexed in {@link #MAX_NANOS}. */
    private static final long LOOK_AHEAD_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final String TURN_IS_OVER =
            "this request's writes have taken the shard too long. This item was not applied; send it again";

    private final BusyTime time;
    private final MemoryClaim memory;
    private final ScriptAccount scripts;
    private final AnalysisMeter.Shared shared;
    private final AtomicLong steps = new AtomicLong();
    private final AtomicLong unusualBytes = new AtomicLong();
    private volatile long passEndNanos = MAX_NANOS;

    WriteMemory(MemoryClaim memory, long trustedCharacters, LongSupplier clock) {
        this.time = new BusyTime(clock);
        time.onStart();
        this.memory = memory;
        this.scripts = new ScriptAccount(memory);
        this.shared = new AnalysisMeter.Shared(trustedCharacters);
    }

    /**
     * Decides a write if there is room for it.
     *
     * @param old the source that it replaces, if that was read
     */
    Decision decide(Operation operation, byte @Nullable [] old, Function<ScriptAccount, Decision> decider) {
        return decide(operation, old, AnalysisMeter.MAX_TIME, decider);
    }

    Decision decide(
            Operation operation, byte @Nullable [] old, Duration toAnalyze, Function<ScriptAccount, Decision> decider) {
        if (steps.get() > AnalysisMeter.DOCUMENT_STEPS) {
            return failed(SluiceException.rejected("analyzing this request's documents has taken the shard too long."
                    + " This item was not applied; send it again"));
        }
        time.onProgress();
        if (time.nanos() > passEndNanos || scripts.hasParsedEnough())
            return failed(SluiceException.rejected(TURN_IS_OVER));
        Bill bill = new Bill(operation, old);
        AnalysisMeter meter = AnalysisMeter.forNewDocument(
                shared,
                made -> {
                    time.onProgress();
                    bill.cover(made);
                },
                toAnalyze);
        try {
            bill.cover(0);
            Decision decision = meter.run(() -> decider.apply(scripts.refusingWith(bill::refusalOfMore)));
            if (decision instanceof Decision.Answer(Outcome.Failed _)) return bill.cancel(decision);
            // One that has used up its steps or its time is too costly to try by another mapping.
            if (decision instanceof Decision.Unfit unfit)
                return bill.cancel(
                        meter.steps() > AnalysisMeter.DOCUMENT_STEPS || AnalysisMeter.ranOutOfTime(unfit.cause())
                                ? failed(unfit.cause())
                                : unfit);
            // A script may have made a source far longer than the one that it was given.
            long made = operation.action() instanceof Operation.Scripted ? decision.sourceBytes() : 0;
            bill.cover(meter.bytes() + made);
            meter.shareTerms();
            unusualBytes.addAndGet(Math.max(0, meter.bytes() - bill.usualBytes));
            return decision;
        } catch (SluiceException noRoom) {
            return bill.cancel(failed(noRoom));
        } finally {
            steps.addAndGet(meter.steps());
        }
    }

    /** Begins a pass that only looks over the later writes on each id. */
    void beginLookingAhead() {
        beginPass(LOOK_AHEAD_NANOS);
    }

    void beginApplying() {
        beginPass(MAX_NANOS);
    }

    /** Each pass has its own time and steps. Otherwise the earlier ones could leave none to the last, at every try. */
    private void beginPass(long nanos) {
        time.onProgress();
        passEndNanos = time.nanos() + nanos;
        steps.set(0);
    }

    boolean isPassOver() {
        return steps.get() > AnalysisMeter.DOCUMENT_STEPS || time.nanos() > passEndNanos;
    }

    /** Whether the write was refused only since those before it took so long. */
    static boolean isForNextTurn(@Nullable Decision decision) {
        return decision instanceof Decision.Answer(Outcome.Failed(var cause)) && TURN_IS_OVER.equals(cause.reason());
    }

    /** The heap that the decided writes take as sources, trees and terms. That is more than their segment takes on disk, as a rule. */
    long claimedBytes() {
        return memory.bytes();
    }

    /** Whether it takes much of Lucene's buffer. Each thread that indexed a part of it would buffer the common terms again. */
    boolean isHeavy() {
        return unusualBytes.get() > LIGHT_BYTES;
    }

    private static Decision failed(SluiceException cause) {
        return new Decision.Answer(new Outcome.Failed(cause));
    }

    /** One write's part of the claim. */
    private final class Bill {
        private final Operation operation;
        private final long sourceBytes;
        /** What an ordinary mapping makes of the sources. */
        private final long usualBytes;

        private long claimed;

        Bill(Operation operation, byte @Nullable [] old) {
            this.operation = operation;
            switch (operation.action()) {
                case Operation.Index index -> {
                    sourceBytes = (long) index.source().length + lengthOf(old);
                    usualBytes = parsedBytes(index.source());
                }
                case Operation.Update update -> {
                    byte[] base = old == null ? update.upsert() : old;
                    sourceBytes = (long) update.changes().length + lengthOf(base);
                    usualBytes = parsedBytes(update.changes()) + parsedBytes(base);
                }
                case Operation.Scripted scripted -> {
                    byte[] base = old == null ? scripted.upsert() : old;
                    sourceBytes = lengthOf(base);
                    usualBytes = parsedBytes(base);
                }
                case Operation.Delete _, Operation.Get _ -> {
                    sourceBytes = 0;
                    usualBytes = 0;
                }
            }
        }

        void cover(long made) {
            long needed = sourceBytes + Math.max(usualBytes, made);
            if (needed <= claimed) return;
            if (!memory.tryAdd(needed - claimed)) throw refusalOfMore(needed - claimed);
            claimed = needed;
        }

        /** It is final if the write would hardly fit an idle node either. */
        SluiceException refusalOfMore(long more) {
            long needed = claimed + more;
            return memory.refusalOf(needed + needed / 8 + COPIES_ON_THE_WAY * operation.costBytes());
        }

        Decision cancel(Decision failure) {
            memory.release(claimed);
            return failure;
        }
    }

    private static int lengthOf(byte @Nullable [] source) {
        return source == null ? 0 : source.length;
    }

    private static long parsedBytes(byte @Nullable [] source) {
        return source == null ? 0 : JsonSize.of(source).treeBytes(2L * DocumentParser.MAX_VALUES);
    }
}
