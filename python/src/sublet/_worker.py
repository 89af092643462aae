"""What an Executor's task runs: some calls, in order. Its node needs only Python, since this travels in a zip file with cloudpickle."""

import io
import os
import pickle
import sys
import time
import traceback
from collections.abc import Callable, Hashable, Sequence
from functools import cache, partial
from types import FunctionType
from typing import Any, NamedTuple

FOLDER = "/tmp/.sublet"
PROGRAM, SETUP, CALLS, RESULTS = (f"{FOLDER}/{name}" for name in ("worker.zip", "setup", "calls", "results"))
_ENOUGH_RESULTS = 32 << 20
"""With so many bytes to give back, a task leaves its other calls to another."""

RAISED = 75
"""A task's exit code if anything raised. Its node may have caused that, as by a fault of its network, and then has it run again."""

Outcome = tuple[bytes, str, float]
"""A pickled result or exception; the traceback, if it is the latter; and the call's seconds."""

ById = dict[Hashable, object]
"""Objects, by their identity in the caller."""
_Shared = Sequence[tuple[dict[str, Any], frozenset[str]]]
"""The globals of each module that goes by value, and the names among them that are the initializer's."""
OF_MODULE = "__sublet_module__"
"""A name in the globals of a function that goes by value, if they are a module's. It says which."""


def defined(key: Hashable) -> object:
    """Stands for a function or class in a call's own pickles. _Unpickler has the real one."""
    raise NotImplementedError(key)


class Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if module.startswith("cloudpickle.") and name == "_make_skeleton_class":
            return partial(_make_class, found)
        return found


def _make_class(make: FunctionType, kind: type, name: str, bases: tuple[object, ...], names: object, key: str, *rest: object) -> object:
    """cloudpickle would make a class even if it has that already, and a base's __init_subclass__ would register the spare one."""
    if (known := make.__globals__["_DYNAMIC_CLASS_TRACKER_BY_ID"].get(key)) is not None:
        return known
    return make(kind, name, bases, {"__module__": "__main__"} if NamedTuple in bases else names, key, *rest)  # It takes no __slots__.


class _Unpickler(Unpickler):
    def __init__(self, pickled: bytes, modules: dict[str, dict[str, Any]], earlier: ById, shared: _Shared = ()) -> None:
        super().__init__(io.BytesIO(pickled))
        self._modules, self._earlier, self._shared = modules, earlier, shared
        self.classes: list[type] = []

    def persistent_load(self, key: int) -> object:
        return self._earlier[key]

    def find_class(self, module: str, name: str) -> Any:
        if module.endswith("sublet._worker") and name == defined.__name__:
            return self._earlier.__getitem__
        found, modules = super().find_class(module, name), self._modules
        if module.startswith("cloudpickle.") and name == "_make_function":
            return lambda code, names, *rest: found(
                code, modules.setdefault(names[OF_MODULE], names) if OF_MODULE in names else names, *rest
            )
        if module.startswith("cloudpickle.") and name == "_class_setstate":
            return partial(_set_state, found, self.classes)
        if module.startswith("cloudpickle.") and name == "_function_setstate":
            return partial(_set_function, found, self._shared)
        return found


def _set_state(set_state: Callable[[type, object], object], classes: list[type], made: type, state: object) -> object:
    classes.append(made)
    return set_state(made, state)


def _set_function(set_state: Callable[[FunctionType, object], object], shared: _Shared, made: FunctionType, state: Any) -> object:
    """Leaves the shared globals alone, even for a moment, since a thread of the initializer may be using them."""
    for names, kept in shared:
        if names is made.__globals__:
            _, slots = state
            slots["__globals__"] = {name: value for name, value in slots["__globals__"].items() if name not in kept}
    return set_state(made, state)


