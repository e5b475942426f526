# One silent mirror kept another's missed blocks from being proven

**Found by** an independent test of reading, run by a model.

**How it showed.** A mirror had missed 250 blocks, and a third mirror's machine was off. After 100 s its bucket
still lacked them, although two mirrors were enough for `agree`.

**Cause.** Old blocks got what was left of each period of 5 s, and the wait for the silent mirror took all of it.
They also got no turn while any alarm of the archive stood.

**Fix.** New blocks, blocks without acks and blocks without attestations each have a loop of their own. The acks and
the attestations of old blocks are asked for together. The same bucket was whole 21 s after the restart.

**Cost.** While too few mirrors attest, the others are asked about those blocks again every 5 s or so.

**Test.** `missed_blocks_are_proven_while_another_mirror_is_silent`.
