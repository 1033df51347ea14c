package io.sluice.write.route;

import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.write.Outcome;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.WriteEnvelope;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request on its way to a primary, through as many attempts as it takes. Thread-safe. */
final class Delivery {
    /**
     * A write may be what ended its primary's node, and must not go on to end every other. So many nodes may drop it and be
     * replaced, which lets it through a double failover.
     */
    private static final int MAX_NODES_LOST = 2;
    /** The same for a write with a document of this size, which is far likelier to be the cause. */
    private static final int MAX_NODES_LOST_IF_LARGE = 1;

    private static final long LARGE_BYTES = 1 << 20;

    /** Another try helps if a message was held up on the wire, and not if a new primary cannot date what it inherited. */
    private static final int MAX_DOUBTFUL_CHOICES = 5;

    /**
     * About a second's worth. A long query for matches holds its sender's memory while it waits, and that may be the very room that its
     * primary lacks, so several could keep each other out until their time is over.
     */
    private static final int MAX_REFUSED_FINDS = 12;

    private static final long LARGE_FIND_BYTES = 64 << 10;

    static final String STOPPING = "this node is stopping";
    static final String OUT_OF_TIME = "the request's " + WriteRouter.MAX_WAIT.toSeconds()
            + " s were over before this part of it could begin. Its earlier steps took that long, or this node has stood still";

    static final String IN_DOUBT = "may have been saved";

    static final String ENDED_NODES = " each went away while they had it, so it is sent to no other";

    private final String index;
    private final ShardId shard;
    private final ShardRequest request;
    private final Patience patience;
    private final Moment created;
    private final RequestAge ageAtCreation;
    private final CompletableFuture<ShardReply> reply = new CompletableFuture<>();

    private final Set<String> lostBy = new LinkedHashSet<>();
    /** By the number of each attempt that caused doubt, the positions of the writes whose new fields it may have stored. */
    private final Map<Integer, IntPredicate> unaccounted = new HashMap<>();

    private @Nullable Attempt latest;
    private boolean awaitingReply;
    private boolean inDoubt;
    private boolean finished;

    private int doubtfulChoices;
    private int refusals;

    private String lastProblem = "it has no active primary";

    /**
     * How long to go on, counted from {@code start}.
     *
     * @param hold for a primary to appear, while it is certain that nothing was applied
     * @param limit for anything
     * @param deadline for an attempt to be sent, and begun by its primary. Its answer is still awaited afterwards.
     */
    record Patience(Moment start, Duration hold, Duration limit, Deadline deadline) {
        Patience {
            if (hold.isNegative() || hold.compareTo(limit) > 0) hold = limit;
        }

        static Patience from(Clock clock, Duration hold, Duration limit) {
            return new Patience(Moment.now(clock), hold, limit, Deadline.NONE);
        }

        static Patience of(Clock clock, HoldLimit hold) {
            return new Patience(Moment.now(clock), hold.time(), WriteRouter.MAX_WAIT, hold.deadline());
        }

        long remainingMillis(Duration total) {
            return total.toMillis() - (start.clock().millis() - start.millis());
        }
    }

    /** The node is null if the layout names no primary. */
    record Attempt(Delivery delivery, int number, @Nullable String node, WriteEnvelope envelope) {}

    Delivery(String index, ShardId shard, ShardRequest request, Patience patience) {
        this(index, shard, request, patience, RequestAge.NONE);
    }

    /** For a request that has an age already. */
    Delivery(String index, ShardId shard, ShardRequest request, Patience patience, RequestAge age) {
        this.index = index;
        this.shard = shard;
        this.request = request;
        this.patience = patience;
        this.created = Moment.now(patience.start().clock());
        this.ageAtCreation = age;
    }

    ShardId shard() {
        return shard;
    }

    /** Completes with {@code Done}, {@code Counted}, {@code Tallied}, {@code Fed} or {@code Chosen}, or fails with what to tell the client. */
    CompletableFuture<ShardReply> reply() {
        return reply;
    }

