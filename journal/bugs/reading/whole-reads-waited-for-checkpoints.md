# One read by topic made a gateway's reads of the whole log wait for checkpoints

**Found by** an independent test of the clients.

## How it showed

Two of four validators downloaded. After one read by topic, one of those stopped and the other restarted. The gateway then answered 503 to every read of the whole log, while `tidelog read` worked.

## Cause

Before a read goes beyond the furthest slot that any read has proven, the gateway has that slot proven again. A page by topic has no block, so its landmark is a batch and a checkpoint's root.
Proving that root takes f + 1 validators that download, and every read waited for it.

## Fix

A read whose own page rests on no checkpoint still needs the order proof of that batch. It waits 2 s for the root. If none comes it goes on, and the check every 10 s keeps asking for that root.

| option | why not |
| --- | --- |
| Replace the root by the block's hash at the next check. | The checkpoints can cease before that check, and always do so under a follower of a topic. |
| Fetch the block for each page by topic. | That is one more request for each page. |
| Ignore the root. | A fork that has the same batch in that slot would never be noticed. |

The cost is that such a fork, if no checkpoint comes within 2 s, is noticed only once one does. Until then the gateway serves it to readers of the whole log. No test shows that late alarm.

## Test

`a_read_by_topic_does_not_make_reads_of_the_whole_log_wait_for_checkpoints` in `cli/tests/cluster/gateway/folders/forks.rs`.
