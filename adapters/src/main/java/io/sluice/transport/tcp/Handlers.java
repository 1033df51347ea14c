package io.sluice.transport.tcp;

import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.transport.Transport.Handler;
import io.sluice.transport.UnreachableException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The registered actions. It runs them the same way for local and remote callers. */
final class Handlers {
    private static final Logger LOG = LoggerFactory.getLogger(Handlers.class);

    private final Map<String, Handler> byAction = new ConcurrentHashMap<>();

    void register(String action, Handler handler) {
        if (!action.matches("\\p{Graph}{1,255}")) throw new IllegalArgumentException("not an action name: " + action);
        if (byAction.putIfAbsent(action, handler) != null) {
            throw new IllegalStateException("action [" + action + "] is already registered");
        }
    }

    CompletableFuture<byte[]> run(String action, String fromNode, byte[] request) {
        Handler handler = byAction.get(action);
        if (handler == null) {
            return CompletableFuture.failedFuture(
                    new UnreachableException("the node does not handle [" + action + "] yet", false));
        }
        try {
            return handler.handle(fromNode, request);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** What the caller is told about a handler's failure. */
    static SluiceException explain(String action, Throwable failure) {
        Throwable cause = Failures.unwrap(failure);
        if (cause instanceof SluiceException known) return known;
        LOG.warn("[{}] failed", action, cause);
        return new SluiceException(500, "exception", "[" + action + "] failed: " + cause);
    }
}
