package io.sluice.client;

import java.time.Duration;

/**
 * One HTTP request. An empty body sends none.
 *
 * @param repeatable whether it may be sent again after its connection broke
 */
public record Request(String method, String path, String body, Duration timeout, boolean repeatable) {
    private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(60);

    public static Request of(String method, String path, String body) {
        return new Request(method, path, body, ADMIN_TIMEOUT, true);
    }

    public static Request get(String path) {
        return of("GET", path, "");
    }

    public Request within(Duration limit) {
        return new Request(method, path, body, limit, repeatable);
    }

    public Request atMostOnce() {
        return new Request(method, path, body, timeout, false);
    }
}
