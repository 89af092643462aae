"""What an Executor's task runs: some calls, in order. Its node needs only Python, since this travels in a zip file with cloudpickle."""

import hashlib
import io
import os
import pickle
import sys
import time
import traceback
from types import FunctionType
from typing import Any

FOLDER = "/tmp/.sublet"
PROGRAM, SETUP, CALLS, RESULTS = (f"{FOLDER}/{name}" for name in ("worker.zip", "setup", "calls", "results"))
_ENOUGH_RESULTS = 32 << 20
"""With so many bytes to give back, a task leaves its other calls to another."""

RAISED = 75
"""A task's exit code if anything raised. Its node may have caused that, as by a fault of its network, and then has it run again."""

Outcome = tuple[bytes, str, float]
"""A pickled result or exception; the traceback, if it is the latter; and the call's seconds."""

Globals = dict[tuple[str, str], object]
"""Values, by their module and their name there."""
OF_MODULE = "__sublet_module__"
"""A name in the globals of a function that goes by value, if they are a module's. It says which."""


class _Scope:
    """One copy of the caller's globals, for all that is loaded through it."""

    def __init__(self) -> None:
        self._modules: dict[str, dict[str, object]] = {}

    def load(self, pickled: bytes) -> Any:
        return _Unpickler(pickled, self).load()

    def share(self, names: dict[str, Any]) -> dict[str, object]:
        return self._modules.setdefault(names[OF_MODULE], names) if OF_MODULE in names else names

    def get(self) -> Globals:
        return {(module, name): value for module, names in self._modules.items() for name, value in names.items()}

    def set(self, values: Globals) -> None:
        for (module, name), value in values.items():
            self._modules.setdefault(module, {})[name] = value


class _Unpickler(pickle.Unpickler):
    def __init__(self, pickled: bytes, scope: _Scope) -> None:
        super().__init__(io.BytesIO(pickled))
        self._scope = scope

    def find_class(self, module: str, name: str) -> Any:
        found, share = super().find_class(module, name), self._scope.share
        if module.startswith("cloudpickle.") and name == "_make_function":
            return lambda code, names, *rest: found(code, share(names), *rest)
        return found


def _initialize(initializer: bytes) -> Globals:
    """Runs it, and returns the globals that it set or changed."""
    scope = _Scope()
    call = scope.load(initializer)
    before = {key: (value, _look(value)) for key, value in scope.get().items()}
    call()
    return {
        key: value
        for key, value in scope.get().items()
        if key not in before or value is not before[key][0] or _look(value) != before[key][1]
    }


def _look(value: object) -> bytes | None:
    import cloudpickle

    if isinstance(value, FunctionType):  # Its pickle has its globals, which are looked at themselves.
        return b""
    try:
        return hashlib.sha256(cloudpickle.dumps(value)).digest()
    except Exception:  # noqa: BLE001 - It came in a pickle, so it has changed.
        return None


def _failure(error: BaseException) -> tuple[bytes, str]:
    import cloudpickle

    text = "".join(traceback.format_exception(type(error), error, error.__traceback__ and error.__traceback__.tb_next))
    try:
        return cloudpickle.dumps(error), text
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
            import cloudpickle

            initial = _initialize(initializer) if initializer else {}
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
                scope = _Scope()  # Anew each time, since a call may change what it holds.
                args, kwargs = scope.load(arguments)
                call, used = scope.load(function or shared)
                scope.set(used | initial)
                if function not in imported:  # Its imports are paid once in a task.
                    imported.add(function)
                    began = time.monotonic()
                value, text = cloudpickle.dumps(call(*args, **kwargs)), ""
            except BaseException as error:
                if os.getpid() != worker:
                    raise
                (value, text), code = _failure(error), RAISED
            if os.getpid() != worker:
                return 0
            pickle.dump((value, text, time.monotonic() - began), results)
            until = until or began + seconds
            if time.monotonic() > until or results.tell() > _ENOUGH_RESULTS:
                break
    return code


if __name__ == "__main__":
    sys.exit(main())
