package io.sluice.write;

import io.sluice.error.SluiceException;
import io.sluice.script.ScriptErrors;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps what a document holds out of errors that are stored or logged, which no erasure would reach, or that go to a sender who may
 * not read it. {@code StoredValuesTest} tries every type of field.
 */
public final class StoredValues {
    /** These name only the document, its index or a field, up to where {@link #MAPPINGS_QUOTE} finds more. */
    private static final Set<String> KNOWN_TYPES = Set.of(
            "mapper_parsing_exception",
            "strict_dynamic_mapping_exception",
            "routing_missing_exception",
            "cluster_block_exception",
            "index_closed_exception",
            "version_conflict_engine_exception",
            "id_collision_exception");

    private static final Pattern MAPPINGS_QUOTE =
            Pattern.compile("\\. Preview of field's value|, but was |(?<=^failed to parse):");

    /** Reasons of other types that are known to name no more than those. */
    private static final Pattern KNOWN_REASONS = Pattern.compile(
            "Limit of |mapper \\[|document \\[|Modifying \\[|Can't reindex |reindex cannot write |Document contains at least one immense");

    /** Any other reason is cut where it first quotes anything, so that a new error is safe without being listed. */
    private static final Pattern ANY_QUOTE =
            Pattern.compile("\\s*([\\[{\"]|(?<!\\w)'|(?<!^Validation Failed|^Validation Failed: 1):)");

    private static final String NOT_SHOWN = "The rest may quote a value, and is not shown";

    private StoredValues() {}

    /** The same error, which still names the document and the field, or the place in the script. */
    public static SluiceException withheldFrom(SluiceException failure) {
        SluiceException ofScript = ScriptErrors.withoutQuotes(failure);
        if (ofScript != null) return ofScript;
        if (isOfTheCluster(failure) || KNOWN_REASONS.matcher(failure.reason()).lookingAt()) return failure;
        String shown = cutAt(KNOWN_TYPES.contains(failure.type()) ? MAPPINGS_QUOTE : ANY_QUOTE, failure.reason());
        return shown.equals(failure.reason()) ? failure : new SluiceException(failure.status(), failure.type(), shown);
    }

    /** An unexpected failure's class, and its message as far as that quotes nothing. */
    public static String describe(Throwable failure) {
        String message = failure.getMessage();
        return failure.getClass().getName() + (message == null ? "" : ": " + cutAt(ANY_QUOTE, message));
    }

    private static String cutAt(Pattern quotes, String reason) {
        Matcher quote = quotes.matcher(reason);
        if (!quote.find()) return reason;
        return quote.start() == 0 ? NOT_SHOWN : reason.substring(0, quote.start()) + ". " + NOT_SHOWN;
    }

    /** Overload and faults say nothing of a document. An unexpected failure may. */
    private static boolean isOfTheCluster(SluiceException failure) {
        return failure.status() == 429
                || (failure.status() >= 500 && !failure.type().equals("exception"));
    }

    /** For a log: where it was thrown, without its message. */
    public static RuntimeException traceOf(RuntimeException failure) {
        RuntimeException trace = new RuntimeException(failure.getClass().getName());
        trace.setStackTrace(failure.getStackTrace());
        return trace;
    }
}
