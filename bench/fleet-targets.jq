# A table of each step's figures, from the lines of 'bench phases'. A figure that misses its target is bold.
# $agenda is the text of 'fleet agenda', and $nodes how many there were. docs/testing/scale.md lists the targets.
def calm: {routed: 25, catalog: 150, answered: 0.9999};
def strained: {routed: 50, catalog: 300, answered: 0.999};
def targets: {
  steady: (calm + {freshness: 1200, stalest: 3000, ack: 300, requests: 5}),
  "merge-wave": (strained + {freshness: 1300, stalest: 3000, answered: 1}),
  kill: (strained + {gap: 2000}),
  pause: (strained + {gap: 5000}),
  "cut-off": (strained + {gap: 5000}),
  "power-loss": (strained + {gap: 2000}),
  "empty-disk": (strained + {gap: 5000}),
  controller: (strained + {gap: 2000}),
  "no-elections": calm,
  planned: (strained + {gap: 1000, answered: 1, failed: 0}),
  "zone-lost": {answered: 0.999, timely: 0.999, gap: 4000},
  "zone-returns": {answered: 0.999, timely: 0.999},
  usual: calm,
  rising: calm,
  peak: calm,
  overload: {routed: 250, catalog: 600, ack: 300, freshness: 1200},
  "half-cap": calm,
  hostile: calm
};

def shown($missed; text): if . == null then "" elif $missed then "**\(text)**" else "\(text)" end;
def at_most($limit): shown($limit != null and . > $limit; if . < 100 then . * 100 | round / 100 else round end);
def at_least($limit): shown($limit != null and . < $limit; "\(. * 100000 | floor / 1000)%");
def row: "| " + join(" | ") + " |";

($agenda | split("\n") | map(split(" ") | select(length > 1) | {key: .[0], value: .[1]}) | from_entries) as $names
| ["Step", "Freshness p99", "Without the held node", "Its worst", "Ack p99", "Write gap", "Updates failed",
    "Routed p99", "Catalog p99", "Routed answered", "Catalog answered", "Routed in 500 ms", "Catalog in 500 ms",
    "Other answers/s", "Catalog answers/s", "Requests a node", "Connection wait p99", "Generator p99"]
| row, (map("---") | row), (
  inputs
  | $names["\(.second)"] as $step
  | (targets[$step] // {}) as $target
  | .worst_minute as $worst
  | [
      $step,
      ($worst.freshness_p99_ms | at_most($target.freshness)),
      ($worst.healthy_freshness_p99_ms | at_most(null)),
      ((if $target.stalest then .freshness_ms else .healthy_freshness_ms end).max | at_most($target.stalest)),
      ($worst.ack_p99_ms | at_most($target.ack)),
      (.write_gap_ms.max | at_most($target.gap)),
      ((.updates_failed // 0) + (.updates_refused // 0) | at_most($target.failed)),
      ($worst.routed_p99_ms | at_most($target.routed)),
      ($worst.catalog_p99_ms | at_most($target.catalog)),
      ($worst.routed_answered | at_least($target.answered)),
      ($worst.catalog_answered | at_least($target.answered)),
      ($worst.routed_within_500_ms | at_least($target.timely)),
      ($worst.catalog_within_500_ms | at_least($target.timely)),
      (((.searches_answered // 0) - (.searches_catalog_answered // 0)) / .seconds | at_most(null)),
      ((.searches_catalog_answered // 0) / .seconds | at_most(null)),
      ((.["blob.requests"] // 0) / .seconds / $nodes | at_most($target.requests)),
      ($worst.connection_wait_p99_ms | at_most(null)),
      ($worst.generator_delay_p99_ms | at_most(null))
    ]
  | row
)
