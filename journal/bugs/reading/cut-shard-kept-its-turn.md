# A shard that heard no validator kept its share of the batches

An independent test of nodes, run by a model, found this before any release had it.

## How it showed

One of three shards was cut off from the validators, and still reached its coordinator. The median wait from saved to retrieved rose from 0.03 to 0.33 s, and stayed there for as long as the cut. Each batch that the shard was dealt waited for its second deal.

## Cause

The coordinator used to measure each shard's rate, which fell when nothing came. [It now goes by the pace that the shard reports](../../decisions/reading/dealing-by-reports.md), and that is never taken to be under 4 MB a second for lack of answers.

## Fix

A shard that is connected to fewer than k validators reports that it is not ready. It is then dealt batches only if no other shard is ready, and what it owes goes to others. The same holds for one that has just started.

In the test's script the median is back at 0.03 s. That is one run of each build on a busy machine.

## What it cost, and what is left

The wire is unchanged. A cut that drops packets in silence is noticed only when the connections time out, which took 10 to 20 s in that run. Until then, each of the shard's batches is still 0.3 s late.

## Test

`a_shard_is_ready_only_while_it_is_connected_to_k_validators` in the node.
