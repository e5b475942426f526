# No alert fired for a gateway that started without its HSM, or reached no mirror

## How it showed

Two independent tests, run by models, watched the shipped alerts. A restart ended `GatewayCannotPay` although the HSM was still away. After a firewall had cut the mirrors off, all 94 reads failed, and no metric moved.

## Cause

A gateway that waits for its HSM only reads, and so had no `can_pay`. Only reads that lacked attestations were counted, and a follower that no node serves does not fail at all.

## Fix

The waiting gateway shows `can_pay` as 0. A gateway whose applications read asks the nodes for their prefix every 10 s, and `cannot_read` is 1 until one answers. `GatewayCannotRead` pages on that. A counter of failed reads was considered, but it misses followers, and rises for an application's own mistakes.

## What it cost

One empty read every 10 s, which a gateway that only reads has always made.

## Test

`a_gateway_waits_for_its_hsm_and_tries_a_wrong_pin_once_and_never_shows_a_pin`, `a_paying_gateway_whose_follower_no_mirror_serves_says_so_until_one_does`, and the alerts' own tests.
