# An old folder filled up with keys that had expired while it was off

**Found by** an independent test of the gateway. 0.3.0 dates keys in the same way.

## How it showed

A standby with 1 hour and 8 MB was off for 15 hours. It then read about one folderful in each hour, and new keys got 504 meanwhile. An empty folder paid at once.

## The cause

A folder's clock stands still while it is off, and no batch is dated earlier than the one before it. So all that it had missed was as young as its own last batch.

## The fix

A batch's signed age holds for all keys before it too. The label now keeps, for each segment, the earliest date that any later batch shows, and for how long the calendar says that the folder has been off since.
**A folder that is full and has no batch left to drop makes its keys as old as both of those show.** That is where it used to stop.
It still reads every batch that it has missed, so its pending keys get their true outcomes.
A folder that has no room for the next batch takes that one's age from the list. We had left this out, until an independent test showed the hang there too.

Our first fix went by the signed ages alone, and we had thought that only a thief could abuse that. An independent test let another gateway's monotonic clock leap by 48 hours. A standby then forgot a key that it had paid 11 s before, and paid it again.
The calendar is the second witness. The script that found the hang had left the standby's date alone, so that its folder saw just what it sees in that test. It passes once that date moves on by the 15 hours too.

| other options | why not |
| --- | --- |
| Always go by those dates. | A busy folder is always nearly full. 33 batches with a thief's times would make it drop young keys in place of batches. |
| Go by them only until the folder has first caught up. | One validator that is behind would end that phase too soon, and a resumed virtual machine has no such phase. |
| Begin again as an empty folder once it is stuck. | It answers no key meanwhile, and with pending keys it would download all that it has again. A spare would need the whole chain. |
| Put the clock forward by the first missed batch's age. | That is not safe. The folder may have read its last batch long after that was answered, and the delay would count twice. |

## What it costs

False signed times can make a full folder forget a key early only if it was off for the retention, or its date has leapt as far. An empty folder believes such times too.
A spare takes those dates back, and reads the forgotten keys again.

A folder that was off for less than the retention gains little, since the missed batches show no more than their own age. If its disk cannot hold the keys of both the retention and that time, it waits for up to as long as it was off. The error names an empty folder as the remedy.

The label has two more dates for each segment. Labels of 0.3.0 have none, so the time for which such a folder was off before its upgrade does not count.
`time_for_which_a_folder_was_off_before_its_upgrade_counts_too` is expected to fail.

## The tests

`a_folder_that_has_missed_more_keys_than_it_holds_catches_up_at_once` and `a_folder_that_had_no_room_left_when_it_stopped_catches_up_too` hang without the fix. `neither_false_times_nor_a_wrong_date_make_a_full_folder_forget_a_young_key`,
`false_times_cost_a_folder_none_of_its_earlier_keys_while_it_has_batches_to_drop` and
`a_spare_reads_again_what_a_thiefs_times_have_made_its_full_folder_forget` hold its limits.
