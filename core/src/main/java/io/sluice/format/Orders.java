package io.sluice.format;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.id.ShardId;
import java.util.List;

/**
 * The moves and drains that operators have asked for, as the {@link Roll} keeps them for a restart of the whole cluster.
 *
 * @param nodes those that are being drained, or that a move names
 */
public record Orders(List<Node> nodes, List<Move> moves) {
    public static final Orders NONE = new Orders(List.of(), List.of());

    public record Node(String name, String zone, boolean draining) {}

    /** The nodes that a shard's copies are to be on, and whether the first of them is to have the primary. */
    public record Move(ShardId shard, List<String> copies, boolean primary) {}

    static Orders readFrom(Decoder in) {
        return new Orders(
                in.list(_ -> new Node(in.string(), in.string(), in.flag())),
                in.list(_ -> new Move(ShardId.readFrom(in), in.strings(), in.flag())));
    }

    void writeTo(Encoder out) {
        out.list(nodes, (node, _) -> out.string(node.name()).string(node.zone()).flag(node.draining()));
        out.list(moves, (move, _) -> {
            move.shard().writeTo(out);
            out.strings(move.copies()).flag(move.primary());
        });
    }
}
