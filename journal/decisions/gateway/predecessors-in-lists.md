# Each key of a list knows its predecessors

## The problem
A key of `SubmitInOrder` had one flag, which meant "withdraw me if any earlier pending key meets a conflict". That was [too much](../../bugs/gateway/list-withdrawn-for-a-stranger.md), since the earlier key could be a stranger's.
It was also [too little](../../bugs/gateway/gap-in-a-list.md), since a lost key is no conflict.

## The options
| a key remembers | why not |
| --- | --- |
| its stream | A stream can repeat keys that another has taken. And a lost key's stream is lost with it. |
| the key and the content hash of the payment before it | This was the first plan. But when `links/` is lost or behind the journal, a settled predecessor looks like a lost one, and sound keys would be withdrawn. One predecessor is also too few when that is another stream's key. |
| the numbers of the pending keys that it waits for | Chosen. |

Those are its stream's last new key, and the pending keys that the stream has repeated since. The journal knows by number alone whether one is settled or lost.
Another gateway can settle the middle of a list before its start. So a settled key keeps its place in the graph for as long as an earlier key is pending.
One function withdraws all behind a failed key, for a conflict in a batch, a conflict that is found at a start, and a lost entry.

## What it costs
A key of a list takes about 100 more bytes of memory, and 10 in the journal. Both are estimates. Other keys take nothing more.

The predecessors are a record of their own before each entry, whose format is unchanged. So journals of 0.3.0 open as they are, and their flagged keys wait for all earlier ones, as do those whose record is damaged.
0.3.0 opens a new journal with all its keys, as a run on real processes showed in both directions. By its code it warns of damage at the records that it does not know.
