"""The Executor, on the cluster that the environment names. Each function is local, so that it travels by value."""

import asyncio
import os
import random
import secrets
import subprocess
import sys
import threading
import time
import unittest
from collections.abc import Callable
from concurrent import futures
from os import environ
from pathlib import Path
from typing import Any, ClassVar
from unittest import mock

import sublet

NEVER_FITS = 1000
SMALL: dict[str, Any] = {"cpu": 0.1, "memory": "128Mi"}


def executor(**options: Any) -> sublet.Executor:
    return sublet.Executor(**(SMALL | options))


class Executor(unittest.TestCase):
    def test_many_quick_calls_share_few_tasks(self) -> None:
        offset = 7
        with executor(name="quick") as pool:
            self.assertEqual(list(pool.map(lambda a, b: a * b + offset, range(5000), range(9999))), [i * i + 7 for i in range(5000)])
            calls = {pool.submit(pow, i, exp=2): i for i in range(2000)}
            self.assertTrue(all(call.result() == calls[call] ** 2 for call in futures.as_completed(calls)))
        with sublet.Client() as client:
            self.assertLess(sum(job.tasks for job in client.jobs(name="quick")), 500)

    def test_chunksize_fixes_the_calls_of_a_task(self) -> None:
        with executor(max_workers=2) as pool:
            ran_in = list(pool.map(lambda _: os.environ["SUBLET_CONTAINER"], range(10), chunksize=4))
        self.assertEqual([ran_in.count(container) for container in dict.fromkeys(ran_in)], [4, 4, 2])

    def test_calls_that_turn_out_slow_are_spread_again(self) -> None:
        def nap(seconds: float) -> str:
            time.sleep(seconds)
            return os.environ["SUBLET_CONTAINER"]

        with executor() as pool:
            pool.submit(nap, 0).result()
            self.assertEqual(len(set(pool.map(nap, [1] * 3))), 3)

    def test_an_exception_comes_with_its_traceback_and_spoils_no_other_call(self) -> None:
        class Odd(Exception):
            pass

        class Unreadable(Exception):
            def __init__(self, a: int, b: int) -> None:
                super().__init__(f"{a} and {b}")

        def work(what: str) -> object:
            if what == "odd":
                raise Odd(what)
            if what == "unreadable":
                raise Unreadable(1, 2)
            return sys.exit(3) if what == "exit" else threading.Lock() if what == "lock" else what

        with executor() as pool:
            odd, unreadable, exits, lock, fine = (pool.submit(work, what) for what in ("odd", "unreadable", "exit", "lock", "fine"))
            self.assertRaisesRegex(TypeError, "pickle", pool.submit(id, threading.Lock()).result)
        self.assertRaisesRegex(Odd, "odd", odd.result)
        self.assertRegex(str(getattr(odd.exception(), "__cause__", None)), r'test_executor.py", line \d+, in work\n +raise Odd\(what\)')
        self.assertRaisesRegex(sublet.CallFailed, "Unreadable: 1 and 2", unreadable.result)
        self.assertRaises(SystemExit, exits.result)
        self.assertRaisesRegex(TypeError, "pickle", lock.result)
        self.assertEqual(fine.result(), "fine")

    def test_a_call_that_ends_its_process_fails_alone(self) -> None:
        for crash, said in ((lambda: os._exit(0), "exit code 0"), (lambda: b"x" * (200 << 20), "over_memory")):
            with executor() as pool:
                results = pool.map(lambda i, crash=crash: crash() if i == 2 else i, range(4), chunksize=4)
                self.assertEqual([next(results), next(results)], [0, 1])
                self.assertRaisesRegex(sublet.CallFailed, said, next, results)

    def test_retries_repeat_a_call_that_crashes_and_no_task_for_an_exception(self) -> None:
        with sublet.Client() as client:

            def attempts() -> list[int]:
                return sorted(1 + task.retries for job in client.jobs(name="retries") for task in client.tasks(job))

            with executor(name="retries", retries=2, retry_delay=0.01) as pool:
                self.assertRaises(ValueError, list, pool.map(int, "1x", chunksize=2))
                self.assertEqual(attempts(), [1])
                self.assertRaisesRegex(sublet.CallFailed, "exit code 3", pool.submit(os._exit, 3).result)
            self.assertEqual(attempts(), [1, 1, 2])

    def test_calls_in_one_task_share_no_object(self) -> None:
        class Model:
            total = 0

            def fit(self, n: int) -> int:
                self.total += n
                return self.total

        with executor() as pool:
            self.assertEqual(list(pool.map(Model().fit, range(5), chunksize=5)), list(range(5)))

    def test_calls_that_change_only_what_the_initializer_shares_stay_in_one_task(self) -> None:
        program = """
import enum, sublet, warnings
class Mode(enum.Flag):
    READ, WRITE = 1, 2
class Shop:
    def __init__(self): self.prices = {"tea": [3]}
shop, sold = Shop(), []
def sell(_):
    warnings.warn("this adds a global")
    sold.append(shop.prices["tea"])
    return len(sold), Shop(), Mode.READ | Mode.WRITE
with sublet.Executor(cpu=0.1, memory="128Mi", initializer=sold.clear) as pool:
    print([count for count, *_ in pool.map(sell, range(3), chunksize=3)])
"""
        self.assertEqual(subprocess.check_output([sys.executable, "-c", program], timeout=120), b"[1, 2, 3]\n")

    def test_a_child_that_a_call_forks_gives_no_results(self) -> None:
        def work(n: int) -> int:
            if os.fork() == 0:
                return sys.exit(n) if n else 0
            return os.waitstatus_to_exitcode(os.wait()[1])

        with executor() as pool:
            self.assertEqual(list(pool.map(work, range(4), chunksize=4)), list(range(4)))

    def test_a_call_that_raises_fails_its_task_and_runs_again_if_the_results_are_lost(self) -> None:
        with sublet.Client() as client:
            once = mock.patch.object(client, "file", wraps=client.file, side_effect=[sublet.NotFound("lost"), mock.DEFAULT])
            with once, executor(client=client, name="raises") as pool:
                results = pool.map(int, "1x", chunksize=2)
                self.assertEqual(next(results), 1)
                self.assertRaises(ValueError, next, results)
            self.assertEqual([job.state for job in client.jobs(name="raises")], ["failed", "failed"])

    def test_a_file_may_change_while_the_reply_to_a_job_is_lost(self) -> None:
        changing = Path("changing")
        changing.write_text("before")
        with sublet.Client() as client:
            call = client._transport.call

            def lose_the_first(method: str, request: dict[str, Any], **more: bool) -> dict[str, Any]:
                reply = call(method, request, **more)
                if method.endswith("SubmitJob") and changing.read_text() == "before":
                    changing.write_text("after")
                    raise sublet.Unavailable("the reply is lost")
                return reply

            with mock.patch.object(client._transport, "call", lose_the_first), executor(client=client, files={"f": changing}) as pool:
                self.assertEqual(pool.submit(Path("f").read_text).result(), "before")

    def test_closures_arguments_and_results_may_be_large(self) -> None:
        table, parts = os.urandom(3 << 20), [os.urandom(9 << 20), b"small"]
        with executor(memory="192Mi") as pool:
            self.assertTrue(list(pool.map(lambda part: table + part, parts)) == [table + part for part in parts])

    def test_timeouts_cancel_and_terminate(self) -> None:
        pool = executor(cpu=NEVER_FITS, max_workers=1, name="stuck")
        sent, *held = (pool.submit(int) for _ in range(3))
        while not sent.running():
            time.sleep(0.01)
        self.assertEqual((sent.cancel(), held[0].cancel()), (False, True))
        self.assertRaises(futures.TimeoutError, list, pool.map(int, "12", timeout=0.1))
        pool.shutdown(wait=False, cancel_futures=True)
        self.assertTrue(all(call.cancelled() for call in futures.wait(held).done))
        self.assertRaisesRegex(RuntimeError, "after shutdown", pool.submit, int)
        pool.terminate_workers()
        self.assertRaises(futures.BrokenExecutor, sent.result)
        with sublet.Client() as client:
            self.assertEqual([job.state for job in client.jobs(name="stuck")], ["cancelled"])

    def test_a_task_that_can_run_no_call_breaks_the_executor(self) -> None:
        cases: dict[str, dict[str, Any]] = {
            "python9": {"python": "python9"},
            "ZeroDivisionError": {"initializer": divmod, "initargs": (1, 0)},
        }
        for said, options in cases.items():
            with executor(**options) as pool:
                self.assertRaisesRegex(futures.BrokenExecutor, said, pool.submit(int).result)
                self.assertRaisesRegex(futures.BrokenExecutor, said, pool.submit, int)

    def test_bad_options_are_named(self) -> None:
        for name in ("memroy", "array", "max_workers"):
            self.assertRaisesRegex(sublet.InvalidArgument, name, executor, **{name: 0})
        with executor(memory="lots") as pool:
            self.assertRaisesRegex(sublet.InvalidArgument, "memory", pool.submit(int).result)

    def test_a_package_travels_as_a_folder_and_asyncio_can_wait(self) -> None:
        Path("shipped").mkdir()
        Path("shipped/__init__.py").write_text("ANSWER = 42")

        async def ask() -> object:
            with executor(files={"shipped": Path("shipped")}) as pool:
                return await asyncio.get_running_loop().run_in_executor(pool, lambda: __import__("shipped").ANSWER)

        self.assertEqual(asyncio.run(ask()), 42)

    def test_a_program_waits_for_its_calls_at_its_exit(self) -> None:
        program = "import sublet; sublet.Executor(cpu=0.1).submit(len, bytes(2 << 20)).add_done_callback(lambda f: print(f.result()))"
        self.assertEqual(subprocess.check_output([sys.executable, "-c", program]), b"2097152\n")

    def test_a_scripts_globals_and_classes_behave_as_in_a_pool_of_processes(self) -> None:
        self.assert_as_in_a_pool_of_processes("own_classes.py")

    def test_what_an_initializer_sets_up_behaves_as_in_a_pool_of_processes(self) -> None:
        self.assert_as_in_a_pool_of_processes("initializers.py")

    def assert_as_in_a_pool_of_processes(self, name: str) -> None:
        script = [sys.executable, str(Path(__file__).with_name(name))]
        here, there = (subprocess.check_output([*script, pool], text=True, timeout=120) for pool in ("processes", "sublet"))
        self.assertEqual(there, here)

    def test_a_modules_random_functions_draw_from_the_tasks_own_generator(self) -> None:
        draw, between, secret = random.random, random.randint, secrets.choice
        with executor() as pool:
            drawn = list(pool.map(lambda _: (draw(), between(0, 1 << 60), secret(range(1 << 60))), range(6), chunksize=3))
        self.assertEqual([len(set(numbers)) for numbers in zip(*drawn, strict=True)], [6, 6, 6])
        with executor(initializer=random.seed, initargs=(42,)) as pool:
            self.assertEqual(pool.submit(lambda: random.random()).result(), random.Random(42).random())

    def test_a_call_has_the_tasks_environment_however_that_was_imported(self) -> None:
        with mock.patch.dict(environ, TOKEN="the caller's"), executor(env={"MODE": "the task's"}) as pool:
            self.assertEqual(pool.submit(lambda: (environ.get("TOKEN"), environ.get("MODE"))).result(), (None, "the task's"))
            self.assertEqual(pool.submit(lambda passed: passed.get("TOKEN"), environ).result(), "the caller's")

    def test_a_result_is_of_the_callers_class_and_makes_no_other(self) -> None:
        class Shape:
            __slots__ = ()
            kinds: ClassVar[list[type]] = []

            def __init_subclass__(cls) -> None:
                cls.kinds.append(cls)

        class Square(Shape):
            __slots__ = ("side",)

            def __init__(self, side: int) -> None:
                self.side = side

        with mock.patch.object(Shape, "kinds", []), executor() as pool:
            square = pool.submit(Square, 4).result()
            self.assertEqual((type(square), square.side, Shape.kinds), (Square, 4, []))

    def test_a_call_gets_the_globals_as_they_were_when_it_was_submitted(self) -> None:
        program = """
import sublet
def scaled(n): return rate * n
with sublet.Executor(1, cpu=0.1, memory="128Mi") as pool:
    rate = 0
    pool.submit(scaled, 0).result()
    calls = [pool.submit(scaled, n) for n in range(50) if not globals().update(rate=n % 3)]
    print([call.result() for call in calls] == [n % 3 * n for n in range(50)])
"""
        self.assertEqual(subprocess.check_output([sys.executable, "-c", program], timeout=300), b"True\n")

    def test_two_closures_share_no_variable_though_they_are_alike(self) -> None:
        def counter() -> Callable[[], int]:
            counted: list[None] = []
            return lambda: counted.append(None) or len(counted)  # type: ignore[func-returns-value]

        with executor(max_workers=1) as pool:
            self.assertEqual(list(pool.map(lambda count: count(), [counter() for _ in range(3)], chunksize=3)), [1, 1, 1])
            self.assertEqual(list(pool.map(lambda read: read(), (lambda: i for i in range(3)), chunksize=3)), [0, 1, 2])  # noqa: B023

    def test_functions_that_take_turns_or_are_made_in_a_loop_share_few_tasks(self) -> None:
        offset = 7

        def double(n: int) -> int:
            return 2 * n

        with executor(name="turns") as pool:
            calls = [(pool.submit(double, i), pool.submit(lambda n: n + offset, i)) for i in range(1000)]
            self.assertEqual([(a.result(), b.result()) for a, b in calls], [(2 * i, i + 7) for i in range(1000)])
        with sublet.Client() as client:
            self.assertLess(sum(job.tasks for job in client.jobs(name="turns")), 200)
