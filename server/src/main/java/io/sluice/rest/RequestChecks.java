package io.sluice.rest;

import io.sluice.error.SluiceException;
import io.sluice.security.Role;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.SortedSet;

/** Finds a request's route, and refuses a request that does not suit it. */
record RequestChecks(HttpServerRequest http) {
    Router.Found route(Router router) {
        String method = http.method().name();
        return switch (router.find(method, Uris.segments(Objects.toString(http.path(), "")))) {
            case Router.Found found -> found;
            case Router.Missing(SortedSet<String> allowed) -> {
                String what = " for uri [" + http.path() + "] and method [" + method + "]";
                if (allowed.isEmpty()) throw SluiceException.illegalArgument("no handler found" + what);
                http.response().putHeader(HttpHeaders.ALLOW, String.join(",", allowed));
                throw new SluiceException(
                        405, "illegal_argument_exception", "Incorrect HTTP method" + what + ", allowed: " + allowed);
            }
        };
    }

    void checkParameters(Route route, RestRequest head) {
        for (String name : head.params().keySet()) {
            boolean carriesBody = route.takesBody() && (name.equals("source") || name.equals("source_content_type"));
            if (!route.params().contains(name) && !Presentation.PARAMS.contains(name) && !carriesBody) {
                throw SluiceException.illegalArgument(
                        "request [" + http.path() + "] contains unrecognized parameter: [" + name + "]");
            }
        }
        if (route.params().contains("format")) {
            if ("application/json".equals(http.getHeader(HttpHeaders.ACCEPT)))
                head.params().putIfAbsent("format", "json");
        } else if (!head.param("format", "json").equals("json")) {
            throw SluiceException.illegalArgument("format [" + head.param("format") + "] is not supported. Use json.");
        }
    }

    RestRequest withBody(Route route, RestRequest head, byte[] bytes) {
        if (bytes.length > 0 && !route.takesBody()) {
            throw SluiceException.illegalArgument(
                    "request [" + head.method() + " " + http.path() + "] does not support having a body");
        }
        String source = head.param("source");
        if (source == null) return head.withBody(bytes);
        if (bytes.length > 0 || route.role() != Role.READ) {
            throw SluiceException.illegalArgument(
                    "parameter [source] is only for a request that reads and has no body");
        }
        RequestBody.checkType(head.required("source_content_type"));
        return head.withBody(source.getBytes(StandardCharsets.UTF_8));
    }
}
