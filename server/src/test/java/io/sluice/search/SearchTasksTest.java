package io.sluice.search;

import static io.sluice.search.SearchRig.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.capacity.Cancellable;
import io.sluice.load.Caller;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.task.SearchTasks;
import io.sluice.rest.admin.task.TaskDirectory;
import io.sluice.rest.admin.task.TaskEndpoints;
import io.sluice.rest.admin.task.TaskSource;
import io.sluice.search.message.NodeQuery;
import io.sluice.security.Role;
import io.sluice.security.User;
import io.sluice.transport.UnreachableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two users each have a search under way, on different nodes, and a third node is asked about them. */
class SearchTasksTest {
    private static final User ANN = new User("ann", Role.READ);
    private static final User BOB = new User("bob", Role.WRITE);
    private static final User ADMIN = new User("root", Role.ADMIN);

    private final CompletableFuture<Void> end = new CompletableFuture<>();
    private SearchRig rig;
    private List<Route> routes;
    private CompletableFuture<RestResponse> anns;
    private CompletableFuture<RestResponse> bobs;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 2);
        rig.load("{'price':0}", "{'price':1}");
        for (String name : rig.layout().nodes().keySet()) {
            RigNode node = rig.node(name);
            TaskSource source =
                    new SearchTasks(node, node, node.service.answers().running());
            if (name.equals("b1")) routes = new TaskEndpoints(new TaskDirectory(node, List.of(source))).routes();
        }
        rig.node("b1").gate = action -> action.equals(NodeQuery.ACTION) ? end : CompletableFuture.allOf();
        anns = start("client", new Caller("ann", "10.0.0.1", "ranking"));
        bobs = start("a1", new Caller("bob", "10.0.0.2", "shop"));
    }

    @AfterEach
    void close() throws IOException {
        anns.cancel(false);
        bobs.cancel(false);
        rig.close();
    }

    private CompletableFuture<RestResponse> start(String node, Caller caller) {
        rig.node(node).caller = caller;
        return rig.node(node).send("search", "index=items&preference=_only_nodes:a1,b1", "{'size':7}");
    }

    private CompletableFuture<RestResponse> send(User user, String name, Map<String, String> params) {
        Route route = routes.stream()
                .filter(it -> it.name().equals("tasks." + name))
                .findFirst()
                .orElseThrow();
        RestRequest plain = new RestRequest("GET", params, new byte[0]);
        RestRequest request =
                new RestRequest("GET", params, plain.body(), plain.memory(), user, plain.arrival(), Caller.NONE);
        return Cancellable.then(CompletableFuture.completedFuture(request), route.handler()::handle);
    }

    private JsonNode ask(User user, String name, Map<String, String> params) {
        return RigNode.leave(send(user, name, params));
    }

    private List<String> idsFor(User user) {
        return ask(user, "list", Map.of("group_by", "parents"))
                .path("tasks")
                .propertyStream()
                .map(Map.Entry::getKey)
                .toList();
    }

    @Test
    void aSearchIsListedOnlyWhileItRuns() {
        assertThat(idsFor(ADMIN)).hasSize(2);
        JsonNode task =
                ask(ADMIN, "get", Map.of("task_id", idsFor(ANN).getFirst())).path("task");
        assertThat(task.at("/headers/X-Opaque-Id").asText()).isEqualTo("ranking");
        assertThat(task.path("description").asText()).contains("indices[items]", "user[ann]", "{\"size\":7}");
        assertThat(ask(ADMIN, "list", Map.of("actions", "*reindex")).path("nodes"))
                .isEmpty();
        assertThat(ask(ADMIN, "list", Map.of("nodes", "a*")).findValuesAsText("X-Opaque-Id"))
                .containsExactly("shop");
        assertFails(ask(ADMIN, "list", Map.of("wait_for_completion", "true", "timeout", "1ms")), 408, "Timed out");

        CompletableFuture<RestResponse> waiting = send(ADMIN, "list", Map.of("wait_for_completion", "true"));
        end.complete(null);
        assertThat(RigNode.leave(waiting).has("nodes")).isTrue();
        assertThat(idsFor(ADMIN)).isEmpty();
    }

    @Test
    void cancellingTellsTheClientAndStopsTheCallsOfThatSearchOnly() {
        ask(ADMIN, "cancel", Map.of("opaque_id", "rank*"));
        assertFails(RigNode.leave(anns), 400, "cancelled");
        assertThat(rig.node("b1").sawCancellation).isDone();
        end.complete(null);
        assertThat(SearchRig.ids(RigNode.leave(bobs))).hasSize(2);
    }

    @Test
    void onlyAnAdminSeesOrCancelsAnothersSearch() {
        Map<String, String> annsId = Map.of("task_id", idsFor(ANN).getFirst());
        assertFails(ask(BOB, "get", annsId), 404, "isn't running");
        assertFails(ask(BOB, "cancel", annsId), 404, "isn't running");
        assertThat(ask(BOB, "cancel", Map.of()).findValuesAsText("X-Opaque-Id")).containsExactly("shop");
        assertThat(anns).isNotDone();
    }

    @Test
    void aBadIdOrAnEmptyFilterCancelsNothing() {
        for (String id : List.of("client", "client:", "*:1", "client:" + "9".repeat(30)))
            assertFails(ask(ADMIN, "cancel", Map.of("task_id", id)), 400, "malformed task id");
        assertFails(ask(ADMIN, "cancel", Map.of("opaque_id", "")), 400, "is empty");
        assertThat(idsFor(ADMIN)).hasSize(2);
    }

    @Test
    void aNodeThatDoesNotAnswerIsNamed() {
        Map<String, String> bobsId = Map.of("task_id", idsFor(BOB).getFirst());
        rig.node("a1").gate = _ -> CompletableFuture.failedFuture(new UnreachableException("reset", false));
        assertThat(ask(ADMIN, "list", Map.of()).at("/node_failures/0/node_id").asText())
                .isEqualTo("a1");
        assertFails(ask(BOB, "get", bobsId), 503, "does not answer");
    }
}
