# From the rows of _cat/shards and the names in $nodes, the next move toward even primaries, then even replicas.
# Prints nothing when both are even, or no move is left that helps.
. as $copies
| def held($kind; $node): [$copies[] | select(.prirep == $kind and .node == $node)];
  def copy_on($copy; $node): $copies[] | select(.index == $copy.index and .shard == $copy.shard and .node == $node);
  def lacks($copy; $node): [copy_on($copy; $node)] == [];
  def move($copy; $to): {move: {index: $copy.index, shard: ($copy.shard | tonumber), from_node: $copy.node, to_node: $to}};
  def surplus($kind):
    ($nodes | sort_by(held($kind; .) | length)) as $rising
    | ($rising | reverse[]) as $from
    | $rising[] as $to
    | select((held($kind; $from) | length) > (held($kind; $to) | length) + 1)
    | {copy: held($kind; $from)[], to: $to};
  def direct($kind): surplus($kind) | select(lacks(.copy; .to)) | move(.copy; .to);
  # The node that should get a primary has a replica of it, which must leave first.
  def make_room: surplus("p") | copy_on(.copy; .to) as $replica | $nodes[] | select(lacks($replica; .)) | move($replica; .);
  first(direct("p"), make_room, direct("r"))
| {commands: [.]}
