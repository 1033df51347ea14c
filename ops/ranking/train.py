#!/usr/bin/env python3
"""Trains a ranking model on judged searches, stores it, and prints its nDCG on searches that it never saw.

It needs xgboost and numpy. See docs/recipes/ranking.md. Set SLUICE_API_KEY if the cluster asks for one.
"""

import argparse
import csv
import json
import os
import random
import statistics
import urllib.error
import urllib.parse
import urllib.request

import numpy
import xgboost

FOLDS = 5
TREES = 300
BOOSTING = {"objective": "rank:ndcg", "max_depth": 4, "eta": 0.05}


def call(options, path, body, method="POST"):
    headers = {"Content-Type": "application/json"}
    if key := os.environ.get("SLUICE_API_KEY"):
        headers["Authorization"] = f"ApiKey {key}"
    url = options.url + urllib.parse.quote(path)
    data = json.dumps(body).encode() if body else None
    request = urllib.request.Request(url, data, headers, method=method)
    try:
        with urllib.request.urlopen(request) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        raise SystemExit(f"{path}: {error.code} {error.read().decode()}") from None


def read_judgments(file):
    """For each search's words, the grade of each judged id."""
    judged = {}
    with open(file, encoding="utf-8-sig", newline="") as lines:
        rows = csv.DictReader(lines)
        for row in rows:
            words, key, grade = (row.get(name) for name in ("words", "id", "grade"))
            if not (words and key and grade and grade.strip().isdecimal()):
                raise SystemExit(
                    f"{file}, line {rows.line_num}: needs words, an id, and a grade of 0 or more"
                )
            judged.setdefault(words, {})[key] = int(grade)
    if len(judged) < 10:
        raise SystemExit(f"{file} has under ten searches")
    return judged


def rescored(options, search, **ranker):
    sltr = ranker | {"params": {"words": "{{words}}"}}
    query = {"rescore_query": {"sltr": sltr}, "query_weight": 0}
    return search | {"rescore": {"total_window_size": options.window, "query": query}}


def log_examples(options, search, judged):
    """For each search, the features and grades of the very hits that the model will order. One that nobody judged has the grade 0."""
    logging = rescored(options, search, featureset=options.featureset) | {
        "size": options.window,
        "_source": False,
        "ext": {"ltr_log": {"log_specs": {"name": "log", "rescore_index": 0}}},
    }
    examples = {}
    for words, ratings in judged.items():
        body = {"source": logging, "params": {"words": words}}
        answer = call(options, f"/{options.index}/_search/template", body)
        examples[words] = [
            (
                [
                    each.get("value", numpy.nan)
                    for each in hit["fields"]["_ltrlog"][0]["log"]
                ],
                ratings.get(hit["_id"], 0),
            )
            for hit in answer["hits"]["hits"]
        ]
    if not any(grade for hits in examples.values() for _, grade in hits):
        raise SystemExit("no search found a document with a grade above 0")
    return examples


def train_and_store(options, name, searches):
    hits = [(*hit, group) for group, each in enumerate(searches) for hit in each]
    rows, grades, groups = zip(*hits, strict=True)
    matrix = xgboost.DMatrix(numpy.array(rows, "float32"), grades, qid=groups)
    definition = xgboost.train(BOOSTING, matrix, TREES).save_raw("json").decode()
    model = {"type": "model/xgboost+json+raw", "definition": definition}
    body = {"model": {"name": name, "model": model}}
    call(options, f"/_ltr/_featureset/{options.featureset}/_createmodel", body)


def ndcg(options, search, judged):
    """Each search's nDCG of its first ten hits, as the cluster measures it."""
    requests = [
        {
            "id": str(number),
            "template_id": "search",
            "params": {"words": words},
            "ratings": [
                {"_index": options.index, "_id": key, "rating": grade}
                for key, grade in ratings.items()
            ],
        }
        for number, (words, ratings) in enumerate(judged.items())
    ]
    body = {
        "metric": {"dcg": {"k": 10, "normalize": True}},
        "templates": [{"id": "search", "template": {"source": search}}],
        "requests": requests,
    }
    answer = call(options, f"/{options.index}/_rank_eval", body)
    if answer["failures"]:
        raise SystemExit(f"some searches failed: {json.dumps(answer['failures'])}")
    return [answer["details"][each["id"]]["metric_score"] for each in requests]


def cross_validate(options, search, judged, examples):
    """Scores each search with and without a model that was trained on the other folds.

    One split would do for thousands of searches. With some hundreds, its luck is larger than the gain.
    """
    order = random.Random(options.seed).sample(list(judged), len(judged))
    trial = f"{options.model}-trial"
    before, after = [], []
    for fold in range(FOLDS):
        held_out = {words: judged[words] for words in order[fold::FOLDS]}
        others = [hits for words, hits in examples.items() if words not in held_out]
        train_and_store(options, trial, others)
        try:
            before += ndcg(options, search, held_out)
            after += ndcg(options, rescored(options, search, model=trial), held_out)
        finally:
            call(options, f"/_ltr/_model/{trial}", None, "DELETE")
    return before, after


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index", help="its own name, and not an alias")
    parser.add_argument("judgments", help="CSV with the columns words, id and grade")
    parser.add_argument("search", help="today's search body, with {{words}} in it")
    parser.add_argument("--featureset", required=True, help="its parameter is words")
    parser.add_argument("--model", required=True, help="the new model's name")
    parser.add_argument("--url", default="http://localhost:9200")
    parser.add_argument("--window", type=int, default=100, help="hits to rank")
    parser.add_argument("--seed", type=int, default=1, help="of the folds")
    options = parser.parse_args()
    with open(options.search, encoding="utf-8-sig") as file:
        search = json.load(file)
    judged = read_judgments(options.judgments)
    examples = log_examples(options, search, judged)
    train_and_store(options, options.model, examples.values())
    print(f"Stored {options.model}, trained on {len(judged)} searches.")

    before, after = cross_validate(options, search, judged, examples)
    gains = [new - old for old, new in zip(before, after, strict=True)]
    margin = 2 * statistics.stdev(gains) / len(gains) ** 0.5
    print(
        f"nDCG@10 of unseen searches: {statistics.mean(before):.3f} today,"
        f" {statistics.mean(after):.3f} with such a model ({statistics.mean(gains):+.3f} ± {margin:.3f})."
    )


if __name__ == "__main__":
    main()
