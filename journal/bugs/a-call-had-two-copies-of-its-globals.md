# A call had two copies of the script's globals, and its result rewrote the caller's class

**Found by** the independent test of the executor.

**How it showed.** A function seeded a global generator, and a method of its argument drew from another: six calls gave one number. What an `initializer` set was not there for calls. After a call returned an object of
the script's own class, that class's methods in the caller read the task's globals: a price of 3 in place of 30. Nothing raised. 0.4.0 has both.

**Cause.** cloudpickle shares a module's globals only within one pickle, and the function, the arguments and the initializer are three. On the way back it finds the caller's class by an id, and sets the task's state on it.

**Fix.** Each thing travels in one pickle only. The functions and classes among the arguments go with the function, and the arguments refer to them. The function refers likewise to whatever the initializer
took along, and shares its namespace. The caller leaves a class that it sent as it is. With cloudpickle 2.2 a dataclass had no fields in a task, since it copied the marker that tells them, so that goes by name.

My first fix loaded all three pickles into one namespace, and let the last copy of each global win. The test of that fix broke it: a method's default, `free=MISSING`, kept the first copy, so `free is MISSING` was false.
It also told what an initializer had changed by pickling its globals twice, which missed a class's attributes.

One pickle for a function and its arguments would be simplest, but would send a large global with every call. Going on from the function's memo would send an old copy of an argument that a generator changes.

**Cost.** A map whose arguments are ever new lambdas sends its function with each. A global that the initializer uses no longer follows the caller's later changes. The executor depends on two names in cloudpickle's pickles, `_make_function` and `_class_setstate`.

**Tests.** `test_a_scripts_globals_and_classes_behave_as_in_a_pool_of_processes`, which compares with `ProcessPoolExecutor`.
