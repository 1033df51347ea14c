"""Behind a balancer that gives up on a paused node, `load` cannot see that the node still holds one of its tries."""

import http.client
import json
import os
import threading
import time
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import CONTROL, PORT, QUICK, Cluster, call, verdict

with Cluster("--nodes", 2, *QUICK) as c:
    mapping = {"properties": {"id": {"type": "keyword"}, "line": {"type": "long"}}}
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}, "mappings": mapping})
    healthy = c.holders("items")[0]
    paused = next(name for name in c.nodes() if name != healthy)
    abandoned = []

    class Balancer(BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {"Content-Type": self.headers.get("Content-Type", "")}
            if "_bulk" in self.path and not abandoned:
                address = urllib.parse.urlsplit(c.url(paused)).netloc
                abandoned.append(http.client.HTTPConnection(address))
                if not CONTROL:
                    c.pause(paused)
                abandoned[0].request(self.command, self.path, body, headers)
                return
            status, answer = call(
                self.command, c.url(healthy) + self.path, body or None, headers=headers
            )
            text = json.dumps(answer).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        do_GET = do_HEAD = do_POST = do_PUT = relay

        def log_message(self, *_):
            pass

    balancer = ThreadingHTTPServer(("127.0.0.1", PORT + 99), Balancer)
    threading.Thread(target=balancer.serve_forever, daemon=True).start()
    lines = os.path.join(c.dir, "items.jsonl")
    with open(lines, "w") as file:
        file.write('{"id": "a", "line": 1}\n{"id": "a", "line": 2}\n')
    url = f"http://127.0.0.1:{PORT + 99}"
    options = ("--id-field=id", "--batch=1", "--url", url)
    code = c.run("load", "items", lines, *options, check=False).returncode
    c.resume(paused)
    time.sleep(5)
    line = c.ok("GET", "/items/_source/a", node=healthy)["line"]
    verdict(
        code != 0 or line == 2,
        f"expected line 2 or a failure, and got line {line} after exit code {code}",
    )
