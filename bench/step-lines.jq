# One short line for each step of a report. docs/testing/benchmarking.md explains the marks.
def tenths: (. // 0) * 10 | round / 10;
def whole: (. // 0) | round;
def mark($count; text): if ($count // 0) > 0 then " " + text else "" end;

.trial as $trial
| (.steps // [{report: .}])[]
| (if .missed then (if .missed == [] then " ok" else " MISS" end) else "" end) as $verdict
| .report
| .searches as $s
| .freshness.ms as $f
| "\($trial) \(.settings.searches | whole)\($verdict)"
  + mark($s.sent - $s.answered; "lost \($s.sent - $s.answered)/\($s.refused)")
  + mark($s.refused_ms.count; "in \($s.refused_ms.p50 | whole)/\($s.refused_ms.p99 | whole)")
  + mark($s.routed_ms.count; "r \($s.routed_ms.p50 | tenths)/\($s.routed_ms.p99 | tenths)")
  + mark($s.catalog_ms.count; "c \($s.catalog_ms.p99 | whole)")
  + mark($f.count; "f \($f.p50 | whole)/\(.freshness_p99_ms | whole)/\($f.max | whole)")
  + " a \(.updates.ack_ms.p99 | whole) b \(.blob_per_second.requests | whole)"
  + " cpu \(.cpu_cores.node | tenths) g \(.generator_delay_ms.p99 | whole)"
  + mark(.wrong_answers; "WRONG \(.wrong_answers)")
