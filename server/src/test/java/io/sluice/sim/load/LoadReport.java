package io.sluice.sim.load;

import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints a simulated cluster's figures, in the first seconds of an event and in those that follow. */
public final class LoadReport implements Runnable {
    private enum Event {
        NONE,
        PAUSE,
        ZONE,
        /** Six busy threads of other programs for each core of a replica. */
        STARVED,
        STARVED_WRITER,
        STUTTER,
        /** Every host withholds some of its time, and a few withhold much. */
        NOISY_HOSTS,
        /** 100 ms more each way. */
        SLOW_LINK,
        /** Each group's replicas download 30 MB every 20 s. */
        MERGES,
        /** Searches are multiplied by {@code --times}. */
        SURGE,
        /** The same for whole-catalog ones. */
        CATALOG_SURGE,
        /** The same for one group's routed ones. */
        HOT_GROUP
    }

    @Parameters(index = "0")
    private int nodes;

    @Parameters(index = "1")
    private int shards;

    @Parameters(index = "2")
    private double catalogSearches;

    @Option(names = "--event")
    private Event event = Event.NONE;

    @Option(names = "--victims")
    private int victims = 1;

    @Option(names = "--times")
    private double times = 5;

    @Option(names = "--balancer")
    private boolean throughBalancer;

    @Option(names = "--seed")
    private long seed = 1;

    @Option(names = "--speed")
    private double speed = 1;

    @Option(names = "--cores")
    private int cores = 2;

    @Option(names = "--seconds")
    private int seconds = 5;

    @Option(names = "--download-mb-s")
    private double downloadRate = 12;

    @Option(names = "--download-in-turn")
    private boolean inTurn;

    private LoadReport() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LoadReport())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public void run() {
        var cluster = new BusyCluster(new BusyCluster.Setting(nodes, shards, catalogSearches, seed, speed, cores));
        cluster.throughBalancer = throughBalancer;
        cluster.loopsRefuse = true;
        cluster.run(2);
        switch (event) {
            case NONE -> {}
            case PAUSE -> cluster.pauseReplica(1_000);
            case ZONE -> cluster.killZone();
            case STARVED -> cluster.someReplicas(victims).forEach(node -> node.processors.starve(6));
            case STARVED_WRITER -> cluster.someWriters(victims).forEach(node -> node.processors.starve(6));
            case STUTTER -> cluster.someReplicas(victims).forEach(cluster::stutter);
            case NOISY_HOSTS -> {
                cluster.withholdTime();
                cluster.addSearches(0, times - 1);
            }
            case SLOW_LINK -> cluster.someReplicas(victims).forEach(node -> node.linkMicros = 100_000);
            case MERGES -> cluster.downloadMerges(30, 20, downloadRate, inTurn);
            case SURGE -> cluster.addSearches(times - 1, times - 1);
            case CATALOG_SURGE -> cluster.addSearches(0, times - 1);
            case HOT_GROUP -> cluster.heatGroup(times - 1);
        }
        Tally first = cluster.run(seconds);
        Tally then = cluster.run(seconds);
        cluster.run(2);
        System.out.println("at first  " + first);
        System.out.println("then      " + then);
    }
}
