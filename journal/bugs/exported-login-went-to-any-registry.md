# An exported login went to any registry

Found by reading, in the independent test of a user's work.

**How it showed.** With `SUBLET_LOGIN` exported for a private registry, a later task with a public image had that password in its spec, for its own registry.

**Cause.** Nothing said which registry the login was for.

**Fix.** The variable needs `SUBLET_LOGIN_REGISTRY`, and an image of another registry gets no login. A login in a flag or a job's file is given with its image, and needs none.

**Cost.** Those who set the first variable must set the second. The refusal names the image's registry.

**Test.** `TestAnExportedLoginGoesOnlyToItsOwnRegistry`.
