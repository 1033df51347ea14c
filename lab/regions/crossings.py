#!/usr/bin/env python3
"""Tries a second region together with other features, one story after another: crossings.py [STORY...]

Run it from the project's root. PORT is the first of 200 free ports. It exits with 0 only if every story ends as the manual says.
"""

import base64
import itertools
import json
import os
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from pair import REPLICATION, Pair, call, cut_link, source, until

STORIES = {}
ALL = {"size": 1000, "version": True, "sort": ["_id"]}
PRICES = {"properties": {"price": {"type": "long"}, "title": {"type": "text"}}}


def story(function):
    STORIES[function.__name__] = function
    return function


def expect(got, wanted, what):
    if got != wanted:
        raise AssertionError(f"{what}: {str(got)[:700]}, not {str(wanted)[:700]}")


def create(region, index, settings=None, count=20, **body):
    settings = {"number_of_shards": 2, "number_of_replicas": 1, **(settings or {})}
    region.ok("PUT", "/" + index, {"settings": settings, "mappings": PRICES, **body})
    put(region, index, range(count))


def put(region, index, keys, **fields):
    lines = []
    for key in keys:
        document = {"price": key, "title": f"oak sofa {key}", **fields}
        lines += [{"index": {"_id": str(key)}}, document]
    if lines:
        expect(region.ok("POST", f"/{index}/_bulk", lines)["errors"], False, "errors")


def hits(region, index, body=ALL):
    status, answer = region.call("POST", f"/{index}/_search", body)
    return answer["hits"]["hits"] if status == 200 else (status, answer)


def soon(read, wanted, what):
    with suppress(TimeoutError):
        until(lambda: read() == wanted, 20)
    expect(read(), wanted, what)


def agree(leader, index, body=ALL):
    leader.ok("POST", f"/{index}/_refresh")
    wanted = leader.ok("POST", f"/{index}/_search", body)["hits"]["hits"]
    soon(lambda: hits(leader.other, index, body), wanted, f"the follower's {index}")
    return wanted


def promote(region, index, query=""):
    return region.ok("POST", f"{REPLICATION}{index}/_promote{query}")


def switch(new, index):
    promote(new, index)
    new.other.follow(index)


@contextmanager
def following(region, pattern):
    rule = {"leader_alias": "leader", "name": pattern}
    region.ok("POST", REPLICATION + "_autofollow", rule | {"pattern": pattern})
    try:
        yield
    finally:
        region.ok("DELETE", REPLICATION + "_autofollow", rule)


@contextmanager
def read_back_afar(leader, alias):
    """A seller writes at the leader, and looks for that write at the follower with its token."""
    over, answers = threading.Event(), []

    def sell():
        for price in itertools.takewhile(
            lambda _: not over.is_set(), itertools.count()
        ):
            path = f"/{alias}/_doc/mine?token=true"
            status, written = leader.call("PUT", path, {"price": price})
            if status < 300:
                path = f"/{alias}/_search?q=_id:mine&token={written['token']}"
                status, found = leader.other.call("GET", path)
                if status == 200:
                    prices = [hit["_source"]["price"] for hit in found["hits"]["hits"]]
                    answers.append((prices, [price]))
                elif status < 500:
                    answers.append((found, [price]))

    thread = threading.Thread(target=sell)
    thread.start()
    try:
        yield
        time.sleep(3)
    finally:
        over.set()
        thread.join()
    expect(bool(answers), True, "some answer")
    for got, wanted in answers:
        expect(got, wanted, "a search with a token")


def rebuild(region, old, new):
    region.ok("POST", f"/{old}/_rebuild/{new}", {"settings": {"number_of_shards": 3}})
    path = f"/{old}/_rebuild/{new}/_switch?max_wait=10s"
    until(lambda: region.call("POST", path)[0] == 200, what="the switch")


def move_alias(region, alias, old, new):
    actions = [
        {"remove": {"index": old, "alias": alias}},
        {"add": {"index": new, "alias": alias}},
    ]
    region.ok("POST", "/_aliases", {"actions": actions})


