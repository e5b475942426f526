# A busy leader spared its own vote when no quorum could do without it

It cost time, and lost nothing.

## Who found it
The simulator's `first_seconds` example, which plays the fault of `liars-128` on machines with limits.

## How it showed
After the lying leader had been replaced, each block of its honest successor took 1.5 s, and the successor was then deposed too. On 131 machines, one run had shown the same: a leader in South America needed 1.3 to 2.1 s for each of seven blocks. We had blamed its distance. That run's trace is gone, so we cannot prove that it had this cause.

## Cause
A new leader has a backlog to work off, and so often counts as overloaded for 2 s (V8). An overloaded leader gives its own proposal no vote if more than q validators answer its pings, which spares it the verifying of certificates.
But f liars answer pings and do not vote. All 26 honest votes were in after 0.3 s, and the leader added the 27th only when the votes were late by P and 0.7 s, after 1.2 s. The relays lacked the same vote.

## Fix
The leader goes by its tally. Once its own vote alone has been missing for an eighth of the time that the others took, it votes. In a crowd the next vote comes sooner than that, so the work is still spared.

With 22 validators and 24 seeds, the longest wait of a history was 3.5 s on average without this rule and 2.2 s with it. [The decision's page](../../decisions/agreement/the-first-seconds-of-a-fault.md) has the rest.

## What it cost
Nothing that we measured. Liars can make an overloaded leader verify what its vote needs, as they could before.

## Test
`an_overloaded_leader_casts_its_own_vote_as_soon_as_that_alone_is_missing`.
