# One payment that was too large for a proxy held up all others

## How it showed

It was left over from [the backlog behind nginx](backlog-behind-a-proxy.md). A test with a proxy that passes 200 KB confirmed it: behind one payment of 600 KB, no other was saved.

## The cause

Keys were always signed oldest first. The test showed a second fault: a near proxy cut the stream before the validator's advice had come, and that passed for an outage.

## The options

| option | verdict |
| --- | --- |
| Cancel or drop the payment | A bad link or a liar also breaks uploads, and could then lose a pending key. |
| Leave it in place, and sign around it | The journal and the queue shrink only from their fronts, so both would grow without end. |
| **Put it behind all others** | Chosen. It is stored like a key that has just been taken, so no format changes. |

## The fix

When the upload of a single payment of over 32 KB has broken three times, and a smaller one waits, the gateway takes over and gives it a new number. The rest of its list moves with it, and keeps its order.
A batch whose upload has broken twice is sent again only once its stream has been answered.

Each try of the large payment still delays the others, by three uploads and a takeover. It is paid once the limit is raised.

## The tests

`a_payment_that_is_too_large_for_the_proxy_holds_up_only_its_own_list`, and `payments_pass_one_that_is_too_large_and_that_is_paid_in_order_once_it_fits`.
