"""A script whose calls lean on what an initializer has set up. It prints the same on either kind of pool."""

import os
import sqlite3
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial

import sublet

shelf = ["a"]
database: list[sqlite3.Connection] = []
weight = 0
note = bytearray(b"a")
in_module = "a"
loader: list[tuple[threading.Event, threading.Thread]] = []


def by_attribute(to: str) -> str:
    if vars(by_attribute).get("current", "a") != to:
        shelf[0] = vars(by_attribute)["current"] = to
    return shelf[0]


def by_default(to: str, current: list[str] = ["a"]) -> str:  # noqa: B006 - It is the call's note.
    if current[0] != to:
        shelf[0] = current[0] = to
    return shelf[0]


def by_buffer(to: str) -> str:
    if note.decode() != to:
        shelf[0], note[:] = to, to.encode()
    return shelf[0]


def by_module(to: str) -> str:
    global in_module
    if in_module != to:
        os.environ["SHELF"] = in_module = to
    return os.environ.get("SHELF", "a")


def mover(current: str) -> Callable[[str], str]:
    def move(to: str) -> str:
        nonlocal current
        if current != to:
            shelf[0] = current = to
        return shelf[0]

    return move


enclosed = mover("a")


def by_closure(to: str) -> str:
    return enclosed(to)


class Mover:
    current = "a"

    @classmethod
    def by_class(cls, to: str) -> str:
        if cls.current != to:
            shelf[0] = cls.current = to
        return shelf[0]


@dataclass
class Square:
    area: int

    @classmethod
    def look_up(cls, side: int) -> "Square":
        return cls(*database[0].execute("select ? * ?", (side, side)).fetchone())


def connect() -> None:
    database.append(sqlite3.connect(":memory:"))


def start_loader() -> None:
    def load() -> None:
        global weight
        asked.wait()
        weight = 3

    asked = threading.Event()
    loader.append((asked, threading.Thread(target=load)))
    loader[0][1].start()


def finish_loading() -> None:
    for asked, thread in loader:
        asked.set()
        thread.join()


class Weigher:
    """The initializer's thread assigns its global just as this is unpickled."""

    def __reduce__(self) -> tuple[Callable[[], Callable[[int], int]], tuple[()]]:
        return weigher, ()

    def __call__(self, count: int) -> int:
        raise NotImplementedError


def weigher() -> Callable[[int], int]:
    finish_loading()
    return lambda count: count * weight


if __name__ == "__main__":
    kind = partial(sublet.Executor, cpu=0.1, memory="128Mi") if sys.argv[1] == "sublet" else ProcessPoolExecutor
    with kind(5, initializer=shelf.sort) as pool:
        for move in (by_attribute, by_default, by_closure, Mover.by_class, by_buffer, by_module):
            print(move.__qualname__, list(pool.map(move, "ba", chunksize=2)))
    with kind(1, initializer=connect) as pool:
        print("a result leaves the connection behind", list(pool.map(Square.look_up, range(3), chunksize=3)))
    with kind(1, initializer=start_loader) as pool:
        print("what a thread has loaded stays", list(pool.map(Weigher(), range(3), chunksize=3)))
