# A script's named tuple broke an executor's call

**Found by** a comparison with `ProcessPoolExecutor`, after a report of the error.

**How it showed.** A call that used a script's `typing.NamedTuple` raised `KeyError: '__module__'`. In an initializer, that broke the executor.

**Cause.** cloudpickle 2.2.0, which Debian 12 has, makes a class again from an empty body with its `__slots__`. Python 3.11's `NamedTuple` needs `__module__` there, and refuses `__slots__`. cloudpickle 3 gives what it needs.

**Fix.** Both sides' unpicklers give such a class that body. Asking for a newer cloudpickle would shut out Debian's.

**The same kind.** I compared 15 kinds of class and constructor with `ProcessPoolExecutor`, as argument, result and function, on Python 3.11, 3.13 and 3.14. Two differences are left, both cloudpickle's own, and the manual lists them.
A script's `NewType` goes by name, so its call raises `AttributeError`. `get_type_hints` of a script's class can't find a name that is in quotes, and on 3.14 finds no hints of a named tuple.

**Test.** `test_a_scripts_globals_and_classes_behave_as_in_a_pool_of_processes`.