@story
def rebuilds_carry_over(east, west):
    create(east, "shop-1", aliases={"shop": {}})
    with following(west, "shop-*"), following(east, "shop-*"):
        agree(east, "shop")
        with read_back_afar(east, "shop"):
            rebuild(east, "shop-1", "shop-2")
        east.ok("DELETE", "/shop-1")
        agree(east, "shop")
        west.ok("DELETE", "/shop-1")
        switch(west, "shop-2")
        with read_back_afar(west, "shop"):
            rebuild(west, "shop-2", "shop-3")
        agree(west, "shop")


@story
def a_paused_follower_gives_up_its_alias(east, west):
    create(east, "held-1", aliases={"held": {}})
    create(east, "held-2")
    with following(west, "held-*"):
        agree(east, "held-1,held-2", {"size": 0})
        west.ok("POST", REPLICATION + "held-1/_pause", {})
        move_alias(east, "held", "held-1", "held-2")
        until(lambda: "held-2" in west.call("GET", "/_alias/held")[1])
        expect(list(west.ok("GET", "/_alias/held")), ["held-2"], "behind the alias")


@story
def rewinds_and_restores_are_followed(east, west):
    create(east, "past-1", {"history.retention": "1h"}, aliases={"past": {}})
    with following(west, "past-*"):
        good = agree(east, "past")
        east.ok(
            "PUT",
            "/_snapshot/bucket/past?wait_for_completion=true",
            {"indices": "past-1"},
        )
        instant = int(time.time() * 1000)
        time.sleep(1)
        put(east, "past", range(30), title="spoiled")
        east.ok(
            "POST", "/past-1/_rewind/past-2?wait_for_completion=true", {"to": instant}
        )
        with read_back_afar(east, "past"):
            move_alias(east, "past", "past-1", "past-2")
        restore = {
            "rename_pattern": "1",
            "rename_replacement": "3",
            "include_aliases": False,
        }
        east.ok(
            "POST", "/_snapshot/bucket/past/_restore?wait_for_completion=true", restore
        )
        east.ok("DELETE", "/past-1")
        east.ok("DELETE", "/_snapshot/bucket/past")
        agree(east, "past")
        restored = agree(east, "past-3")
        expect(
            [h["_source"] for h in restored], [h["_source"] for h in good], "restored"
        )
    switch(west, "past-2")
    put(west, "past", [40])
    before = agree(west, "past")
    instant = int(time.time() * 1000)
    time.sleep(1)
    put(west, "past", range(30), title="spoiled")
    west.ok("POST", "/past-2/_rewind/again?wait_for_completion=true", {"to": instant})
    rewound = hits(west, "again")
    expect([h["_source"] for h in rewound], [h["_source"] for h in before], "rewound")
    put(west, "again", [41])


@story
def copies_of_a_follower_are_its_own(east, west):
    create(east, "kept")
    west.follow("kept")
    wanted = [hit["_source"] for hit in agree(east, "kept")]
    west.ok(
        "PUT", "/_snapshot/bucket/kept?wait_for_completion=true", {"indices": "kept"}
    )
    west.ok("PUT", "/kept/_clone/kept-clone?wait_for_completion=true")
    west.ok("DELETE", "/kept")
    west.ok("POST", "/_snapshot/bucket/kept/_restore?wait_for_completion=true")
    put(east, "kept", [50])
    for index in "kept", "kept-clone":
        expect([hit["_source"] for hit in hits(west, index)], wanted, index)
        put(west, index, [51])
        west.ok("POST", f"/{index}/_forcemerge?max_num_segments=1")
        west.ok("POST", f"/{index}/_refresh")
        expect(len(hits(west, index)), len(wanted) + 1, index)
    west.ok("DELETE", "/kept")
    west.follow("kept")
    agree(east, "kept")


