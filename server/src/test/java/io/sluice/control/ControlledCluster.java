package io.sluice.control;

import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.Election;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Registration;
import io.sluice.cluster.StatusDelta;
import io.sluice.id.ShardId;
import io.sluice.transport.AddressBook;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import io.sluice.write.FakeCatalog;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Real controllers and agents, on a clock, a network and an election that the test runs. Its one shard never loads. */
final class ControlledCluster implements AutoCloseable {
    static final long NEVER = TimeUnit.DAYS.toMillis(1);

    private static final long TICK_MILLIS = 50;

    /** How long a call takes to arrive. Its reply comes at once. */
    @FunctionalInterface
    interface Network {
        long delayMillis(String from, String to, Transport.Action action);
    }

    private record Event(long atMillis, long number, Runnable work) {}

    final List<String> names;
    /** Every node that a layout has ever called absent. */
    final Set<String> convicted = new TreeSet<>();

    Network network = (_, _, _) -> 1;

    /** Whether a call still arrives after its sender has given up. */
    boolean deliversLate;

    /** The nodes that have read in the bucket that another controller is at work. */
    final Set<String> seeIncumbent = ConcurrentHashMap.newKeySet();

    /** Those that have read there that it has worked on since their layout, and those that the roll does not know. */
    final Set<String> overruled = ConcurrentHashMap.newKeySet();

    final Set<String> outsiders = ConcurrentHashMap.newKeySet();

    /** Those that have long read the roll of a later controller than theirs. */
    final Set<String> superseded = ConcurrentHashMap.newKeySet();

    /** The epoch of the roll in which each has read that it is dropped. */
    final Map<String, Long> droppedIn = new ConcurrentHashMap<>();

    /** Those that have been told that they took their name from another process. */
    final Set<String> displacers = ConcurrentHashMap.newKeySet();

    /** For the controllers that are still to be elected. */
    Duration replaceAfter = Duration.ofMinutes(10);

    /** The addresses that a node with no layout has from the roll. */
    final Map<String, String> survivors = new TreeMap<>();

