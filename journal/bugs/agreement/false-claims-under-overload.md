# False claims stall an overloaded cluster in one history of four

This bug is open. It costs time, and loses nothing.

## How it showed
`false_claims_do_not_stop_an_overloaded_cluster` failed on 1ea2390b, with a stall of 11.3 s against its bound of 6 s. On 213b437f it passed again, with 2.4 s, although no commit between them had aimed at it.
The test plays one seed, and a change to the gateways or the stores can give that seed another history. So seeds 0 to 53 were played on two builds.

| build | histories with a stall over 6 s | longest stall, s |
| --- | --- | --- |
| d8f029f4, before lanes took turns | 13 of 54 | 13.4 |
| 213b437f | 15 of 54 | 9.9 |

A wrong guess was that the gateways' new choice of lanes had caused it. The first 18 seeds suggested that, with 3 stalls against 8, and the other 36 gave 10 against 7.

## Cause
Every stall over 6 s reached an asynchronous view. This is the trace of seed 0 on 213b437f.

| time, s | event |
| --- | --- |
| 12.1 | The leader proposes a block with claims that it has not verified (V8). |
| 12.2 to 12.4 | It finds that two owners have sent false certificates. |
| 15.6 | It withdraws the proposal. That waits for two thirds of T, which overload has doubled. |
| 15.8 | A liar leads view 1, which ends within half a second. |
| 16.3 | An honest leader proposes in view 2, and gets no quorum in time. |
| 18.1 | The asynchronous view begins, in which all 16 validators propose and vote. It takes 3 s at this speed. |

Why view 2 got no quorum was not traced.

## What to try
A leader could withdraw as soon as it knows a claim in its proposal to be false and the lock votes are late. That would save at most 3 s of this history, and was not built.
The last leader view could also be spared from complaints, which [the decision on overload](../../decisions/agreement/overload.md) lists as not done.

## Test
`false_claims_stop_an_overloaded_cluster_for_six_seconds_at_most_in_every_history` is expected to fail. The test with one seed keeps its seed and its bound.
Until the bug is mended, any change that alters this history has about one chance in four of failing that test.
