"""What an Executor's task runs: some calls, in order. Its node needs only Python, since this travels in a zip file with cloudpickle."""

import gc
import io
import operator
import os
import pickle
import sys
import time
import traceback
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from enum import Enum
from functools import partial
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

FOLDER = "/tmp/.sublet"
PROGRAM, SETUP, CALLS, RESULTS = (f"{FOLDER}/{name}" for name in ("worker.zip", "setup", "calls", "results"))
_ENOUGH_RESULTS = 32 << 20
"""With so many bytes to give back, a task leaves its other calls to another."""

RAISED = 75
"""A task's exit code if anything raised. Its node may have caused that, as by a fault of its network, and then has it run again."""

Outcome = tuple[bytes, str, float, bool]
"""A pickled result or exception; the traceback, if it is the latter; the call's seconds; and whether no other call could follow it."""

ById = dict[int, object]
"""Objects, by their id in the caller."""
_Shared = Sequence[tuple[dict[str, Any], frozenset[str]]]
"""The globals of each module that goes by value, and the names among them that are the initializer's."""
OF_MODULE = "__sublet_module__"
"""A name in the globals of a function that goes by value, if they are a module's. It says which."""
FIXED = (str, int, float, bytes, type(None), Enum, FunctionType, BuiltinFunctionType, ModuleType)
"""The kinds of value that are not searched for a script's state."""
_CONTAINERS = (list, tuple, set, deque, SimpleNamespace, MethodType, partial)


def defined(key: int) -> object:
    """Stands for a function or class in a pickle of arguments. _Unpickler has the real one."""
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
        self.functions: list[FunctionType] = []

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
            return partial(_set_function, found, self.functions, self._shared)
        return found


def _set_state(set_state: Callable[[type, object], object], classes: list[type], made: type, state: object) -> object:
    classes.append(made)
    return set_state(made, state)


def _set_function(
    set_state: Callable[[FunctionType, object], object], functions: list[FunctionType], shared: _Shared, made: FunctionType, state: Any
) -> object:
    """Leaves the shared globals alone, even for a moment, since a thread of the initializer may be using them."""
    functions.append(made)
    for names, kept in shared:
        if names is made.__globals__:
            _, slots = state
            slots["__globals__"] = {name: value for name, value in slots["__globals__"].items() if name not in kept}
    return set_state(made, state)


def _variables(names: Mapping[str, object]) -> list[object]:
    """Leaves out what Python notes for itself, such as __warningregistry__ and an Enum's _member_map_."""
    return [value for name, value in list(names.items()) if not (name.startswith("_") and name.endswith("_"))]


def _kept_by(function: FunctionType) -> list[object]:
    return [*_variables(vars(function)), function.__defaults__, function.__kwdefaults__, *gc.get_referents(*function.__closure__ or ())]


