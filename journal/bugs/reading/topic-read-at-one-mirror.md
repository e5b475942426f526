# A read by topic at one named mirror got nothing

## How it showed

An independent test of the clients ran `read --topic` and `export --topic` with `--via MIRROR`, in a cluster that sets `agree`. Followers waited in silence, and other reads blamed the validators.

## Cause

`--via` dropped the listed signers, so the read waited for checkpoints, which validators that only vote never sign.

## Fix

A client that keeps to a mirror takes its pages there, and gets the attestations from the listed signers. If those do not admit it, the error names them and `--signers`. Relying on that one mirror alone would have weakened the read without being asked.

## Test

`a_read_by_topic_that_keeps_to_one_mirror_rests_on_the_listed_signers` in `cli/tests/cluster/readers/named_nodes.rs`.
