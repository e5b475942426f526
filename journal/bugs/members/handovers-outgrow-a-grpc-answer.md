# A gateway's handovers outgrew a gRPC answer

## How it showed

An independent test passed charters with 512 payers. From epoch 75 on, a stock gRPC client with the founding file could not get the proofs, since they had over 4 MiB.

## Cause

`GetHandovers` at a gateway sent all of them in one message. A validator's already came in pages.

## Fix

The answer ends with the last whole table that fits, and still names the newest epoch. The caller asks again until its file reaches that, as `submit` does. Answers that fitted before are the same, and so is HTTP's.

## Test

`handovers_beyond_4_mib_are_left_to_the_next_call` in `gateway/src/port/grpc.rs`.