    /** Whether an earlier attempt may have added the new fields of the write at that position, without saving it. */
    synchronized boolean mayHaveLeftFields(int position) {
        return !unaccounted.isEmpty() && unaccounted.values().stream().anyMatch(positions -> positions.test(position));
    }

    /** For how long an answer is still awaited. */
    long remainingMillis() {
        return patience.remainingMillis(patience.limit());
    }

    /** For how long a primary may still begin it. */
    long wantedMillis() {
        // A suspension counts for a job's writes too, or one could be sent again after its primary has forgotten it.
        long left = request instanceof ShardRequest.Writes
                ? Deadline.after(patience.start(), patience.limit()).leftMillis()
                : remainingMillis();
        return Math.min(left, patience.deadline().leftMillis());
    }

    /**
     * Starts an attempt if the primary has changed since the last one, or if it is {@code due} and none is under way.
     * The primary is looked up under the lock, so that of two racing callers the later one sees the newer layout.
     */
    @Nullable
    Attempt next(Supplier<@Nullable String> primary, boolean due) {
        SluiceException failure;
        synchronized (this) {
            if (finished) return null;
            String node = primary.get();
            boolean moved = latest != null && !Objects.equals(node, latest.node());
            if (!moved && (awaitingReply || !due)) return null;
            if (awaitingReply && latest != null && latest.node() != null) {
                inDoubt = true;
                unaccounted.put(latest.number(), _ -> true);
                lastProblem = "node [" + latest.node() + "] lost it before it answered";
            }
            if (node != null && !lostBy.contains(node) && mayEndNodes()) {
                lastProblem = "nodes " + lostBy + ENDED_NODES;
            } else if (doubtfulChoices == MAX_DOUBTFUL_CHOICES) {
                lastProblem = "it cannot tell whether some matches were written before the request began, as after a"
                        + " change of primary, or if a large or pipelined request closely follows a write."
                        + " The change was not saved";
            } else if (request instanceof ShardRequest.Writes && wantedMillis() <= 0) {
                if (latest == null) lastProblem = OUT_OF_TIME;
            } else if (latest == null || patience.remainingMillis(inDoubt ? patience.limit() : patience.hold()) > 0) {
                awaitingReply = true;
                latest = new Attempt(this, latest == null ? 0 : latest.number() + 1, node, envelope());
                return latest;
            }
            failure = finishUnanswered();
        }
        reply.completeExceptionally(failure);
        return null;
    }

    /** What to send for an attempt that had to wait, or null if it is no longer wanted. */
    synchronized @Nullable Attempt resume(Attempt attempt) {
        if (!isLatest(attempt)) return null;
        return new Attempt(this, attempt.number(), attempt.node(), envelope());
    }

    private boolean isLatest(Attempt attempt) {
        return !finished && latest != null && attempt.number() == latest.number();
    }

    private WriteEnvelope envelope() {
        return new WriteEnvelope(shard, inDoubt, age().leastMillis(), request);
    }

    private RequestAge age() {
        return ageAtCreation.plusTimeSince(created);
    }

    /** The node's connection broke while it had an attempt. */
    synchronized void onLostBy(String node) {
        lostBy.add(node);
    }

    private boolean mayEndNodes() {
        if (lostBy.isEmpty() || !(request instanceof ShardRequest.Writes writes)) return false;
        boolean large = writes.operations().stream().anyMatch(operation -> operation.costBytes() > LARGE_BYTES);
        return lostBy.size() > (large ? MAX_NODES_LOST_IF_LARGE : MAX_NODES_LOST);
    }

