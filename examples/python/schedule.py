#!/usr/bin/env python3
"""The smallest batch scheduler, in JSON over HTTPS: it runs one command on lent capacity.

    schedule.py BROKER CERTS POOL COMMAND [ARG...]

CERTS is a folder with a scheduler's ca.crt, tls.crt and tls.key. Opening a session takes the pool from the
scheduler that has it, so use a pool of your own.
"""

import json
import ssl
import sys
import threading
import time
import urllib.error
import urllib.request
import uuid
from typing import Any

if len(sys.argv) < 5:
    sys.exit(__doc__)
broker, certs, pool, command, *args = sys.argv[1:]
tls = ssl.create_default_context(cafile=f"{certs}/ca.crt")
tls.load_cert_chain(f"{certs}/tls.crt", f"{certs}/tls.key")
https = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
size = {"cpu_millis": 500, "memory_bytes": 256 << 20}


def call(method: str, **body: object) -> Any:
    """Makes a call, again and again while its outcome is unknown."""
    url = f"https://{broker}/sublet.v1.SchedulerService/{method}"
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
    for _ in range(60):
        try:
            with https.open(request, timeout=15) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as error:
            problem = error.read().decode()
            if error.code != 503:
                break
        except OSError as error:
            problem = str(error)
        time.sleep(0.5)
    sys.exit(f"{method}: {problem}")


def keep_alive(stamp: str) -> None:
    """Grants last only while heartbeats echo something that the scheduler has just heard."""
    while True:
        stamp = call("Heartbeat", session=session, stamp=stamp)["stamp"] or stamp
        time.sleep(0.4)


def take_grant() -> Any:
    while not (grants := call("ListGrants", pool=pool, room=size)["grants"]):
        time.sleep(0.2)
    return grants[0]


def allocate(node: str, version: str) -> Any:
    """Asks for one container under one id, until that id is acknowledged or refused."""
    spec = {"command": [command], "args": args, "request": size}
    allocation = {"id": uuid.uuid4().hex, "node": node, "version": version, "spec": spec, "cursor": cursor}
    while True:
        [answer] = call("Allocate", session=session, allocations=[allocation])["answers"]
        if answer["outcome"] not in ("OUTCOME_UNKNOWN", "OUTCOME_UNAVAILABLE"):
            print(node, answer["outcome"], answer["refusal"] if answer["outcome"] == "OUTCOME_REFUSED" else answer["id"])
            return answer
        time.sleep(0.2)


opened = call("OpenSession", pool=pool)
session, cursor = opened["session"], opened["head"]
threading.Thread(target=keep_alive, args=[opened["stamp"]], daemon=True).start()

# A version reads CLUSTER.EPOCH.COUNTER. Ask under the one before, as a scheduler with an old view would.
grant = take_grant()
link, counter = grant["version"].rsplit(".", 1)
answer = allocate(grant["node"], f"{link}.{int(counter) - 1}")

# A refusal means that the id has not run and never will. Plan again, with a new id.
while answer["outcome"] != "OUTCOME_ACKNOWLEDGED":
    grant = take_grant()
    answer = allocate(grant["node"], grant["version"])

while True:
    ends = call("ReadEnds", pool=pool, cursor=cursor, wait="10s")
    cursor = ends["cursor"]
    for container in ends["containers"]:
        if container["id"] == answer["id"]:
            print(container["node"], container["end"]["reason"], container["end"]["exit_code"])
            call("Heartbeat", session=session, stamp=opened["stamp"], confirm=cursor)
            sys.exit(0 if container["end"]["reason"] == "REASON_EXITED" and container["end"]["exit_code"] == 0 else 1)
