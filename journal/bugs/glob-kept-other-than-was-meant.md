# A glob kept only a link, or the opposite of what was meant

**Found by** the independent test of files. `model-*.bin` matched a link, which came back dangling in place of the older result. `part-[!0]*` kept only part 0.

**Cause.** Matches were packed like a folder's entries. Go's `path.Match` takes `!` and `[:digit:]` for plain characters.

**Fix.** A link that matches is followed, as if it had been named in full, and one that leads nowhere is `bad_output`. It stays a link if it names another match. Links inside a folder stay links, as the manual says: a virtual environment needs them.
`[!` and named classes are refused at submission. Translating them on the node would have left the wrong answer on nodes of 0.4.0.

**Cost.** What a link leads to counts towards the output's size. A glob that matches a dangling link now fails its task, and a test of the Python client that did so was changed.

**Tests.** `TestAGlobFollowsTheLinksThatItTakes`, `TestAGlobThatAShellWouldReadOtherwiseIsRefused`.

**Afterwards** the independent test of the fixes found that one bad link lost all of a glob's matches. `job fetch` then set aside what it had just saved for `out/`, as older matches of the missing glob. The bad link now stays a link among the other matches, and the task still fails. A fetch sets aside nothing that it has placed. Tests: the first above, and `TestAMissingOutputSetsAsideNothingThatHasJustBeenSaved`.
