package io.sluice.load;

import io.sluice.id.ShardId;
import java.util.List;
import java.util.Map;

/**
 * A node's load, as the planner gets it.
 *
 * @param warm whether its process has warmed up since its start
 * @param coldCopies those for which it wants no searches yet
 * @param processors less those that its host withholds
 * @param costs of the copies that cost anything
 */
public record NodeLoad(boolean warm, List<ShardId> coldCopies, int processors, Map<ShardId, ShardCost> costs) {
    public static final NodeLoad UNKNOWN = new NodeLoad(false, List.of(), 1, Map.of());
    public static final NodeLoad IDLE = new NodeLoad(true, List.of(), 1, Map.of());
}
