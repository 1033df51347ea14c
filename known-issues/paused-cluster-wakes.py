"""A second cluster starts on the bucket while the first is wholly paused. When that wakes, a search lacks a refreshed write.

CONTROL=1 ends the first cluster in place of waking it.
"""

import os
import subprocess
import time

from harness import CONTROL, PORT, QUICK, SLUICE, Cluster, call, until, verdict

with Cluster("--nodes", "1", *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    c.ok("PUT", "/items/_doc/first?refresh=true", {})
    time.sleep(1)
    c.pause("node-1")
    commands = [
        f"coordinator --dir {c.dir}/second-coordinator --port {PORT + 80}",
        f"node --name node-1 --dir {c.dir}/second-node --port {PORT + 90} --transport-port {PORT + 91}"
        + f" --coordinator 127.0.0.1:{PORT + 80} --store-url {c.store_url()} --warm-up-rounds 0 --slow-start 0s",
    ]
    second = [
        subprocess.Popen(
            [SLUICE, *command.split()],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env={**os.environ, "SLUICE_HEAP": "384m"},
        )
        for command in commands
    ]
    try:
        urls = [c.url("node-1"), f"http://127.0.0.1:{PORT + 90}"]
        until(
            lambda: (
                call("PUT", urls[1] + "/items/_doc/second?refresh=true", {})[0]
                in (200, 201)
            ),
            90,
            "the second cluster",
        )
        if CONTROL:
            c.kill("node-1")
        else:
            c.resume("node-1")
        saved, lacking = 2, 0
        for n in range(6):
            if (
                call(
                    "PUT", f"{urls[n % 2]}/items/_doc/{n}?refresh=true", {}, timeout=3
                )[0]
                == 201
            ):
                saved += 1
            for url in urls:
                status, answer = call("GET", url + "/items/_count", timeout=3)
                lacking += status == 200 and answer["count"] < saved
        verdict(
            not lacking,
            f"expected every refreshed write in every answer; {lacking} lacked one",
        )
    finally:
        for process in second:
            process.kill()
