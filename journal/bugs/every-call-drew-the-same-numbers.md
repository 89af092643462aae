# Every call of an executor drew the same random numbers

**Found by** the independent test of the executor's fixes.

**How it showed.** After `from random import random`, 200 calls gave one value, and an estimate of pi was 0 or 4. NumPy's `rand` did the same. 0.4.0 repeated its numbers only from task to task.

**Cause.** Those functions are methods of a generator that their module hides. It was pickled with the caller's state, and since each call gets its own copy of what goes by value, each began from that state.

**Fix.** The hidden generators of `random`, `secrets` and `numpy.random` go by name. That also covers whatever holds one of them, and `initializer=random.seed`.

**Not taken.** To send by name every object that is an attribute of an imported module. A script that has changed such an object, as with `from config import settings`, would lose the change with no error.

**Test.** `test_a_modules_random_functions_draw_from_the_tasks_own_generator`.
