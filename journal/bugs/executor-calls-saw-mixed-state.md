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
