package io.sluice.cluster;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the coordinator tells a node about the election. Any thread may ask. */
public interface Election {
    boolean leads();

    /** The registered nodes by name, or null unless this node leads and has read them. */
    @Nullable
    Map<String, Registration> registered();

    /** Whether the coordinator has just come back, so that live nodes may still be missing from {@link #registered}. */
    boolean isRefilling();
}
