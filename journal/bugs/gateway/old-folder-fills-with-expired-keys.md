# An old folder fills up with keys that expired while it was off

**Found by** an independent test of the gateway. It is open, and 0.3.0 dates keys in the same way.

## How it showed

A standby with 1 hour and 8 MB was off for 15 hours. It then read about one folderful in each hour, and new keys got 504 meanwhile. An empty folder paid at once.

## The cause

A folder's clock stands still while it is off, and no batch is dated earlier than the one before it. So all that it had missed was as young as its own last batch.

## Two fixes that we undid

A batch's signed age holds for all keys before it too. So a folder that was full, and had no batch left to drop, made its keys as old as later batches showed (49a21499). That ended the stall, and we had thought that only a thief could abuse it.
An independent test let another gateway's monotonic clock leap by 48 hours. A standby then forgot a key that it had paid 11 s before, and paid it again.

We then made the calendar a second witness: keys aged only as far as the folder's date showed that it had been off (eec0b6c3, 2189dfa6). The next test paid twice again, with one leap.
The calendar shows only that a key which was paid while the folder was off is at most so old, and not that it is. A leap of the whole machine, or a start before the clock was set, fooled it too.

**Both are undone.** They traded a refusal that names its remedy for a double payment.

| other options | verdict |
| --- | --- |
| Always go by the signed ages. | A busy folder is always nearly full. 33 batches with a thief's times would make it drop young keys in place of batches. |
| Go by them only until the folder has first caught up. | One validator that is behind would end that phase too soon, and a resumed virtual machine has no such phase. |
| Begin again as an empty folder once it is stuck. | It answers no key meanwhile, and with pending keys it would download all that it has again. A spare would need the whole chain. |
| Put the clock forward by the first missed batch's age. | That is not safe. The folder may have read its last batch long after that was answered, and the delay would count twice. |
| Take the log's agreed time of each batch as the second witness. | This is the one to try. It dates each key, and no gateway can move it. A log without time would keep the stall. |

## The same trust in an empty folder

The last test also showed that an empty folder believes such a leap, before these fixes too: it begins behind the young keys, and pays them again. It has no dates of its own to fall back on.
The log's time would mend that as well. We have not tried it.

## The tests

`a_folder_that_has_missed_more_keys_than_it_holds_catches_up_at_once` and `an_empty_folder_knows_the_young_keys_from_before_a_leap_of_the_writers_clock` are expected to fail.
`false_times_make_a_full_folder_forget_none_of_its_young_keys` guards against the first attempt.
