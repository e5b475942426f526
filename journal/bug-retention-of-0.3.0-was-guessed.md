# A standby guessed the retention of a writer of 0.3.0

## How it showed

It was a known issue with a test that was expected to fail. A writer of 0.3.0 kept keys for 72 hours. A standby of the next release read back for 24, and so would pay an older key again.
A spare of 0.3.0 had the same effect on a retention that had been stated, since its counter begins at 0.

## The cause

That release does not state its retention, and we took its default for it.

## The options

| option | verdict |
| --- | --- |
| Take the retention for endless | A full standby would delete its history for a chain that cannot fit. Its terms would pass that on, and the account's disks would fill months after an ordinary upgrade. |
| Read back as far as the disk holds | It is right only with a disk as large as the writer's, which nothing checks, and it can download hundreds of gigabytes. |
| Refuse until the operator speaks | Every upgrade of an account with two gateways would need a flag. |
| **Refuse until the last writer of 0.3.0 has spoken, or the operator has** | Chosen. An ordinary upgrade needs no step, in either order. |

## The fix

"Unknown" is now part of the promise, and has a bit in the counter, so that it reaches empty folders after a failover. Only a term that replaces the retention ends it. The folder whose own batch was the last of 0.3.0 signs such a term when it is upgraded.
Until then a gateway refuses unknown keys, unless its history has the whole chain. It deletes nothing, and still pays what was pending, since it has read all that came after those keys.

## What it costs

While the last writer of 0.3.0 restarts for its upgrade, a standby without the whole chain cannot stand in, unless it has `--lower-keep-hours`. If that writer's folder is lost, the flag is needed once.

## What remains

Two gateways of 0.3.0 with different retentions already pay twice under that release. If the shorter one wrote last, its upgrade states its own hours, or 24, and the longer ones hold only once the other is upgraded too.
A folder that has forgotten the other's batches is just like a lone gateway's, so only a refusal at every upgrade could close that.

## The tests

`the_retention_of_the_last_release_is_unknown_until_its_writer_is_upgraded` and the three after it, and `a_standby_beside_a_writer_of_the_last_release_calls_no_key_new_that_it_has_not_read`.
