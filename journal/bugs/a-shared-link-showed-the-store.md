# A shared folder that was named through a link showed what is hidden

**Found by** the independent test of the clients.

**How it showed.** With `--shared` on a link to the folder that holds the store, a task could list the store. Only modes kept it from reading.

**Cause.** The folder is attached under the link's name, and hidden paths were covered only under their own.

**Fix.** Each hidden path is also covered under the name of every shared folder that leads to it.

**Tests.** `TestASharedFolderThatIsNamedThroughALinkShowsNothingHidden`.
