# The seeds with wrong clocks that still fail

Runs of `tidelog-sim run --time` on new seeds found these. None shows a fork or a lost transaction. Each replays with `tidelog-sim replay SEED --time` at d3a253a0.

| seed | how it ends | what is known |
| --- | --- | --- |
| 902100924 | Nothing is ordered for 214 s. | It fails at ca31c0c2 too. Six honest validators of eight are the whole quorum. About 145 s pass in one view, for a reason that we did not find. In the next, two voters refuse an honest stale cut until they give up on the time. |
| 902101665 | Nothing is ordered for 230 s. | It is not traced. |
| 902101319 | Accepted batches are unordered 180 s after the faults. | Five of seven run, on links with stragglers. In the last instance the views do follow each other, but each takes 10 s, and three in a row decide nothing. An earlier gap of 108 s is not traced. |
| 902101965, 902102208 | The same, or a gateway's keys are pending. | The last block is 12 s old or less, so the log moves. They are not traced. |
| 902101210 | A validator speaks in an instance that it has forgotten. | The history has no witnesses, and two of that validator's roll-backs in a row went unnoticed. It sends a `NewView` just after it has begun to recover. Whether the checker or rule K4 is at fault is open, and comes first. |

The last five pass at ca31c0c2, but any change of timing gives a seed another history. There, one of about 690 histories failed for such a reason, and at d3a253a0 five of about 870.
So [the new wait for the time](whom-entries-wait-for.md) may have made pauses likelier, and the counts are too small to say. We keep it, since it mends wrong times that took only ordinary faults.

`a_bare_quorum_saves_within_three_minutes_of_wrong_clocks` plays the first two, and is expected to fail.

With `--mirrors`, seed 902100285 fails because a gateway backs off for 141 s, as rule X8 allows in so slow a log. Given longer, it pays its keys.
That [has been mended](bug-gateway-yielded-to-an-idle-copy.md).
