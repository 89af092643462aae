"""A script whose calls use its own classes and globals. It prints the same on either kind of pool."""

import os
import sys
import threading
from concurrent.futures import ProcessPoolExecutor
from dataclasses import MISSING, asdict, dataclass, fields
from functools import partial
from operator import methodcaller
from typing import NamedTuple

import sublet

notes: list[int] = []
shelves = {"notes": notes}
rate = 1
model = ""
locks: list[object] = []
UNSET = object()
shelf = "first"
opened = {"shelf": ["first"]}


class Settings:
    scale = 1

    def unset(self, value: object) -> bool:
        return value is UNSET


@dataclass
class Item:
    count: int

    def unset(self, value: object = UNSET) -> bool:
        return value is UNSET and Settings().unset(value)

    def last_note(self) -> list[int]:
        return notes[-1:]

    def price(self) -> int:
        return self.count * rate


class Point(NamedTuple):
    x: int
    y: int = 2

    def turned(self) -> "Point":
        return self._replace(x=self.y, y=self.x)


def note(item: Item) -> list[int]:
    shelves["notes"].append(item.count)
    return item.last_note()


def load(name: str) -> None:
    global model
    model, Settings.scale = name, 10
    locks.append(threading.Lock())


def loaded() -> tuple[str, int, int]:
    return model, len(locks), Settings.scale


def switch(name: str) -> bool:
    global model
    if model != name:
        model, Settings.scale = name, len(name)
    return Settings.scale == len(name)


def forget() -> None:
    global model
    model = ""
    os.environ["FORGOTTEN"] = os.environ.get("FORGOTTEN", "") + "x"


def load_lazily(_: int) -> int:
    global model, rate
    if not model:
        model, rate = "lazy", 7
    return rate * len(os.environ["FORGOTTEN"])


def move_by_name(to: str) -> int:
    global shelf
    if shelf != to:
        notes[:], shelf = [len(to)], to
    return notes[0]


def move_in_place(to: str) -> int:
    if opened["shelf"][0] != to:
        notes[:], opened["shelf"][0] = [len(to)], to
    return notes[0]


def move_by_class(to: str) -> int:
    if Settings.scale != len(to):
        notes[:], Settings.scale = [len(to)], len(to)
    return notes[0]


def required() -> list[str]:
    return [field.name for field in fields(Item) if field.default is MISSING]


def noted() -> list[int]:
    return notes


if __name__ == "__main__":
    kind = partial(sublet.Executor, cpu=0.1, memory="128Mi") if sys.argv[1] == "sublet" else ProcessPoolExecutor
    with kind(2, initializer=load, initargs=("small",)) as pool:
        print("a function and a method share", list(pool.map(note, map(Item, range(4)))), pool.submit(note, Item(9)).result())
        print("the initializer has set", pool.submit(loaded).result())
        print("a default is the global", pool.submit(methodcaller("unset"), Item(1)).result())
        print("a dataclass has fields", pool.submit(asdict, Item(1)).result())
        print("and knows which it needs", pool.submit(required).result())
        print("a named tuple goes and comes back", list(pool.map(Point.turned, map(Point, range(3)), chunksize=3)))
        made = pool.submit(Item, 3).result()
    with kind(1, initializer=switch, initargs=("a",)) as pool:
        print("a call changes what it has set", list(pool.map(switch, ["bb", "a", "bb", "a"], chunksize=4)))
    with kind(1, initializer=forget) as pool:
        print("or loads what it has not", list(pool.map(load_lazily, range(3), chunksize=3)))
    with kind(1, initializer=made.price) as pool:
        made.count = 4
        print("a method's object is as it was sent", pool.submit(made.price).result())
    with kind(1, initializer=notes.append, initargs=(1,)) as pool:
        print("its object is the global", pool.submit(noted).result())
    with kind(1, initializer=list.append, initargs=(notes, 2)) as pool:
        print("and so is its argument", pool.submit(noted).result())
    for move, first in ((move_by_name, "first"), (move_in_place, "first"), (move_by_class, "1")):
        with kind(1, initializer=notes.append, initargs=(len(first),)) as pool:
            print("a call changes that with another global", list(pool.map(move, ["second", first], chunksize=2)))
    rate = 10
    print("the class is still ours", made.price(), Item(2).price())
