# The simulator called a void chunk lost

## How it showed

After an unrelated change had redrawn the histories, `replay 5 --parking` said that validator 2 had dropped a chunk that it still owed. It did so a few milliseconds after a handover.

## The cause

The product was right. The first block of the new epoch was on that validator's disk, and it had made the batch void, so the store deleted the chunk. That block follows from the handover's proof, so no loss of power can undo it.
But the checker learns of a block only when a validator announces it, and none had yet.

## The fix

Before it calls a chunk without a slot lost, the checker now reads the blocks on that disk which it does not know. It excuses the chunk only if those pass the batch, and neither park it nor give it a slot.

Our first fix put the verdict off whenever the disk was ahead. An independent review showed that a real loss could then escape, since the batch may become void before the next check. The rule above is that reviewer's.
