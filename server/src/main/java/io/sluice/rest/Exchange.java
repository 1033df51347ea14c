package io.sluice.rest;

import io.netty.handler.codec.DecoderException;
import io.sluice.access.Refusals;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.http.VertxInternals;
import io.sluice.json.JsonSize;
import io.sluice.load.Admission;
import io.sluice.load.Caller;
import io.sluice.load.LoopBacklog;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.metrics.RequestMetrics;
import io.sluice.rest.guard.Bearers;
import io.sluice.rest.guard.Guard;
import io.sluice.security.Authenticator;
import io.sluice.security.Role;
import io.sluice.security.User;
import io.sluice.write.route.WriteRouter;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its headers to its answer: authenticate, route, check, read the body, run the handler. Its state
 * belongs to the connection's event loop, except that the body passes to a worker while that decodes it.
 */
final class Exchange {
    /** Time for the network thread to read what lies in its sockets. */
    private static final long READING_MILLIS = 200;

    /** How long an answer waits for {@link SocketSweeps}. */
    private static final long SWEEP_MILLIS = 10;

    /** A key or token is checked again if the body has taken longer. */
    private static final long SIGN_IN_LASTS_NANOS = TimeUnit.SECONDS.toNanos(1);

    static final String OPAQUE_ID = "X-Opaque-Id";

    private static final String STALENESS = "Staleness-Millis";

    private static final byte[] NO_BODY = new byte[0];

    /** What any request keeps alive beside its body: its headers, its futures and its small calls to other nodes. */
    private static final int REQUEST_BYTES = 16 << 10;

    /** Made once, since in an overload most of a node's answers are this. */
    private static final RestResponse TOO_BUSY = Presentation.PLAIN.render(Admission.refusal());

    /** In seconds. Queues change sooner than that, and the header has no smaller unit. */
    private static final CharSequence RETRY_AFTER = HttpHeaders.createOptimized("1");

    /** What all exchanges of one server share. With no authenticator, everybody is an admin. */
    record Services(
            Router router,
            @Nullable Authenticator authenticator,
            Guard guard,
            MemoryBudget budget,
            Executor workers,
            RequestMetrics metrics,
            SocketSweeps sweeps,
            Set<Exchange> running) {}

    private enum Stage {
        AUTHENTICATING,
        READING,
        RUNNING,
        ANSWERED
    }

    private final Services services;
    private final Context context;
    private final LoopBacklog backlog;
    private final HttpServerRequest http;
    private final RequestChecks checks;
    private final MemoryClaim memory;
    private final long startNanos = System.nanoTime();
    private final Arrival arrival;
    private final AuditTrail audit;
    private Stage stage = Stage.AUTHENTICATING;
    private String routeName = "none";

    private Presentation presentation = Presentation.PLAIN;
    private @Nullable RequestBody body;
    private boolean awaitsContinue;
    private long stallTimer = -1;
    private volatile boolean clientLeft;
    private final AtomicReference<@Nullable CompletableFuture<?>> cancellable = new AtomicReference<>();

    Exchange(Services services, Context context, LoopBacklog backlog, ArrivalTrace trace, HttpServerRequest http) {
        this.arrival = new Arrival(trace, SocketSweeps.longestWaitMillis(http.connection()));
        this.backlog = backlog;
        this.services = services;
        this.context = context;
        this.http = http;
        this.checks = new RequestChecks(http);
        this.audit = new AuditTrail(services.guard().audit(), services.router(), http);
        this.memory = services.budget().openForArrival();
    }

    void start() {
        awaitsContinue = "100-continue".equalsIgnoreCase(http.getHeader(HttpHeaders.EXPECT));
        http.response().closeHandler(_ -> onClientLeft());
        Authenticator authenticator = services.authenticator();
        if (authenticator == null) {
            admit(User.ANYONE);
            return;
        }
        CompletableFuture<User> user = sender(authenticator);
        if (user.state() == Future.State.SUCCESS) {
            admit(user.join());
            return;
        }
        http.pause();
        user.whenComplete((known, failure) -> context.runOnContext(_ -> {
            if (failure == null) admit(known);
            else refuse(failure);
            http.resume();
            // What came before the client left is passed on first, and may be the whole request.
            if (clientLeft) context.runOnContext(_ -> onClientLeft());
        }));
    }

