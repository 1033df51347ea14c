package io.sluice.write;

import io.sluice.error.SluiceException;
import io.sluice.script.ScriptErrors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps what a document holds out of errors that are stored or logged, which no erasure would reach, or that go to a sender who may
 * not read it. {@code StoredValuesTest} tries every type of field.
 */
public final class StoredValues {
    /** Where a reason begins to quote a value, or something that a script has made of one. */
    private static final Pattern QUOTE = Pattern.compile(
            "\\. Preview of field's value|, but was |(?<=^failed to parse|^failed to create query):"
                    + "|(?<=^Operation type|^Invalid index name|^Validation Failed: 1: id|is not negative) (but was )?\\[");

    private static final String NOT_SHOWN = ". The value is not valid there, and is not shown";

    private StoredValues() {}

    /** The same error, which still names the document and the field, or the place in the script. */
    public static SluiceException withheldFrom(SluiceException failure) {
        SluiceException ofScript = ScriptErrors.withoutQuotes(failure);
        if (ofScript != null) return ofScript;
        Matcher quote = QUOTE.matcher(failure.reason());
        if (!quote.find()) return failure;
        return new SluiceException(
                failure.status(), failure.type(), failure.reason().substring(0, quote.start()) + NOT_SHOWN);
    }

    /** For a log: where it was thrown, without its message. */
    public static RuntimeException traceOf(RuntimeException failure) {
        RuntimeException trace = new RuntimeException(failure.getClass().getName());
        trace.setStackTrace(failure.getStackTrace());
        return trace;
    }
}
