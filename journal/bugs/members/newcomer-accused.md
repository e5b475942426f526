# An honest newcomer was named as a proven liar

## How it showed
An independent test of the core had a validator disperse miscoded batches, and then replaced it. Every validator said that it held proof against the
newcomer, and `TidelogLiarProven` would have fired under the newcomer's name for ever.

## Cause
Proofs were kept by seat, in the store and in a second list in the reader. The leaver's file would also have kept out any proof against its successor.

## Fix
A proof is kept by seat and epoch, which together name a key (`store/src/evidence.rs`). The epoch is that of the slot's block, since releases before 0.3.0
let a liar choose any generation for its headers. `status` names a seat only while it has that key, and the reader's list is gone.

Keeping proofs by node id was the first idea. But the store knows no charters, and a firm that has replaced a stolen key would stay accused of the thief's lies.

The files of 0.3.0 have the names that now stand for epoch 0. That can accuse nobody falsely: it counts only while the founder's key holds the seat, and then no
other key has held it. A start copies each such proof to the name of its slot's epoch.

## Test
`a_newcomer_is_not_accused_of_its_leavers_lies`, and `a_proof_that_0_3_0_kept_by_seat_goes_on_accusing_the_key_that_signed_it`.