@story
def a_follower_refuses_changes(east, west):
    create(east, "still")
    west.follow("still")
    everything = {"query": {"match_all": {}}}
    for method, path, body in (
        ("PUT", "/still/_doc/1", {"price": 1}),
        ("POST", "/still/_update/1", {"doc": {"price": 2}}),
        ("DELETE", "/still/_doc/1", None),
        ("POST", "/still/_delete_by_query", everything),
        ("POST", "/still/_update_by_query", everything),
        ("PUT", "/still/_mapping", {"properties": {"x": {"type": "long"}}}),
        ("PUT", "/still/_settings", {"refresh_interval": "5s"}),
        ("PUT", "/still/_alias/other", None),
        ("PUT", "/still/_settings", {"blocks.write": True}),
        ("POST", "/still/_close", None),
        ("POST", "/still/_rebuild/still-2", {}),
        ("POST", "/still/_split/still-2", {"settings": {"number_of_shards": 4}}),
    ):
        status, answer = west.call(method, path, body)
        expect(status, 403, f"{path} {answer}")
    west.ok("PUT", "/still/_settings", {"number_of_replicas": 2})
    west.ok("POST", "/still/_refresh")
    agree(east, "still")


@story
def relevance_follows(east, west):
    def rules(region, text):
        region.ok("PUT", "/_synonyms/shop", {"synonyms_set": [{"synonyms": text}]})

    rules(east, "sofa, couch")
    live = {"type": "synonym_graph", "synonyms_set": "shop", "updateable": True}
    asking = {"tokenizer": "standard", "filter": ["live"]}
    title = {"type": "text", "analyzer": "standard", "search_analyzer": "asking"}
    analysis = {"filter": {"live": live}, "analyzer": {"asking": asking}}
    mappings = {"properties": {"title": title, "price": {"type": "long"}}}
    create(east, "words", {"analysis": analysis}, mappings=mappings)
    west.follow("words")
    price = {"function_score": {"field_value_factor": {"field": "price"}}}
    features = {"featureset": {"features": [{"name": "price", "template": price}]}}
    east.ok("PUT", "/_ltr/_featureset/shop", features)

    def model(region, weight):
        region.call("DELETE", "/_ltr/_model/m")
        linear = {"type": "model/linear", "definition": {"price": weight}}
        body = {"model": {"name": "m", "model": linear}}
        region.ok("POST", "/_ltr/_featureset/shop/_createmodel", body)

    def ranked(word):
        by_model = {"rescore_query": {"sltr": {"model": "m", "params": {}}}}
        rescore = {"window_size": 100, "query": {"query_weight": 0, **by_model}}
        return {"query": {"match": {"title": word}}, "rescore": rescore}

    for leader, word, weight in (
        (east, "couch", 1),
        (east, "divan", 2),
        (west, "bench", 3),
    ):
        if leader is west:
            switch(west, "words")
        rules(leader, "sofa, " + word)
        model(leader, weight)
        best = agree(leader, "words", ranked(word))[0]
        expect(best["_score"], 19 * weight, "the best score")


@story
def regions_that_follow_each_other_keep_the_last_script(east, west):
    for leader in east, west:
        create(leader, "of-" + leader.name)
        leader.other.follow("of-" + leader.name)
    for version in range(12):
        script = {"lang": "painless", "source": f"doc['price'].value + {version}"}
        rule = {"id": "1", "synonyms": f"sofa, word{version}"}
        east.ok("PUT", "/_scripts/mutual", {"script": script})
        east.ok("PUT", "/_synonyms/mutual", {"synonyms_set": [rule]})
        time.sleep(0.4 + version % 4 * 0.4)
        stored = east.ok("GET", "/_scripts/mutual")["script"]["source"]
        expect(stored, script["source"], "the script")
        expect(east.ok("GET", "/_synonyms/mutual")["synonyms_set"], [rule], "the set")


@story
def a_closed_leader_changes_its_analysis(east, west):
    create(east, "shut")
    west.follow("shut")
    east.ok("POST", "/shut/_close")
    analysis = {"analyzer": {"stems": {"type": "english"}}}
    east.ok("PUT", "/shut/_settings", {"analysis": analysis})
    time.sleep(3)
    east.ok("POST", "/shut/_open")
    text = {"type": "text", "analyzer": "stems"}
    east.ok("PUT", "/shut/_mapping", {"properties": {"text": text}})
    put(east, "shut", [1], text="boots", colour="red")
    expect(len(agree(east, "shut", {"query": {"match": {"text": "boot"}}})), 1, "hits")
    agree(east, "shut", {"query": {"term": {"colour.keyword": "red"}}})


