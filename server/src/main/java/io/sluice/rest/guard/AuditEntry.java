package io.sluice.rest.guard;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Refusals;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.security.User;
import io.sluice.security.WrongPasswordException;
import io.sluice.source.SourceFilter;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What the audit log says of one request. It copies only the parts that are listed here, since a URL or a body may hold a secret, a
 * document, its id or what somebody searched for. Any thread may call it.
 */
public final class AuditEntry {
    /** The variables of a path that name things of the cluster's. */
    private static final List<String> NAMES =
            List.of("index", "target", "name", "snapshot", "node", "task_id", "store", "set");

    private static final SourceFilter OF_REQUEST =
            new SourceFilter(true, words("""
                    name id ids username owner expiration max_staleness role_descriptors cluster indices index alias aliases
                    actions source.index dest.index rename_pattern rename_replacement to level persistent transient commands
                    leader_index keep_jobs"""), words("*.filter *routing *.metadata *.description"));

    private static final SourceFilter OF_ANSWER = new SourceFilter(
            true, words("id task acknowledged created updated deleted invalidated_api_keys"), List.of());

    private static final int MAX_TEXT_LENGTH = 1_000;
    private static final int MAX_BODY_BYTES = 32 << 10;

    /** A request that takes longer also gets a line while it runs, in case its node does not live to see its end. */
    private static final Executor WHEN_IT_TAKES_LONG = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private final AuditLog log;
    private final ObjectNode facts = Json.object();
    private final ObjectNode done = Json.object();
    private boolean signedIn;
    private boolean begun;

    private boolean ended;

    public AuditEntry(AuditLog log, @Nullable User user, String address, String method, @Nullable String opaqueId) {
        this.log = log;
        facts.put(
                "request_id",
                HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()));
        if (user != null) {
            signedIn = true;
            put("user", user.name());
            put("key_name", user.keyName());
        }
        put("address", address);
        put("opaque_id", opaqueId);
        put("method", method);
    }

    private static List<String> words(String text) {
        return List.of(text.split("\\s+", -1));
    }

    /** Only if the route manages is an {@code id} in its path that of a script or the like, and not of a document. */
    public synchronized void onRoute(String route, Map<String, String> path, boolean manages) {
        put("action", route);
        for (String name : NAMES) put(name.equals("node") ? "target_node" : name, path.get(name));
        if (manages) put("id", path.get("id"));
    }

    /** It is about to be carried out. */
    public void onBegin(byte[] body) {
        ObjectNode details = Json.object();
        copy(OF_REQUEST, body, "request", details);
        onBegin(details);
    }

    /** The same, with what its handler has to say. */
    public synchronized void onBegin(ObjectNode details) {
        done.setAll(details);
        if (!begun) WHEN_IT_TAKES_LONG.execute(this::noteIfRunning);
        begun = true;
    }

    private synchronized void noteIfRunning() {
        if (!ended) log.addChange("running", facts.deepCopy().setAll(done));
    }

    /** With the answer as its handler made it, before the sender's {@code filter_path} could leave anything out. */
    public synchronized void onResult(byte[] body) {
        copy(OF_ANSWER, body, "result", done);
    }

    public synchronized void onFailure(SluiceException failure) {
        put("error", failure.type());
        if (failure instanceof WrongPasswordException wrong) put("claimed_user", wrong.user());

        // Other reasons may quote the body.
        if (failure.type().equals(Refusals.TYPE)) put("reason", failure.reason());
    }

    /** The denied items are those of a successful answer that got a 403. */
    public synchronized void onEnd(int status, long deniedItems) {
        ended = true;
        facts.put("status", status);
        if (deniedItems > 0) facts.put("denied_items", deniedItems);
        // A job that meets a conflict has a 4xx, and has changed things all the same.
        boolean changedNothing = status / 100 == 4 && !done.has("result");
        if (!signedIn) log.addRefusal("sign_in_refused", facts);
        else if (begun && !changedNothing) log.addChange(status < 400 ? "done" : "failed", facts.setAll(done));
        else log.addRefusal(status == 403 || deniedItems > 0 ? "denied" : "rejected", facts);
    }

    private void put(String name, @Nullable String text) {
        if (text != null)
            facts.put(name, text.length() > MAX_TEXT_LENGTH ? text.substring(0, MAX_TEXT_LENGTH) + "..." : text);
    }

    private static void copy(SourceFilter parts, byte[] body, String name, ObjectNode into) {
        if (body.length == 0) return;
        try {
            byte[] kept = parts.apply(body);
            if (kept.length > MAX_BODY_BYTES)
                into.put(name + "_cut", new String(kept, 0, MAX_BODY_BYTES, StandardCharsets.UTF_8));
            else if (Json.parse(kept) instanceof ObjectNode json && !json.isEmpty()) into.set(name, json);
        } catch (RuntimeException _) {
            // The body is not the JSON that it should be, and the handler says so.
        }
    }
}
