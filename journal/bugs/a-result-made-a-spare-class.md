# An executor's result made a spare class, or could not be read

**Found by** the second independent test of the executor's fixes. 0.4.0 has both.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a call returned a `Square`, the registry that its base fills in `__init_subclass__` held an empty class of that name | cloudpickle makes a class, and only then looks whether it has it | The look comes first |
| With cloudpickle 3, a result of a class with `__slots__` raised `AttributeError` | The task's copy of the class had no slots, so its objects came back with a `__dict__` | The slots go with the class, as in cloudpickle 2 |

**Test.** `test_a_result_is_of_the_callers_class_and_makes_no_other`. Its slots matter only with cloudpickle 3, which the project's checks don't install. The finder's script showed that case before and after.