    private final Map<String, Node> nodes = new TreeMap<>();
    private final FakeCatalog catalog = new FakeCatalog(1, "{}");
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMillis).thenComparingLong(Event::number));
    private long eventCount;
    private long nowMillis;
    private boolean coordinatorIsNew;
    private String leader;
    private Map<String, Registration> registered;

    /** The last node is its controller. */
    ControlledCluster(int size) {
        names = IntStream.range(0, size).mapToObj("n%03d"::formatted).toList();
        names.forEach(name -> nodes.put(name, new Node(name)));
        register(names);
        elect(names.getLast());
        runFor(8_000);
    }

    ShardId shard() {
        return catalog.index().shard(0);
    }

    Layout layoutOf(String node) {
        return nodes.get(node).agent.layout();
    }

    ClusterAdmin adminOf(String node) {
        return new AdminClient(nodes.get(node), () -> layoutOf(node), node, millis -> work -> after(millis, work));
    }

    void register(List<String> listed) {
        registered = listed.stream().collect(Collectors.toMap(name -> name, name -> nodes.get(name).self));
    }

    /** Only these nodes have registered again so far. */
    void restartCoordinator(List<String> listed) {
        register(listed);
        coordinatorIsNew = true;
    }

    /** An earlier controller works on until it is outranked. */
    void elect(String node) {
        leader = node;
        nodes.get(node).tick();
    }

    void stopCoordinator() {
        leader = null;
    }

    void kill(String node) {
        nodes.get(node).killed = true;
    }

    void pause(String node) {
        nodes.get(node).paused = true;
    }

    /** It comes back knowing no layout. */
    void restart(String node) {
        kill(node);
        nodes.put(node, new Node(node)).agent.close();
    }

    /** A process at another address takes its name, until the result is run. */
    Runnable replace(String node) {
        Node first = nodes.put(node, new Node(node, 2));
        register(names);
        return () -> {
            nodes.put(node, first).agent.close();
            register(names);
        };
    }

    /** As if a candidate with that epoch had reached every node, and then died. */
    void announce(long epoch) {
        announce(epoch, names);
    }

    void announce(long epoch, List<String> reached) {
        byte[] probe = new Probe(epoch, false, false, false, false, 0, 0, List.of()).toBytes();

        for (String node : reached) nodes.get(node).answer("departed", Actions.PROBE, probe, new CompletableFuture<>());
    }

    /** Those whose last probe came from an unrivalled controller. */
    List<String> vouchedFor() {
        return names.stream().filter(name -> nodes.get(name).vouchedFor).toList();
    }

    List<String> inOffice() {
        return nodes.values().stream()
                .filter(node -> !node.killed && node.controller != null && node.controller.isPlanning())
                .map(node -> node.self.name())
                .toList();
    }

    long nowMillis() {
        return nowMillis;
    }

    void runFor(long millis) {
        long until = nowMillis + millis;
        runUntil(() -> nowMillis >= until);
    }

    /** Returns how long it took. */
    long runUntil(BooleanSupplier condition) {
        long start = nowMillis;
        while (!condition.getAsBoolean()) {
            if (nowMillis - start > 60_000) throw new AssertionError("it did not happen within a minute");
            if (++nowMillis % TICK_MILLIS == 0) nodes.values().forEach(Node::tick);
            for (Event event; (event = nextDue()) != null; ) event.work.run();
        }
        return nowMillis - start;
    }

    void await(CompletableFuture<Void> order) {
        runUntil(order::isDone);
        order.join();
    }

    @Override
    public void close() {
        nodes.values().forEach(node -> node.agent.close());
    }

    private synchronized Event nextDue() {
        return events.isEmpty() || events.peek().atMillis > nowMillis ? null : events.poll();
    }

    private synchronized void after(long millis, Runnable work) {
        events.add(new Event(nowMillis + millis, eventCount++, work));
    }

    private final class Node implements Transport, Election, Host {
        final Registration self;
        final Agent agent;
        final Readmission readmission;
        final Map<String, Handler> handlers = new HashMap<>();
        Controller controller;
        boolean killed;
        boolean paused;
        volatile boolean vouchedFor;

        Node(String name) {
            this(name, 1);
        }

        Node(String name, int port) {
            self = new Registration(name, "zone", "http://" + name, name + ":" + port, 1 + nowMillis * 1_000);
            agent = new Agent(self, this, new AddressBook(), () -> StatusDelta.NOTHING, _ -> {});
            agent.serve(this);
            agent.start();
            readmission = new Readmission(this, agent);
            readmission.start((node, epoch) -> {
                if (controller != null) controller.readmit(node, epoch);
            });
            agent.onChange(layout -> layout.nodes().values().stream()
                    .filter(member -> !member.alive())
                    .forEach(member -> convicted.add(member.name())));
            AdminClient.serve(
                    this,
                    agent,
                    () -> nowMillis,
                    order -> controller == null
                            ? CompletableFuture.failedFuture(AdminClient.noController("none here"))
                            : CompletableFuture.completedFuture(order).thenCompose(controller::order));
        }

        void tick() {
            if (killed || paused) return;
            if (controller != null && controller.outcome() != null) controller = null;
            if (controller == null && leads()) {
                var settings = new ClusterSettings(
                        self.name(), "zone", "", self.transportAddress(), "", 0, replaceAfter, null);
                var clock = new ControllerClock(() -> TimeUnit.MILLISECONDS.toNanos(nowMillis));
                controller =
                        new Controller(settings, agent, this, new AddressBook(), catalog, this, clock, new Turns());
            }
            if (controller != null) controller.tick();
            readmission.tick(nowMillis);
        }

        @Override
        public long droppedInEpoch() {
            return droppedIn.getOrDefault(self.name(), 0L);
        }

        @Override
        public void onDisplacedAnother() {
            displacers.add(self.name());
        }

        @Override
        public void onProbe(boolean confirmsLast, boolean unrivalled, boolean holdsRoll) {
            vouchedFor = unrivalled;
            if (confirmsLast) overruled.remove(self.name());
        }

        @Override
        public Map<String, String> survivors() {
            return survivors;
        }

        @Override
        public boolean isSuperseded() {
            return superseded.contains(self.name());
        }

        @Override
        public boolean isOverruled() {
            return overruled.contains(self.name());
        }

        @Override
        public boolean isOutsider(Supplier<Map<String, Long>> heard) {
            return outsiders.contains(self.name());
        }

        @Override
        public boolean knowsOfIncumbent(long epoch, Supplier<Map<String, Long>> heard) {
            return seeIncumbent.contains(self.name());
        }

        @Override
        public boolean leads() {
            return self.name().equals(leader);
        }

        @Override
        public Map<String, Registration> registered() {
            return leads() ? registered : null;
        }

        @Override
        public boolean isRefilling() {
            return coordinatorIsNew;
        }

        @Override
        public void register(Action action, Handler handler) {
            handlers.put(action.name(), handler);
        }

        @Override
        public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            after(timeout.toMillis(), () -> reply.completeExceptionally(new UnreachableException("silent", true)));
            after(node.equals(self.name()) ? 1 : network.delayMillis(self.name(), node, action), () -> {
                if (!killed && (deliversLate || !reply.isDone()))
                    nodes.get(node).answer(self.name(), action, request, reply);
            });
            return reply;
        }

        private void answer(String from, Action action, byte[] request, CompletableFuture<byte[]> reply) {
            if (killed) reply.completeExceptionally(new UnreachableException("refused", false));
            if (killed || paused) return;
            CompletableFuture<byte[]> answer = handlers.get(action.name()).handle(from, request);
            // An agent answers on its own thread, which must not run beside the test's.
            if (!action.equals(Actions.MOVE) && !action.equals(Actions.DRAIN)) answer.join();
            answer.whenComplete((bytes, failure) -> {
                if (failure == null) reply.complete(bytes);
                else reply.completeExceptionally(failure);
            });
        }

        /** The controller's thread. */
        private final class Turns extends ScheduledThreadPoolExecutor {
            Turns() {
                super(0);
            }

            @Override
            public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
                after(unit.toMillis(delay), () -> {
                    if (!killed && !paused) task.run();
                });
                return null;
            }
        }
    }
}
