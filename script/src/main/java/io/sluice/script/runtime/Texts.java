package io.sluice.script.runtime;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Values as text, written as Java writes them, and paid for as it grows. */
public final class Texts {
    private Texts() {}

    public static String join(@Nullable Object a, @Nullable Object b, Run run) {
        String first = of(a, run);
        String second = of(b, run);
        run.allocateText((long) first.length() + second.length());
        return first.concat(second);
    }

    public static String of(@Nullable Object value, Run run) {
        if (value instanceof String text) return text;
        if (value instanceof Number) return made(value.toString(), run);
        StringBuilder out = new StringBuilder();
        append(out, value, 0, run);
        return made(out.toString(), run);
    }

    /** For a text that is short, or not much longer than one that has been paid for. */
    public static String made(String text, Run run) {
        // An exception may have no message.
        if (text != null) run.allocateText(text.length());
        return text;
    }

    public static void read(@Nullable CharSequence text, Run run) {
        if (text != null) run.read(text);
    }

    private static void append(StringBuilder out, @Nullable Object value, int depth, Run run) {
        ScriptValues.requireShallow(depth);
        switch (value) {
            case Collection<?> elements ->
                appendAll(out.append('['), elements, depth + 1, run).append(']');
            case Map<?, ?> map ->
                appendAll(out.append('{'), map.entrySet(), depth, run).append('}');
            case Map.Entry<?, ?> entry -> {
                append(out, entry.getKey(), depth + 1, run);
                append(out.append('='), entry.getValue(), depth + 1, run);
            }
            case Wrapper wrapper
            when wrapper.held() == null -> out.append(wrapper.name()).append(".empty");
            case Wrapper wrapper ->
                append(out.append(wrapper.name()), Collections.singletonList(wrapper.held()), depth, run);
            case null, default -> {
                String text = String.valueOf(value);
                run.allocate(2L * text.length());
                out.append(text);
            }
        }
    }

    private static StringBuilder appendAll(StringBuilder out, Collection<?> elements, int depth, Run run) {
        String separator = "";
        for (Object element : elements) {
            run.allocateElements(1);
            append(out.append(separator), element, depth, run);
            separator = ", ";
        }
        return out;
    }
}
