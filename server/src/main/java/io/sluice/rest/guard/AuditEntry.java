package io.sluice.rest.guard;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Refusals;
import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.security.User;
import io.sluice.security.WrongPasswordException;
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

    private static final int MAX_TEXT_LENGTH = 1_000;

    /** A request that takes longer also gets a line while it runs, in case its node does not live to see its end. */
    private static final Executor WHEN_IT_TAKES_LONG = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private final AuditLog log;
    private final ObjectNode facts = Json.object();
    private final ObjectNode done = Json.object();
    private final ArrayNode stored = Json.MAPPER.createArrayNode();

    /** What the last try would change, until that is known to be stored. Null if it changes nothing. */
    private @Nullable ArrayNode tried;

    /** Null while only the status can tell. */
    private @Nullable Boolean changed;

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
            put("key_maker", user.keyMaker());
        }
        put("address", address);
        put("opaque_id", opaqueId);
        put("method", method);
    }

    /** Only if the route manages is an {@code id} in its path that of a script or the like, and not of a document. */
    public synchronized void onRoute(String route, Map<String, String> path, boolean manages) {
        put("action", route);
        for (String name : NAMES) {
            if (path.containsKey(name)) facts.put(name.equals("node") ? "target_node" : name, path.get(name));
        }
        if (manages) put("id", path.get("id"));
    }

    /** It is about to be carried out. */
    public void onBegin(byte[] body) {
        onBegin(AuditedBody.ofRequest(body));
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
        done.setAll(AuditedBody.ofAnswer(body));
    }

    public synchronized void onOutcome(boolean hasChanged) {
        changed = hasChanged;
    }

    public void onTry(Catalog before, Catalog after) {
        ArrayNode difference = before.equals(after) ? null : AuditedChanges.between(before, after);
        synchronized (this) {
            tried = difference;
        }
    }

    public synchronized void onStored() {
        if (tried == null) return;
        stored.addAll(tried);
        tried = null;
        changed = true;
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
        boolean denied = status == 403 || deniedItems > 0;
        boolean isChange = signedIn && begun && (changed != null ? changed : mayHaveChanged(status));
        // A request of which only a part was denied has a line in each file.
        if (denied || !isChange)
            log.addRefusal(!signedIn ? "sign_in_refused" : denied ? "denied" : "rejected", shortened(facts));
        if (!isChange) return;
        if (!stored.isEmpty()) done.set("changes", stored);
        if (status >= 500 && tried != null && !tried.isEmpty()) done.set("changes_in_doubt", tried);
        log.addChange(status < 400 ? "done" : "failed", facts.setAll(done));
    }

    /** A job that meets a conflict has a 4xx and a result. A wait for the end of a change may time out, or lose its client. */
    private boolean mayHaveChanged(int status) {
        return status / 100 != 4 || status == 408 || status == 499 || done.has("result");
    }

    private void put(String name, @Nullable String text) {
        if (text != null) facts.put(name, shortened(text));
    }

    /** Anybody can cause a refusal, so its names are cut too. */
    private static ObjectNode shortened(ObjectNode facts) {
        ObjectNode copy = facts.deepCopy();
        facts.forEachEntry((name, value) -> {
            if (value.isTextual()) copy.put(name, shortened(value.asText()));
        });
        return copy;
    }

    private static String shortened(String text) {
        return text.length() > MAX_TEXT_LENGTH ? text.substring(0, MAX_TEXT_LENGTH) + "..." : text;
    }
}