@story
def a_switch_keeps_unrefreshed_writes_and_versions(east, west):
    create(east, "slow", {"refresh_interval": -1})
    create(east, "empty", count=0)
    west.follow("slow")
    west.follow("empty")
    external = "/slow/_doc/gone?version_type=external&version="
    east.ok("PUT", external + "5", {"price": 1})
    east.ok("DELETE", external + "9")
    put(east, "slow", range(10, 40), colour="red")
    last = east.ok("POST", "/slow/_update/1", {"doc": {"price": 77}})
    promote(west, "slow")
    expect(west.call("PUT", external + "7", {"price": 2})[0], 409, "an older version")
    condition = f"if_seq_no={last['_seq_no']}&if_primary_term={last['_primary_term']}"
    west.ok("POST", "/slow/_update/1?" + condition, {"doc": {"price": 78}})
    expect(east.call("GET", "/slow/_doc/1")[0], 403, "a get at the fenced index")
    east.follow("slow")
    expect(len(agree(west, "slow")), 40, "documents")
    switch(west, "empty")
    put(west, "empty", [1])
    agree(west, "empty")


@story
def a_paused_node_gets_the_write_after_a_switch(east, west):
    create(east, "woken", {"refresh_interval": "30s"})
    west.follow("woken")
    agree(east, "woken")
    awake = west.ok("GET", "/_cat/cluster_manager?format=json")[0]["node"]
    sleeper = next(node for node in west.nodes() if node != awake)
    west.ok("GET", "/woken/_doc/1", node=sleeper)
    west.pause(sleeper)
    try:
        path = REPLICATION + "woken/_promote"
        until(lambda: west.call("POST", path, node=awake)[0] == 200)
        west.ok("PUT", "/woken/_doc/1", {"price": 999}, node=awake)
        gets = [
            west.in_background("GET", "/woken/_doc/1", node=sleeper) for _ in range(3)
        ]
    finally:
        west.resume(sleeper)
    for status, answer in (get.result() for get in gets):
        if status < 500:
            expect(answer["_source"]["price"], 999, "the price")
    until(lambda: west.ok("GET", "/_cluster/health/woken")["status"] == "green")


@story
def a_fork_of_mappings_and_routing_keys(east, west):
    create(east, "fork")
    for key in "moved", "gone":
        east.ok("PUT", f"/fork/_doc/{key}?routing=a", {"price": 1})
    west.ok("PUT", REPLICATION + "twig/_start", source("fork"))
    soon(lambda: len(hits(west, "twig")), 22, "documents")
    cut_link(east, "refuse")
    try:
        promote(west, "twig", "?force=true")
        for key in "moved", "gone":
            east.ok("DELETE", f"/fork/_doc/{key}?routing=a")
        east.ok("PUT", "/fork/_doc/moved?routing=b", {"price": 2, "eastern": 1})
        east.ok("PUT", "/fork/_doc/1?version_type=external&version=500", {"price": 5})
        put(west, "twig", [2], western="yes")
    finally:
        cut_link(east, None)
    west.await_fence("twig")
    file = Path(east.dir) / "left.ndjson"
    east.export_left_behind("fork", file)
    lines = [json.loads(line) for line in file.read_text().splitlines()]
    expect(west.ok("POST", "/_bulk?refresh=true", lines)["errors"], False, str(lines))
    east.ok("PUT", REPLICATION + "fork/_start?force=true", source("twig"))

    def seen(region, index):
        found = hits(
            region,
            index,
            {
                "query": {"ids": {"values": ["moved", "gone", "1", "2"]}},
                "sort": ["_id"],
            },
        )
        return isinstance(found, list) and [
            (h["_id"], h.get("_routing"), h["_source"]["price"]) for h in found
        ]

    wanted = [("1", None, 5), ("2", None, 2), ("moved", "b", 2)]
    expect(seen(west, "twig"), wanted, "the new leader")
    soon(lambda: seen(east, "fork"), wanted, "the old leader")
    mapping = west.ok("GET", "/twig/_mapping")["twig"]
    soon(lambda: east.ok("GET", "/fork/_mapping")["fork"], mapping, "the mapping")


