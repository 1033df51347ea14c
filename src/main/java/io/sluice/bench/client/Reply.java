package io.sluice.bench.client;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** The outcome of a request. When no answer came, the status says why and the body is the cause in words. */
public record Reply(int status, byte[] body) {
    /** No connection was made, so the request had no effect. */
    public static final int NOT_SENT = -1;

    public static final int TIMED_OUT = -2;
    public static final int BROKEN = -3;

    /** Servers add fields of their own. */
    private static final ObjectMapper LENIENT = JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    static Reply failure(int status, String cause) {
        return new Reply(status, cause.getBytes(StandardCharsets.UTF_8));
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

    public <T> T read(Class<T> type) throws IOException {
        return LENIENT.readValue(body, type);
    }

    /** The body of a success. Anything else is thrown. */
    public JsonNode json() throws IOException {
        if (!ok()) throw new IOException(summary());
        return LENIENT.readTree(body);
    }

    /** The start of the body, on one line that is safe to print. */
    public String summary() {
        String text =
                new String(body, 0, Math.min(body.length, 400), StandardCharsets.UTF_8).replaceAll("\\p{Cntrl}", " ");
        return status < 0 ? text : "HTTP " + status + " " + text;
    }
}
