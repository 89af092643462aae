# A job's file joined two values into one

Found by the independent test of a user's work.

**How it showed.** `env: DAY=monday, DRY_RUN=1` set only `DAY`, to all of that, and the job succeeded. `output: a.txt, b.txt` was one name, and `output: [a.txt, b.txt]` was refused.

**Cause.** These flags have no separator, since their values are the user's own text. A file's value was passed on as one use of the flag.

**Fix.** A list is passed whole. Text is split at a comma with a space after it. Splitting at every comma would silently change `OPTS=a=1,b=2`, so text that can be read in two ways is refused.

**Cost.** Such a value must be written as a list of one.

**Tests.** `TestAFileGivesSeveralValuesToAFlagThatIsRepeated`, `TestBadSettingsAreRefusedByName`.

**Afterwards** the independent test of the fixes found that `env: "DSN=host=db, port=5"` was now cut in two, without a word: the split did not look at quotes. Text in quotes is one value again. Test: `TestTextInQuotesIsOneValueOfAFlagThatIsRepeated`.