@story
def a_fenced_index_leads_again(east, west):
    create(east, "back")
    west.follow("back")
    promote(west, "back")
    put(west, "back", [30])
    promote(east, "back", "?force=true")
    put(east, "back", [31])
    east.await_fence("back")
    expect(west.call("PUT", "/back/_doc/1", {"price": 1})[0], 403, "a write")
    file = Path(west.dir) / "left.ndjson"
    west.export_left_behind("back", file)
    lines = [json.loads(line) for line in file.read_text().splitlines()]
    expect([line["price"] for line in lines[1::2]], [30], "the export")
    west.follow("back", "?force=true")
    expect(len(agree(east, "back")), 21, "documents")


@story
def every_read_works_on_a_follower(east, west):
    vector = {"type": "knn_vector", "dimension": 2}
    fields = PRICES["properties"] | {"v": vector, "hint": {"type": "completion"}}
    aliases = {"cheap": {"filter": {"range": {"price": {"lt": 5}}}}}
    create(
        east, "reads", {"knn": True}, mappings={"properties": fields}, aliases=aliases
    )
    for key in range(5):
        put(east, "reads", [key], v=[key, 1], hint=f"oak {key}", ids=[1, 2])
    east.ok("PUT", "/reads/_doc/routed?routing=r", {"price": 99})
    for region in east, west:
        create(region, "own")
    west.follow("reads")
    agree(east, "reads")
    lookup = {"terms": {"price": {"index": "reads", "id": "1", "path": "ids"}}}
    like = {
        "fields": ["title"],
        "like": [{"_id": "1"}],
        "min_term_freq": 1,
        "min_doc_freq": 1,
    }
    hint = {"h": {"prefix": "oak", "completion": {"field": "hint"}}}
    mixed = [{"_index": index, "_id": "1"} for index in ("reads", "own")]
    for path, body in (
        ("/reads/_doc/routed?routing=r", None),
        ("/reads/_doc/none", None),
        ("/reads/_doc/1?version=2", None),
        ("/reads/_doc/1?refresh=true", None),
        ("/reads/_source/1", None),
        ("/cheap/_doc/1", None),
        ("/cheap/_count", None),
        ("/reads/_mget", {"ids": ["1", "none"]}),
        ("/_mget", {"docs": mixed}),
        ("/reads/_explain/1", {"query": {"term": {"price": 1}}}),
        ("/own/_search", {"query": lookup}),
        ("/reads/_search", {"query": {"more_like_this": like}, "sort": ["_id"]}),
        ("/reads/_search", {"query": {"knn": {"v": {"vector": [2, 1], "k": 1}}}}),
        ("/reads/_search", {"suggest": hint, "size": 0}),
    ):
        path += ("&" if "?" in path else "?") + "filter_path=-took,-**._primary_term"
        near, far = (region.call("GET", path, body) for region in (east, west))
        expect(far, near, path)


