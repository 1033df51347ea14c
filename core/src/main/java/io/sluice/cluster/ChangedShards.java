package io.sluice.cluster;

import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.List;

/** Lets those who follow the layout work in step with its changes, and not with its size. */
public final class ChangedShards {
    private ChangedShards() {}

    /** The shards that are new, gone or otherwise assigned, in order. It walks both layouts once, and looks nothing up. */
    public static List<ShardId> between(Layout before, Layout after) {
        List<ShardId> changed = new ArrayList<>();
        if (LayoutVersion.of(after).equals(LayoutVersion.of(before))
                && after.shards().equals(before.shards())) return changed;
        var olds = before.shards().entrySet().iterator();
        var old = olds.hasNext() ? olds.next() : null;
        for (var now : after.shards().entrySet()) {
            for (; old != null && old.getKey().compareTo(now.getKey()) < 0; old = olds.hasNext() ? olds.next() : null)
                changed.add(old.getKey());
            if (!now.equals(old)) changed.add(now.getKey());
            if (old != null && old.getKey().equals(now.getKey())) old = olds.hasNext() ? olds.next() : null;
        }
        for (; old != null; old = olds.hasNext() ? olds.next() : null) changed.add(old.getKey());
        return changed;
    }
}
