# One validator left a view alone, and stalled a bare quorum

It cost time, and lost nothing.

## Who found it
An independent test of the protocol's fixes, run by a model, noticed that `an_overloaded_leader_whose_own_vote_is_needed_casts_it` passed only by its seed.

## How it showed
Five of 16 validators are down, and the others are ten times too slow. One of six histories saved nothing for 5.1 s. After [the leader's own vote](a-busy-leader-spared-a-vote-that-was-needed.md) was mended those six passed, but 2 of 60 still stalled, for 6.4 and 7.3 s.

## Cause
With f validators down, one that is slow for a moment makes the quorum seem lost (V2). A validator that thought so left the first view of each proposal that was 1 s old, without asking anybody. In seed 17, two did that 4 s into the overload.
The other nine could then get no commit certificate, and were too many to follow two. They waited 4.6 s for their timers. The instance then ended in an asynchronous view.

This was the one place where a validator's own guess took its vote from a quorum before V3's last resort.

## Fix
It complains of those views, and goes on voting. It leaves them when f + 1 have complained, since all honest validators then follow. After a real outage the survivors have long done so.

| 60 seeds | stalls over 4 s | the longest, s |
| --- | --- | --- |
| with only the leader's own vote and the pace mended | 2 | 7.3 |
| with this too | 0 | 1.7 |

## What it cost
At most f survivors of an outage no longer leave those views, but so few could not end them anyway. A validator that returns takes the survivors' complaint for one about the leader, and passes that leader over for 10 s when it names one.
Validators of release 0.4.0 still leave alone.

## Tests
`a_proposal_that_grows_old_while_no_quorum_is_heard_is_not_left_by_one_validator_alone`. The expected failure `a_bare_overloaded_quorum_stalls_for_four_seconds_at_most_in_every_history` is now a plain test.
