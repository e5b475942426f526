# Readers of a bucket that hung held up every other client

## How it showed
An independent review found it by reading, and a test showed it. While 24 readers of old slots waited for an archive that did not answer, another client could read nothing and got no receipt.

## Cause
Each read of the whole log waited for the archive on one of the client port's ten threads, and kept it even after its reader had hung up. Only [readers of topics](late-readers-of-a-topic.md) had a queue of their own.
Their thread had another fault: it rests for as long as it has worked, so after a hang its readers waited for as long again.

## Fix
A read first takes what is in memory or on the disk, which the slot's row tells. For the archive it needs one of four turns, which the thread holds until the archive has answered. No thread rests for over a second.

## Test
`nor_do_readers_of_the_whole_log_hold_up_receipts_or_other_reads` and `readers_of_topics_do_not_wait_for_as_long_again_…`, in `node/tests/node/port/archive.rs`, failed without the fix.

## Cost
Up to four more threads, and no more than four reads of the whole log from the archive at once. A waiting read still holds its share of its client's budget for answers, and on an open port all are one client.