class _Script:
    """The caller's functions, classes and globals. A task loads them once and never resets any, so no two can get out of step."""

    def __init__(self, initializer: bytes) -> None:
        self._modules: dict[str, dict[str, Any]] = {}
        self._objects: ById = {}
        unpickler = _Unpickler(initializer, self._modules, {})
        if initializer:
            (call, passed), self._objects = unpickler.load(), unpickler.load()
            if passed:
                self._modules.setdefault("__main__", {"__name__": "__main__"}).update(passed)
            call()
        self._classes = unpickler.classes
        self._defined = False

    def define(self, definitions: bytes) -> None:
        """Adds what the calls need to what the initializer has left. An error in that is each call's."""
        if not self._defined:
            shared = [(names, frozenset(names)) for names in self._modules.values()]
            unpickler = _Unpickler(definitions, self._modules, self._objects, shared)
            self._objects |= unpickler.load()
            self._classes += unpickler.classes
            self._defined = True

    def loads(self, pickled: bytes) -> Any:
        return _Unpickler(pickled, {}, self._objects).load()

    def dumps(self, result: object) -> bytes:
        """The caller's own classes go back with no methods, which would take along the globals that they use."""
        _pickler()(stream := io.BytesIO(), set(map(id, self._classes))).dump(result)
        return stream.getvalue()


@cache
def _pickler() -> Callable[[io.BytesIO, set[int]], pickle.Pickler]:
    """The client imports this module too, and needs no cloudpickle unless it makes an Executor."""
    import cloudpickle

    class Pickler(cloudpickle.CloudPickler):  # type: ignore[misc]
        def __init__(self, stream: io.BytesIO, bare: set[int]) -> None:
            super().__init__(stream)
            self._bare = bare

        def reducer_override(self, value: object) -> object:
            reduced = super().reducer_override(value)
            return reduced[:2] if id(value) in self._bare and isinstance(reduced, tuple) else reduced

    return Pickler


def _failure(error: BaseException, dumps: Callable[[object], bytes]) -> tuple[bytes, str]:
    text = "".join(traceback.format_exception(type(error), error, error.__traceback__ and error.__traceback__.tb_next))
    try:
        return dumps(error), text
    except Exception:  # noqa: BLE001 - The caller still gets the text.
        return b"", text


def main() -> int:
    """Writes why it can run no call, or an empty text; and then an Outcome for each call that it had time for.

    A child that a call forks may come back here. It ends as it would at the end of a script, and writes nothing.
    """
    sys.path[1:1] = [os.getcwd(), sys.argv[1]]
    worker = os.getpid()
    with open(SETUP, "rb") as setup, open(CALLS, "rb") as own:
        (version, initializer, jobs_definitions, jobs_function), (seconds, definitions, calls) = pickle.load(setup), pickle.load(own)
    with open(RESULTS, "wb") as results:
        try:
            if version != sys.version_info[:2]:
                raise RuntimeError(f"the caller runs Python {version[0]}.{version[1]}, and the task {sys.version.split()[0]}; set python=")
            _pickler()  # If cloudpickle can't be imported, no call is to blame.
            script = _Script(initializer)
        except BaseException:
            if os.getpid() != worker:
                raise
            pickle.dump(traceback.format_exc(), results)
            return RAISED
        if os.getpid() != worker:
            return 0
        pickle.dump("", results)
        code, until, imported = 0, None, set()
        for function, arguments in calls:
            results.flush()  # A child that the call forks must have nothing to write again.
            began = time.monotonic()
            try:
                script.define(definitions or jobs_definitions)
                call = script.loads(function or jobs_function)
                if function not in imported:  # Its imports are paid once in a task.
                    imported.add(function)
                    began = time.monotonic()
                args, kwargs = script.loads(arguments)
                value, text = script.dumps(call(*args, **kwargs)), ""
            except BaseException as error:
                if os.getpid() != worker:
                    raise
                (value, text), code = _failure(error, script.dumps), RAISED
            if os.getpid() != worker:
                return 0
            pickle.dump((value, text, time.monotonic() - began), results)
            until = until or began + seconds
            if time.monotonic() > until or results.tell() > _ENOUGH_RESULTS:
                break
    return code


if __name__ == "__main__":
    sys.exit(main())
