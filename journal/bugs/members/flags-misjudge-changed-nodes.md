# Flags misjudged nodes that charters had changed

## How it showed

An independent test of the readers found all of these on real processes.

- A follower with `--via` or `--node` stopped in silence when its mirror was removed, and a gateway stopped paying when its seat was.
- `status --node 4` said that there was no quorum after seat 4 was removed.
- `--node` and `--via` denied an added node on the word of the founding file.
- A gateway did not start after `set-mirrors` had removed one of its `--signers`.
- `verify --signers NAME` refused a true statement once a new mirror had that name.

## Cause

Each flag was resolved in its own place, once, and in whichever epoch was at hand.

## Fix

A choice of a node counts as not made once that node has left. The program warns and goes on, and the token goes to nobody else.

- `Access::resolve` applies that at the start of every command, `status` too. It looks for an unknown name in later charters before it denies it.
- `Members` applies it at each handover. Plain submissions stay pinned, since failover can repeat them. A URL that is not the leaver's own address is kept beside the others, since a successor may take over behind a proxy.
- A signer that has left never attests, and `--agree` is not lowered. A cluster file keeps no names of removed mirrors, so where it has removed any, an unknown name is taken for one. A typing error there is only a warning, but cannot weaken a proof.
- In a statement, a name stands for its only holder in the page's epoch if its newest holder was not listed then. The founding file alone always gave that verdict, so stored proofs no longer change it. An id names one node for ever.
- A follower that nobody has served for 10 s logs why.

To exit and leave the rest to a restart would have been simpler, but a firm could not pay until somebody restarted its gateway. An empty list of spares keeps a library's client at a leaver, as `status` and the lab need.

A client with `--via` contacts nobody else, so it must hear of the handover from the leaver, which it asks every 2 s. A first version of the gateway's test destroyed the leaver as soon as it might go, and failed in a third of its runs.

## What a second test found

Three guesses of this fix lifted `--via` wrongly. The former URL of a node that had only moved counted as a leaver's, so now the node itself must have left.
Any mistyped `--via` passed for a removed mirror, also in `submit` and `status`, so now only a reader's may. And a URL that was down at the start was taken for seat 0, and given up when that changed hands. Such a client now keeps to its URL.

The note beside a damaged proof also lacked a mirror whose number a new seat had taken, and now lists it. With no stored proof at all, a number still means its holder in the cluster file. That is a known issue, since locked ports give no proof without the token.

## Tests

They are in `cli/tests/cluster/readers/named_nodes.rs`, beside `a_client_whose_only_node_has_left_goes_on_at_the_others_without_its_token` in `client/tests/answers/epochs.rs`.
