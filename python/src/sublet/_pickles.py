"""Keeps a script's globals and classes one thing, though cloudpickle makes a copy of them for each pickle."""

import io
import pickle
import sys
import weakref
from collections.abc import Callable
from functools import cache
from types import FunctionType
from typing import Any

from ._worker import OF_MODULE, Globals

_sent: weakref.WeakSet[type] = weakref.WeakSet()
"""The classes that have gone by value."""


def dumps(value: object) -> tuple[bytes, Globals]:
    """Also returns the globals that the functions in value refer to, if those go by value."""
    stream = io.BytesIO()
    pickler = _pickler()(stream)
    pickler.used = {}
    pickler.dump(value)
    return stream.getvalue(), pickler.used


@cache
def _pickler() -> Callable[[io.BytesIO], Any]:
    import cloudpickle  # Only an Executor needs it, and it is slow to import.

    class Pickler(cloudpickle.CloudPickler):  # type: ignore[misc]
        used: Globals

        def reducer_override(self, value: object) -> object:
            reduced = super().reducer_override(value)
            if reduced is NotImplemented:
                return reduced
            if isinstance(value, type):
                _sent.add(value)
            elif isinstance(value, FunctionType):
                module = value.__globals__.get("__name__", "")
                if value.__globals__ is getattr(sys.modules.get(module), "__dict__", None):
                    _, (_, namespace, *_), (_, slots), *_ = reduced
                    namespace[OF_MODULE] = module
                    self.used.update(((module, name), held) for name, held in slots["__globals__"].items())
            return reduced

    return Pickler


class _Results(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if module.startswith("cloudpickle.") and name == "_class_setstate":  # It would put the task's copies of methods in our class.
            return lambda own, state: own if own in _sent else found(own, state)
        return found


def load_result(pickled: bytes) -> Any:
    return _Results(io.BytesIO(pickled)).load()
