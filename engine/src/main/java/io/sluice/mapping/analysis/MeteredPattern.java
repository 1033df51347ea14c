package io.sluice.mapping.analysis;

import io.sluice.error.SluiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;

/**
 * A user's regular expression, in Java's syntax, whose work on a text is counted in <em>steps</em> and limited by the text's length.
 * A text that needs more is a 400. No clock takes part, so a replay decides as the first run did. Thread-safe.
 *
 * <p>A step is a look at the text. A pattern can also backtrack without reading a character, as {@code (a?|b?){30}x} does at the
 * end of a text, so an empty lookahead is put at each fork. It always matches, and the matcher asks for the text's length at each.
 */
public final class MeteredPattern {
    private static final int MAX_LENGTH = 1_000;
    private static final String PROBE = "(?=)";

    /** Enough for a pattern that tries every stretch of a short text, and for a few hundred looks at each character of a long one. */
    private static final int STEPS_PER_CHARACTER = 1_000;

    /** For one text, or for all those of one document. */
    private static final int MAX_STEPS = 30_000_000;

    private static final ScopedValue<long[]> SHARED_STEPS = ScopedValue.newInstance();

    /** The matcher recurses as it goes, so this is what bounds its stack. */
    private static final int MAX_STEPS_AT_ONE_PLACE = 100_000;

    private static final long LARGE_STACK_BYTES = 128 << 20;

    private static final Pattern SYNTAX = Pattern.compile("""
            \\\\Q.*?(?:\\\\E|\\z) | \\\\[pPxNb]\\{[^}]*+} | \\\\c?. | (?<opens>\\[\\^?]?)
            | \\(\\?(?<flags>[a-zA-Z-]*+)[):] | \\(\\?? | (?<repeats>(?:[?*+]|\\{[\\d,]++})[?+]?) | .""", Pattern.COMMENTS | Pattern.DOTALL);

    private final String source;
    private final Pattern pattern;
    private final boolean followsLastMatch;

    /** What is wrong with it is an {@link IllegalArgumentException}. */
    public MeteredPattern(String source, int flags) {
        this(source, flags, true);
    }

    /** @param corrected false for {@code \G} to match at each place that is tried, as before 0.3.0 */
    MeteredPattern(String source, int flags, boolean corrected) {
        if (source.length() > MAX_LENGTH)
            throw new IllegalArgumentException("it has more than " + MAX_LENGTH + " characters");
        this.source = source;
        this.followsLastMatch = corrected
                && (flags & Pattern.LITERAL) == 0
                && SYNTAX.matcher(source)
                        .results()
                        .anyMatch(part -> part.group().equals("\\G"));
        try {
            Pattern plain = Pattern.compile(source, flags);
            this.pattern = (flags & Pattern.LITERAL) != 0 ? plain : Pattern.compile(withProbes(source), flags);
        } catch (PatternSyntaxException e) {
            throw new IllegalArgumentException(e.getDescription(), e);
        }
    }

    private static String withProbes(String source) {
        StringBuilder out = new StringBuilder();
        int classDepth = 0;
        for (Matcher part = SYNTAX.matcher(source); part.find(); ) {
            String text = part.group();
            if (part.group("opens") != null) classDepth++;
            if (classDepth > 0) {
                if (text.equals("]")) classDepth--;
                out.append(text);
                continue;
            }
            if (part.group("flags") != null && part.group("flags").contains("x"))
                throw new IllegalArgumentException("the flag for comments is not supported");
            if (part.group("repeats") != null && text.matches(".*\\d{4}.*"))
                throw new IllegalArgumentException("a count is over 999");
            out.append(text.equals(")") || text.equals("|") ? PROBE : "")
                    .append(text)
                    .append(part.group("repeats") != null ? PROBE : "");
        }
        return out.toString();
    }

    /** Does work in which all patterns and texts share one limit, since a document can have a hundred thousand texts. */
    public static <T, E extends Exception> T sharingSteps(ScopedValue.CallableOp<T, E> work) throws E {
        return ScopedValue.where(SHARED_STEPS, new long[] {MAX_STEPS}).call(work);
    }

    public boolean matches(String text) {
        return metered(text, meter -> matcher(meter).matches());
    }

    /** The text from {@code start} to {@code end} became what lies from {@code newStart} to {@code newEnd}. */
    record Edit(int start, int end, int newStart, int newEnd) {}

    /** @param edits those that changed the length */
    record Replaced(String text, List<Edit> edits) {}

    /** Reads one as {@link Matcher#replaceAll} would. What is wrong with it is an {@link IllegalArgumentException}. */
    Replacement replacement(String text) {
        return Replacement.parse(text, pattern.matcher("").groupCount(), pattern.namedGroups());
    }

