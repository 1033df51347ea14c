"""A user who is no admin cannot see the task of a rebuild, so their export of its half-filled target exits with 0."""

import base64
import json
import os
import ssl
import subprocess
import tempfile
import urllib.request
from pathlib import Path

from harness import CONTROL, SLUICE, Cluster, until, verdict

N = 3000
with tempfile.TemporaryDirectory() as folder:
    keys = folder + "/keys"
    subprocess.run(
        [SLUICE, "secure", "--dir", keys, "--hosts", "127.0.0.1,localhost"],
        check=True,
        capture_output=True,
    )
    passwords = dict(
        line.strip().split(":", 1)
        for line in Path(keys, "passwords").read_text().splitlines()
        if ":" in line
    )
    with Cluster(
        "--nodes",
        1,
        "--heap",
        "512m",
        "--node-arg=--warm-up-rounds=0",
        "--security",
        keys,
    ) as c:

        def admin(path, body):
            headers = {
                "Content-Type": "application/json",
                "Authorization": "Basic "
                + base64.b64encode(f"admin:{passwords['admin']}".encode()).decode(),
            }
            return json.load(
                urllib.request.urlopen(
                    urllib.request.Request(c.url() + path, body.encode(), headers),
                    context=ssl.create_default_context(cafile=keys + "/ca.pem"),
                )
            )

        assert not admin("/items-1/_bulk?refresh=true", '{"index":{}}\n{"n":1}\n' * N)[
            "errors"
        ]
        admin("/items-1/_rebuild/items-2?requests_per_second=20", "{}")
        until(
            lambda: (
                admin("/items-2/_refresh", "")
                and admin("/items-2/_count", "{}")["count"] > 0
            )
        )
        user, path = "admin" if CONTROL else "write", c.dir + "/export.jsonl"
        os.environ["SLUICE_PASSWORD"] = passwords[user]
        done = c.run(
            "export",
            "items-2",
            path,
            "--url",
            c.url(),
            "--user",
            user,
            "--ca",
            keys + "/ca.pem",
            check=False,
        )
        assert done.returncode == 0 or "still being filled" in done.stderr, done.stderr
        lines = (
            len(Path(path).read_text().splitlines()) if done.returncode == 0 else None
        )
        verdict(
            lines in (None, N),
            f"expected a refusal or {N} lines, got exit {done.returncode} and {lines} lines",
        )
