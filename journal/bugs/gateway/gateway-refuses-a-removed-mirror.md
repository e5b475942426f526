# A gateway did not start after its mirror was removed

## How it showed

An independent test of changes of members removed a mirror by a charter. A gateway whose `--mirror` named it ran on, but never started again, so its firm could not pay.

## Cause

A start checked `--mirror` and `--signers` against the newest charter only, and took a former name for a typing error.

## Fix

A name that any epoch has listed gives a warning. Reads begin at other nodes. If too few of the chosen signers are left, reads by topic fail and name them, but payments go on. A name that no epoch has listed is still refused.

## Test

`a_gateway_and_a_reader_start_after_their_mirror_is_removed` in `cli/tests/cluster/readers/named_nodes.rs`.
