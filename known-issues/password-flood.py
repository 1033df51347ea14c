"""A flood of wrong passwords under a user's own name, from that user's address, refuses that user's first request."""

import base64
import http.client
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.parse
import uuid
from pathlib import Path

from harness import CONTROL, QUICK, SLUICE, Cluster, verdict

CONNECTIONS = 200


def sluice(*arguments):
    subprocess.run([SLUICE, *arguments], check=True, capture_output=True)


def connect():
    return http.client.HTTPSConnection(address, context=trust, timeout=120)


def status(connection, credentials):
    header = "Basic " + base64.b64encode(credentials.encode()).decode()
    connection.request("GET", "/", headers={"Authorization": header})
    with connection.getresponse() as response:
        response.read()
        return response.status


def guess():
    connection = connect()
    try:
        while True:
            status(connection, f"{'nobody' if CONTROL else 'ann'}:{uuid.uuid4()}")
            time.sleep(0.05)
    except (OSError, http.client.HTTPException):
        pass  # The cluster has been stopped.


with tempfile.TemporaryDirectory() as parent:
    folder = Path(parent, "security")
    sluice("secure", "--dir", folder)
    sluice("user", "--security", folder, "--role", "read", "ann")
    lines = (folder / "passwords").read_text().splitlines()
    right = next(line for line in lines if line.startswith("ann:"))
    trust = ssl.create_default_context(cafile=folder / "ca.pem")
    with Cluster("--nodes", 1, "--security", folder, *QUICK) as c:
        address = urllib.parse.urlsplit(c.url()).netloc
        for _ in range(CONNECTIONS):
            threading.Thread(target=guess, daemon=True).start()
        time.sleep(5)
        start = time.monotonic()
        answer = status(connect(), right)
        seconds = time.monotonic() - start
        verdict(
            answer == 200 and seconds < 10,
            f"the right password got {answer} after {seconds:.1f} s",
        )
