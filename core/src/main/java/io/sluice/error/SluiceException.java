package io.sluice.error;

/** An error that a client is told about, with OpenSearch's HTTP status and error type. It crosses nodes intact. */
public class SluiceException extends RuntimeException {
    public static final String AFTER_SAVING = "saved_write_exception";
    public static final String UNREPEATABLE = "unrepeatable_write_exception";
    public static final String INDEX_NOT_FOUND = "index_not_found_exception";

    private final int status;
    private final String type;

    public SluiceException(int status, String type, String reason) {
        // These are answers, not bugs, and overload makes many of them: no stack trace.
        super(reason, null, false, false);
        this.status = status;
        this.type = type;
    }

    public static SluiceException illegalArgument(String reason) {
        return new SluiceException(400, "illegal_argument_exception", reason);
    }

    /** A request whose parts do not fit together. */
    public static SluiceException invalid(String reason) {
        return new SluiceException(400, "action_request_validation_exception", "Validation Failed: 1: " + reason + ";");
    }

    public static SluiceException parsing(String reason) {
        return new SluiceException(400, "parsing_exception", reason);
    }

    /** A mapping, or a document that does not fit one. */
    public static SluiceException mapping(String reason) {
        return new SluiceException(400, "mapper_parsing_exception", reason);
    }

    /** For a write that was not saved, but may have left an index or a field behind, which a 4xx would deny. */
    public static SluiceException unfinishedWrite(String why) {
        return new SluiceException(
                503, "unavailable_shards_exception", "the write was not saved, and is unfinished: " + why);
    }

    /** For a failure that follows a saved write. It is no 503, which clients send again by themselves, so that a script would run twice. */
    public static SluiceException afterSaving(String reason) {
        return new SluiceException(500, AFTER_SAVING, reason);
    }

    /** In place of the 503 of a write that could be doubled, or undo another, if it were sent again unseen. */
    public static SluiceException unrepeatable(String reason) {
        return new SluiceException(500, UNREPEATABLE, reason);
    }

    public static SluiceException indexNotFound(String index) {
        return new SluiceException(404, INDEX_NOT_FOUND, "no such index [" + index + "]");
    }

    /** Overload. Nothing was done, so the client may send the request again. */
    public static SluiceException rejected(String reason) {
        return new SluiceException(429, "rejected_execution_exception", reason);
    }

    public int status() {
        return status;
    }

    public String type() {
        return type;
    }

    public String reason() {
        return String.valueOf(getMessage());
    }
}
