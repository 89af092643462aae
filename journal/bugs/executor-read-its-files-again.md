# An executor read its files again for each try of one key

Found by reading, in the independent test of the clients.

**How it showed.** If the reply to a job was lost and one of its `files` then changed, the next try had the same key and another spec. It was refused, so the futures failed while their job ran.

**Cause.** Each try was a new `submit`.

**Fix.** The request itself is repeated.

**Cost.** None.

**Test.** `test_a_file_may_change_while_the_reply_to_a_job_is_lost`.
