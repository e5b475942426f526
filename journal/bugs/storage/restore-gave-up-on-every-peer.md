# A starved validator gave up on every peer, again for each new slot

## How it showed
[The last promise check of 0.3.0](../../reviews/last-checks-of-0.3.0.md) broke G10 and N5: on an overloaded machine a new disk took 108 s, with pauses of 10 to 20 s. The guess was that late peers rest for too long.

We ran that case and seed on three shared cores, with a log line for each late source. One of four restores stood still for 14 s. In that time it called all six peers late at once, and then five of them again. In the second after that it retrieved 1,000 slots.

## Cause
The rest was not it, since a suspect is still asked when nobody else is left. The cause was the timeout.

A source has a second. When the reader or all its peers lack processor time, all miss that. Their requests are cancelled, what has come is thrown away, and the same slots are asked of the others. The time doubles only after all have failed,
and only for those slots. Each new slot began at one second again. The wasted work made everybody slower still.

## Fix
Each source remembers how many times their usual time its last requests have taken. All requests get twice what the slowest of the f + 1 fastest validators has needed, up to eight times the usual (R4). So the time grows only while there is nobody better to turn to,
and a few quick answers take it back. Beyond that factor, each search doubles its own time as before.

| option | why not |
| --- | --- |
| A longer timeout for all | Each dead or lying peer would hold up readers for that long. |
| More time while over f are suspects | After an outage all stay suspects for a minute, and one dead peer would cost 8 s at each request. |
| Go by the f + 1 slowest, as the distance does | With a third of the links thin, one more slow peer would lengthen every timeout. |

## Measured
Seven real validators with 12,000 slots of 6 KB, mostly thinned, share one core with busy loops, and one is wiped. The machine was busy too.

| busy loops | | until the cue | sources called late | received |
| --- | --- | --- | --- | --- |
| 80, one run | before | not within 400 s | 441 | 170 MB |
| | after | 295 s | 9 | 94 MB |
| 40, two runs | before | 71 and 76 s | | |
| | after | 60 and 68 s | | |

At 80 loops, 295 s give each thread under 4 s of a core. The retrieved prefix still stood still at times, once for 61 s, but that run restored two thirds of its slots as shares, which do not show there.

A first try logged every request. On that core each line cost its thread 130 ms, so it measured mostly itself.

## Test
`a_reader_whose_peers_are_all_slow_remembers_that_from_slot_to_slot` delays every answer by 3 s. For 80 MB, the peers sent 445 MB in 68 s before, and 90 MB in 45 s after.

## Cost
Just after nearly all peers were slow or away, one that stays silent is given up after up to 8 s in place of one.
