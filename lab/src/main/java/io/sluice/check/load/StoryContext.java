package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.Event.Attempt;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Reading;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.load.Http.Answer;
import io.sluice.error.Failures;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What the stories share: clients that change indices step by step, beside the main traffic. A step that is sent again
 * may also land late, so every step must be harmless at any later time. Safe for any thread.
 */
final class StoryContext {
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final Duration PAUSE = Duration.ofMillis(300);

    /** A query adds this to the score of a document that was updated, whose mark is then its id and a plus. */
    static final int UPDATED = 1 << 20;

    /** A step still fails, long after the faults have ended. */
    static final class Stuck extends RuntimeException {
        private static final long serialVersionUID = 1;

        Stuck(String what) {
            super(what);
        }
    }

    final HistoryFile history;
    private final List<Http> nodes;
    private final AtomicLong marks = new AtomicLong();
    private final String recorder;
    private volatile @Nullable Instant deadline;

    StoryContext(String recorder, HistoryFile history, List<Http> nodes) {
        this.recorder = recorder;
        this.history = history;
        this.nodes = nodes.stream()
                .map(node -> node.withPatience(PATIENCE).recordingErrors(history))
                .toList();
    }

    /** Stories finish what they have begun, by the deadline. */
    void end(Instant by) {
        deadline = by;
    }

    boolean ending() {
        return deadline != null;
    }

    /** A name that no other recorder or call gives. */
    String name(String kind) {
        return "check-" + kind + "-" + recorder + "-" + marks.incrementAndGet();
    }

    Http anyNode() {
        return Traffic.any(nodes, ThreadLocalRandom.current());
    }

    /** One that answers but is not ready, if there is one. It is the likeliest to acknowledge a change that it told to nobody. */
    Http unreadyOrAnyNode() {
        return nodes.stream()
                .filter(node -> node.withPatience(PAUSE).status("/_ready") == 503)
                .findFirst()
                .orElseGet(this::anyNode);
    }

    /** Quotes in the body are single. */
    static Answer send(Http node, String method, String path, String body) {
        return node.send(method, path, body.replace('\'', '"'));
    }

    /** Tries on one node after another, until an answer will do. */
    Answer insist(Function<Http, Answer> request, Predicate<Answer> done) {
        while (true) {
            Answer answer = request.apply(anyNode());
            if (done.test(answer)) return answer;
            requireTimeLeft(answer);
            pause(PAUSE.toMillis());
        }
    }

    void requireTimeLeft(Answer latest) {
        Instant by = deadline;
        if (by != null && Instant.now().isAfter(by)) throw new Stuck(latest.toString());
    }

    Answer insist(String method, String path, String body) {
        return insist(node -> send(node, method, path, body), Answer::ok);
    }

    /** The index has an alias for {@link #bulk}. {@code members} are those of the request's body. */
    void create(String index, String members) {
        String body = "{'aliases': {'%s-in': {}}, %s}".formatted(index, members);
        insist(
                node -> send(node, "PUT", "/" + index + "?timeout=5s", body),
                answer -> answer.ok() || answer.call().error().startsWith("resource_already_exists"));
    }

    /** Returns whether the deletion was acknowledged, and not merely found done. */
    boolean delete(String index) {
        Answer answer = insist(
                node -> node.send("DELETE", "/" + index, ""),
                next -> next.ok() || next.call().status() == 404);
        return answer.acknowledged();
    }

    /** Rebuilds an index, and switches its alias to the target. A hasty one has no throttle, and may hold writes for long. */
    void rebuild(String source, String target, String alias, int shards, boolean hasty) {
        String path = "/" + source + "/_rebuild/" + target;
        insist(
                "POST",
                path + (hasty ? "" : "?requests_per_second=150"),
                "{'settings': {'number_of_shards': " + shards + "}}");
        insist(
                node -> {
                    Answer answer =
                            node.send("POST", path + "/_switch?timeout=5s" + (hasty ? "&max_wait=10s" : ""), "");
                    // An earlier try may have switched.
                    return answer.call().status() == 404 ? node.get("/" + target + "/_alias/" + alias) : answer;
                },
                Answer::ok);
    }

