# A payment after a stall was backdated

## How it showed
An independent check of the promises stopped two of four validators for two minutes. A payment that was first sent at 06:54:10, just before one came back, got the time 06:52. The statement of its true period verified as complete without it.

## Cause
A lane holds one unordered tick, which names a minute from the start of the stall. The payment was sealed behind it, and was ordered before any lane had named the present minute.

## Fix
A validator seals no payment while the log lacks a minute that began over 5 s ago. The wait must end, since liars can vote and never tick, and the validator's own clock may be the wrong one.

| when to give up | why not |
| --- | --- |
| After a fixed time | A stall can outlast any. |
| 10 s after its own tick is ordered, as for a new cluster's first minute | A stall can begin just after that tick. And a clock that stays ahead would pause payments in every minute. |
| **After it has had one tick after another ordered for 10 s** | Chosen. That shows that ordering works now. It then waits again only after another stall, or after the time has been right for a minute. |

Ten seconds alone was a wrong guess, which an existing story exposed. Validators that restart after a long stall [doubt their clocks](wrong-clocks-moved-the-time-for-good.md) for up to 40 s, and one that had stayed up gave up before they ticked. It now waits for that much longer.

Plain transactions do not wait. They are in no statement, and a validator must be able to accept them during a stall. Voters do not check the time either: if they withheld votes, the ticks behind a held batch could never be ordered. So a lying carrier can still put a payment into the first block after a stall.

## Cost
The first payments after a stall take one or two saves longer. A validator whose clock stays ahead of the log pauses its carrying once, for 10 to 50 s, and again after each start or handover.

## Test
`wrong_times.rs` among the simulator's stories.
