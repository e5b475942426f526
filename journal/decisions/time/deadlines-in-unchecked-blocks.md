# A deadline in a block whose time nobody has checked

## The problem

Voters refuse a leader's cut whose timestamp is over 2 s old, so the time of such a block is recent. An asynchronous view cannot refuse anything for its age without losing liveness, so its block has only a lower bound for a time.
A payment with a deadline cannot count there: a model of the rules let a late payment count in all of its 2,700 histories when it did.

The design let every such payment expire, however distant its deadline. Unchecked blocks follow any stall of a few seconds. So a payment with an hour to spare would have got a final 410 because of a hiccup, and its key would have been used up.

## The options

| option | what it costs |
| --- | --- |
| Expire them all, and refuse deadlines that are more than some seconds away. | The limit is arbitrary, and a payment with 4 s left still fails needlessly. A 410 has two meanings. |
| Judge the payment by the next checked block. | Its verdict no longer follows from its own slot. Receipts, topic pages, statements and both verifiers would need a second block. |
| Let the batch not count (X4) if it has such a payment. | Validators do not see payments, so the header would need the earliest deadline. One deadline would then hold up every payment behind it. |
| **Let it mean nothing there, and use up no key.** | The gateway must sign it again. It pays a second slot's bytes, and it can be overtaken by later payments. |

## The choice

The last. A lower bound is enough to show that a deadline *has* passed, so an unchecked block whose time is beyond the deadline still expires the payment. That also ends the retries: a gateway signs its clock into every batch,
so the first copy that it signs after the deadline expires, in any block. A verdict therefore comes even if no leader view ever succeeds again, and a 410 always means that the time had really passed, give or take the 0.5 s by which a block may be ahead.

The verdict is still a function of the bytes and their own block, in `Meaning::of`. Exactly-once needs no new argument: a copy without a meaning is to its gateway and to every standby as if the batch had not held it.

An ordered list takes no deadlines. A copy that is signed again would count behind the entries after it, and an expired entry would leave a gap in the list.
