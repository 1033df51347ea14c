package io.sluice.script;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The errors of scripts. Between nodes and in receipts an error is only a type and a reason, so the reason holds the position
 * in a form that people can read, and from which {@link #describe} makes OpenSearch's fields again.
 */
public final class ScriptErrors {
    private static final String TYPE = "script_exception";
    private static final String IN_UPDATE = "failed to execute script";
    private static final int SHOWN_AROUND = 25;
    private static final int MAX_MESSAGE_LENGTH = 400;
    private static final int MAX_SOURCE_LENGTH = 2000;

    private static final Pattern REASON = Pattern.compile(
            "(?<update>" + IN_UPDATE
                    + ": )?(?<stage>\\w+ error) at offset (?<offset>\\d{1,9}): (?<type>\\w+): (?<message>[^\n]*)"
                    + "\nfrom offset (?<start>\\d{1,9}): (?<excerpt>[^\n]*)\nof: (?<source>.*)",
            Pattern.DOTALL);

    private ScriptErrors() {}

    /** @param codePoints how many come before the place of the error */
    static SluiceException of(String stage, String source, int codePoints, String type, String message) {
        int offset = source.offsetByCodePoints(0, Math.clamp(codePoints, 0, source.codePointCount(0, source.length())));
        int start = Math.max(0, offset - SHOWN_AROUND);
        String excerpt = source.substring(start, Math.min(source.length(), offset + SHOWN_AROUND));
        return new SluiceException(
                400,
                TYPE,
                stage + " error at offset " + offset + ": " + type + ": " + oneLine(shortened(message))
                        + "\nfrom offset " + start + ": " + oneLine(excerpt) + "\nof: "
                        + cut(source, MAX_SOURCE_LENGTH));
    }

    /** For a text of a script's making that an error shows. */
    static String shortened(String text) {
        return cut(text, MAX_MESSAGE_LENGTH);
    }

    private static String cut(String text, int length) {
        return text.length() <= length ? text : text.substring(0, length) + " ...";
    }

    private static String oneLine(String text) {
        return text.replace('\n', ' ');
    }

    /** OpenSearch wraps the error of an update's script in another. */
    public static SluiceException inUpdate(SluiceException failure) {
        return failure.type().equals(TYPE)
                ? SluiceException.illegalArgument(IN_UPDATE + ": " + failure.reason())
                : failure;
    }

    /** The same error with only its place and kind, since its message and its script may have anybody's data. Null if it is not a script's. */
    public static @Nullable SluiceException withoutQuotes(SluiceException failure) {
        Matcher parts = REASON.matcher(failure.reason());
        if (!parts.matches()) return null;
        return new SluiceException(
                failure.status(),
                failure.type(),
                failure.reason().substring(0, parts.start("message")) + "its message is not kept\nfrom offset "
                        + parts.group("offset") + ": \nof: ");
    }

    /** The error in OpenSearch's form, or null if it is not a script's. */
    public static @Nullable ObjectNode describe(SluiceException failure) {
        Matcher parts = REASON.matcher(failure.reason());
        if (!parts.matches()) return null;
        int offset = Integer.parseInt(parts.group("offset"));
        int start = Integer.parseInt(parts.group("start"));
        String excerpt = parts.group("excerpt");
        ObjectNode error = Json.object().put("type", TYPE).put("reason", parts.group("stage"));
        error.putArray("script_stack")
                .add(excerpt)
                .add(" ".repeat(Math.clamp((long) offset - start, 0, SHOWN_AROUND)) + "^---- HERE");
        error.put("script", parts.group("source")).put("lang", Script.LANGUAGE);
        error.putObject("position").put("offset", offset).put("start", start).put("end", start + excerpt.length());
        error.putObject("caused_by").put("type", parts.group("type")).put("reason", parts.group("message"));
        if (parts.group("update") == null) return error;
        return Json.object()
                .put("type", failure.type())
                .put("reason", IN_UPDATE)
                .set("caused_by", error);
    }
}
