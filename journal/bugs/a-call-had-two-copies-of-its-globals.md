# A call had two copies of the script's globals, and its result rewrote the caller's class

**Found by** the independent test of the executor.

**How it showed.** A function seeded a global generator, and a method of its argument drew from another: six calls gave one number. What an `initializer` set was not there for calls. After a call returned an object of
the script's own class, that class's methods in the caller read the task's globals: a price of 3 in place of 30. Nothing raised. 0.4.0 has both.

**Cause.** cloudpickle shares a module's globals only within one pickle, and the function, the arguments and the initializer are three. On the way back it finds the caller's class by an id, and sets the task's state on it.

**Fix.** The worker loads all of a call into one namespace for each module. The globals that the arguments' code names go in the function's pickle too, so that two which refer to each other still do.
What the initializer bound or changed is laid over them. The caller leaves a class that it sent as it is.

One pickle for a function and its arguments would be simplest, but would send a large global with every call. Going on from the function's memo would send an old copy of an argument that a generator changes.

**Cost.** A task pickles the globals of its initializer twice, to see which changed. The executor depends on two names in cloudpickle's pickles, `_make_function` and `_class_setstate`.

**Tests.** `test_a_scripts_globals_and_classes_behave_as_in_a_pool_of_processes`, which compares with `ProcessPoolExecutor`.
