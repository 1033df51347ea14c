"""One document holds its shard's writes for minutes, since some steps of analysis work far more than the meter counts.

CASE chooses the analyzer.

CONTROL=1 sends a plain text of about the same length.
"""

import json
import os
import threading
import time

from harness import CONTROL, Cluster, verdict

ANALYZER, FILTER, TEXT, PLAIN = {
    "html": (
        {"char_filter": ["html_strip"], "tokenizer": "standard"},
        None,
        "<?" * 500_000,
        "a " * 500_000,
    ),
    "standard": (
        {"type": "standard"},
        None,
        "_" * 15_000_000,
        "oak desks " * 1_500_000,
    ),
    "greek": (
        {"tokenizer": "keyword", "filter": ["f"]},
        {"type": "icu_transform", "id": "Greek-Latin"},
        ["\u03b1" * 3_750] * 1_000,
        ["a" * 3_750] * 1_000,
    ),
    "names": (
        {"tokenizer": "keyword", "filter": ["f"]},
        {"type": "phonetic", "encoder": "beider_morse"},
        ["de la " * 10 + "x"] * 2_000,
        ["smith"] * 20_000,
    ),
}[os.environ.get("CASE", "html")]

with Cluster("--nodes", "2", "--heap", "512m", "--store-latency", "none") as c:
    analysis = {"analyzer": {"a": ANALYZER}, "filter": {"f": FILTER} if FILTER else {}}
    c.ok(
        "PUT",
        "/shop",
        {
            "settings": {
                "number_of_shards": 1,
                "number_of_replicas": 1,
                "analysis": analysis,
            },
            "mappings": {
                "properties": {"description": {"type": "text", "analyzer": "a"}}
            },
        },
    )
    c.ok("PUT", "/shop/_doc/1", {"description": "oak desk"})
    first = []
    body = json.dumps({"description": PLAIN if CONTROL else TEXT}, ensure_ascii=False)
    thread = threading.Thread(
        daemon=True,
        target=lambda: first.append(c.call("PUT", "/shop/_doc/2", body, timeout=50)[0]),
    )
    thread.start()
    thread.join(8)
    began = time.monotonic()
    status, answer = c.call(
        "PUT", "/shop/_doc/3", {"description": "brass lamp"}, timeout=36
    )
    took = time.monotonic() - began
    health = c.call("GET", "/_cluster/health", timeout=5)[1]
    verdict(
        status == 201 and took < 10,
        f"the document got {first or 'no answer'}; a plain write sent up to 8 s after it got {status} in {took:.1f} s "
        f"({str(answer)[:250]}); health: {health['status'] if isinstance(health, dict) else health}",
    )
