"""A shop behind an alias in one region, and the changes that an operator can make to its catalog."""

import itertools
import time

from pair import until

NUMBERS = itertools.count(2)
CHANGES = []


def change(function):
    CHANGES.append(function)
    return function


class Shop:
    """Its indices are ALIAS-1 and so on, and its script, synonyms, template, pipeline and model are named ALIAS too."""

    def __init__(self, region, alias):
        self.region, self.alias, self.ok = region, alias, region.ok
        self.written = {}
        self.items = [
            f"/{kind}/{alias}"
            for kind in (
                "_scripts",
                "_synonyms",
                "_index_template",
                "_search/pipeline",
                "_ltr/_model",
            )
        ]

    def open(self):
        synonyms(self)
        script(self)
        live = {"type": "synonym_graph", "synonyms_set": self.alias, "updateable": True}
        asking = {"tokenizer": "standard", "filter": ["live"]}
        analysis = {"filter": {"live": live}, "analyzer": {"asking": asking}}
        title = {"type": "text", "analyzer": "standard", "search_analyzer": "asking"}
        body = {
            "settings": {"number_of_shards": 2, "analysis": analysis},
            "mappings": {"properties": {"title": title}},
            "aliases": {self.alias: {}},
        }
        self.ok("PUT", f"/{self.alias}-1", body)
        feature = {"name": "all", "template": {"match_all": {}}}
        features = {"featureset": {"features": [feature]}}
        self.ok("PUT", "/_ltr/_featureset/" + self.alias, features)
        self.write()

    def close(self):
        for index in self.ok("GET", f"/{self.alias}-*?expand_wildcards=all"):
            self.ok("DELETE", "/" + index)

    def write(self, refresh=True):
        ids = [f"{next(NUMBERS):05}" for _ in range(6)]
        lines = [line for i in ids for line in ({"index": {"_id": i}}, {"title": i})]
        query = "?refresh" if refresh else ""
        answer = self.ok("POST", f"/{self.alias}/_bulk{query}", lines)
        if answer["errors"]:
            raise RuntimeError(f"{self.region.name} refuses writes: {answer}")
        self.written = self.written | dict.fromkeys(ids, time.time())

    def written_before(self, instant):
        return {key for key, at in self.written.items() if at < instant}

    def ids(self):
        """None if the search is refused."""
        path = f"/{self.alias}/_search?size=5000&_source=false"
        status, answer = self.region.call("GET", path, timeout=10)
        return (
            sorted(h["_id"] for h in answer["hits"]["hits"]) if status == 200 else None
        )

    def read(self, path):
        status, answer = self.region.call("GET", path)
        return answer if status == 200 else None

    def read_item(self, path):
        return self.read(path + "?filter_path=-_version")

    def state(self):
        self.region.call("POST", f"/{self.alias}/_refresh")
        parts = "*.aliases,*.mappings,*.settings.index.max_result_window"
        definition = self.read(f"/{self.alias}?filter_path={parts}")
        items = {path: self.read_item(path) for path in self.items}
        return {"ids": self.ids(), "definition": definition, **items}

    def index(self):
        (only,) = self.ok("GET", "/_alias/" + self.alias)
        return only

    def next_name(self):
        return f"{self.alias}-{next(NUMBERS)}"

    def move_alias(self, old, new):
        actions = [
            {"remove": {"index": old, "alias": self.alias}},
            {"add": {"index": new, "alias": self.alias}},
        ]
        self.ok("POST", "/_aliases", {"actions": actions})

    def rebuild(self, old, new):
        self.ok("POST", f"/{old}/_rebuild/{new}", {})
        path = f"/{old}/_rebuild/{new}/_switch?max_wait=10s"
        until(lambda: self.region.call("POST", path)[0] == 200, what="the switch")


@change
def rebuild(shop):
    shop.rebuild(shop.index(), shop.next_name())


@change
def rebuild_and_delete(shop):
    old = shop.index()
    shop.rebuild(old, shop.next_name())
    shop.ok("DELETE", "/" + old)


@change
def rebuild_at_the_second_try(shop):
    old, new = shop.index(), shop.next_name()
    task = shop.ok("POST", f"/{old}/_rebuild/{new}?requests_per_second=2", {})["task"]
    time.sleep(3)
    shop.ok("POST", f"/_tasks/{task}/_cancel")
    until(lambda: shop.region.call("HEAD", "/" + new)[0] == 404, what="the cancel")
    shop.rebuild(old, new)


@change
def clone(shop):
    old, new = shop.index(), shop.next_name()
    shop.ok("PUT", f"/{old}/_clone/{new}?wait_for_completion=true")
    shop.move_alias(old, new)


@change
def restore(shop):
    old, new = shop.index(), shop.next_name()
    path, wait = "/_snapshot/bucket/" + new, "?wait_for_completion=true"
    shop.ok("PUT", path + wait, {"indices": old, "include_global_state": False})
    body = {"rename_pattern": ".+", "rename_replacement": new, "include_aliases": False}
    shop.ok("POST", f"{path}/_restore{wait}", body)
    shop.move_alias(old, new)


@change
def close_and_open(shop):
    index = shop.index()
    shop.ok("POST", f"/{index}/_close")
    shop.ok("POST", f"/{index}/_open")


@change
def mapping(shop):
    field = {f"field{next(NUMBERS)}": {"type": "long"}}
    shop.ok("PUT", f"/{shop.alias}/_mapping", {"properties": field})


@change
def setting(shop):
    window = {"max_result_window": 10_000 + next(NUMBERS)}
    shop.ok("PUT", f"/{shop.alias}/_settings", window)


@change
def alias(shop):
    shop.ok("PUT", f"/{shop.index()}/_alias/also{next(NUMBERS)}")


@change
def script(shop):
    body = {"lang": "painless", "source": f"return {next(NUMBERS)}"}
    shop.ok("PUT", "/_scripts/" + shop.alias, {"script": body})


@change
def script_deleted(shop):
    shop.region.call("DELETE", "/_scripts/" + shop.alias)


@change
def synonyms(shop):
    rule = {"id": "1", "synonyms": f"sofa, word{next(NUMBERS)}"}
    shop.ok("PUT", "/_synonyms/" + shop.alias, {"synonyms_set": [rule]})


@change
def template(shop):
    body = {"index_patterns": [f"orders{next(NUMBERS)}-*"], "priority": next(NUMBERS)}
    shop.ok("PUT", "/_index_template/" + shop.alias, body)


@change
def pipeline(shop):
    body = {"description": f"number {next(NUMBERS)}"}
    shop.ok("PUT", "/_search/pipeline/" + shop.alias, body)


@change
def model(shop):
    shop.region.call("DELETE", "/_ltr/_model/" + shop.alias)
    linear = {"type": "model/linear", "definition": {"all": next(NUMBERS)}}
    body = {"model": {"name": shop.alias, "model": linear}}
    shop.ok("POST", f"/_ltr/_featureset/{shop.alias}/_createmodel", body)
