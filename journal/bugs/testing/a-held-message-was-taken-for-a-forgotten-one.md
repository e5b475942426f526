# The simulator took a held message for one that a recovering validator had just made

## Who found it
Seed 2938, once a change to leader views had redrawn its history.

## How it showed
"Validator 2 has forgotten what it said up to instance 87, and says" a proposal for that instance.

## Cause
The checker, and not the validator. That made the proposal 22 ms before a peer exposed its disk, and the proposal then waited for a write of the witness (K7). The checker began to forbid messages once the recovery was on the disk, and did not wait for what was still held.
To its peers such a message is merely late, and the horizon covers its instance (K4).

## Fix
The first fix forbade messages only once no write of the witness was under way. That was weaker than before, since a recovery could begin and end within such writes.

The checker now judges a message when it is made, and not when it leaves. So it needs no pause, and excuses only what was made before the recovery. It also forbids every message of agreement between the step that begins a recovery and the horizon, which it used to do only once that step was durable.

## What it cost
Nothing in the product. The checker is as strict as it was before the first fix.

## Test
Seed 2938 of `three_thousand_histories_keep_every_promise`.
