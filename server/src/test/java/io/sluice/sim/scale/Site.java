package io.sluice.sim.scale;

import io.sluice.sim.SimBucket;
import io.sluice.sim.SimNetwork;
import io.sluice.sim.World;

/** What all the nodes of a run share. */
record Site(World world, Shape shape, SimBucket bucket, SimNetwork network, Cap cap, Figures figures) {
    static Site of(Shape shape, long seed) {
        World world = new World(seed);
        SimBucket bucket = new SimBucket();
        bucket.addEmptyCatalog();
        return new Site(world, shape, bucket, new SimNetwork(world), new Cap(world, shape.cap()), new Figures(world));
    }
}
