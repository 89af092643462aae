"""Calls that keep a value in what a task shares, and a note of it in a global. A pool of processes prints ['b', 'a'] for each."""

import os
from collections.abc import Callable

import sublet

shelf = ["a"]
note = bytearray(b"a")
current = "a"


def note_in_a_buffer(to: str) -> str:
    if note.decode() != to:
        shelf[0], note[:] = to, to.encode()
    return shelf[0]


def value_in_a_module(to: str) -> str:
    global current
    if current != to:
        os.environ["SHELF"] = current = to
    return os.environ.get("SHELF", "a")


def show(call: Callable[[str], str], initializer: Callable[[], object] | None) -> None:
    with sublet.Executor(cpu=0.1, memory="128Mi", initializer=initializer) as pool:
        print(list(pool.map(call, "ba", chunksize=2)))


show(note_in_a_buffer, shelf.sort)
show(value_in_a_module, None)
