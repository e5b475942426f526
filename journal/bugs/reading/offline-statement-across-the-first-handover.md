# A statement that is made offline cannot name the founders' mirrors across the first handover (open)

## How it showed

The first run of the promise case `offline`. It made a statement of the whole log from a copy of a mirror's bucket, and verified that with the file of the founding, which lists no mirrors.
Rust and Python both refused it: "it rests on attestations, and the cluster does not say how many mirrors must agree". No false statement passes.

## Cause

No charter lists the mirrors of epoch 0. So a statement with pages of that epoch carries the founders' signatures on their list, from a time no earlier than the end of its period (rule X20).
Online, nodes sign old blocks again with the keys of the present epoch, so a statement that is made after a handover needs no such list. An archive keeps the acks of epoch 0, and no founder signs the list once that epoch is over.
So no list exists for a period that ends after the first handover, or after the last upload before it.

The tests of offline reads missed this because `tidelog dev` writes the mirrors into the founders' file.

## Why it is open

A fix changes what verifiers accept, and so the format of statements. A list could vouch for each block up to its own time, and the mirror could prove the last blocks of epoch 0 again with the next epoch's acks.
Until then such a statement verifies with a cluster file that has the `[[mirror]]` tables of epoch 0.

## Test

`an_offline_statement_across_the_first_handover_verifies_with_a_file_that_lists_no_mirror` in `crates/cli/tests/cluster/mirrors/offline.rs` is expected to fail.