    /** Indexes sources by id, and gives each item's call. It goes by an alias, so that a late one creates no index. */
    Map<String, Call> bulk(Http node, String index, Map<String, String> sources, boolean refresh) {
        StringBuilder lines = new StringBuilder();
        sources.forEach((id, source) -> lines.append("{'index': {'_id': '%s'}}\n%s\n".formatted(id, source)));
        Answer answer =
                send(node, "POST", "/" + index + "-in/_bulk?require_alias=true&refresh=" + refresh, lines.toString());
        Map<String, Call> calls = new LinkedHashMap<>();
        for (String id : sources.keySet()) calls.put(id, answer.callOfItem(calls.size()));
        return calls;
    }

    /** As {@link #bulk}, and each id is recorded as a mark. Returns whether all were acknowledged. */
    boolean insert(Http node, String index, Map<String, String> sources) {
        Map<String, Call> calls = bulk(node, index, sources, false);
        calls.forEach((id, call) -> history.add(new Attempt(call, index, id)));
        return calls.values().stream().allMatch(call -> call.status() / 100 == 2);
    }

    /** Sets a document's {@code n} to 1, which changes its mark. */
    void update(String index, String id) {
        Answer answer =
                send(anyNode(), "POST", "/" + index + "-in/_update/" + id + "?require_alias=true", "{'doc': {'n': 1}}");
        history.add(new Attempt(answer.call(), index, id + "+"));
    }

    /** Records the ids that a query finds, each with its score, as a reading of a scope. */
    Answer read(Http node, String index, String query, String scope, long completeUntil) {
        Answer answer = search(node, index, query);
        if (answer.ok()) history.add(new Reading(answer.call(), scope, completeUntil, marks(answer)));
        return answer;
    }

    static Answer search(Http node, String index, String query) {
        return send(
                node, "POST", "/" + index + "/_search", "{'size': 10000, '_source': false, 'query': " + query + "}");
    }

    static Map<String, Integer> marks(Answer search) {
        Map<String, Integer> found = new TreeMap<>();
        for (JsonNode hit : search.body().at("/hits/hits")) {
            int score = hit.path("_score").asInt();
            found.put(hit.path("_id").asText() + (score >= UPDATED ? "+" : ""), score % UPDATED);
        }
        return found;
    }

    /** As {@link #read}, after a refresh. */
    Answer readAll(Http node, String index, String query) {
        Answer refresh = node.send("POST", "/" + index + "/_refresh", "");
        return refresh.ok() ? read(node, index, query, index, refresh.call().start()) : refresh;
    }

    /** Begins rounds at a steady pace, so that a stuck node holds up only its own, and waits for them all. */
    static void overlap(
            int mostRounds,
            long gapMillis,
            BooleanSupplier enough,
            SplittableRandom random,
            Consumer<RandomGenerator> round) {
        List<CompletableFuture<Void>> rounds = new ArrayList<>();
        while (rounds.size() < mostRounds && !enough.getAsBoolean()) {
            RandomGenerator own = random.split();
            rounds.add(CompletableFuture.runAsync(() -> round.accept(own), Thread::startVirtualThread));
            pause(gapMillis);
        }
        rounds.forEach(Failures::await);
    }

    /** Returns whether it waited all that time. */
    boolean pauseUnlessEnding(long millis) {
        for (long left = millis; left > 0; left -= PAUSE.toMillis()) {
            if (ending()) return false;
            pause(Math.min(left, PAUSE.toMillis()));
        }
        return true;
    }

    static void pause(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            throw new IllegalStateException("stories are never interrupted", e);
        }
    }
}
