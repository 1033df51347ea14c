# One short line for each step of a report. Times are milliseconds: p50/p99 for searches, p99 and max for freshness.
def tenths: (. // 0) * 10 | round / 10;
def whole: (. // 0) | round;

.trial as $trial
| (.steps // [{report: .}])[]
| (if .missed then (if .missed == [] then " ok" else " MISS" end) else "" end) as $verdict
| .report
| .searches as $s
| "\($trial) \(.settings.searches | whole)\($verdict) lost \($s.sent - $s.answered)/\($s.refused)"
  + " r \($s.routed_ms.p50 | tenths)/\($s.routed_ms.p99 | tenths) c \($s.catalog_ms.p99 | whole)"
  + " f \(.freshness_p99_ms | whole)/\(.freshness.ms.max | whole) a \(.updates.ack_ms.p99 | whole)"
  + " b \(.blob_per_second.requests | whole) cpu \(.cpu_cores.node | tenths) g \(.generator_delay_ms.p99 | tenths)"
  + (if .wrong_answers > 0 then " WRONG \(.wrong_answers)" else "" end)
