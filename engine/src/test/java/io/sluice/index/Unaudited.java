package io.sluice.index;

import io.sluice.index.codec.checked.ResidentMemory;
import io.sluice.index.folder.Disk;
import java.time.Duration;

/** For tests in which only a read may find damage. */
public final class Unaudited {
    private Unaudited() {}

    /** Every read goes to the file. */
    public static IndexResources resources() {
        return resources(ResidentMemory.NONE);
    }

    public static IndexResources resources(ResidentMemory resident) {
        return new IndexResources(new IndexResources.Limits(1 << 20, 1 << 30, Duration.ofDays(1)), resident);
    }

    /** The same, on a disk whose size the test decides. */
    public static IndexResources resources(Disk disk) {
        return new IndexResources(
                new IndexResources.Limits(1 << 20, 1 << 30, Duration.ofDays(1), 16 << 20, disk), ResidentMemory.NONE);
    }
}
