# Loading a call overwrote the globals of an initializer's thread

**Found by** the independent test of the executor's fixes.

**How it showed.** A thread that the initializer had started loaded a model, and every call then found `None`. Another thread died on a queue that was `None` for a moment.

**Cause.** cloudpickle writes the caller's values into a function's globals. The worker put the initializer's back afterwards, as they were at the initializer's end. A thread saw the caller's meanwhile, and lost what it had assigned.

**Fix.** The shared names are taken out of a function's state before that is set, so nothing has to be put back.

**Test.** `test_what_an_initializer_sets_up_behaves_as_in_a_pool_of_processes`.
