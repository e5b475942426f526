# A full standby never learned of a lowered retention

## How it showed

We suspected it from the code, and a test of the machine confirmed it. The operator freed a full writer with `--lower-keep-hours`, and its standby stayed full until its keys had the former age.

## The cause

A full folder reads no further, and the term that would have let it forget lay beyond what it had read. It had also stopped asking for the end of the chain.

## The fix

A full folder goes on asking, and keeps only the newest of those proofs. Until it has caught up, it goes by the retention of that batch if that is lower. It still keeps to its own `--keep-hours`.
To note the lower retention only once did not suffice, since each older batch on the way would raise it again.

## The test

`a_full_standby_learns_of_a_lowered_retention`.
