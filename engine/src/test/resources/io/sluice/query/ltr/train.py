#!/usr/bin/env python3
"""Writes trained.json.gz: small models from XGBoost and LightGBM, with some rows and what each trainer predicts for them.

Usage: train.py FILE [TREES [ROWS]]. It needs xgboost, lightgbm and numpy.
"""

import gzip
import json
import sys

import lightgbm
import numpy
import xgboost

NAMES = [f"feature{number}" for number in range(8)]


def rows(random, count, gaps):
    """Some columns have few values, so that rows meet thresholds exactly."""
    values = random.lognormal(size=(count, len(NAMES))).astype("float32")
    values[:, :3] = values[:, :3].round()
    values[:, :gaps][random.random((count, gaps)) < 0.3] = numpy.nan
    return values


def xgboost_models(train, grades, test, trees):
    for objective, depth, names in (
        ("rank:ndcg", 5, NAMES),
        ("reg:squarederror", 9, None),
        ("binary:logistic", 3, NAMES),
    ):
        labels = grades > 1 if objective == "binary:logistic" else grades
        data = xgboost.DMatrix(train, labels, feature_names=names)
        if objective == "rank:ndcg":
            data.set_group([20] * (len(train) // 20))
        model = xgboost.train(
            {"objective": objective, "max_depth": depth, "nthread": 1},
            data,
            trees // 4 if depth > 5 else trees,
        )
        scores = model.predict(xgboost.DMatrix(test, feature_names=names))
        saved = json.loads(model.save_raw("json"))
        yield objective, "model/xgboost+json+raw", saved, scores
        base = saved["learner"]["learner_model_param"]["base_score"]
        dump = {
            "objective": objective,
            "base_score": float(base.strip("[]")),
            "splits": [json.loads(tree) for tree in model.get_dump(dump_format="json")],
        }
        yield objective, "model/xgboost+json", dump, scores


def lightgbm_models(train, grades, test, trees):
    for objective, names in (("lambdarank", NAMES), ("binary", "auto")):
        ranks = objective == "lambdarank"
        data = lightgbm.Dataset(
            train,
            grades if ranks else grades > 1,
            group=[20] * (len(train) // 20) if ranks else None,
            feature_name=names,
        )
        options = {"objective": objective, "verbose": -1, "num_threads": 1}
        model = lightgbm.train(options | {"num_leaves": 15}, data, trees)
        yield objective, "model/lightgbm+json", model.dump_model(), model.predict(test)


def main(file, trees=12, count=200):
    random = numpy.random.default_rng(1)
    # Two columns are never missing in training, and are later.
    train, test = rows(random, 2000, 6), rows(random, int(count), 8)
    signal = numpy.nan_to_num(train, nan=2) @ random.normal(size=len(NAMES))
    signal += random.normal(size=len(train))
    grades = numpy.digitize(signal, numpy.quantile(signal, [0.4, 0.7, 0.9]))
    models = [
        {
            "objective": objective,
            "type": kind,
            "definition": json.dumps(definition),
            "scores": scores.astype("float32").tolist(),
        }
        for trainer in (xgboost_models, lightgbm_models)
        for objective, kind, definition, scores in trainer(
            train, grades, test, int(trees)
        )
    ]
    trained = {
        "versions": {"xgboost": xgboost.__version__, "lightgbm": lightgbm.__version__},
        "features": NAMES,
        "columns": [
            [None if numpy.isnan(value) else value for value in column]
            for column in test.T.tolist()
        ],
        "models": models,
    }
    with open(file, "wb") as out:
        out.write(gzip.compress(json.dumps(trained).encode(), mtime=0))


if __name__ == "__main__":
    main(*sys.argv[1:])
