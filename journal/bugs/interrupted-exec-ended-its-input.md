# An interrupted exec ended its command's input

Found by the independent test of the clients.

**How it showed.** At Ctrl-C on `producer | sublet exec`, the command saw an end of its input, and took the part for the whole: in 15 of 200 tries, and with Python in 40 of 40.

**Cause.** The producer died first, and that end was sent at once. Only `run` held it back.

**Fix.** Both clients hold back the end of any input that can't seek for 0.2 s, and drop it at an interrupt. Go has that once, in `client.WithholdEnd`. A pipe does not say why it ended,
so a client that takes longer than that to see its own signal can still be misled.

**Cost.** An exec that waits for the end of a pipe takes 0.2 s more.

**Tests.** `TestAnInterruptKillsAnExecWhoseOutputIsUnreadAndEndsNoInput`, `test_an_interrupt_that_ends_a_pipe_gives_the_command_no_end_of_input`.