    private CompletableFuture<User> sender(Authenticator passwords) {
        String header = http.getHeader(HttpHeaders.AUTHORIZATION);
        String address = http.remoteAddress().host();
        Bearers bearers = services.guard().bearers();
        CompletableFuture<User> bearer = bearers == null ? null : bearers.userOf(header, address);
        return bearer != null ? bearer : passwords.userOf(header, address);
    }

    private void admit(User user) {
        stage = Stage.READING;
        audit.onSender(user);
        try {
            Caller caller = new Caller(
                    user.name(),
                    http.remoteAddress().host(),
                    Objects.requireNonNullElse(http.getHeader(OPAQUE_ID), ""));
            RestRequest head = new RestRequest(
                    http.method().name(), Uris.parameters(http.query()), NO_BODY, memory, user, arrival, caller, audit);
            presentation = Presentation.of(head, http.getHeader(HttpHeaders.USER_AGENT));
            Router.Found found = checks.route(services.router());
            Route route = found.route();
            routeName = route.name();
            if (route.unrepeatable()) arrival.forbidRepeating();
            audit.onRoute(route);
            User admitted = services.guard().gate().admit(user, route.name(), route.role(), found.variables());
            if (user.role() == null) head = head.from(admitted);
            checks.checkParameters(route, head);
            head.params().putAll(found.variables());
            if (route.hasRoom() != null
                    && (backlog.levelForClient() > arrival.patience()
                            || !route.hasRoom().test(head))) {
                answer(TOO_BUSY);
                return;
            }
            memory.add(REQUEST_BYTES + 4L * http.uri().length());
            readBody(route, head);
        } catch (RuntimeException e) {
            refuse(e);
        }
    }

    private void readBody(Route route, RestRequest head) {
        String length = http.getHeader(HttpHeaders.CONTENT_LENGTH);
        long declaredBytes = length == null ? -1 : Long.parseLong(length);
        RequestBody incoming = new RequestBody(
                memory,
                services.budget().limitBytes(),
                route.streamsBody(),
                http.getHeader(HttpHeaders.CONTENT_ENCODING));
        incoming.checkRoom(declaredBytes);
        body = incoming;
        http.handler(chunk -> onChunk(route, incoming, chunk));
        http.exceptionHandler(this::onBrokenBody);
        http.endHandler(_ -> onEnd(route, head, incoming));
        // Most bodies come in the same read as their headers, and need no timer.
        if (declaredBytes > 0 || http.headers().contains(HttpHeaders.TRANSFER_ENCODING))
            context.runOnContext(_ -> watchForStall(incoming, 0));
        if (awaitsContinue) http.response().writeContinue();
        awaitsContinue = false;
    }

    private void onChunk(Route route, RequestBody incoming, Buffer chunk) {
        if (stage != Stage.READING || chunk.length() == 0) return;
        try {
            if (incoming.size() == 0 && route.takesBody())
                RequestBody.checkType(http.getHeader(HttpHeaders.CONTENT_TYPE));
            incoming.append(chunk);
        } catch (SluiceException e) {
            refuse(e);
        }
    }

    /** Vert.x closes the connection after a chunk or trailer that it cannot read, and would say nothing. */
    private void onBrokenBody(Throwable failure) {
        if (stage != Stage.READING
                || !(failure instanceof DecoderException || failure instanceof IllegalArgumentException)) return;
        http.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        refuse(Unreadable.errorFor(failure));
        VertxInternals.handlerOf(http.connection()).flush();
    }

    /** A client that stops before or within its body would otherwise hold its share of the budget for ever. */
    private void watchForStall(RequestBody incoming, int sizeBefore) {
        if (stage != Stage.READING) return;
        afterReading(Outgoing.PROGRESS_MILLIS, () -> {
            if (incoming.size() - sizeBefore > Outgoing.LEAST_PROGRESS_BYTES) watchForStall(incoming, incoming.size());
            else
                refuse(new SluiceException(
                        408, "timeout_exception", "the request body stalled for " + Outgoing.PROGRESS_MILLIS + " ms"));
        });
    }

