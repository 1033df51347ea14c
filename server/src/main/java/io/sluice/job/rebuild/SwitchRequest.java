package io.sluice.job.rebuild;

import io.sluice.access.Refusals;
import io.sluice.access.Scope;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.health.WantedCopy;
import io.sluice.job.JobRun;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.write.message.FeedState;
import io.sluice.write.rebuild.Switch;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Tries a switch for as long as its client waits, and tells it what stands in the way. It blocks. */
record SwitchRequest(Switch change, HealthWatch health, String target) {
    private static final long POLL_MILLIS = 100;

    /** After a try that may have held writes, so that those which waited get through before the next. */
    static final long REST_MILLIS = 1_000;

    private static final int MOST_NAMED = 10;

    static SluiceException notUnderWay(String target) {
        return new SluiceException(
                404,
                "resource_not_found_exception",
                "no rebuild of that index into [" + target
                        + "] is under way. If there was one, its task says how it ended");
    }

    /** Gives the documents that the target lacks. */
    List<FeedState.Refusal> carryOut(Duration timeout, BooleanSupplier awaited) {
        Moment began = Moment.now(Clock.SYSTEM);
        Set<String> refusedBefore = Set.of();
        while (true) {
            String obstacle = "some of its copies are still loading";
            long pause = POLL_MILLIS;
            if (isServed()) {
                Switch.Attempt attempt = attempt();
                List<FeedState.Refusal> refused = attempt.refused();
                switch (attempt.result()) {
                    case SWITCHED -> {
                        return refused;
                    }
                    case ENDED -> throw notUnderWay(target);
                    case BEHIND ->
                        obstacle = refused.isEmpty()
                                ? "it has not caught up. Its task says how far it is, and what it waits for"
                                : "it has not caught up, and " + naming(refused);
                    case REFUSED_DOCUMENTS -> {
                        obstacle = naming(refused)
                                + ". Mend or delete them in the source, or leave them out with accept_data_loss=true";
                        // One that moves between shards meets its own old copy for a moment.
                        if (refused.stream().map(FeedState.Refusal::id).anyMatch(refusedBefore::contains))
                            throw notSwitched(obstacle);
                        refusedBefore =
                                refused.stream().map(FeedState.Refusal::id).collect(Collectors.toSet());
                    }
                    case TOO_SLOW -> {
                        obstacle =
                                "it could not show the last writes for as long as the next may wait. Try again under less load, or raise max_wait";
                        pause = REST_MILLIS;
                    }
                }
            }
            JobRun.sleep(pause);
            if (began.ageMillis() >= timeout.toMillis() || !awaited.getAsBoolean()) throw notSwitched(obstacle);
        }
    }

    private Switch.Attempt attempt() {
        try {
            return change.attempt();
        } catch (SluiceException e) {
            throw mayPass(e) || e.type().equals(Refusals.TYPE)
                    ? e
                    : notSwitched("it cannot take over from its source: " + e.reason());
        }
    }

    static boolean mayPass(SluiceException failure) {
        return failure.status() == 429 || failure.status() >= 500;
    }

    /** Searches are about to move to its replicas. */
    private boolean isServed() {
        return Failures.await(health.now(IndexExpression.lenient(List.of(target), Scope.ALL)))
                        .count(WantedCopy.State.INITIALIZING)
                == 0;
    }

    static String naming(List<FeedState.Refusal> refused) {
        return "it has refused " + refused.size() + (refused.size() == 1 ? " document: " : " documents: ")
                + RebuildProgress.explainedFirst(refused)
                        .limit(MOST_NAMED)
                        .map(refusal -> "[" + refusal.id() + "]"
                                + (refusal.reason() == null ? "" : " (" + refusal.reason() + ")"))
                        .collect(Collectors.joining(", ", "", refused.size() > MOST_NAMED ? " and more" : ""));
    }

    private SluiceException notSwitched(String obstacle) {
        return new SluiceException(
                409, "rebuild_not_ready_exception", "nothing was switched to [" + target + "], since " + obstacle);
    }
}
