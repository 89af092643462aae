"""Runs Python functions on lent capacity."""

import concurrent.futures
import inspect
import os
import sys
import threading
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import BrokenExecutor, Future
from contextlib import ExitStack
from functools import lru_cache, partial
from types import TracebackType
from typing import Any, ParamSpec, TypeVar

from ._calls import Call, Function, Pace
from ._client import Client
from ._dispatcher import Dispatcher
from ._errors import InvalidArgument
from ._worker import ById

_P = ParamSpec("_P")
_T = TypeVar("_T")
_OF_A_WHOLE_JOB = {"self", "command", "array", "tasks", "outputs", "checkpoint", "key", "together", "max_running"}
_MOST_SHARED = 16
"""Calls share one copy of each of so many recent pickles."""
_dispatchers: weakref.WeakSet[Dispatcher] = weakref.WeakSet()


class Executor(concurrent.futures.Executor):
    """Like a ProcessPoolExecutor whose processes are tasks. A call whose task is killed runs again, so it must be safe to repeat."""

    def __init__(
        self,
        max_workers: int | None = None,
        *,
        client: Client | None = None,
        python: str = f"python{sys.version_info.major}.{sys.version_info.minor}",
        initializer: Callable[..., object] | None = None,
        initargs: Iterable[object] = (),
        **options: Any,
    ) -> None:
        """
        max_workers: the most tasks at once. The default is 1,000.
        client: the default is a new Client().
        python: the interpreter on the nodes, or in the image. It must be of this one's minor version.
        initializer: is called with initargs at the start of each task.
        options: those arguments of Client.submit that describe a task, such as cpu, memory, image, files and secrets.
        """
        for name in options:
            if name in _OF_A_WHOLE_JOB or name not in inspect.signature(Client.submit).parameters:
                raise InvalidArgument(f"{name}: is not an option of an Executor")
        _check_count("max_workers", max_workers)
        from . import _pickles  # Only an Executor needs cloudpickle, which is slow to import.

        setup, self._initial = (b"", {}) if initializer is None else _pickles.of_initializer(partial(initializer, *initargs))
        self._own = ExitStack()
        client = client or self._own.enter_context(Client())
        self._dispatcher = Dispatcher(client, max_workers or 1000, python, setup, {"name": "executor"} | options)
        _dispatchers.add(self._dispatcher)
        self._paces: defaultdict[object, Pace] = defaultdict(Pace)
        self._share: Callable[[bytes], bytes] = lru_cache(_MOST_SHARED)(bytes)
        self._closing, self._closed = threading.Lock(), False

    def submit(self, fn: Callable[_P, _T], /, *args: _P.args, **kwargs: _P.kwargs) -> Future[_T]:
        """Pickles a call at once, so that later changes to its arguments don't reach it. An error in that is the future's."""
        chunk = _Chunk(partial(self._function, fn, None), self._add, 1)
        return chunk.submit(fn, *args, **kwargs)

    def _add(self, calls: list[Call]) -> None:
        with self._closing:
            if self._closed:
                raise RuntimeError("cannot schedule new futures after shutdown")
            self._dispatcher.add(calls)

    def map(
        self, fn: Callable[..., _T], *iterables: Iterable[Any], timeout: float | None = None, chunksize: int | None = None, **more: Any
    ) -> Iterator[_T]:
        """Gives the results in order. chunksize fixes the calls in each task; without it, that follows from how long they take."""
        _check_count("chunksize", chunksize)
        with _Chunk(partial(self._function, fn, chunksize), self._add, chunksize or 1) as chunk:
            chunk.function({})  # If it can't be pickled, that is said once, and now.
            return chunk.map(fn, *iterables, timeout=timeout, **more)

    def _function(self, fn: Callable[..., object], chunksize: int | None, definitions: ById, source: object) -> Function:
        from ._pickles import of_definitions, of_function

        pickled, needed = of_function(fn, self._initial)
        script, sent = of_definitions(needed | definitions, self._initial)
        while isinstance(fn, partial):
            fn = fn.func
        pace = self._paces[getattr(fn, "__code__", None) or getattr(fn, "__qualname__", type(fn))]
        return Function(self._share(script), self._share(pickled), pace, chunksize, source, (sent, definitions, self._initial))

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """Takes no more calls. If the wait is interrupted, as by Ctrl-C, the tasks are cancelled."""
        with self._closing:
            self._closed = True
        if cancel_futures:
            self._dispatcher.cancel_waiting()
        if wait:
            _join([self._dispatcher])
            self._own.close()

    def terminate_workers(self) -> None:
        """Shuts down, and cancels the tasks. Each call that has no result yet raises BrokenExecutor."""
        self._dispatcher.abort(BrokenExecutor(_TERMINATED))
        self.shutdown()

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None) -> None:
        if isinstance(error, KeyboardInterrupt):  # A pool's own processes would have had the signal too.
            self.terminate_workers()
        self.shutdown()


class _Chunk(concurrent.futures.Executor):
    """Pickles calls of one function, and hands them on so many at a time. It lends an Executor the standard map."""

    def __init__(self, pickle: Callable[[ById, object], Function], add: Callable[[list[Call]], None], size: int) -> None:
        self._pickle, self._add, self._size = pickle, add, size
        self._held: list[Call] = []
        self._function: Function | None = None
        self._definitions: ById = {}

    def function(self, needed: ById) -> Function:
        """Its definitions include the functions and classes that the arguments need. Classes stay, since they tend to come again."""
        if self._function is None or not needed.items() <= self._definitions.items():
            definitions = {key: value for key, value in self._definitions.items() if isinstance(value, type)} | needed
            self._function, self._definitions = self._pickle(definitions, self), definitions
        return self._function

    def submit(self, fn: Callable[_P, _T], /, *args: _P.args, **kwargs: _P.kwargs) -> Future[_T]:
        from ._pickles import of_arguments

        future: Future[_T] = Future()
        try:
            arguments, needed = of_arguments((args, kwargs))
            self._held.append(Call(future, self.function(needed), arguments))
        except Exception as error:  # noqa: BLE001 - The future raises it.
            future.set_exception(error)
        if len(self._held) >= self._size:
            self._hand_on()
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        self._size = 1  # With a buffersize, map goes on submitting as its results are read.
        self._hand_on()

    def _hand_on(self) -> None:
        held, self._held = self._held, []
        if held:
            self._add(held)


_TERMINATED = "the executor was terminated"


def _check_count(field: str, value: int | None) -> None:
    if value is not None and not (isinstance(value, int) and value >= 1):
        raise InvalidArgument(f"{field}: must be a whole number from 1 up")


def _join(dispatchers: list[Dispatcher]) -> None:
    try:
        for dispatcher in dispatchers:
            dispatcher.join()
    except KeyboardInterrupt:
        for dispatcher in dispatchers:
            dispatcher.abort(BrokenExecutor(_TERMINATED))
            dispatcher.join()
        raise


# As for the standard executors, a program waits for its calls at its exit. A handler of atexit would come once no thread can start.
threading._register_atexit(lambda: _join(list(_dispatchers)))  # type: ignore[attr-defined]
if hasattr(os, "register_at_fork"):  # A child has none of their threads.
    os.register_at_fork(after_in_child=_dispatchers.clear)
