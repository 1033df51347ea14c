package io.sluice.rest.admin.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.ClusterAdmin.Move;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.indices.metadata.Bodies;
import io.sluice.json.Json;
import io.sluice.shard.LogLoss;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The commands of one {@code _cluster/reroute}. If one is refused, none starts.
 *
 * @param stale the shards that are to go on without their damaged log slots
 */
record RerouteCommands(List<Move> moves, Set<Target> stale) {
    private static final String MOVE = "move";
    private static final String STALE = "allocate_stale_primary";
    private static final String CONSENT = "accept_data_loss";

    record Target(String index, ShardId shard) {}

    private record Loss(Target target, LogLoss.Assessment assessment) {}

    static RerouteCommands parse(Catalog catalog, JsonNode commands) {
        RerouteCommands parsed = new RerouteCommands(new ArrayList<>(), new LinkedHashSet<>());
        for (JsonNode command : commands) {
            ObjectNode named = Bodies.object(command, "commands", MOVE, STALE);
            if (named.has(STALE)) parsed.stale.add(parseStale(catalog, named.path(STALE)));
            if (named.has(MOVE) || !named.has(STALE)) parsed.moves.add(parseMove(catalog, named.path(MOVE)));
        }
        return parsed;
    }

    private static Move parseMove(Catalog catalog, JsonNode body) {
        ObjectNode move = Bodies.object(body, MOVE, "index", "shard", "from_node", "to_node");
        return new Move(target(catalog, move).shard(), Bodies.text(move, "from_node"), Bodies.text(move, "to_node"));
    }

    /** Its {@code node} has no effect: no node's copy is less stale than the bucket's. */
    private static Target parseStale(Catalog catalog, JsonNode body) {
        ObjectNode command = Bodies.object(body, STALE, "index", "shard", "node", CONSENT);
        Target target = target(catalog, command);
        // A rebuild would not learn which writes are gone.
        catalog.requireNoRebuild(Objects.requireNonNull(catalog.indices().get(target.index())));
        if (command.has(CONSENT) && Bodies.flag(command.path(CONSENT), CONSENT)) return target;
        throw SluiceException.illegalArgument(
                "[" + STALE + "] gives up the acknowledged writes in a shard's damaged log"
                        + " slots for good. Confirm that by setting [" + CONSENT + "] to true");
    }

    private static Target target(Catalog catalog, ObjectNode command) {
        IndexMetadata index = catalog.indices().get(Bodies.text(command, "index"));
        if (index == null) throw SluiceException.indexNotFound(Bodies.text(command, "index"));
        String shard = Bodies.text(command, "shard");
        if (!shard.matches("\\d{1,9}") || Integer.parseInt(shard) >= index.shards()) {
            throw SluiceException.illegalArgument("index [" + index.name() + "] has no shard [" + shard + "]");
        }
        return new Target(index.name(), index.shard(Integer.parseInt(shard)));
    }

    /** Completes with the answer's body. */
    CompletableFuture<ObjectNode> run(ClusterAdmin admin, LogLoss logLoss, ClusterAdmin.Origin origin) {
        List<Loss> losses = new ArrayList<>();
        CompletableFuture<?> steps = CompletableFuture.completedFuture(null);
        for (Target target : stale)
            steps = steps.thenCompose(_ -> logLoss.assess(target.shard()))
                    .thenAccept(assessment -> losses.add(requireDamage(target, assessment)));
        if (!moves.isEmpty()) steps = steps.thenCompose(_ -> admin.move(moves, origin));
        return steps.thenCompose(_ -> CompletableFuture.allOf(losses.stream()
                        .map(loss -> loss.assessment().accept().get())
                        .toArray(CompletableFuture<?>[]::new)))
                .thenApply(_ -> answer(losses));
    }

    private static Loss requireDamage(Target target, LogLoss.Assessment assessment) {
        if (!assessment.slots().isEmpty()) return new Loss(target, assessment);
        throw SluiceException.illegalArgument("shard [" + target.index() + "]["
                + target.shard().number() + "] is not stopped by a damaged log slot, so there is nothing to give up");
    }

    private static ObjectNode answer(List<Loss> losses) {
        ObjectNode answer = Json.object().put("acknowledged", true);
        for (Loss loss : losses) {
            ArrayNode slots = answer.withArrayProperty("given_up")
                    .addObject()
                    .put("index", loss.target().index())
                    .put("shard", loss.target().shard().number())
                    .putArray("log_slots");
            loss.assessment().slots().forEach(slots::add);
        }
        return answer;
    }
}
