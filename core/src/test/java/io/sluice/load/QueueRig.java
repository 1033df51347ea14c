package io.sluice.load;

import io.sluice.id.ShardId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** A {@link SearchScheduler} with two threads unless told otherwise, its {@link Admission} and its clients, in simulated time. */
final class QueueRig {
    static final long MILLI = 1_000_000;
    static final int THREADS = 2;

    private static final long STEP = MILLI / 20;
    private static final ShardId SHARD = new ShardId("items", 0);

    /** Sends searches at random times, or one after another on each of its connections. */
    static final class Client {
        double perSecond;
        int refused;
        int timedOut;
        IntSupplier shape = () -> 0;
        Supplier<Caller> caller = () -> Caller.NONE;

        private final SearchJobKind kind;
        private final double meanMillis;
        private final List<Long> took = new ArrayList<>();
        private int idleConnections;
        private boolean once;
        private double spread = 1;
        private double timeoutSeconds = 30;
        private boolean givesUp;
        private int sent;
        private int lockOwner = -1;

        private Client(SearchJobKind kind, double meanMillis) {
            this.kind = kind;
            this.meanMillis = meanMillis;
        }

        Client sending(double rate) {
            perSecond = rate;
            return this;
        }

        Client on(int connections) {
            idleConnections = connections;
            return this;
        }

        /** Each sends one search, and all at the same time. */
        Client crowdOf(int connections) {
            once = true;
            return on(connections);
        }

        /** Its searches all cost the same, and have a shape of their own. */
        Client alike() {
            spread = 0;
            int own = (int) meanMillis;
            shape = () -> own;
            return this;
        }

        /** The deviation of the logarithm of their costs, which is otherwise 1. */
        Client spreadBy(double deviation) {
            spread = deviation;
            return this;
        }

        /** Without it, a search goes on after its 30 s. */
        Client givingUpAfter(double seconds) {
            timeoutSeconds = seconds;
            givesUp = true;
            return this;
        }

        /** Its search of that number has a lock for the first half of its work, which the others need after a quarter of theirs. */
        Client lockedBy(int number) {
            lockOwner = number;
            return this;
        }

        int answered() {
            return took.size();
        }

        long longestMillis() {
            return took.stream().mapToLong(nanos -> nanos).max().orElseThrow() / MILLI;
        }

        long millis(double percentile) {
            return took.stream().sorted().toList().get((int) (took.size() * percentile / 100)) / MILLI;
        }
    }

    private final class Job extends QueuedJob {
        final Client client;
        final long sentAt = now;
        final long cost;
        final int number;
        long done;

        Job(Client client) {
            super(client.kind, client.caller.get());
            this.client = client;
            this.number = client.sent++;
            this.cost = (long) (client.meanMillis * MILLI * Math.exp(client.spread * (random.nextGaussian() - 0.5)));
        }

        @Override
        protected void onTurn() {
            running.add(this);
            started.add(this);
        }

        @Override
        protected void onPause() {
            running.remove(this);
        }

        @Override
        protected void onEvicted() {
            running.remove(this);
            started.remove(this);
            done = 0;
            evicted.add(this);
        }

        @Override
        protected void onRefused(String reason) {
            client.refused++;
            freeConnection();
        }

        @Override
        protected long cpuNanos() {
            return done;
        }

        @Override
        protected long patienceNanos() {
            return (long) (client.timeoutSeconds * 1e9);
        }

        @Override
        protected int shape() {
            return client.shape.getAsInt();
        }

        @Override
        protected boolean wasCutShort() {
            return done < cost;
        }

        boolean waitsForLock() {
            return client.lockOwner >= 0
                    && number != client.lockOwner
                    && done >= cost / 4
                    && started.stream()
                            .anyMatch(it ->
                                    it.client.equals(client) && it.number == client.lockOwner && it.done < it.cost / 2);
        }

        void timeOut() {
            client.timedOut++;
            freeConnection();
            running.remove(this);
            started.remove(this);
            if (!queue.withdraw(this)) queue.end(this);
        }

        void freeConnection() {
            if (client.perSecond == 0 && !client.once) client.idleConnections++;
        }
    }

    long now;
    boolean shortOfMemory;
    int mostStarted;
    final SearchScheduler queue;

    private final int spareTurns;
    private final Admission admission = new Admission(() -> now);
    private final Random random = new Random(1);
    private final Random lots = new Random(2);
    private final List<Client> clients = new ArrayList<>();
    private final List<Job> running = new ArrayList<>();
    private final List<Job> mayTimeOut = new ArrayList<>();
    private final Set<Job> started = new HashSet<>();
    private final Deque<Job> evicted = new ArrayDeque<>();

    QueueRig() {
        this(THREADS);
    }

    QueueRig(int threads) {
        this(threads, 0);
    }

    /** A spare turn is as quick as any other here. */
    QueueRig(int threads, int spareTurns) {
        this.spareTurns = spareTurns;
        queue = new SearchScheduler(threads, spareTurns, () -> now, () -> shortOfMemory);
    }

    Client client(SearchJobKind kind, double meanMillis) {
        clients.add(new Client(kind, meanMillis));
        return clients.getLast();
    }

    /** The clients' figures are then those of this stretch. */
    void run(double seconds) {
        for (Client client : clients) {
            client.took.clear();
            client.refused = 0;
            client.timedOut = 0;
        }
        for (long end = now + (long) (seconds * 1e9); now < end; ) step();
    }

    private void step() {
        for (Client client : clients) {
            if (client.idleConnections > 0) client.idleConnections--;
            else if (random.nextDouble() >= client.perSecond * STEP / 1e9) continue;
            Job job = new Job(client);
            if (client.givesUp) mayTimeOut.add(job);
            if (admits(job)) queue.add(job);
            else job.onRefused("at the entrance");
        }
        if (now % SearchScheduler.TICK.toNanos() == 0) queue.tick();
        while (!evicted.isEmpty()) queue.startOver(evicted.remove());
        if (now % MILLI == 0) timeOutLateJobs();
        if (running.size() > queue.threads() + spareTurns || (running.size() < queue.threads() && queue.hasWaiting()))
            throw new AssertionError(running.size() + " run, with " + queue.totals());
        mostStarted = Math.max(mostStarted, started.size());
        now += STEP;
        for (Job job : List.copyOf(running)) {
            if (!job.waitsForLock()) job.done += STEP;
            if (job.done < job.cost) continue;
            running.remove(job);
            started.remove(job);
            job.client.took.add(now - job.sentAt);
            job.freeConnection();
            queue.end(job);
            if (job.kind != SearchJobKind.FOLLOW_UP)
                admission.onAnswered(
                        job.kind, "node", () -> List.of(SHARD), job.caller, queue.congestionFor(job.caller));
        }
    }

    private void timeOutLateJobs() {
        mayTimeOut.removeIf(job -> job.state == QueuedJob.State.ENDED);
        for (Job job : mayTimeOut) {
            if (job.state != QueuedJob.State.ENDED && now - job.sentAt >= job.patienceNanos()) job.timeOut();
        }
    }

    private boolean admits(Job job) {
        double patience = Admission.patience(lots.nextDouble());
        return job.kind == SearchJobKind.FOLLOW_UP
                || admission.admitsAny(job.caller, patience)
                || admission.admits(job.kind, List.of(SHARD), job.caller, patience);
    }
}
