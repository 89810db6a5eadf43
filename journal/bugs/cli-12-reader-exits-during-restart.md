# CLI-12: the command of `node restart` died of a broken pipe

Found by a model tester, as the rest of CLI-2.

## Cause

The command inherited the output. If the reader exited while it ran, its next write ended it, possibly between the stop and the start of its node.

## Fix

If the output is a pipe or a socket, the command writes to a relay, which discards the data once the reader has exited. The relay is a process, because the command outlives `node restart` after a signal.

## Test

`test_restart_command_survives_the_exit_of_the_reader`.

## Cost

Two more shells for each command. Its standard output and standard error can be reordered if they share a pipe. Without `/bin/sh`, the command inherits the output as before.
