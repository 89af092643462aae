# The executor loads definitions once

**Problem.** Each call got fresh copies of the script's globals, while modules and the initializer's objects lived on. A call that kept a value in one and a note of it in the other found them out of step, and answered wrongly. [Four fixes](../bugs/executor-calls-saw-mixed-state.md) tried to detect such changes, and could not see inside a library's object or a module.

| Option | Outcome |
| --- | --- |
| Detect more | It can't be complete |
| Fork for each call | Right, but a review measured 29 ms a call beside a heap of 1 GiB. It loses the initializer's threads, and repeats its random numbers |
| **Load once, and reset nothing** | What `ProcessPoolExecutor` does |

**Choice.** The third. A function's pickle is split in two. The *definitions* are the script's functions, classes and globals, and a task loads them once. The rest, such as a method's object, is loaded for each call. Calls share a task only if their definitions are the same bytes, so a caller's later change of a global still arrives.

Two details came from thinking through ordinary loops.

- `pool.submit(lambda ...)` in a loop makes a new function each time. Keyed by its id, each would take a task. Keyed by its position, two counters from one factory would pickle alike and share a variable. So a function is keyed by its code and the identity of its variables.
- Two functions that are submitted in turn would end a task at each call. So a task passes over up to 32 other calls for each that it takes.

**Cost.** Globals are no longer fresh for each call. Closures that differ, such as `lambda i=i: ...`, take a task each. A method that keeps a note in its own object about a shared value finds the object new at each call, as in a pool of processes with its default `chunksize`.

**Tests.** `by_buffer` and `by_module` in `initializers.py` are the two cases that the old code got wrong. `test_two_closures_share_no_variable_though_they_are_alike` and `test_functions_that_take_turns_or_are_made_in_a_loop_share_few_tasks` hold the two details.

**Measured afterwards,** by the independent test, once each. 200 quick calls took 15.5 s as `submit(lambda i=i: ...)`, and 13.8 s as `submit(lambda: f(i))`, against 0.6 s on 0.5.0. Sending a function whose variables are all immutable as a value, with each call, would win that back, and was not tried. The test also showed that a method's own note differs from a pool of processes once `chunksize` is over 1, since that pool shares the object within a chunk. That case left `initializers.py`.
