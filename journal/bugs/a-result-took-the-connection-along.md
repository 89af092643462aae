# An executor's result took the initializer's connection along

**Found by** the independent test of the executor's fixes.

**How it showed.** A call returned a script's dataclass, one of whose methods uses the initializer's SQLite connection. It raised `cannot pickle 'sqlite3.Connection'`. With a model of 20 MB in that place, 20 calls took 36 s.

**Cause.** The class went back by value, with its methods and their globals. The caller threw all that away, since it has the class.

**Fix.** A class that came from the caller goes back with no attributes, and the caller keeps it alive until the call has settled.

**Test.** `test_what_an_initializer_sets_up_behaves_as_in_a_pool_of_processes`.
