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
| Refuse until the last writer of 0.3.0 has spoken | We built this first. An independent test then rolled two gateways under load: stopping the writer makes the other the last writer, so the upgraded one refused, and nobody paid during the second restart. It also gained little, since that last writer spoke for hours that it did not know. |
| **Refuse until any folder of 0.3.0 has spoken, or the operator has** | Chosen. That release required the same hours of all gateways, so an upgrade that kept to its manual needs no step, in either order. |

## The fix

The retention is unknown while the newest term is of 0.3.0 and descends from none that stated one. A gateway that does not know it passes that on in a bit of its counter, so that it reaches empty folders after a failover.
Meanwhile a new folder refuses unknown keys, unless its history has the whole chain. It deletes nothing, and still pays what was pending, since it has read all that came after those keys.
A folder of 0.3.0 states its hours before it discards its history, since it would not remember afterwards where it came from.

## What it costs

A gateway that replaces one of 0.3.0 on an empty folder needs `--lower-keep-hours` once, if the chain is older than its retention.

## What remains

Two gateways of 0.3.0 with different hours already pay twice under that release, and the shorter one still does after its upgrade, until the other is upgraded too.
Its folder and the log are just as in an ordinary upgrade, so only a refusal at every upgrade could close that.

Below 24 hours we chose the other way: [another's batch promises a day](upgraded-standby-paid-twice.md). A pair that rightly had one hour must then hold a day, unless it is upgraded with the flag.

## The tests

`a_standby_beside_a_writer_of_the_last_release_calls_no_key_new_that_it_has_not_read`, `gateways_of_the_last_release_are_upgraded_in_turn_while_the_other_pays`, and the others with `the_last_release` in their names. Two of those are expected to fail.