    /** After a pause of the node its timers fire before its sockets are read, so the verdict waits for that. */
    private void afterReading(long millis, Runnable verdict) {
        stallTimer = context.owner()
                .setTimer(millis, _ -> stallTimer = context.owner().setTimer(READING_MILLIS, _ -> verdict.run()));
    }

    private void onEnd(Route route, RestRequest head, RequestBody incoming) {
        if (stage != Stage.READING) return;
        leaveReading(Stage.RUNNING);
        if (route.role() != Role.READ) arrival.onWhole();
        services.running().add(this);
        if (head.user().role() == null && System.nanoTime() - startNanos > SIGN_IN_LASTS_NANOS)
            signInAgain(route, head, incoming);
        else if (route.role() == Role.WRITE && arrival.seemsToHaveWaited())
            afterNextPoll(context, () -> dispatch(route, head, incoming));
        else dispatch(route, head, incoming);
    }

    /** Or a request that was begun early, and sent slowly, could outlast its key's revocation by hours. */
    private void signInAgain(Route route, RestRequest head, RequestBody incoming) {
        sender(Objects.requireNonNull(services.authenticator()))
                .whenComplete((user, failure) -> afterNextPoll(context, () -> {
                    if (failure != null) {
                        audit.onSender(null);
                        refuse(failure);
                    } else if (user.grants().lackOf(head.user().grants()) != null) {
                        refuse(Refusals.forbidden("the sender's roles were changed while the request came in"));
                    } else {
                        dispatch(route, head, incoming);
                    }
                }));
    }

    /** The loop reads its sockets between a task and the timers that it sets. */
    static void afterNextPoll(Context context, Runnable task) {
        context.runOnContext(_ -> context.owner().timer(1, TimeUnit.NANOSECONDS).onComplete(_ -> task.run()));
    }

    private void dispatch(Route route, RestRequest head, RequestBody incoming) {
        try {
            if (incoming.needsWorker() || (route.role() == Role.READ && incoming.mayHavePatterns()))
                services.workers().execute(() -> run(route, head, incoming));
            else run(route, head, incoming);
        } catch (RejectedExecutionException e) {
            refuse(e);
        }
    }

    private void run(Route route, RestRequest head, RequestBody incoming) {
        CompletableFuture<RestResponse> outcome;
        try {
            RestRequest request = checks.withBody(route, head, incoming.decode());
            memory.arrived();
            // Writes are refused item by item.
            if (route.role() == Role.ADMIN && !http.method().equals(HttpMethod.GET))
                arrival.requireWithin(WriteRouter.MAX_WAIT);
            if (!route.streamsBody()) memory.add(JsonSize.of(request.body()).treeBytes());
            services.guard().gate().checkBody(request.user(), route.name(), request.body());
            audit.onBegin(request.body());
            outcome = route.handler().handle(request);
            if (refreshes(route, request)) outcome = outcome.thenCompose(this::afterSweep);
        } catch (RuntimeException | StackOverflowError e) {
            outcome = CompletableFuture.failedFuture(e);
        }
        await(route, outcome);
    }

    private static boolean refreshes(Route route, RestRequest request) {
        return route.name().equals("refresh")
                || (route.role() == Role.WRITE
                        && !request.params().getOrDefault("refresh", "false").equals("false"));
    }

