package io.sluice.cluster;

import java.util.List;

/** {@link StatusDelta#forController} for one probe after another. Most find the lists of shards as they were. Not thread-safe. */
public final class BlurredStatus {
    private NodeStatus last = StatusDelta.NOTHING;
    private NodeStatus blurred = StatusDelta.NOTHING;

    public NodeStatus of(NodeStatus status) {
        boolean same =
                status.copies().equals(last.copies()) && status.primaries().equals(last.primaries());
        last = status;
        blurred = same
                ? StatusDelta.forController(status.with(List.of(), List.of()))
                        .with(blurred.copies(), blurred.primaries())
                : StatusDelta.forController(status);
        return blurred;
    }
}
