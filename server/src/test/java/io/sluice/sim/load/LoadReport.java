package io.sluice.sim.load;

/** Prints a simulated cluster's figures when steady, with a replica paused, and with a zone lost. */
public final class LoadReport {
    private LoadReport() {}

    /** The nodes, the shards, the whole-catalog searches a second and the seed. */
    public static void main(String[] arguments) {
        BusyCluster cluster = new BusyCluster(new BusyCluster.Setting(
                Integer.parseInt(arguments[0]),
                Integer.parseInt(arguments[1]),
                Double.parseDouble(arguments[2]),
                Long.parseLong(arguments[3])));
        cluster.run(4);
        Tally steady = cluster.run(10);
        cluster.pauseReplica(1_000);
        Tally paused = cluster.run(4);
        System.out.println("steady    " + steady);
        cluster.killZone();
        Tally lost = cluster.run(6);
        System.out.println("paused    " + paused);
        cluster.run(3);
        System.out.println("zone lost " + lost);
    }
}
