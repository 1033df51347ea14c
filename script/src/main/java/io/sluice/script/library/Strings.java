package io.sluice.script.library;

import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.ScriptValues;
import io.sluice.script.runtime.Texts;
import java.util.ArrayList;
import java.util.Formattable;
import java.util.FormattableFlags;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The methods of strings and their builders. */
public final class Strings {
    /** A search compares up to the product of two lengths, many characters at a time. */
    private static final int COMPARISONS_IN_A_STEP = 64;

    private static final int MAX_FORMAT_LENGTH = 1024;
    private static final Pattern WIDE_FORMAT = Pattern.compile("%[-#+ ,(.$<\\d]*\\d{4}");

    /** An argument of a format, which pays for what {@code %S} and {@code %h} do with it. */
    private record Printed(Object value, String text, Run run) implements Formattable {
        @Override
        public void formatTo(Formatter out, int flags, int width, int precision) {
            String shown = precision >= 0 && precision < text.length() ? text.substring(0, precision) : text;
            if ((flags & FormattableFlags.UPPERCASE) != 0) shown = LetterCase.toUpperCase(shown, run);
            String padding = " ".repeat(Math.max(0, width - shown.length()));
            if ((flags & FormattableFlags.LEFT_JUSTIFY) != 0) out.format("%s%s", shown, padding);
            else out.format("%s%s", padding, shown);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Printed that && ScriptValues.same(value, that.value, run);
        }

        @Override
        public int hashCode() {
            return ScriptValues.hash(value, run);
        }
    }

    private Strings() {}

    public static int length(String text) {
        return text.length();
    }

    public static int length(CharSequence text) {
        return text.length();
    }

    public static boolean isEmpty(String text) {
        return text.isEmpty();
    }

    public static char charAt(CharSequence text, int index) {
        return text.charAt(index);
    }

    public static String concat(String text, String more, Run run) {
        return Texts.join(text, Objects.requireNonNull(more), run);
    }

    public static char[] toCharArray(String text, Run run) {
        run.allocateText(text.length());
        return text.toCharArray();
    }

    public static boolean contains(String text, CharSequence part, Run run) {
        return indexOf(text, part.toString(), run) >= 0;
    }

    public static int indexOf(String text, String part, Run run) {
        return indexOf(text, part, 0, run);
    }

    public static int indexOf(String text, String part, int from, Run run) {
        search(text, part, run);
        return text.indexOf(part, from);
    }

    public static int lastIndexOf(String text, String part, Run run) {
        search(text, part, run);
        return text.lastIndexOf(part);
    }

    private static void search(String text, String part, Run run) {
        run.step((1L + text.length()) * (1L + part.length()) / COMPARISONS_IN_A_STEP);
    }

    public static String replace(String text, CharSequence old, CharSequence replacement, Run run) {
        String part = old.toString();
        search(text, part, run);
        long count = 0;
        if (part.isEmpty()) count = text.length() + 1L;
        else for (int at = text.indexOf(part); at >= 0; at = text.indexOf(part, at + part.length())) count++;
        run.allocateText(text.length() + count * (replacement.length() + 2L));
        return text.replace(part, replacement);
    }

    public static String[] splitOnToken(String text, String token, Run run) {
        return splitOnToken(text, token, -1, run);
    }

    /** A limit below one is no limit. */
    public static String[] splitOnToken(String text, String token, int limit, Run run) {
        search(text, token, run);
        List<String> parts = new ArrayList<>();
        int from = 0;
        while (!token.isEmpty() && parts.size() + 1 != limit) {
            int at = text.indexOf(token, from);
            if (at < 0) break;
            parts.add(Texts.made(text.substring(from, at), run));
            from = at + token.length();
        }
        parts.add(Texts.made(text.substring(from), run));
        return parts.toArray(String[]::new);
    }

    @Static(String.class)
    public static String valueOf(@Nullable Object value, Run run) {
        return Texts.of(value, run);
    }

    @Static(value = String.class, name = "join")
    public static String joinWith(CharSequence separator, Iterable<?> parts, Run run) {
        return join(parts, separator, run);
    }

    public static String join(Iterable<?> parts, CharSequence separator, Run run) {
        StringBuilder out = new StringBuilder();
        CharSequence before = "";
        for (Object part : parts) {
            append(append(out, before, run), part, run);
            before = separator;
        }
        return Texts.made(out.toString(), run);
    }

    @Static(String.class)
    @SuppressWarnings("AnnotateFormatMethod")
    public static String format(String format, Object[] arguments, Run run) {
        if (format.length() > MAX_FORMAT_LENGTH || WIDE_FORMAT.matcher(format).find())
            throw new IllegalArgumentException(
                    "a format may have " + MAX_FORMAT_LENGTH + " characters, and widths below 1000");
        Object[] plain = new Object[arguments.length];
        long longest = 0;
        for (int i = 0; i < plain.length; i++) {
            String text = Texts.of(arguments[i], run);
            plain[i] = arguments[i] instanceof CharSequence || ScriptValues.isContainer(arguments[i])
                    ? new Printed(arguments[i], text, run)
                    : arguments[i];
            longest = Math.max(longest, text.length());
            run.step();
        }
        run.allocateText(format.length() + format.chars().filter(c -> c == '%').count() * (longest + 1000));
        return String.format(Locale.ROOT, format, plain);
    }

    @Static(value = StringBuilder.class, name = Member.NEW)
    public static StringBuilder builder(Run run) {
        return builder("", run);
    }

    @Static(value = StringBuilder.class, name = Member.NEW)
    public static StringBuilder builder(CharSequence start, Run run) {
        run.allocateText(start.length() + 16L);
        return new StringBuilder(start);
    }

    public static StringBuilder append(StringBuilder builder, @Nullable Object value, Run run) {
        String text = Texts.of(value, run);
        run.step();
        // Its array doubles.
        run.allocate(4L * text.length());
        return builder.append(text);
    }

    public static void setLength(StringBuilder builder, int length, Run run) {
        run.allocate(4 * Math.max(0, (long) length - builder.length()));
        builder.setLength(length);
    }
}
