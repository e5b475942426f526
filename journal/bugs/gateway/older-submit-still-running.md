# An older `submit --lines` that was still running could have a line paid again

## How it showed
An independent review found it by reading, and then showed it with the programs of three older releases. An older release reads its lines from a pipe. This one is started under the same key, and is killed while it writes down its own.
The older one then sends a line at the place that is marked. The next run forgets that line, and pays it again if it has moved in the input.

## Cause
Both releases wrote to one file of hashes, and the older one knows nothing of [the mark](garbage-among-sent-lines.md). The word in the key's own file keeps out only those that start later.

## Fix
This release keeps its hashes in a new file, `KEY.sent`. At its first use of an older release's key, it copies `KEY.lines` under that file's lock. It leaves a false hash at the end of the old file, and in each gap.
A run that still has the old file open takes that for another line, and stops before it sends anything new.

## Test
`nor_does_one_that_is_running_already` in `cli/tests/cluster/payments.rs`, and those in `earlier_lines.rs`.

## Cost
One copy of 8 bytes a line for each such key, whose old file stays. A power cut during that copy can leave garbage in place of the false hash. That line is then refused, as after a power cut under the older release.
