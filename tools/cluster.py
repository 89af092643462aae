"""A real cluster on this machine, for the tools beside this file.

It needs root and cgroup v1. The node gets the first half of the CPUs that this process may use, and three brokers,
a scheduler and the clients share the rest. PORT is the first of 100 ports.
"""

import contextlib
import os
import subprocess
import tempfile
import time
from pathlib import Path

PORT = int(os.environ.get("PORT", "24000"))
CPUS = sorted(os.sched_getaffinity(0))
NODE_CPUS, OTHER_CPUS = CPUS[: (len(CPUS) + 1) // 2], CPUS[(len(CPUS) + 1) // 2 :]


def use_programs(folder):
    os.environ["PATH"] = f"{Path(folder).resolve()}:{os.environ['PATH']}"
    os.sched_setaffinity(0, OTHER_CPUS)


def address(offset):
    return f"127.0.0.1:{PORT + offset}"


def sublet(*args, **options):
    options = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "timeout": 300} | options
    done = subprocess.run(["sublet", *map(str, args)], check=False, **options)
    if done.returncode:
        raise RuntimeError(f"sublet {args} exited with {done.returncode}: {done.stderr}")
    return done.stdout


def until(what, check, within=120):
    began = time.monotonic()
    while not check():
        if time.monotonic() - began > within:
            raise TimeoutError(what)
        time.sleep(0.1)


class LocalCluster(contextlib.ExitStack):
    def __init__(self):
        super().__init__()
        self.dir = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="sublet-tool")))
        self.dir.chmod(0o755)
        (self.dir / "shared").mkdir()

    def start_servers(self, *broker_flags):
        os.environ |= {
            "SUBLET_CERTS": f"{self.dir}/admin",
            "SUBLET_BROKERS": ",".join(address(10 * i) for i in range(3)),
            "SUBLET_MEMBERS": ",".join(f"b{i}={address(10 * i + 1)}" for i in range(3)),
            "SUBLET_SCHEDULER": address(30),
        }
        sublet("pki", "init", "--ca-dir", self.dir / "ca")
        for role, name in ("operator", "admin"), ("scheduler", "queue"), ("node", "node"), *(("broker", f"b{i}") for i in range(3)):
            sublet("pki", "issue", role, name, "--ca-dir", self.dir / "ca", "--no-renew", "--out", self.dir / name)
        for i in range(3):
            self.serve(f"b{i}", 10 * i, "broker", "--ledger-listen", address(10 * i + 1), "--grace=0s", *broker_flags)
        sublet("ledger", "found")
        self.serve("queue", 30, "scheduler")

    def spawn(self, name, cpus, *command):
        with open(self.dir / f"{name}.log", "ab") as log:
            command = ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=self.dir)
        self.callback(process.wait)
        self.callback(process.terminate if name == "agent" else process.kill)
        return process

    def serve(self, name, port, *args):
        self.spawn(name, OTHER_CPUS, "sublet", *args, "--certs", name, "--data", f"{name}.data", "--listen", address(port), "--metrics", address(port + 2))

    def start_node(self, memory, *agent_flags):
        self.run_dir = f"/dev/shm/{self.dir.name}"  # It must be in memory, and not every /run is.
        flags = ["--certs", self.dir / "node", "--cgroup-parent", self.dir.name, "--cpus", ",".join(map(str, NODE_CPUS)), "--memory", memory]
        flags += ["--state-dir", self.dir / "state", "--run-dir", self.run_dir, "--disk-reserve=0", "--metrics=", "--no-forwarding"]
        self.callback(sublet, "agent", "remove", *flags)
        self.agent = self.spawn("agent", NODE_CPUS, "sublet", "agent", *flags, "--shared", self.dir / "shared", *agent_flags).pid
        try:
            until("the agent", Path(self.run_dir, "status.json").exists, within=20)
        except TimeoutError:
            raise RuntimeError(f"the agent did not start: {(self.dir / 'agent.log').read_text()}") from None