    /** Takes an attempt's reply, and says whether to try again. */
    boolean settle(Attempt attempt, ShardReply answer) {
        synchronized (this) {
            unaccounted.replace(attempt.number(), fieldsLeftBy(answer));
            if (!isLatest(attempt)) return false;
            awaitingReply = false;
            switch (answer) {
                case ShardReply.Done _, ShardReply.Counted _, ShardReply.Tallied _, ShardReply.Fed _ -> finished = true;
                case ShardReply.Chosen chosen -> {
                    finished = chosen.isOlderThan(age().mostMillis());
                    doubtfulChoices++;
                    lastProblem = "its query was held up on the way, and may have chosen newer documents";
                }
                case ShardReply.NotHere _ -> {
                    if (attempt.number() == 0 && attempt.node() != null && wantedMillis() <= 0)
                        lastProblem = OUT_OF_TIME;
                }
                case ShardReply.Refused refused -> {
                    // A 429 tells the client that nothing was applied, which an earlier attempt may have made untrue.
                    finished = request instanceof ShardRequest.Reads
                            || request instanceof ShardRequest.Merge
                            || (isLargeFind() && ++refusals >= MAX_REFUSED_FINDS)
                            || (request instanceof ShardRequest.Writes && !inDoubt);
                    lastProblem = refused.reason();
                }
                case ShardReply.Unknown unknown -> {
                    inDoubt = true;
                    unaccounted.put(attempt.number(), fieldsLeftBy(answer));
                    lastProblem = unknown.reason();
                }
            }
            if (!finished) return true;
        }
        if (answer instanceof ShardReply.Refused refused)
            reply.completeExceptionally(SluiceException.rejected(refused.reason()));
        else reply.complete(answer);
        return false;
    }

    private boolean isLargeFind() {
        return request instanceof ShardRequest.Find && request.costBytes() > LARGE_FIND_BYTES;
    }

    /** A primary that has stored a write's fields without saving it leaves the outcome open, of that write or of the whole batch. */
    private static IntPredicate fieldsLeftBy(ShardReply answer) {
        if (answer instanceof ShardReply.Done done)
            return position -> position < done.outcomes().size()
                    && done.outcomes().get(position) instanceof Outcome.Failed(SluiceException cause)
                    && cause.status() >= 500;
        if (!(answer instanceof ShardReply.Unknown unknown)) return _ -> false;
        List<Integer> positions = unknown.withNewFields();
        return positions == null ? _ -> true : Set.copyOf(positions)::contains;
    }

    /** A 404 tells the client that nothing was applied, so a write that may have been gets a 503. */
    void onIndexDeleted() {
        SluiceException failure;
        synchronized (this) {
            if (finished) return;
            finished = true;
            failure = request instanceof ShardRequest.Writes && (inDoubt || awaitingReply)
                    ? unavailable("[" + index + "] was deleted, and the write " + IN_DOUBT + " before that")
                    : SluiceException.indexNotFound(index);
        }
        reply.completeExceptionally(failure);
    }

    void onNodeStopping() {
        synchronized (this) {
            lastProblem = STOPPING;
        }
        giveUp();
    }

    void giveUp() {
        SluiceException failure;
        synchronized (this) {
            if (finished) return;
            failure = finishUnanswered();
        }
        reply.completeExceptionally(failure);
    }

    /** The caller has held the lock since it decided this, or a late reply could replace its reason. */
    private SluiceException finishUnanswered() {
        finished = true;
        String reason = "[" + index + "][" + shard.number() + "] gave no answer in "
                + -patience.remainingMillis(Duration.ZERO) + " ms";
        if (request instanceof ShardRequest.Writes) {
            reason += inDoubt || awaitingReply ? ", and the write " + IN_DOUBT : ", and the write was not saved";
        }
        return unavailable(reason + ". The last problem: " + lastProblem);
    }

    static CompletableFuture<Void> all(List<Delivery> deliveries) {
        return CompletableFuture.allOf(deliveries.stream().map(Delivery::reply).toArray(CompletableFuture[]::new));
    }

    static SluiceException unavailable(String reason) {
        return new SluiceException(503, "unavailable_shards_exception", reason);
    }
}
