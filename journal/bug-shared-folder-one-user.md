# With `shared` folders, every team's bare commands are one user (open)

**Found by:** the design's own notes, and shown by the independent test of certificates and guards.

One team reads and replaces another's file of mode 600. The one user is there so that an attempt can replace what the last one wrote. A node knows nothing of teams, so a fix
needs the scheduler to name the team in each spec, and the node to derive a user from that. None has been tried yet.

**Test.** `TestAPrivateFileInASharedFolderIsOneTeamsAlone`, which is expected to fail.