@story
def scrolls_and_jobs_meet_a_switch(east, west):
    create(east, "busy", count=300)
    west.follow("busy")
    before = agree(east, "busy")
    page = west.ok("POST", "/busy/_search?scroll=2m", ALL | {"size": 100})
    raising = {"script": {"source": "ctx._source.price += 1000"}}
    slowly = "?wait_for_completion=false&scroll_size=10&requests_per_second=20"
    task = (
        "/_tasks/" + east.ok("POST", "/busy/_update_by_query" + slowly, raising)["task"]
    )
    time.sleep(2)
    switch(west, "busy")
    scrolled = []
    while page["hits"]["hits"]:
        scrolled += page["hits"]["hits"]
        more = {"scroll": "2m", "scroll_id": page["_scroll_id"]}
        page = west.ok("POST", "/_search/scroll", more)
    expect(scrolled, before, "the scroll")
    until(lambda: east.ok("GET", task)["completed"], what="the job to end")
    raised = sum(hit["_source"]["price"] // 1000 for hit in agree(west, "busy"))
    expect(raised, east.ok("GET", task)["task"]["status"]["updated"], "raised prices")


@story
def closed_blocked_and_deleted_leaders_are_succeeded(east, west):
    for index in "closed", "blocked", "deleted":
        create(east, index)
        west.follow(index)
        agree(east, index)
        put(east, index, [20])
    east.ok("POST", "/closed/_close")
    east.ok("PUT", "/blocked/_settings", {"blocks.write": True})
    agree(east, "deleted")
    east.ok("DELETE", "/deleted")
    west.await_status("deleted", "PAUSED")
    promote(west, "deleted", "?force=true")
    promote(west, "blocked")
    west.ok("PUT", "/blocked/_settings", {"blocks.write": False})
    promote(west, "closed")
    west.ok("POST", "/closed/_open")
    for index in "closed", "blocked", "deleted":
        put(west, index, [21])
        west.ok("POST", f"/{index}/_refresh")
        expect(len(hits(west, index)), 22, index)


@story
def a_region_that_has_just_begun_to_follow_back_is_forced(east, west):
    """It has only its old state, so the instant that it names must be no later than the first switch."""
    create(east, "twice")
    west.follow("twice")
    promote(west, "twice")
    first = time.time()
    put(west, "twice", [30])
    east.await_status("twice", "FENCED")
    west.fault(
        "files", {"clients": ["east-*"], "keyPattern": "^(?!catalog)", "errorRate": 1}
    )
    try:
        east.ok("PUT", REPLICATION + "twice/_start", source("twice"))
        time.sleep(3)
        answer = promote(east, "twice", "?force=true")
    finally:
        west.fault("files", None)
    expect((answer["complete_until_millis"] or 0) / 1000 <= first, True, str(answer))
    expect(len(hits(east, "twice")), 20, "documents")
    east.await_fence("twice")
    west.await_status("twice", "FENCED")
    file = Path(west.dir) / "left.ndjson"
    west.export_left_behind("twice", file)
    lines = [json.loads(line) for line in file.read_text().splitlines()]
    expect([line["price"] for line in lines[1::2]], [30], "the export")


def export_is_refused(region, index, words):
    file = Path(region.dir) / f"{index}.ndjson"
    done = region.export_left_behind(index, file, check=False)
    got = done.returncode > 0, words in done.stderr, file.exists()
    expect(got, (True, True, False), done.stdout + done.stderr)
    return file


@story
def two_forced_promotions_that_miss_each_other(east, west):
    create(east, "split")
    west.follow("split")
    west.ok("POST", REPLICATION + "split/_pause", {})
    put(east, "split", [30])
    promote(west, "split", "?force=true")
    put(west, "split", [31])
    west.await_fence("split")
    promote(east, "split", "?force=true")
    east.await_fence("split")
    file = Path(west.dir) / "left.ndjson"
    west.export_left_behind("split", file)
    lines = [json.loads(line) for line in file.read_text().splitlines()]
    expect(east.ok("POST", "/_bulk?refresh=true", lines)["errors"], False, str(lines))
    expect(len(hits(east, "split")), 22, "both regions' documents")
    west.ok("POST", "/split/_clone/split-kept")
    soon(lambda: len(hits(west, "split-kept")), 21, "the clone's documents")


@story
def a_rebuild_behind_a_cut_link(east, west):
    create(east, "cut-1", aliases={"cut": {}})
    west.follow("cut-1")
    cut_link(east, "refuse")
    try:
        promote(west, "cut-1", "?force=true")
        put(east, "cut", [30])
        rebuild(east, "cut-1", "cut-2")
        put(east, "cut", [31])
    finally:
        cut_link(east, None)
    west.await_fence("cut-1")
    file = export_is_refused(east, "cut-1", "to [cut-2], whose writes would be")
    expect(east.call("PUT", "/cut/_doc/32", {})[0], 403, "a write to the old alias")
    saved = east.run("export", "cut-2", f"{file}.all", "--cluster", east.dir)
    expect(saved.stdout.strip(), "22 exported", "the fenced target")
    east.export_left_behind("cut-1", file, "--this-index-only")
    lines = [json.loads(line) for line in file.read_text().splitlines()]
    expect([line["price"] for line in lines[1::2]], [30], "the export")


@story
def a_paused_follower_is_yellow_and_its_copies_move(east, west):
    create(east, "idle")
    west.follow("idle")
    wanted = agree(east, "idle")
    west.ok("POST", REPLICATION + "idle/_pause", {})
    until(lambda: west.call("GET", "/idle/_count")[0] == 503, what="a refusal")
    time.sleep(2)
    expect(west.ok("GET", "/_cluster/health/idle")["status"], "yellow", "health")
    drain = f"/_nodes/{west.holders('idle', 0)[0]}/_drain"
    west.ok("POST", drain)
    try:
        until(lambda: west.ok("GET", drain)["done"], 60, "the copies to move")
    finally:
        west.ok("DELETE", drain)
    west.ok("POST", REPLICATION + "idle/_resume", {})
    soon(lambda: hits(west, "idle"), wanted, "documents")


@story
def a_paused_follower_holds_nothing_at_the_leader(east, west):
    def stored(region):
        return call("GET", region.store_url() + "/_admin/stats")[1]["storedBytes"]

    create(east, "heavy", mappings={"properties": {"pad": {"type": "binary"}}})
    west.follow("heavy")
    west.ok("POST", REPLICATION + "heavy/_pause", {})
    before = stored(east), stored(west)
    for _ in range(5):
        for key in range(8):
            put(
                east, "heavy", [key], pad=base64.b64encode(os.urandom(1 << 20)).decode()
            )
        east.ok("POST", "/heavy/_forcemerge?max_num_segments=1")
    until(lambda: stored(east) - before[0] < 16 << 20, 90, "cleanup at the leader")
    west.ok("POST", REPLICATION + "heavy/_resume", {})
    agree(east, "heavy")
    expect(stored(west) - before[1] < 16 << 20, True, "only the last state was copied")


@story
def a_switch_in_the_middle_of_a_load(east, west):
    create(east, "fed", {"number_of_shards": 3}, count=0)
    west.follow("fed")

    def feed(first):
        saved = []
        for start in itertools.count(first, 2000):
            lines = []
            for key in range(start, start + 2000):
                document = {"price": key, "title": f"oak sofa {key}"}
                lines += [{"index": {"_id": str(key)}}, document]
            status, answer = east.call("POST", "/fed/_bulk", lines)
            items = [item["index"] for item in answer["items"]] if status == 200 else []
            saved += [int(item["_id"]) for item in items if item["status"] == 201]
            if status == 403 or any(item["status"] == 403 for item in items):
                return saved

    with ThreadPoolExecutor() as pool:
        feeds = [pool.submit(feed, n * 10**8) for n in range(4)]
        time.sleep(10)
        try:
            promote(west, "fed")
        except RuntimeError:
            east.ok("PUT", "/fed/_settings", {"blocks.write": True})
            raise
        saved = [key for each in feeds for key in each.result()]
    west.ok("POST", "/fed/_refresh")
    for start in range(0, len(saved), 50_000):
        ids = saved[start : start + 50_000]
        found = west.ok("POST", "/fed/_count", {"query": {"terms": {"price": ids}}})
        expect(found["count"], len(ids), f"of {len(saved)} acknowledged documents")
    east.follow("fed")
    agree(west, "fed", {"sort": [{"price": "desc"}]})


def main():
    failed = 0
    with (
        tempfile.TemporaryDirectory(prefix="sluice-regions-") as directory,
        Pair(directory, "--nodes=3", "--node-arg=--cleanup-grace=3s") as regions,
    ):
        for name in sys.argv[1:] or STORIES:
            start = time.monotonic()
            try:
                STORIES[name](*regions)
                print(f"right: {name}, in {time.monotonic() - start:.0f} s", flush=True)
            except (AssertionError, RuntimeError, TimeoutError):
                failed += 1
                print(f"BUG: {name}\n{traceback.format_exc()}", flush=True)
    sys.exit(1 if failed else 0)


if __name__ == "__main__":
    main()
