package io.sluice.bench;

import io.sluice.client.Client;
import io.vertx.core.Context;
import io.vertx.core.Deployable;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** An event loop with connections of its own. */
record Loop(Context context, Client client) {
    static Loop open(Vertx vertx, Client client) {
        Promise<Context> deployed = Promise.promise();
        vertx.deployVerticle((Deployable) context -> {
            deployed.complete(context);
            return Future.succeededFuture();
        });
        return new Loop(deployed.future().await(), client);
    }

    /** Runs on the loop, and waits for the result. */
    <T> T ask(Supplier<T> question) {
        return CompletableFuture.supplyAsync(question, this::execute).join();
    }

    void run(Runnable task) {
        CompletableFuture.runAsync(task, this::execute).join();
    }

    /** Returns the timer's id. */
    long every(Duration interval, Runnable task) {
        return ask(() -> context.owner().setPeriodic(interval.toMillis(), _ -> task.run()));
    }

    private void execute(Runnable task) {
        context.runOnContext(_ -> task.run());
    }
}
