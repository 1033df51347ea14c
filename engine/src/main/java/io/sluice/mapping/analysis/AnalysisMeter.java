package io.sluice.mapping.analysis;

import io.sluice.error.SluiceException;
import io.sluice.memory.MemoryLedger;
import java.io.Reader;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * Counts what analysis really makes for one document, query or text, since a chain of filters can make any amount of a few words.
 * Work is counted in <em>steps</em>: one for each 4 characters that are scanned, one for each token that a tokenizer or filter
 * yields, and more if that is long, or is made of a long one. For one thread.
 *
 * <p>Steps are an estimate, and some texts make a step take a thousand times as long. So the work is also limited in time.
 */
public final class AnalysisMeter {
    /** A few seconds of work. */
    public static final long DOCUMENT_STEPS = 200_000_000;

    /** Of a core, for one document, query or text. */
    public static final Duration MAX_TIME = Duration.ofSeconds(5);

    /** This includes compiling what the rules were analyzed for. */
    private static final Duration MAX_DEFINITION_TIME = Duration.ofSeconds(30);

    private static final String OUT_OF_TIME = " s of a core in all";
    private static final int STEPS_BETWEEN_CHECKS = 256;
    private static final long READ_STEPS = 100_000_000;
    private static final long READ_BYTES = 64 << 20;
    private static final int READ_STEPS_PER_CHARACTER = 2_000;
    private static final int SCANNED_CHARACTERS_FOR_A_STEP = 4;
    /** What the shortest text counts as, since one word can have many synonyms. */
    private static final int LEAST_CHARACTERS = 50;

    private static final int BYTES_FOR_A_KEPT_TOKEN = 256;
    /** What Lucene buffers for a term that it has not met yet, beside the term itself. */
    private static final int BYTES_FOR_A_NEW_TERM = 64;

    private static final int BYTES_FOR_A_POSITION = 2;
    /** One term in so many, chosen by its hash, stands for the others when distinct terms are counted. */
    private static final int TERMS_FOR_A_SAMPLE = 32;

    /** A compiled definition stays on every node, so it may take half of what a request may. */
    private static final int WEIGHT_OF_WHAT_STAYS = 2;

    private static final int REPORT_EVERY_BYTES = 256 << 10;
    private static final ScopedValue<AnalysisMeter> CURRENT = ScopedValue.newInstance();
    private static final ScopedValue<CoreTime> SHARED_TIME = ScopedValue.newInstance();
    private static final ScopedValue<LongConsumer> SCALE = ScopedValue.newInstance();

    private final Use use;
    private final Shared shared;
    private final LongConsumer growth;
    private final Set<Integer> sample = new HashSet<>();
    private final Duration maxTime;
    private CoreTime time = new CoreTime();
    private long checkedSteps;
    private long characters = LEAST_CHARACTERS;
    private long steps;
    private long bytes;
    private long reportedBytes;

    private enum Use {
        TEXT,
        DEFINITION,
        NEW_DOCUMENT,
        ACCEPTED_DOCUMENT
    }

    /** What documents that go into one buffer of Lucene's have in common. Thread-safe. */
    public static final class Shared {
        /** A longer text is always measured. */
        private static final int LONGEST_TRUSTED = 64 << 10;

        /** A step may go over the rest of a word at each of its characters, which is of no account up to this length. */
        private static final int SHORT_WORD = 64;

        private final Set<Integer> sample = ConcurrentHashMap.newKeySet();
        private final AtomicLong trustedCharacters;

        /** So much plain text is indexed without being measured first, which would take as long again. */
        public Shared(long trustedCharacters) {
            this.trustedCharacters = new AtomicLong(trustedCharacters);
        }
    }

    private AnalysisMeter(Use use, Shared shared, LongConsumer growth) {
        this(use, shared, growth, MAX_TIME);
    }

    private AnalysisMeter(Use use, Shared shared, LongConsumer growth, Duration maxTime) {
        this.maxTime = maxTime;
        this.use = use;
        this.shared = shared;
        this.growth = growth;
    }

    /** For texts whose tokens are looked at one by one. A text that is analyzed outside of {@link #run} has one to itself. */
    public static AnalysisMeter forTexts() {
        return forTexts(_ -> {});
    }

