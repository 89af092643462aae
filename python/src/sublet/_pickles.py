"""Keeps a script's globals and classes one thing, though cloudpickle makes a copy of them for each pickle.

So each travels in one pickle only. A call's own pickles refer to that of the definitions, and that to the initializer's.
"""

import dataclasses
import io
import os
import sys
import weakref
from collections.abc import Hashable
from enum import Enum
from functools import partial
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

import cloudpickle

from ._worker import OF_MODULE, ById, Unpickler, defined

_sent: weakref.WeakSet[type] = weakref.WeakSet()
"""The classes that have gone by value."""
_MARKERS = {id(value): name for name, value in vars(dataclasses).items() if type(value).__module__ == "dataclasses"}
"""Such as MISSING. They go by name, since a copy marks nothing: with one, a dataclass can have no fields."""
_GENERATORS = (("random", "_inst"), ("secrets", "_sysrand"), ("numpy.random.mtrand", "_rand"))
"""These modules' functions are methods of a hidden generator. It goes by name, since each copy would draw the same numbers."""


class _TasksEnviron:
    """Stands for os.environ among a function's globals. One that is passed to a call stays the caller's."""

    def __reduce__(self) -> tuple[object, tuple[object, str]]:
        return getattr, (os, "environ")


class _Pickler(cloudpickle.CloudPickler):  # type: ignore[misc]
    def __init__(self) -> None:
        self._stream = io.BytesIO()
        self.met: ById = {}
        self._generators = {id(getattr(sys.modules.get(module), name, self)): (module, name) for module, name in _GENERATORS}
        super().__init__(self._stream)

    def dumps(self, value: object) -> bytes:
        self.dump(value)
        return self._stream.getvalue()

    def reducer_override(self, value: Any) -> object:
        if id(value) in _MARKERS:
            return getattr, (dataclasses, _MARKERS[id(value)])
        if id(value) in self._generators:
            module, name = self._generators[id(value)]
            return getattr, (sys.modules[module], name)
        reduced = super().reducer_override(value)
        if reduced is NotImplemented or getattr(value, "__module__", None) == "builtins":
            return reduced
        return self.by_value(value, reduced)

    def by_value(self, value: type | FunctionType, reduced: Any) -> object:
        self.met[id(value)] = value
        if isinstance(value, type):
            _sent.add(value)
            if "__slots__" in vars(value) and not issubclass(value, Enum):  # cloudpickle 3 would give its objects a __dict__ instead.
                _, (_, _, _, names, *_), *_ = reduced
                names["__slots__"] = vars(value)["__slots__"]
            return reduced
        _, (_, namespace, *_), (_, slots), *_ = reduced
        slots["__globals__"] = {name: _TasksEnviron() if held is os.environ else held for name, held in slots["__globals__"].items()}
        if value.__globals__ is getattr(sys.modules.get(module := value.__globals__.get("__name__", "")), "__dict__", None):
            namespace[OF_MODULE] = module
            self.met.update((id(held), held) for held in slots["__globals__"].values())
        return reduced


def _identity(value: type | FunctionType) -> Hashable:
    """A lambda in a loop is a new object each time, but the same function unless it has variables of its own."""
    if isinstance(value, type) or vars(value):
        return id(value)
    kept = (*(value.__closure__ or ()), *(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).values())
    return value.__name__, *map(id, (value.__code__, value.__globals__, *kept))


class _OfArguments(_Pickler):
    def by_value(self, value: type | FunctionType, reduced: Any) -> object:
        self.met[key := _identity(value)] = value
        return defined, (key,)


class _AfterInitializer(_Pickler):
    def __init__(self, initial: ById) -> None:
        self._initial = initial
        super().__init__()

    def persistent_id(self, value: object) -> int | None:
        return id(value) if id(value) in self._initial else None


class _OfFunction(_OfArguments, _AfterInitializer):
    pass


_UNCHANGING = (str, int, float, bytes, type(None), tuple, frozenset, Enum, type, FunctionType, BuiltinFunctionType, ModuleType)


def of_initializer(call: partial[object]) -> tuple[bytes, ById]:
    """Also returns the code and globals that it takes along. Among those are the script's globals that it is passed, or is a method of."""
    pickler = _Pickler()
    passed = (getattr(call.func, "__self__", None), *call.args, *call.keywords.values())
    arguments = {id(value) for value in passed if not isinstance(value, _UNCHANGING)}
    pickler.dump((call, {name: value for name, value in vars(sys.modules["__main__"]).copy().items() if id(value) in arguments}))
    return pickler.dumps(dict(pickler.met)), pickler.met


def of_definitions(definitions: ById, initial: ById) -> tuple[bytes, ById]:
    """Also returns the code and globals that they take along."""
    pickler = _AfterInitializer(initial) if initial else _Pickler()
    return pickler.dumps(definitions), pickler.met


def of_function(function: object, initial: ById) -> tuple[bytes, ById]:
    """Holds only what each call gets a copy of, such as a method's object. Also returns the definitions that it needs."""
    pickler = _OfFunction(initial) if initial else _OfArguments()
    return pickler.dumps(function), pickler.met


def of_arguments(arguments: object) -> tuple[bytes, ById]:
    """Also returns the definitions that they need."""
    pickler = _OfArguments()
    return pickler.dumps(arguments), pickler.met


class _Results(Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if module.startswith("cloudpickle.") and name == "_class_setstate":  # It would put the task's copies of methods in our class.
            return lambda own, state: own if own in _sent else found(own, state)
        return found


def load_result(pickled: bytes) -> Any:
    return _Results(io.BytesIO(pickled)).load()
