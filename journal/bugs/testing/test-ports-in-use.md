# A test found a port in use that it had closed

## How it showed

`a_port_in_use_is_named_with_its_key` failed twice in 21 runs on a busy machine: the validator named the peer port when the test had squatted the client port.

Repeated runs of the tests found it.

## Cause

The test was wrong. A child that another test's thread is spawning holds a copy of every socket until its `exec`, so the squatter of the first round
could still be listening in the second. The probes with which a test finds free ports leaked in the same way.

## Fix

Each round has a cluster, and so ports, of its own. The assertions are the same. A probe binds with `SO_REUSEADDR` and never listens, so a leaked copy blocks nobody.

## Test

The test itself. It fails often if it shares two cores with threads that spawn children at the lowest priority.