    /** The consumer is told of each further amount of memory that is taken, or now and then of none, and may throw. */
    public static AnalysisMeter forTexts(LongConsumer claim) {
        AtomicLong claimed = new AtomicLong();
        return new AnalysisMeter(Use.TEXT, new Shared(0), bytes -> {
            if (bytes > READ_BYTES) throw refusal("takes more than " + (READ_BYTES >> 20) + " MB");
            claim.accept(bytes - claimed.getAndSet(bytes));
        });
    }

    /** For compiling an index's new analysis, which may take as much for a moment as any request. */
    public static AnalysisMeter forDefinition(long heapBytes) {
        return new AnalysisMeter(
                Use.DEFINITION,
                new Shared(0),
                bytes -> {
                    if (bytes <= MemoryLedger.requestBytesOf(heapBytes)) return;
                    throw SluiceException.illegalArgument(
                            "the analysis settings compile to more than this node's heap has room for."
                                    + " Use shorter lists of synonyms, or fewer analyzers that differ ahead of them, or a larger heap");
                },
                MAX_DEFINITION_TIME);
    }

    /** Does work that compiles analysis, and tells the consumer what each step keeps. It limits nothing. */
    public static <T, E extends Exception> T weighing(LongConsumer kept, ScopedValue.CallableOp<T, E> work) throws E {
        return ScopedValue.where(SCALE, kept).call(work);
    }

    /** For what a compiled step keeps. Nothing meters a definition that is stored already. */
    static void onCompiled(long bytes) {
        if (SCALE.isBound()) SCALE.get().accept(bytes);
        if (!isRunning()) return;
        AnalysisMeter meter = current();
        meter.addBytes(meter.use == Use.DEFINITION ? WEIGHT_OF_WHAT_STAYS * bytes : bytes);
    }

    /** The consumer is told the document's {@link #bytes} as they grow, and throws to refuse it. */
    public static AnalysisMeter forNewDocument(Shared shared, LongConsumer growth) {
        return forNewDocument(shared, growth, MAX_TIME);
    }

    public static AnalysisMeter forNewDocument(Shared shared, LongConsumer growth, Duration maxTime) {
        return new AnalysisMeter(Use.NEW_DOCUMENT, shared, growth, maxTime);
    }

    /** As {@link #forNewDocument}, but with no limit on steps or time, since what was acknowledged must be indexed. */
    public static AnalysisMeter forAcceptedDocument(Shared shared, LongConsumer growth) {
        return new AnalysisMeter(Use.ACCEPTED_DOCUMENT, shared, growth);
    }

    /** The one that this thread is running under, or else a new one for texts. */
    public static AnalysisMeter current() {
        if (CURRENT.isBound()) return CURRENT.get();
        AnalysisMeter own = forTexts();
        if (SHARED_TIME.isBound()) {
            own.time = SHARED_TIME.get();
            own.checkTime();
        }
        return own;
    }

    /** Does work in which the texts that have a meter to themselves still take from this one's time. */
    public <T, E extends Exception> T sharingTime(ScopedValue.CallableOp<T, E> work) throws E {
        return ScopedValue.where(SHARED_TIME, time).call(work);
    }

    public static boolean isRunning() {
        return CURRENT.isBound();
    }

    /** Counts all the analysis that the work does. */
    public <T extends @Nullable Object, E extends Exception> T run(ScopedValue.CallableOp<T, E> work) throws E {
        return ScopedValue.where(CURRENT, this).call(work);
    }

    public long steps() {
        return steps;
    }

    /** The heap that the work has taken, and that Lucene will take for its terms. */
    public long bytes() {
        return bytes;
    }

    /** Whether a text that makes at most a term of each character may go unmeasured. */
    public boolean trusts(String text) {
        return text.length() <= Shared.LONGEST_TRUSTED && shared.trustedCharacters.addAndGet(-weightOf(text)) >= 0;
    }

