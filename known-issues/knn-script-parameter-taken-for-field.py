"""A script in a nested `knn` filter gets a 400 if one of its parameters is named like a field of the document.

CONTROL=1 renames the parameter.
"""

from harness import CONTROL, Cluster, verdict

name = "least" if CONTROL else "price"
with Cluster("--nodes", 1, "--heap", "512m") as c:
    c.ok(
        "PUT",
        "/i",
        {
            "settings": {"number_of_replicas": 0},
            "mappings": {
                "properties": {
                    "price": {"type": "long"},
                    "o": {
                        "type": "nested",
                        "properties": {
                            "price": {"type": "long"},
                            "v": {"type": "knn_vector", "dimension": 2},
                        },
                    },
                }
            },
        },
    )
    c.ok("PUT", "/i/_doc/1?refresh=true", {"price": 1, "o": {"price": 9, "v": [1, 0]}})
    script = {
        "source": f"doc.containsKey('o.price') && doc['o.price'].value > params.{name}",
        "params": {name: 5},
    }
    status, answer = c.call(
        "POST",
        "/i/_count",
        {
            "query": {
                "nested": {
                    "path": "o",
                    "query": {
                        "knn": {
                            "o.v": {
                                "vector": [0, 0],
                                "k": 9,
                                "filter": {"script": {"script": script}},
                            }
                        }
                    },
                }
            }
        },
    )
    verdict(
        answer.get("count") == 1, f"expected one hit, got {status} {str(answer)[:220]}"
    )
