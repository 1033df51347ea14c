package io.sluice.replication.publish;

import io.sluice.runtime.Fibers;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.Primary;

/** A capture that several uploads may read. Its files stay on the disk until the last of them lets go. */
final class PinnedCapture {
    private final Fibers fibers;
    private final Primary.Capture capture;
    private int users = 1;

    PinnedCapture(Fibers fibers, Primary.Capture capture) {
        this.fibers = fibers;
        this.capture = capture;
    }

    CommitPoint commitPoint() {
        return capture.commitPoint();
    }

    PinnedCapture retain() {
        users++;
        return this;
    }

    void release() {
        if (--users == 0) fibers.offload(capture.release());
    }
}
