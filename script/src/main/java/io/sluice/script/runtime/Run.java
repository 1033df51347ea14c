package io.sluice.script.runtime;

import io.sluice.json.RawJson;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The variables and the meters of a script, for one document after another. One thread at a time may use it.
 *
 * <p>A step is a round of a loop, a call of a function, or a few nanoseconds of a method's work. Bytes are counted as they are
 * allocated, and never given back before the next document.
 */
public final class Run {
    public static final long MAX_STEPS = 10_000_000;
    public static final long MAX_BYTES = 128 << 20;
    public static final int MAX_CALL_DEPTH = 100;
    public static final int MAX_SECONDS = 5;

    private static final int STEPS_BETWEEN_CHECKS = 1024;
    private static final int FREE_BYTES = 16 << 10;
    private static final int CHARACTERS_IN_A_STEP = 16;
    private static final int TEXT_BYTES = 48;
    private static final int ELEMENT_BYTES = 64;

    public Map<String, ?> params = Map.of();
    public Map<String, ?> ctx = Map.of();
    public @Nullable Doc doc;
    public @Nullable Object value;
    public double score;

    /** How a source spells the decimals that were read from it, by their identity. Null unless that source will be written. */
    public @Nullable IdentityHashMap<Object, RawJson> spellings;

    /** How many functions have been entered and not left. */
    public int depth;

    /** Null until this document's script has made one. */
    @Nullable
    Collisions collisions;

    private final LongConsumer listener;
    private final long nowMillis;
    private long seed;
    private @Nullable SplittableRandom random;

    private long grantedSteps = STEPS_BETWEEN_CHECKS;
    private long fuel = STEPS_BETWEEN_CHECKS;
    private long firstStep;
    private long bytes;
    private long claimedBytes = FREE_BYTES;
    private long timedFirstStep = -1;
    private @Nullable Stopwatch stopwatch;
    private int failedAt = -1;

    /** The listener is told of further memory, or now and then of none. It may throw, which no script can catch. */
    public Run(long nowMillis, LongConsumer listener) {
        this.nowMillis = nowMillis;
        this.listener = listener;
    }

    /** Starts on a document. The same seed gives the same random numbers. */
    public void begin(long seed) {
        this.seed = seed;
        if (random != null) random = null;
        if (collisions != null) collisions = null;
        firstStep = steps();
        bytes = 0;
        step();
    }

    public boolean writesSource() {
        return spellings != null;
    }

    /** For all documents so far. */
    public long steps() {
        return grantedSteps - fuel;
    }

    public void step() {
        if (--fuel < 0) refuel();
    }

    public void step(long steps) {
        fuel -= steps;
        if (fuel < 0) refuel();
    }

    private void refuel() {
        if (steps() - firstStep > MAX_STEPS)
            throw Halt.overLimit("the script took more than " + MAX_STEPS + " steps for one document");
        grantedSteps += STEPS_BETWEEN_CHECKS - fuel;
        fuel = STEPS_BETWEEN_CHECKS;
        tell(0);
        checkTime();
    }

    /** Steps bound nearly everything. This is for what they misjudge, such as keys that were chosen to collide. */
    private void checkTime() {
        if (stopwatch == null) stopwatch = new Stopwatch();
        if (timedFirstStep != firstStep) {
            timedFirstStep = firstStep;
            stopwatch.restart();
        } else if (stopwatch.elapsedNanos() > TimeUnit.SECONDS.toNanos(MAX_SECONDS))
            throw Halt.overLimit("the script ran for more than " + MAX_SECONDS + " seconds on one document");
    }

    /** Call it before allocating. */
    public void allocate(long more) {
        bytes += more;
        if (bytes > claimedBytes) claim();
        step(more >> 6);
    }

    private void claim() {
        if (bytes > MAX_BYTES)
            throw Halt.overLimit("the script allocated more than " + (MAX_BYTES >> 20) + " MB for one document");
        long wanted = Math.min(MAX_BYTES, bytes + bytes / 4);
        tell(wanted - claimedBytes);
        claimedBytes = wanted;
    }

    private void tell(long more) {
        try {
            listener.accept(more);
        } catch (RuntimeException e) {
            throw new Halt(e);
        }
    }

    /** For places in a collection, and the boxed numbers that they may hold. */
    public void allocateElements(long count) {
        allocate(count * ELEMENT_BYTES);
    }

    public void allocateText(long characters) {
        allocate(TEXT_BYTES + 2 * characters);
    }

    public void read(CharSequence text) {
        step(text.length() / CHARACTERS_IN_A_STEP);
    }

    public void enter() {
        if (++depth > MAX_CALL_DEPTH)
            throw Halt.overLimit("the script's functions called each other more than " + MAX_CALL_DEPTH + " deep");
        step();
    }

    public void leave() {
        depth--;
    }

    public long nowMillis() {
        return nowMillis;
    }

    public double random() {
        if (random == null) random = new SplittableRandom(new SplittableRandom(nowMillis).nextLong() ^ seed);
        return random.nextDouble();
    }

    /** Each function that a failure leaves says where it stood. The innermost counts. */
    public void failedAt(int offset) {
        if (failedAt < 0) failedAt = offset;
    }

    /** Where the script failed. It may then run again. */
    public int recover(int toDepth) {
        int offset = Math.max(0, failedAt);
        failedAt = -1;
        depth = toDepth;
        return offset;
    }
}
