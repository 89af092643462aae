# An executor's calls saw state that was neither shared nor their own

**Found by** the independent test of the node and the Python client. All four gave wrong answers with no error, and are what earlier fixes left.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A call reloaded the initializer's table and noted which it was. The next found the new table beside the old note | Before each call the worker put back the bindings as the initializer had left them, but could not undo changes in place | Such an assignment ends the task, which hands its other calls back |
| What a call set on a subclass stayed for the task's later calls | cloudpickle finds a class that it has made before, and sets only the attributes in the pickle | The worker removes those that a call added |
| With `initializer=model.load`, or `initargs=(model,)`, calls saw the model unloaded | Only globals that the initializer's code names were shared | So are the script's globals that it is passed, or is a method of |
| No field of a script's dataclass had `MISSING` as its default | The marker was copied | It goes by name |

**Three tries broke,** under the independent tests of the fixes. Keeping the bindings as the last call left them kept `loaded = True` while the table that went with it was reset. Sharing the initializer's own object wherever it
appeared made `pool.map(self.gradient, ...)` use the weights of the first round. Running the initializer again in the same process repeated its `random.seed` and its `mkdir`.

**Cost.** A call that assigns to one of the initializer's globals, even a counter, takes a task of its own.

**Not taken.** A new class for each call would break `isinstance` and `==` for objects that an imported module keeps between calls. Sharing every object that the initializer reaches would make `partial(f, config)` ignore the
caller's later changes. A fork for each call would isolate everything, but loses the initializer's threads.

**Tests.** `test_a_scripts_globals_and_classes_behave_as_in_a_pool_of_processes`, `test_what_a_call_adds_to_a_class_is_gone_for_the_next`.

## A shared object changed, and its note was reset

**Found by** a reading of that fix, and shown beside `ProcessPoolExecutor`.

**How it showed.** A call refilled the initializer's list in place, and noted that in a global which the initializer does not use. The next call found the new list beside the old note, and gave a wrong answer.

**Cause.** Only an assignment to a shared global ended the task. The other half of such a pair is as harmful: any change that the next call's copy undoes.

**Fix.** If anything that is shared could change in place, the worker lists what a call's own globals and classes hold, before and after it. A difference ends the task. The walk runs none of the script's code, and stops at a library's objects,
whose private caches would end tasks for nothing.

| Not taken | Why |
| --- | --- |
| End the task only if the shared object has changed too | That is often a large model, or can't be pickled |
| Keep all globals from call to call | The next call may bring newer ones from the caller, and a function's default must be the same object as the global that it names |

**Cost.** Beside such an initializer, a call that fills a cache or counts in a global of its own takes a task, with a run of the initializer. A call with its own table of 100,000 entries takes 48 ms, against 18.

**Still open,** as `executor-resets-half-a-state`: a note inside a library's object, or a value in an imported module. To see the first takes pickling every global twice a call. For the second, every program that changes a global would pay
a task for each call. I built neither.

**Tests.** Three cases of `test_a_scripts_globals_and_classes_behave_as_in_a_pool_of_processes`, and `test_calls_that_change_only_what_the_initializer_shares_stay_in_one_task`. `half_reset.py` shows what is open.

## What that fix missed, and what it broke

**Found by** the independent test of the executor's fixes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The same wrong answer, with the note in a function's attribute, default or closure, in the submitted method's class, or on a subclass of `dict` | The walk began only at globals, and entered no function | It also begins at the call, and at every function and class that came with it |
| One call in 200 that appended to a global list made a map 50 times slower | A task's last call was reported as a minute long, which made the executor forget all quick calls | It is reported as what it is. A task gets as many calls as have lately come between two such |
| A call that filled a global with a million entries was killed for memory after it had returned | The walk listed them all | It stops once it has found more than there was before |

**Tests.** `test_what_an_initializer_sets_up_behaves_as_in_a_pool_of_processes`, `test_a_rare_call_that_ends_its_task_does_not_part_the_others`, `test_a_call_that_fills_a_global_is_not_killed_for_the_look_at_it`.
