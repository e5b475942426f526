# A flood made every validator take its uplink for thin

**Found by** `scenarios/liars/floods-16.toml`.

**How it showed.** When five liars of 16 began to flood the others, nobody served a download for 7 s.

**Cause.** Every honest downlink is full for the first 3 s. Each validator saw that queue on all its paths out, and its estimate fell from 200 Mbps to about 5. [An earlier attempt](../../decisions/clients/floods-and-lures.md#the-flood) failed because the real queue flickers.

**Fix.** An uplink remembers what it had shown before a run of queues. For 6 s it returns to that after each queue that all but f peers shared. The limit lets a cluster whose links have all fallen learn so.

Three runs of each build took turns on a quiet machine of 32 cores, with kernel links. These are p99s in seconds, and a bold one misses its bound.

| | before | after | bound |
| --- | --- | --- | --- |
| until saved | **3.2**, 2.2, **3.9** | 1.5, 2.1, 1.4 | 3 |
| until readable | **9.2**, **8.7**, **9.3** | **5.2**, **5.8**, **7.9** | 5 |

So saving keeps its bound, and reading still does not. We did not trace what is left. No estimate can shorten the 3 s in which the downlinks are really full. It was not measured with 128 validators.

**Test.** `an_idle_uplink_has_its_estimate_back_a_second_after_all_its_peers_were_flooded`.
