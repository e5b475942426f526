# An old folder fills up with keys that expired while it was off

**Found by** an independent test of the gateway. It is open, and 0.3.0 dates keys in the same way.

## How it showed

A standby with 1 hour and 8 MB was off for 15 hours. It then read about one folderful in each hour, and new keys got 504 meanwhile. An empty folder paid at once.

## The cause

A folder's clock stands still while it is off, and no batch is dated earlier than the one before it. So all that it has missed is as young as its own last batch.

## The options

| option | verdict |
| --- | --- |
| Let a batch's signed age date all earlier segments too. | That should end the stall. But a thief's times could then make a running gateway forget keys that it has dated by its own clock, and pay them twice. |
| Begin again as an empty folder once it is full and behind. | A thief can bring that about too, and pending keys forbid it. |
| Do either only for what was missed before this start. | This is the one to try. We had no time left to test a change to the ageing of keys. |

The error of a full folder now names the remedy.

## The test

`a_folder_that_has_missed_more_keys_than_it_holds_catches_up_at_once` is expected to fail.
