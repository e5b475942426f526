# A pack whose reads hung held up thinning, and an unreadable one a start on a full disk

## How it showed
An independent test on real processes had the reads of one pack hang. With `whole_log_mb = 16` and 0.5 MB/s, the download lagged by nearly three minutes.

An independent review found, by reading, that a [start without room or reserve](start-on-a-full-disk.md) waited for ever if the name of its next pack was taken by one that could not be read. A test showed it.
Nothing was lost in either case.

## Cause
The tries of a failed read ran on the thread that thins, and each took the bucket's 30 s.
And a put waited until the pack that had its name was [passed over](cue-despite-unreadable-files.md). That takes ten tries, and such a start forgets each.

## Fix
Packs that could not be read are tried again on a thread of their own.
A put whose first name cannot be read, while the archive answers, takes the second at once, and reads that back. Later names still wait until they are passed over,
or an archive that gives back nothing would get one more copy at each try of a start. A start that can read neither name deletes nothing, and waits for room.

The same review feared that such a start believes an old manifest. It does not lose anything to one: an old manifest names no segment as thinned that was not, and
one that lags shows as damage, for which that start deletes nothing.

## Test
`thinning_goes_on_while_a_failed_read_is_repeated_and_hangs` and `thinning_waits_for_no_further_read_of_a_pack_that_has_failed`.
In the store's `full_disk.rs`, `a_start_without_room_gets_past_a_pack_that_cannot_be_read` and the tests before and after it.

## Cost
See [the costs](../../measurements/costs-of-the-bug-fixes.md). No format changes.

The pause between puts that come back wrong is kept in memory. A start with no room opens the stores anew at each try, up to twice a second, and so forgets it:
while the bucket gives back wrong bytes, each try puts and reads the pack under three names. It deletes nothing meanwhile.
