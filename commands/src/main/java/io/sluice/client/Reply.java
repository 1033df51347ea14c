package io.sluice.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * The outcome of a request. When no answer came, the status says why and the body is the cause in words.
 *
 * @param connectionWaitNanos how long its last try waited for a connection, free or new
 */
public record Reply(int status, byte[] body, long connectionWaitNanos) {
    public static final int UNREACHABLE = -1;
    public static final int NO_FREE_CONNECTION = -2;
    public static final int TIMED_OUT = -3;
    public static final int BROKEN = -4;

    /** Without the strictness of the one for requests, which costs time. */
    private static final ObjectMapper MAPPER = new ObjectMapper();

    public Reply(int status, byte[] body) {
        this(status, body, 0);
    }

    Reply afterWaiting(long nanos) {
        return new Reply(status, body, nanos);
    }

    static Reply failure(int status, String cause) {
        return new Reply(status, cause.getBytes(StandardCharsets.UTF_8));
    }

    /** For a request whose answer is no longer waited for. */
    public static Reply silence(Endpoint endpoint) {
        return failure(TIMED_OUT, endpoint + " does not answer");
    }

    public boolean timedOut() {
        return status == TIMED_OUT;
    }

    public boolean ok() {
        return status >= 200 && status < 300;
    }

    /** Whether the same request may succeed later. */
    public boolean mayPass() {
        return mayPass(status);
    }

    public static boolean mayPass(int status) {
        return status < 0 || status == 429 || status >= 500;
    }

    /** Whether a request that failed with this status surely changed nothing. */
    public static boolean hadNoEffect(int status) {
        return status == UNREACHABLE || status == NO_FREE_CONNECTION || (status >= 400 && status < 500);
    }

    public <T> T read(Class<T> type) throws IOException {
        return MAPPER.readValue(body, type);
    }

    /** The body of a success. Anything else is thrown. */
    public JsonNode json() throws IOException {
        if (!ok()) throw new IOException(summary());
        return MAPPER.readTree(body);
    }

    /** The start of the body, on one line that is safe to print. */
    public String summary() {
        String text =
                new String(body, 0, Math.min(body.length, 400), StandardCharsets.UTF_8).replaceAll("\\p{Cntrl}", " ");
        return status < 0 ? text : "HTTP " + status + " " + text;
    }
}