    /** A result over the given length is a 400. */
    Replaced replace(String text, Replacement replacement, boolean all, int maxLength) {
        return metered(text, meter -> {
            Matcher match = matcher(meter);
            StringBuilder out = new StringBuilder();
            List<Edit> edits = new ArrayList<>();
            int done = 0;
            for (int from = 0; from <= text.length() && find(match, meter, from); ) {
                int start = match.start();
                int newStart = out.append(text, done, start).length();
                done = match.end();
                if (!replacement.appendTo(out, text, match, maxLength - (text.length() - done)))
                    throw refusal("makes a text of " + text.length() + " characters longer than " + maxLength);
                if (out.length() - newStart != done - start) edits.add(new Edit(start, done, newStart, out.length()));
                if (!all) break;
                from = done > start ? done : placeAfter(text, start);
            }
            return new Replaced(
                    done == 0 && out.isEmpty()
                            ? text
                            : out.append(text, done, text.length()).toString(),
                    edits);
        });
    }

    int groupCount() {
        return pattern.matcher("").groupCount();
    }

    /** The start and the end, in turn, of these groups in each match. Empty groups are left out, but for the whole match. */
    int[] spans(String text, int firstGroup, int lastGroup) {
        return metered(text, meter -> {
            Matcher match = matcher(meter);
            IntStream.Builder spans = IntStream.builder();
            for (int from = 0; from <= text.length() && find(match, meter, from); ) {
                for (int group = firstGroup; group <= lastGroup; group++) {
                    meter.step();
                    if (group == 0 || match.end(group) > match.start(group))
                        spans.add(match.start(group)).add(match.end(group));
                }
                from = match.end() > match.start() ? match.end() : placeAfter(text, match.start());
            }
            return spans.build().toArray();
        });
    }

    /** Tries one place after another, so that each earns its steps. That moves {@code \G} along, so a pattern with it searches by itself. */
    private boolean find(Matcher match, Meter meter, int from) {
        if (followsLastMatch) {
            meter.reach(from);
            return match.find();
        }
        for (int at = from; at <= meter.text.length(); at = placeAfter(meter.text, at)) {
            meter.reach(at);
            if (match.region(at, meter.text.length()).lookingAt()) return true;
        }
        return false;
    }

    private static int placeAfter(String text, int at) {
        return at + (at < text.length() ? Character.charCount(text.codePointAt(at)) : 1);
    }

    /** Replaces every match in a text. What is wrong with the replacement is an {@link IllegalArgumentException}. */
    public UnaryOperator<String> replacingAll(String replacement, int maxLength) {
        Replacement parsed = replacement(replacement);
        return text -> replace(text, parsed, true, maxLength).text();
    }

    private Matcher matcher(Meter text) {
        return pattern.matcher(text).useTransparentBounds(true).useAnchoringBounds(false);
    }

    /** Only a run that ends is charged, since one that overflows its stack gets further or less far by chance. */
    private <T> T metered(String text, Function<Meter, T> work) {
        long[] shared = SHARED_STEPS.orElse(new long[] {MAX_STEPS});
        long allowed = Math.min(shared[0], (text.length() + 1L) * STEPS_PER_CHARACTER);
        return withEnoughStack(() -> {
            Meter meter = new Meter(text, allowed);
            T result = work.apply(meter);
            shared[0] -= allowed - meter.left;
            return result;
        });
    }

    /** Whether a thread's own stack is enough depends on what has been compiled so far, and must not decide the outcome. */
    private <T> T withEnoughStack(Supplier<T> work) {
        try {
            return work.get();
        } catch (StackOverflowError _) {
            try {
                return CompletableFuture.supplyAsync(
                                work, Thread.ofPlatform().name("pattern").stackSize(LARGE_STACK_BYTES)::start)
                        .join();
            } catch (CompletionException e) {
                throw e.getCause() instanceof SluiceException refusal ? refusal : e;
            }
        }
    }

    private SluiceException refusal(String complaint) {
        return SluiceException.illegalArgument("the pattern [" + source + "] " + complaint);
    }

    private final class Meter implements CharSequence {
        private final String text;
        private long left;
        private int reached;
        private int leftHere = MAX_STEPS_AT_ONE_PLACE;

        Meter(String text, long allowed) {
            this.text = text;
            this.left = allowed;
        }

        /** Steps are earned as the text goes by, so a pattern that is too slow for a long text is refused near its start. */
        void reach(int place) {
            leftHere =
                    (int) Math.min(MAX_STEPS_AT_ONE_PLACE, leftHere + (long) (place - reached) * STEPS_PER_CHARACTER);
            reached = place;
        }

        private void step() {
            if (--left < 0 || --leftHere < 0)
                throw refusal(
                        "takes too many steps on a text of " + text.length() + " characters, or on its whole document");
        }

        @Override
        public int length() {
            step();
            return text.length();
        }

        @Override
        public char charAt(int index) {
            step();
            return text.charAt(index);
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
