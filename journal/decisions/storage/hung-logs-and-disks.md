# A log or a disk that hangs

## The problem

An independent review filled the pipe of a validator's log, as a collector that hangs would. At its next line the validator stopped
voting, because the mesh's thread was the one that logged, and it then ignored SIGTERM. The review also held up a gateway's syncs. The gateway said that it
was ready, and logged nothing. Both faults return no error, and the code had only been written for errors.

## The log

| option | why not |
| --- | --- |
| Set `O_NONBLOCK` on standard error. | The flag belongs to the pipe's open file, which the parent and other children share. It does nothing for a file on a volume that hangs. |
| `tracing-appender`'s lossy writer. | It bounds its queue in lines and not in bytes, and its guard may take over a second at the exit, where a validator's stop has 0.3 s to spare. `dev` and the exporter do not log through `tracing`. |
| A queue of 1 MiB, and a thread that writes it. | Chosen. |

The kind was wider than the log. `dev` and the gateway announce themselves on standard output, which is often the same pipe. The last
error of a process, and a panic's message, were written directly, so a process that had to end could not. All now go through a queue, and the exit waits
0.25 s for it, or 3 s for each output after a failure.

The cost is that a line appears a moment after its event, and a SIGKILL in that moment loses it. So a test must wait for a line.

## The disk

A probe that writes a file every second would find an idle disk too. But it adds syncs to every healthy validator, and says nothing of the one
file that hangs. So the watch notes each real call, and looks at the oldest. After 10 s the disk hangs: that is long for any sync, and less than the
15 s after which a submission times out.

A validator already counted a slow commit as a stall. That missed every other call, such as those of the whole log, and told the operator to look at
the peers. The watch has a thread of its own for its log, because a start reads the disk on the mesh's thread. It logs at the second bad look,
since after a pause of the whole process every call seems old.
