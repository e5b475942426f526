# A gateway that only reads followed a fork

## How it showed

We suspected it from the code, since [the watch for forks](gateway-silent-on-a-fork.md) looked only at the account's chain. A test then let all validators begin another log under the same keys, and the gateway raised no alarm.

## The cause

It kept nothing of what its reads had proven.

## The fix

Every gateway remembers the furthest slot that any read has proven. It has that proven again every 10 s, and before it passes on a page beyond it from a request that it has not yet checked. At a contradiction it closes its port, so that `GatewayDown` pages.
One that only reads then stays running, since it has no folder to mark, and a supervisor would restart it into the fork.

## What it costs

A read that reaches new slots waits for one more order proof for each request to a node. Over HTTP that is each poll that finds something new, and a gRPC follower waits once. Slots below the furthest can come from a fork for up to 10 s.
An independent test found a further cost: if its only node drops that slot, as a mirror with `--from` does, the gateway refuses later ones until it is restarted. We kept that, since a fork would look the same. Its error and `/readyz` say what to do.

## The test

`a_gateway_that_only_reads_follows_no_fork_and_closes_its_port`.
