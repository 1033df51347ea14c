package io.sluice.membership;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.Layout;
import java.util.List;

/** An operator's order. */
public sealed interface OperatorOrder {
    /** See {@link ClusterAdmin#move}. */
    record MoveCopies(List<ClusterAdmin.Move> moves) implements OperatorOrder {}

    /** Starts or stops emptying a node. */
    record Drain(String node, boolean draining) implements OperatorOrder {}

    /** It is refused unless every member can work at that level, and cannot be undone. */
    record RaiseLevel(int level) implements OperatorOrder {}

    static OperatorOrder readFrom(Decoder in) {
        return switch (in.count()) {
            case 0 -> new MoveCopies(in.list(ClusterAdmin.Move::readFrom));
            case 1 -> new Drain(in.string(), in.flag());
            case 2 -> new RaiseLevel(in.count());
            default -> throw new CorruptDataException("an order is of an unknown kind");
        };
    }

    default Encoder writeTo(Encoder out) {
        return switch (this) {
            case MoveCopies order -> out.number(0).list(order.moves(), ClusterAdmin.Move::writeTo);
            case Drain order -> out.number(1).string(order.node()).flag(order.draining());
            case RaiseLevel order -> out.number(2).number(order.level());
        };
    }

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
