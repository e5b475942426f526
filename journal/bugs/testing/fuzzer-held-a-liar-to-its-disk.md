# A fuzzer held a liar to the disk that it had forged

## How it showed

The fuzz target `store` found it, and failed with "BlockNumber(2) is both …". It had flipped a bit in the newest block on a liar's disk, and made the checksums right again.

## Cause

The test was wrong. That target asks of a forged disk only that it crashes and hangs nothing, and the simulator takes no liar's word for a block. But at a start it audited the newest block on any disk, a liar's too.

## Fix

That audit leaves out a liar whose disk was harmed. It still covers every honest validator, and every liar with a sound disk.

## Test

The input that failed now passes: `Forge { file: 0, frame: 252, .. }`, with one bit flipped at each of the places 506, 1 and 257. It is not part of the test command.
