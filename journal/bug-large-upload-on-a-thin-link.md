# A large upload never got through a thin link

## How it showed
A payment of 1 MB at 40 KB a second was cut off after 15 s at a gateway's HTTP port, each time that it was sent. The other ports did the same after 30 s.

## Cause
A message that is begun holds memory, so it had a deadline. That was one for the whole message, whatever its size.

## Fix
The deadline starts again with each 32 KiB, as it already did for answers. Any byte would not do, since a trickle could then hold its memory for days. Now 1 MB can hold it for a quarter of an hour, within its client's budget.

## Test
`a_payment_of_1_mb_gets_in_over_a_link_of_40_kb_a_second`, and `a_slow_body_is_waited_for_and_a_trickle_is_not`. While the first was expected to fail, it hid a mistake: its million bytes left no room for the envelope, so it could never have passed.

## What is left
The library starts a stream of plain transactions again when one is not accepted within 30 s. That is a known issue.
