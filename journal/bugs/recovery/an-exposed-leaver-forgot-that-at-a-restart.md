# A leaver forgot at a restart that its disk was old

## Who found it
An independent review of the protocol's fixes, run by a model, on real processes.

## How it showed
A leaver's disk was put back to a snapshot with three accepted transactions, which had been saved since. Its witness exposed the disk, and the leaver restarted before it had reached a peer. It then handed the three on, and the log had six.

## Cause
[The earlier fix](an-old-disk-logged-its-batches-again.md) kept the exposure only in memory. The next start found a recovery under way, and did not know why.

## Fix
The disk already says why. The step that exposes it stores that there is no horizon, and deletes the list of incarnations. So a start that finds neither takes the disk for old.

An intact disk could look the same if one recovery ended, and the epoch's end began another, within one step. It would then give up transactions that G6 promises. That step now stores its incarnation. This case was found by reading, and has no test.

| option | verdict |
| --- | --- |
| Store a new kind of record. | 0.4.0 would take it for damage at every start, so the format's version would have to rise. |
| Take every unfinished recovery for an exposure. | A newest disk recovers too if its witness is lost, and G6 holds for that. |

## What it cost
No format changed. The end of an epoch that begins a recovery writes one more record, in a commit that it makes anyway. A leaver whose disk was exposed gives up its accepted transactions after a restart too, also any that its lost history had not saved, and their clients send those again.

## What remains
By reading, a disk that is exposed only after its validator has begun to vote still lists that incarnation. A restart then forgets the exposure as before.

## Test
`a_leaver_that_restarts_after_its_old_disk_was_exposed_hands_on_nothing`.
