# A stop took 4 s while the bucket hung

## How it showed

A tester, on real processes, sent SIGTERM while the bucket hung and a client read an archived slot. The stop took 4.0 to 4.1 s, where 3 are promised (N2). Nothing was lost.

## Cause

It waited 1 s for the port's threads, and then 3 s for the others.

## Fix

Both waits share 2.7 s. Stopping short is as safe as a crash.

## Test

`a_stop_takes_under_3_s_though_the_port_and_the_rest_both_hang`, in `node/src/run.rs`.
