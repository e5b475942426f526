# A signer that a charter had added was called unknown

## How it showed

An independent test of the clients made a statement with `--signers m2`, where a charter had added that mirror. With the founding file, `verify` and `read` refused the name.

## Cause

Names were resolved before any handover was followed.

## Fix

`verify` resolves them after the handovers with which a statement begins. The commands that read look for an unknown name in later charters before they refuse it.

## Test

`the_founding_file_is_enough_to_name_a_mirror_that_a_charter_has_added` in `cli/tests/cluster/readers/named_nodes.rs`.
