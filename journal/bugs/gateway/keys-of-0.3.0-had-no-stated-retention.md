# Keys that 0.3.0 had paid were dropped on a guess

**Found by** independent tests of the gateway. Both cases were known issues.

## How it showed

| case | on real processes, before the fix |
| --- | --- |
| Two gateways of 0.3.0 had 72 and 24 hours, and the second was upgraded first. | A key of 30 hours counted in the slots 11 and 95. |
| A gateway was rolled back to 0.3.0, and given 72 hours there. An empty folder of this release started 50 hours later. | The key counted in the slots 12 and 96. |

A third symptom cost only availability: a pair that rightly had one hour was made to keep 24.

## The causes

0.3.0 states no retention, and [we had guessed one](retention-of-0.3.0-was-guessed.md) in three ways: its default, the hours of whichever folder was upgraded first, and the hours in a counter that it had inherited.

We had blamed the second case on that inheritance alone, which was wrong. A gateway of 0.3.0 that finds its folder's last batch to be its own does not take over at all. It goes on in the term of this release, so nothing in the log showed the rollback.

## The fix

**A key whose term states no retention is kept at any age, until a later batch states a retention for all keys before it.** The operator causes such a batch with `--lower-keep-hours`.
The three guesses are gone, and so is the rule that an upgraded folder had to speak before it discarded its history.

- A folder tracks the first slot with such a key of another gateway, and may still forget what lies before. So an upgraded gateway goes on while its partner still pays under 0.3.0.
- An empty folder walks back until it has passed a batch that states a retention for all, or to the first batch.
- An upgraded folder that lacks the start of the chain reads it again if that probably fits, judging by its keys per slot. Otherwise it keeps what it has and says 503, so that the operator's word works at once.
- There is one exception, so that a lone gateway with a full folder can be upgraded with no flag. If that has forgotten only batches of its own, in the account's very first term, it goes by its `--keep-hours`, as at any restart under 0.3.0.
  It tells other folders so only once it has forgotten all its keys of that time.
- A stored link of this release never says that it is the folder's own. The label does, where 0.3.0 does not look. So 0.3.0 takes over after a rollback, and its counter shows that.

| other options | why not |
| --- | --- |
| Drop such keys once they no longer fit. | A busy gateway's folder is always full, so that is the old guess. |
| Let every folder go by its own hours for the keys that it has signed. | We built this first. An independent test then started it with 24 hours on a copy of a folder that had 72, and a key counted in the slots 11 and 255. |
| Make no exception. | Every gateway with a full folder would stop paying at an upgrade without the flag. |
| Wait until all gateways are upgraded. | The log does not say how many there are. |
| Mark each batch of this release in `elapsed`. | Its low bits are arbitrary under 0.3.0, and a high one would age keys there. |

## What it costs

Outside that exception, every account that has paid under 0.3.0 needs `--lower-keep-hours` once: at the upgrade if its whole chain does not fit into `--disk-mb`, and otherwise before the folder is full. The writer warns of that.
That includes a lone gateway that has once taken over from itself, as for a deadline.
No rule can spare it that, since the folder and the log of a pair with equal hours are the same as those of the first case above.

## What it did not cover

We have since [dropped the exception](lone-folder-went-by-its-own-hours.md), [mended the last point](spare-believed-a-thiefs-word.md), and [narrowed the one before it](../time/counter-of-0.3.0-carries-into-a-statement.md).

- A folder that falls under the exception may be a copy that is given fewer hours than its original. Nothing tells it from the original with unchanged hours.
- A gateway of 0.3.0 that only answers retries leaves no trace of its hours. A key is kept for those of the gateway that signed it.
- The 1,024th takeover in a row by 0.3.0, after a rollback, carries into the counter's flags. That one term looks as if it stated the earlier hours.
- A spare does not take back a thief's word about keys of 0.3.0, but only hours that some gateway has stated. To doubt that word would stop a standby at every change of key, years after the upgrade.

## The tests

`a_folder_of_the_last_release_does_not_take_its_own_hours_for_those_of_all`, `hours_that_were_raised_during_a_rollback_are_kept_by_every_copy`,
`a_pair_of_the_last_release_with_one_hour_needs_no_flag_at_its_upgrade`, and `last_release.rs` among the folder's tests.
