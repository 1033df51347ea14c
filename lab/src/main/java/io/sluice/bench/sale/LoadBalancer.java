package io.sluice.bench.sale;

import io.sluice.client.Client;
import io.sluice.client.Endpoint;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.launch.ClusterProcess;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A plain load balancer. It asks each node's {@code /_ready} every second, and sends requests to those that said 200 within a second.
 * It never hedges, and repeats no refusal. A search is sent once more if its connection fails, or if its node leaves a check
 * unanswered. Any event loop may use it.
 */
public final class LoadBalancer {
    public static final Duration CHECK_EVERY = Duration.ofSeconds(1);
    private static final Request CHECK = Request.get("/_ready").within(CHECK_EVERY);

    /** One node behind the balancer. */
    public static final class Backend {
        public final String name;
        public final Endpoint endpoint;
        /** For each search under way, what sends it elsewhere. */
        private final Set<Runnable> open = ConcurrentHashMap.newKeySet();

        private volatile boolean ready;

        private Backend(String name, Endpoint endpoint) {
            this.name = name;
            this.endpoint = endpoint;
        }
    }

    private final List<Backend> all;
    private final boolean leastBusy;
    private volatile List<Backend> pool = List.of();

    public LoadBalancer(List<ClusterProcess> nodes, boolean leastBusy) {
        this(
                leastBusy,
                nodes.stream()
                        .map(node -> new Backend(node.name(), new Endpoint(URI.create(node.url()))))
                        .toList());
    }

    private LoadBalancer(boolean leastBusy, List<Backend> all) {
        this.all = all;
        this.leastBusy = leastBusy;
    }

    /** For nodes that are known only by their addresses. */
    public static LoadBalancer of(List<Endpoint> nodes) {
        return new LoadBalancer(
                false,
                nodes.stream().map(node -> new Backend(node.toString(), node)).toList());
    }

    /** One event loop makes all the checks. */
    public Future<?> check(Client client) {
        return Future.join(all.stream()
                .map(node -> client.sendOnce(node.endpoint, CHECK).onSuccess(reply -> {
                    node.ready = reply.ok();
                    pool = all.stream().filter(each -> each.ready).toList();
                    if (reply.status() == Reply.TIMED_OUT) node.open.forEach(Runnable::run);
                }))
                .toList());
    }

    public List<String> readyNodes() {
        return pool.stream().map(node -> node.name).toList();
    }

    /** With no node ready it takes any, as most balancers do. */
    public Backend pick() {
        List<Backend> ready = pool;
        List<Backend> choice = ready.isEmpty() ? all : ready;
        Backend one = choice.get(ThreadLocalRandom.current().nextInt(choice.size()));
        Backend other = choice.get(ThreadLocalRandom.current().nextInt(choice.size()));
        return leastBusy && other.open.size() < one.open.size() ? other : one;
    }

    /** Call it on the client's event loop. */
    public Future<Reply> search(Client client, Backend node, Request request) {
        Context loop = Vertx.currentContext();
        Promise<Reply> answer = Promise.promise();
        Runnable resend = new Runnable() {
            @Override
            public void run() {
                if (node.open.remove(this))
                    loop.runOnContext(
                            _ -> client.sendOnce(pick().endpoint, request).onSuccess(answer::complete));
            }
        };
        node.open.add(resend);
        client.sendOnce(node.endpoint, request).onSuccess(reply -> {
            if (reply.status() == Reply.UNREACHABLE || reply.status() == Reply.BROKEN) {
                node.ready = false;
                pool = all.stream().filter(each -> each.ready).toList();
                if (node.open.remove(resend))
                    (pool.isEmpty() ? Future.succeededFuture(reply) : search(client, pick(), request))
                            .onSuccess(answer::complete);
            } else if (node.open.remove(resend)) answer.complete(reply);
        });
        return answer.future();
    }
}