    /** The length of a plain text that takes as long as this one may. */
    private static long weightOf(String text) {
        long weight = text.length();
        for (int at = Shared.SHORT_WORD; at < text.length(); at += Shared.SHORT_WORD) {
            int start = text.lastIndexOf(' ', at) + 1;
            int space = text.indexOf(' ', at);
            at = space < 0 ? text.length() : space;
            long word = (long) at - start;
            if (word > Shared.SHORT_WORD) weight += word * word / (2 * Shared.SHORT_WORD);
        }
        return weight;
    }

    /** The same text, for an analyzer that may read on for long and yield no token. */
    public Reader timed(Reader text) {
        return new TimedText(text, this, Integer.MAX_VALUE);
    }

    /** What throws a 400 once the time of this thread's document is up. Null if it is at work on none, or on an accepted one. */
    public static @Nullable Runnable timeCheckOfANewDocument() {
        return isRunning() && current().use == Use.NEW_DOCUMENT ? current()::checkTime : null;
    }

    /** Throws a 400 once the time is up. */
    void checkTime() {
        if (use == Use.ACCEPTED_DOCUMENT || !time.advance()) return;
        if (time.nanos() > maxTime.toNanos())
            throw refusal("has steps that take more than " + maxTime.toSeconds() + OUT_OF_TIME);
        growth.accept(reportedBytes);
    }

    /** Unlike the other limits, this one may not be met by another try. */
    public static boolean ranOutOfTime(RuntimeException failure) {
        return failure instanceof SluiceException refusal && refusal.reason().contains(OUT_OF_TIME);
    }

    /** Counts a term that will be indexed. */
    public void addTerm(String field, BytesRef term) {
        addSteps(1);
        int hash = StringHelper.murmurhash3_x86_32(term, field.hashCode());
        boolean isNew = hash % TERMS_FOR_A_SAMPLE == 0 && !shared.sample.contains(hash) && sample.add(hash);
        addBytes(BYTES_FOR_A_POSITION + (isNew ? (long) TERMS_FOR_A_SAMPLE * (BYTES_FOR_A_NEW_TERM + term.length) : 0));
    }

    /** Call it once the document's bytes are paid for. Those that share its buffer then get its terms for nothing. */
    public void shareTerms() {
        shared.sample.addAll(sample);
    }

    public void addBytes(long more) {
        bytes += more;
        if (bytes - reportedBytes < REPORT_EVERY_BYTES) return;
        reportedBytes = bytes;
        growth.accept(bytes);
    }

    /** The consumer hears no more until the most that it was told is passed. */
    void releaseBytes(long fewer) {
        bytes -= fewer;
    }

    void addCharacters(int read) {
        characters += read;
    }

    /** For a text that an analyzer is about to be given, which takes time even if it has no words. A custom one counts for itself. */
    public void addText(Analyzer analyzer, int length) {
        if (analyzer instanceof Chain.Built) return;
        addCharacters(length);
        addScanned(length);
    }

    void addScanned(int length) {
        addSteps(Math.ceilDiv(length, SCANNED_CHARACTERS_FOR_A_STEP));
    }

    /** What a token takes while it is held with all its attributes. */
    public static long bytesOfKeptToken(int length) {
        return BYTES_FOR_A_KEPT_TOKEN + 2L * length;
    }

    /** Throws a 400 once there are too many. */
    public void addSteps(long more) {
        steps += more;
        long allowed = switch (use) {
            case TEXT -> Math.min(READ_STEPS, characters * READ_STEPS_PER_CHARACTER);
            case DEFINITION, NEW_DOCUMENT -> DOCUMENT_STEPS;
            case ACCEPTED_DOCUMENT -> Long.MAX_VALUE;
        };
        if (steps > allowed) throw refusal("takes more than " + allowed + " steps");
        if (steps - checkedSteps < STEPS_BETWEEN_CHECKS) return;
        checkedSteps = steps;
        checkTime();
    }

    /** For a filter that has made a token far longer than any word of the text. */
    void onOvergrownToken(int length) {
        if (use != Use.ACCEPTED_DOCUMENT) throw refusal("makes a token of " + length + " characters");
    }

    private static SluiceException refusal(String complaint) {
        return SluiceException.illegalArgument(
                "the analysis " + complaint + ". Shorten the text, or use fewer filters and synonyms that multiply it");
    }
}
