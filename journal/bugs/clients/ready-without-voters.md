# Survivors said ready though more than f validators did not vote

## How it showed

A tester, on real processes, filled the disks of two validators of four, or started them empty. While nobody submitted, the other two answered `/readyz` with 200 for as long as they were watched,
and `status --node` exited with 0. Nothing was lost, but nothing could be saved either (N9).

## Cause

A validator took its quorum from connections and heartbeats alone. One that has halted or is recovering keeps both. In an idle log no block is overdue, so nothing else showed a stall.

## Fix

A peer counts only while its last figures on this connection do not say that it abstains. With too few such peers and no new block for 6 s, `status` says so, and from 7 s the validator is not ready.
f liars cannot bring that about alone, and could do the same by falling silent. No vote depends on it.

It costs up to 3 s more of "not ready" once the peers vote again, if no block comes first.

## Test

`nobody_is_ready_while_more_than_f_are_connected_and_do_not_vote`, in `cli/tests/cluster/storage.rs`.