class _Initialized:
    """What a task's calls share: the globals, functions and classes of its initializer, as that left them."""

    def __init__(self, initializer: bytes) -> None:
        self._modules: dict[str, dict[str, Any]] = {}
        self._objects: ById = {}
        unpickler = _Unpickler(initializer, self._modules, {})
        if initializer:
            (call, passed), self._objects = unpickler.load(), unpickler.load()
            if passed:
                self._modules.setdefault("__main__", {"__name__": "__main__"}).update(passed)
            call()
        self._shared = [(names, frozenset(names)) for names in self._modules.values()]
        self._shared_classes = unpickler.classes
        self._classes: list[tuple[type, set[str]]] = []
        self._functions: list[FunctionType] = []
        self._call: object = None
        shared = (*self._objects.values(), *self._globals())
        self._changeable = {id(value): value for value in self._of_state(shared)}
        self._given: list[object] = []

    def _globals(self) -> list[object]:
        return [value for names in self._modules.values() for value in _variables(names)]

    def _is_scripts(self, kind: type) -> bool:
        return getattr(kind, "__module__", None) in self._modules

    def _of_state(self, values: Iterable[Any]) -> Iterator[Any]:
        return (v for v in values if not issubclass(type(v), FIXED) and (not issubclass(type(v), type) or self._is_scripts(v)))

    def _copies(self, most: int) -> list[object]:
        """Lists all that a call was given a copy of, short of the inside of what is shared, or is a library's."""
        if not self._changeable:
            return []
        found = [*self._globals(), self._call, *(made for made, _ in self._classes)]
        found += (value for function in self._functions for value in _kept_by(function))
        seen = set(self._changeable)
        for value in self._of_state(found):  # The list grows meanwhile.
            if len(found) > most:
                break
            if id(value) in seen:
                continue
            seen.add(id(value))
            if issubclass(kind := type(value), dict):
                found += dict.keys(value)
                found += dict.values(value)
            if issubclass(kind, type):
                found += _variables(vars(value))
            elif issubclass(kind, _CONTAINERS) or self._is_scripts(kind):
                found += gc.get_referents(value)
        return found

    def _state(self, most: int = sys.maxsize) -> list[object]:
        """Stops soon after so many, since a call may have built more than there is memory to list."""
        return [*(names.get(name, self) for names, kept in self._shared for name in kept), *self._copies(most)]

    def load(self, function: bytes) -> tuple[Any, ById]:
        """Makes all else anew, since a call may change it."""
        for used, attributes in self._classes:  # cloudpickle finds a class again, and sets only the attributes that it brings.
            for added in vars(used).keys() - attributes:
                type.__delattr__(used, added)
        unpickler = _Unpickler(function, dict(self._modules), self._objects, self._shared)
        self._call, definitions = unpickler.load()
        self._classes, self._functions = [(made, set(vars(made))) for made in unpickler.classes], unpickler.functions
        self._given = self._state()
        return self._call, definitions

    def is_spoilt(self) -> bool:
        """A change that the next load would undo may go with one to a shared object, which it would keep."""
        given, self._given, now = self._given, [], self._state(len(self._given))
        return len(now) != len(given) or not all(map(operator.is_, now, given))

    def dumps(self, result: object) -> bytes:
        """The caller's own classes go back with no methods, which would take along the globals that they use."""
        import cloudpickle

        callers = {*map(id, self._shared_classes), *(id(made) for made, _ in self._classes)}

        class Pickler(cloudpickle.CloudPickler):  # type: ignore[misc]
            def reducer_override(self, value: object) -> object:
                reduced = super().reducer_override(value)
                return reduced[:2] if id(value) in callers and isinstance(reduced, tuple) else reduced

        Pickler(stream := io.BytesIO()).dump(result)
        return stream.getvalue()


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
        (version, initializer, shared), (seconds, calls) = pickle.load(setup), pickle.load(own)
    with open(RESULTS, "wb") as results:
        try:
            if version != sys.version_info[:2]:
                raise RuntimeError(f"the caller runs Python {version[0]}.{version[1]}, and the task {sys.version.split()[0]}; set python=")
            import cloudpickle  # noqa: F401 - If it can't be imported, no call is to blame.

            initialized = _Initialized(initializer)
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
                call, definitions = initialized.load(function or shared)
                if function not in imported:  # Its imports are paid once in a task.
                    imported.add(function)
                    began = time.monotonic()
                args, kwargs = _Unpickler(arguments, {}, definitions).load()
                value, text = initialized.dumps(call(*args, **kwargs)), ""
            except BaseException as error:
                if os.getpid() != worker:
                    raise
                (value, text), code = _failure(error, initialized.dumps), RAISED
            if os.getpid() != worker:
                return 0
            spoilt = initialized.is_spoilt()
            pickle.dump((value, text, time.monotonic() - began, spoilt), results)
            until = until or began + seconds
            if spoilt or time.monotonic() > until or results.tell() > _ENOUGH_RESULTS:
                break
    return code


if __name__ == "__main__":
    sys.exit(main())
