#!/usr/bin/env python3
"""Uses the newer features of several local clusters while their nodes and stores fail, and judges what the clients saw.

Run it from the project's root. PORT is the first of 600 free ports. docs/testing/checking.md says what it checks.
"""

import argparse
import importlib
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path += [
    str(ROOT / each) for each in ("known-issues", "lab/regions", "bench/check-large")
]
from harness import PORT
from judge import read

# The scenes of a lane run one after another.
LANES = [["shop"], ["large"], ["guard", "feed"]]
SCENES = [scene for lane in LANES for scene in lane]


def play(name, options):
    """Records one scene, unless only its judgment is asked for."""
    scene = importlib.import_module(name).SCENE
    directory = options.dir / name
    if not options.judge:
        with scene.regions_in(directory, options.up) as regions:
            scene(regions, directory, options.seed).play(options.acts)
    summary = scene.judge_of(read(directory / "record.jsonl"), directory).report()
    (directory / "summary.json").write_text(json.dumps(summary))


def play_apart(name, options):
    """Each scene has a process of its own, and may mount small disks there."""
    directory = options.dir / name
    directory.mkdir(parents=True, exist_ok=options.judge)
    apart = ["unshare", "--map-root-user", "--mount"] * (name == "guard")
    command = [
        *apart,
        sys.executable,
        __file__,
        *sys.argv[1:],
        f"--dir={options.dir}",
        f"--play={name}",
    ]
    port = PORT + 200 * next(at for at, lane in enumerate(LANES) if name in lane)
    with subprocess.Popen(
        command, env=os.environ | {"PORT": str(port)}, stdout=subprocess.PIPE, text=True
    ) as process:
        for line in process.stdout:
            print(f"{name:5} {line}", end="", flush=True)
    if process.returncode:
        return {"violations": {"finishes": 1}, "spoilers_missed": [], "reached": {}}
    return json.loads((directory / "summary.json").read_text())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--dir", type=Path, help="keeps the records and the logs")
    parser.add_argument("--scenes", nargs="+", choices=SCENES, default=SCENES)
    parser.add_argument("--acts", nargs="+", help="of a single scene, in this order")
    parser.add_argument(
        "--up", action="append", default=[], help="one more option for `sluice up`"
    )
    parser.add_argument(
        "--judge", action="store_true", help="judges the records in --dir again"
    )
    parser.add_argument("--play", help=argparse.SUPPRESS)
    options = parser.parse_args()
    options.dir = (
        options.dir or Path(tempfile.mkdtemp(prefix="sluice-release-"))
    ).resolve()
    if options.play:
        return play(options.play, options)

    def play_lane(lane):
        return {
            name: play_apart(name, options) for name in lane if name in options.scenes
        }

    with ThreadPoolExecutor(len(LANES)) as pool:
        scenes = {k: v for lane in pool.map(play_lane, LANES) for k, v in lane.items()}
    result = "pass"
    if any(
        s["spoilers_missed"] or not all(s["reached"].values()) for s in scenes.values()
    ):
        result = "incomplete"
    if any(summary["violations"] for summary in scenes.values()):
        result = "violation"
    print("the records are in", options.dir)
    print(json.dumps({"result": result, **scenes}))
    sys.exit({"pass": 0, "violation": 3, "incomplete": 4}[result])


if __name__ == "__main__":
    main()
