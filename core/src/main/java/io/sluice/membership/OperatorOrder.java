package io.sluice.membership;

import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.Layout;
import io.sluice.schema.Tag;
import java.util.List;

/** An operator's order. */
public sealed interface OperatorOrder {
    /** See {@link ClusterAdmin#move}. */
    @Tag(0)
    record MoveCopies(List<ClusterAdmin.Move> moves) implements OperatorOrder {}

    /** Starts or stops emptying a node. */
    @Tag(1)
    record Drain(String node, boolean draining) implements OperatorOrder {}

    /** It is refused unless every member can work at that level, and cannot be undone. */
    @Tag(2)
    record RaiseLevel(int level) implements OperatorOrder {}

    /** The {@linkplain Layout#subjectOf subjects} whose earlier orders it may undo. */
    default List<String> subjects() {
        return switch (this) {
            case MoveCopies order ->
                order.moves().stream()
                        .map(move -> Layout.subjectOf(move.shard()))
                        .toList();
            case Drain order -> List.of(order.node());
            case RaiseLevel _ -> List.of();
        };
    }
}
