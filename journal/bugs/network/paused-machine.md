# A short pause of the machine collapsed its uplink

## How it showed

After a pause of 3 s, the estimate of a link of 200 Mbps fell to under 2, and in the model it took 17 minutes to heal.
An independent review found it.

## Cause

A paused virtual machine's clock stands still. Every outgoing path then looks longer by the pause, which was taken for a queue, and forgotten at 3 ms a second.

## Fix

The way back looks shorter by as much, so a path's two least delays add up to less than nothing. No queue can cause that. Both are then measured anew (B2).
A jump that is shorter than a path's round trip does not show in this way, and is forgotten as before: within a minute for 180 ms.

## Test

`net/tests/pacing/pauses.rs`.
