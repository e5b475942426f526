# Copies of a large transaction crowded a thin link

## How it showed

It was [left open](../testing/large-upload-on-a-thin-link.md) by an earlier fix. With failover, 1 MB never arrived at 5 KB a second in the routing tests' model, nor at 10 among 16 validators.

## Cause

A client cannot tell its own thin link from a validator that ignores it. So it sent one more copy every 4 s, and all of them shared the link.

## Fix

Of the uploads of over 64 KiB that nobody has accepted, only the oldest goes on beside the next copy. The others' streams are closed. So an honest home gets at least half of the link.
Each copy gets a quarter as long as the oldest had had before it, and at least 4 s. So a copy also arrives in the end if the link is thin and home lies.

We had planned to count the bytes that the kernel has delivered. But a proxy swallows those, and a liar can read slowly to pose as a thin link.

| a copy's time, as a part of the oldest's | seconds to pass five liars in a row, at 1 MB a second |
| --- | --- |
| all | 97 |
| a half | 41 |
| a third | 31 |
| a quarter | under 30 |

On real processes, with four validators and an uplink of 80 kbit/s in the kernel, 1 MB now took 227 s, and 108 s when pinned. With 0.3.0 it had not arrived after 480 s. Each ran once, on a busy machine.

Small transactions, and a gateway's payments, go as before.

## Tests

They are in `client/tests/routing/thin_uplink.rs`.
