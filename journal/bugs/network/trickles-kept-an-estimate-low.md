# Slowed sockets kept an uplink's estimate at a tenth of its link

## How it showed

An independent review, run by a model, ran the model's stories of pacing with other seeds. After an uplink with a queue of 50 ms had fallen from 100 to 10 Mbps, 2 of 16 seeds left it nearly unused for eight seconds.

## Cause

While lost packets hold up the bytes behind them, a full link seems to deliver nothing, and the estimate fell to 1.2 Mbps. Sockets with a backlog then trickle at their share of that (B5).
They delivered 0.2 Mbps, so the estimate never counted as used up, and grew by only a tenth a second.

## Fix

An estimate under 200 Mbps also counts as used up while it slows the sockets of more than f seats. Liars alone cannot bring that about. It has no cost that we have seen.

## Test

`a_fall_of_a_shallow_uplink_is_followed_with_any_seed`, in `net/tests/pacing/other_seeds.rs`, which now plays 23 seeds. Four of them failed before.
