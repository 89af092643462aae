"""Three schedulers, as processes that a test can kill and freeze. client_test.go starts the rest, and describes it in RIG."""

import atexit
import json
import os
import subprocess
import time
from collections.abc import Callable
from typing import TypeVar

import sublet

T = TypeVar("T")

PLAN = json.loads(os.environ["RIG"])
CERTS = PLAN["certs"]
ADDRESSES = [f"127.0.0.1:{PLAN['port'] + i}" for i in range(3)]


def client(who: str, **options: float) -> sublet.Client:
    return sublet.Client(ADDRESSES, CERTS[who], **options)


def given(value: T | None) -> T:
    """Returns a field that a test knows to be set."""
    assert value is not None
    return value


def run(name: str, flags: dict[str, str]) -> subprocess.Popen[bytes]:
    flags = flags | {"metrics": "127.0.0.1:0"}
    with open(f"{PLAN['data']}/{name}.log", "ab") as log:
        return subprocess.Popen([PLAN["sublet"], "scheduler", *(f"--{k}={v}" for k, v in flags.items())], stdout=log, stderr=log)


def start(i: int) -> subprocess.Popen[bytes]:
    replicas = ",".join(f"s{n}={address}" for n, address in enumerate(ADDRESSES))
    flags = {"certs": CERTS[f"s{i}"], "brokers": PLAN["broker"], "data": f"{PLAN['data']}/s{i}", "listen": ADDRESSES[i]}
    return run(f"s{i}", flags | {"replicas": replicas})


schedulers = [start(i) for i in range(3)]


def kill(i: int) -> None:
    schedulers[i].kill()
    schedulers[i].wait()


def restart(i: int) -> None:
    kill(i)
    schedulers[i] = start(i)


for _i in range(3):
    atexit.register(kill, _i)


def until(what: str, holds: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + 90
    while not (value := holds()):
        if time.monotonic() > deadline:
            raise AssertionError(f"gave up waiting until {what}")
        time.sleep(0.05)
    return value


def leader() -> int:
    """Waits until one scheduler leads and two follow, and returns which leads."""

    def phases() -> list[str]:
        command = [PLAN["sublet"], "schedulers", "--certs", CERTS["operator"], "--scheduler", ",".join(ADDRESSES)]
        table = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        return [row for row in table.splitlines() if "leading" in row] if table.count("following") == 2 else []

    row = until("the schedulers are whole", phases)[0]
    return next(i for i, address in enumerate(ADDRESSES) if address in row)
