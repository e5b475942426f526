# A large upload never got through a thin link

## How it showed
A payment of 1 MB at 40 KB a second was cut off after 15 s at a gateway's HTTP port, each time that it was sent. The other ports did the same after 30 s.

## Cause
A message that is begun holds memory, so it had a deadline. That was one for the whole message, whatever its size.

## Fix
The deadline starts again with each 32 KiB, as it already did for answers. Any byte would not do, since a trickle could then hold its memory for days. Now 1 MB can hold it for a quarter of an hour, within its client's budget.

## Test
`a_payment_of_1_mb_gets_in_over_a_link_of_40_kb_a_second`, and `a_slow_body_is_waited_for_and_a_trickle_is_not`. While the first was expected to fail, it hid a mistake: its million bytes left no room for the envelope, so it could never have passed.

## The library
The library had the same fault: it opened a stream of plain transactions again, and sent all from the start, when one was not accepted within 30 s. It cannot see how much of a message has arrived, so it now allows
30 s for each 64 KiB of the largest transaction on that stream. That is 8 minutes for 1 MB, or about 2 KB a second. Failing over to other validators waits no longer than before. The tests are in `client/tests/routing/thin_uplink.rs`.

## What is left
A client that may fail over cannot tell its own thin link from a validator that ignores it, so it sends the transaction to further ones, and the copies share the link. In that test's model, 1 MB took these seconds:

| validators | 100 KB/s | 50 KB/s | 20 KB/s | 10 KB/s | 5 KB/s |
| --- | --- | --- | --- | --- | --- |
| 4 | 19 | 56 | 166 | 349 | over 3,600 |
| 16 | 19 | 51 | 297 | over 3,600 | over 3,600 |
| 128 | 19 | 51 | 146 | 304 | over 3,600 |

To wait longer before each copy would let every liar hold a large transaction for that long on a fast link. The remedy is to count the bytes that the kernel has delivered, which was not built. That is a known issue.
