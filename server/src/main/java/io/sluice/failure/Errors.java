package io.sluice.failure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.script.ScriptErrors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns failures into OpenSearch's error shape. */
public final class Errors {
    private static final Logger LOG = LoggerFactory.getLogger(Errors.class);
    private static final String NO_SUCH_INDEX = "no such index [";

    private Errors() {}

    /** What to tell a client. Anything but a {@link SluiceException} is a bug: it is logged, and becomes a 500. */
    public static SluiceException explain(Throwable failure) {
        Throwable cause = Failures.unwrap(failure);
        if (cause instanceof SluiceException known) return known;
        if (cause instanceof RejectedExecutionException) {
            return SluiceException.rejected("this node is too busy or is stopping");
        }
        LOG.error("a request failed unexpectedly", cause);
        return new SluiceException(500, "exception", cause.toString());
    }

    /** The whole answer: <code>{"error": {"root_cause", "type", "reason"}, "status"}</code>. */
    public static ObjectNode body(SluiceException failure) {
        ObjectNode body = Json.object();
        ObjectNode cause = cause(failure);
        ObjectNode error = body.putObject("error");
        error.putArray("root_cause").add(cause);
        error.setAll(cause);
        return body.put("status", failure.status());
    }

    /** The high-level Java client cannot print an error that has an index and no uuid. */
    public static ObjectNode inMissingIndex(ObjectNode error, @Nullable String index) {
        return error.put("index", index).put("index_uuid", "_na_");
    }

    /** Just type and reason, as in a bulk item. */
    public static ObjectNode cause(SluiceException failure) {
        ObjectNode ofScript = ScriptErrors.describe(failure);
        if (ofScript != null) return ofScript;
        String reason = failure.reason();
        ObjectNode cause = Json.object().put("type", failure.type()).put("reason", reason);
        if (failure.type().equals(SluiceException.INDEX_NOT_FOUND)
                && reason.startsWith(NO_SUCH_INDEX)
                && reason.endsWith("]")) {
            String index = reason.substring(NO_SUCH_INDEX.length(), reason.length() - 1);
            inMissingIndex(cause, index).put("resource.id", index).put("resource.type", "index_or_alias");
        }
        return cause;
    }
}
