# False claims stalled an overloaded cluster in one history of four

It cost time, and lost nothing.

## Who found it
The project's own `false_claims_do_not_stop_an_overloaded_cluster`, in which five of 16 validators claim false certificates while all have a tenth of their processors.

## How it showed
That test failed on 1ea2390b, with a stall of 11.3 s against its bound of 6 s. On 213b437f it passed again, although no commit between them had aimed at it. It plays one seed, and 13 and 15 of 54 seeds failed on those two builds.
A wrong guess was that the gateways' new choice of lanes had caused it.

## Cause
This is seed 0 on fb3491b7.

| time, s | event |
| --- | --- |
| 12.1 | The leader proposes a block with claims that it has not verified (V8), and soon finds one false. |
| 15.6 | It withdraws. It has waited for a certificate for two thirds of T, which overload has stretched, although it ignores the only validator that could send one. |
| 15.8 | A liar leads view 1, and is passed over. |
| 16.3 | The honest leader of view 2 trusts no claim any more, so it verifies the whole backlog before its proposal leaves. The block in the end had 390 batches, which take 2.3 s, and twice that if one is false. |
| 17.9 | The others leave view 2. None has seen its proposal, which would by now be too old for a vote anyway (T2). |
| 18.1 | In the asynchronous view all 16 verify that backlog. It ends at 21.0 s. |

So a stall made a backlog, and the backlog made every later view too slow. With those two mended, three more causes showed:

- After a withdrawal, nobody judged the next leader. Unfit leaders were passed over only after a *complaint* of the view before, so an ignored liar had its whole time.
- A leader of view 1 that some validators ignored took only the others into its view. Too few could then leave it. Resends would have healed that, but overload holds them back.
- Lanes went on making as many batches as their voters could bear. A leader that also verifies each certificate fell behind, and lost its view.

## Fix
Each row adds to the one before. The seeds are 0 to 29, and the wait is the mean of all saved payments.

| change | stalls over 6 s | longest, s | histories with an asynchronous view | wait, s |
| --- | --- | --- | --- | --- |
| none, with 40 seeds | 13 | 9.9 | 15 | 4.4 |
| A leader withdraws after P if it ignores the owner of an unproven tip (V5). | 5 | 10.1 | 7 | 4.1 |
| An overloaded proposer verifies at most 3n certificates at a time, and proposes those (V8). | 1 | 6.3 | 4 | 3.9 |
| An ignored leader is unfit (V2). | 1 | 6.3 | 3 | 3.8 |
| The next leader is judged after a withdrawal too (V2), and whoever leaves a later view sends its certificate (A7). | 0 | 3.3 | 1 | 3.6 |
| Batches are four times as rare while no owner is trusted (V8). | 0 | 2.4 | 0 | 2.8 |

With all of them, seeds 0 to 499 had a median stall of 1.5 s and a longest of 5.3 s, and nine reached an asynchronous view. No message has changed.

In that longest history, the leader of view 1 still trusted claims, since it learnt of the withdrawal only a poll after it had proposed. It now loses its trust when it stops in view 0.
With that too, 365 seeds had a longest stall of 4.0 s, and 4 reached an asynchronous view. Each such view takes about 1.7 s here and fails one time in three, so a very rare history must still pass 6 s.

| also tried | result |
| --- | --- |
| 1½ n certificates at a time, in the fourth row | One stall of 7.8 s, and 6 asynchronous views. The backlog drains too slowly. |
| All rows but the limit on verifying | 2 of 50 stalls over 6 s. |
| Rarer batches only during the overload, and not for 10 s after | The same as the last row. Both rules keep one condition, and the limit is meant for the moment after a stall, when processors are idle. |

We had guessed that the early withdrawal would be enough, and that it would help by itself to call an ignored leader unfit.

## What it cost
The mean waits are of six seeds each, and those of `owners_that_take_turns…` of twelve.

| case | before | after |
| --- | --- | --- |
| calm: mean wait, s | 0.472 | 0.473 |
| all overloaded, and no liar: mean wait, s | 2.41 | 2.48 |
| f + 1 overloaded: mean wait, s | 0.92 | 0.94 |
| the same liars at full speed: median wait, and the longest of any seed, s | 0.63, 4.66 | 0.64, 2.08 |

Each leader view after the first that fails costs n² more small messages. While an overloaded cluster trusts no owner, a gateway waits four times as long between batches.

## Tests
`false_claims_stop_an_overloaded_cluster_for_six_seconds_at_most_in_every_history` is now a real test, and the one with a single seed is unchanged. `early_tips.rs` and `leaders.rs` have a test for each of the first four rows, and `a_withdrawal_ends_the_next_leaders_trust_before_it_proposes` is for the last change.

`owners_that_take_turns_at_false_claims_and_late_chunks_cost_few_views` demanded that no instance reach view 2. That held only while the rotation gave view 1 to no ignored liar, and 4 of 12 seeds broke it before this fix.
It then demanded that no view 1 with an honest proposal is lost, which excused a leader whose proposal never left. A third form worked out from the rotation who leads each view 1, and demanded that no honest one is lost. After later changes to the policies its history reached no view 2, so it is again the test of 0.4.0, word for word. That still depends on the rotation.