    private CompletableFuture<RestResponse> afterSweep(RestResponse response) {
        return services.sweeps()
                .sweep()
                .thenApply(_ -> response)
                .completeOnTimeout(response, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void await(Route route, CompletableFuture<RestResponse> outcome) {
        outcome.thenApply(response -> {
                    audit.onResult(response);
                    return claimed(route, presentation.render(route, response, memory));
                })
                .whenComplete((response, failure) -> context.runOnContext(_ -> {
                    if (failure == null) deliver(route, response);
                    else refuse(failure);
                }));
        if (route.role() != Role.READ) return;
        cancellable.set(outcome);
        if (clientLeft) outcome.cancel(false);
        // An answer that found no room must not stay in the heap until the loop gets round to saying so.
        outcome.whenComplete((_, _) -> cancellable.compareAndSet(outcome, null));
    }

    /** Most handlers have counted their answers as they made them. */
    private RestResponse claimed(Route route, RestResponse response) {
        long more = bytesToSend(response) - memory.bytes();
        if (more > 0 && route.changes()) memory.force(more);
        else if (more > 0) memory.add(more);
        return response;
    }

    /** The network's copy, and one more while that is compressed or encrypted. */
    private static long bytesToSend(RestResponse response) {
        return 2L * response.body().length + 1_024;
    }

    /** Any thread may call it. */
    void callLast() {
        arrival.lastCall().complete(null);
    }

    /** Its connection is about to be closed, and a client can do more with an answer than with a reset. Any thread may call it. */
    void giveUp() {
        context.runOnContext(_ -> refuse(new SluiceException(
                arrival.isRepeatable() ? 503 : 500,
                "node_closed_exception",
                "this node is stopping and could not finish the request, whose changes may have been saved")));
    }

    private void onClientLeft() {
        clientLeft = true;
        CompletableFuture<?> running = cancellable.get();
        if (running != null) running.cancel(false);
        if (stage != Stage.READING) return;
        // A request that has just been resumed still has its body waiting for a turn.
        context.runOnContext(_ -> {
            if (stage == Stage.READING) refuse(new CancellationException());
        });
    }

    private void deliver(Route route, RestResponse response) {
        CompletableFuture<RestResponse> replacement;
        try {
            replacement = response.lastCheck().replacement();
        } catch (RuntimeException e) {
            replacement = CompletableFuture.failedFuture(e);
        }
        if (replacement == null) answer(response);
        else await(route, replacement);
    }

    private void refuse(Throwable failure) {
        boolean abandoned = clientLeft && Failures.unwrap(failure) instanceof CancellationException;
        if (abandoned) {
            answer(RestResponse.empty(499));
            return;
        }
        SluiceException error = Errors.explain(failure);
        audit.onFailure(error);
        answer(presentation.render(error));
    }

    /** The rest of a refused body is read and dropped, since closing on a client that is still sending loses the answer. */
    private void answer(RestResponse answer) {
        if (stage == Stage.ANSWERED) return;
        leaveReading(Stage.ANSWERED);
        services.running().remove(this);
        if (body != null) body.discard();
        memory.close();
        services.metrics().record(routeName, answer.status(), System.nanoTime() - startNanos, answer.itemStatuses());
        audit.onEnd(answer);
        if (clientLeft) return;
        HttpServerResponse response = http.response().setStatusCode(answer.status());
        response.putHeader(HttpHeaders.CONTENT_TYPE, answer.contentType());
        String opaqueId = http.getHeader(OPAQUE_ID);
        if (opaqueId != null) response.putHeader(OPAQUE_ID, opaqueId);
        if (answer.stalenessMillis() != null)
            response.putHeader(STALENESS, answer.stalenessMillis().toString());
        if (answer.status() == 429) response.putHeader(HttpHeaders.RETRY_AFTER, RETRY_AFTER);
        if (answer.status() == 401) response.putHeader("WWW-Authenticate", "Basic realm=\"Sluice\", charset=\"UTF-8\"");
        if (http.method().name().equals("HEAD"))
            response.putHeader(HttpHeaders.CONTENT_LENGTH, String.valueOf(answer.body().length));
        if (awaitsContinue) {
            // The client may or may not send its body now, so what comes next on this connection is anybody's guess.
            response.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE)
                    .endHandler(_ -> http.connection().close());
        }
        MemoryClaim sending = services.budget().open();
        sending.force(bytesToSend(answer));
        Outgoing.send(http, answer.body(), sending);
    }

    private void leaveReading(Stage next) {
        stage = next;
        if (stallTimer >= 0) context.owner().cancelTimer(stallTimer);
    }
}
