# Transport: TCP with BBR, measured against QUIC

## The problem

In 0.1 a download could be cancelled only by dropping its connection, and CUBIC took every lost packet for
congestion. QUIC promises to mend both: its streams have priorities and can be reset, and the program
chooses its own congestion control. [The mesh](mesh.md) had chosen TCP by argument alone, so we built both.

## The two sides

Both have the same stamps, budgets and credit ([sharing-a-link](sharing-a-link.md)). QUIC cannot replace
those: its priorities act within one connection, and a link is shared by 127.

**TCP** has three connections a peer, and chooses BBR for each. An answer waits outside the socket until
the reader gives credit. A socket that holds a backlog is slowed to a trickle.

**QUIC** is the prototype at 01d78ea, on quinn 0.11 with the same raw public keys.

- One connection a peer. Control goes first, then chunks, requests and answers.
- Each answer has a stream of its own. It is reset when the reader cancels, and when TCP's socket would be
  slowed. The reset says how much credit the answer had used, so that both ends still agree.
- quinn's BBR, with its window capped at the link's estimate times the round trip. Pacing gets its loss
  counts from the connection.
- Windows of 48 MB a stream, one acknowledgement for eight packets, segmentation offload, the route's packet size
  up to 6,500 bytes, and socket buffers of 8 MB, which take root or a raised `rmem_max`.
- It has no admission tokens and no useful bound on a liar's memory, and the mesh's tests were not run on it.

## At 16

Kernel links of 200 Mbps in four regions. The lossy runs are 30 s of `lossy-16`, at 50,000 tx/s. In the others, six
links collapse to 10 Mbps for 25 of 45 s, at 60,000 tx/s, behind a queue of 30 or 400 ms. Both sides are
6754c72 with f509c45 applied. Each row is one run, on a machine that others were using and that was at
times saturated.

Times are in ms, over the whole run. Cores and packets sent are for one validator, over 15 s in the middle.
*Rest* is what the uplink carried beyond the counted messages: headers, acknowledgements and repeats.

| links | transport | saved p50 | saved p99 | readable p99 | cores: mean, worst | mesh thread | packets/s | rest, Mbps | passed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5% loss | TCP | 803 | 1,191 | 2,127 | 0.66, 0.80 | 0.17 | 12,605 | 5.7 | yes |
|  | TCP | 799 | 1,183 | 2,399 | 0.61, 0.75 | 0.15 | 12,600 | 5.7 | yes |
|  | QUIC | 815 | 1,239 | 1,903 | 0.72, 0.88 | 0.27 | 10,275 | 5.5 | yes |
| 2% loss | TCP | 1,063 | 1,671 | 3,119 | 0.58, 0.71 | 0.13 | 12,434 | 7.5 | yes |
|  | TCP | 1,015 | 1,559 | 3,359 | 0.56, 0.69 | 0.13 | 12,593 | 7.5 | yes |
|  | QUIC | 1,031 | 1,511 | 2,799 | 0.66, 0.80 | 0.24 | 10,252 | 6.9 | yes |
| collapse, 30 ms | TCP | 1,019 | 2,719 | 4,959 | 0.50, 0.75 | 0.12 | 9,824 | 5.2 | yes |
|  | TCP | 1,023 | 2,783 | 4,991 | 0.48, 0.73 | 0.11 | 9,871 | 5.0 | yes |
|  | QUIC | 1,063 | 3,359 | 5,823 | 0.61, 0.85 | 0.22 | 8,222 | 5.4 | yes |
|  | QUIC | 1,047 | 3,951 | 5,887 | 0.60, 0.84 | 0.21 | 8,328 | 5.5 | yes |
| collapse, 400 ms | TCP | 1,019 | 2,959 | 4,639 | 0.53, 0.76 | 0.13 | 9,762 | 4.9 | yes |
|  | QUIC | 1,015 | 4,127 | 6,751 | 0.59, 0.82 | 0.21 | 8,220 | 4.8 | yes |

- **On lossy links they are about level.** QUIC is readable a little sooner, perhaps because a lost packet holds
  up one answer and not all that follow it.
- **When links collapse, TCP has the shorter tail:** a p99 of 2.7 to 3.0 s against 3.4 to 4.1 s. Our guess is that
  QUIC's votes share one congestion window with the downloads that have just been lost, and a priority
  cannot open a window. TCP's votes have their own.
- **QUIC sends about a sixth fewer packets,** and no fewer bytes to speak of.
- **QUIC takes more processor,** about 0.1 of a core at 100 Mbps, on the one thread that also carries the votes.
  The lab overstates this gap: the kernel's work on arriving TCP packets is charged to the delay line, and
  its devices merge no packets, which would save QUIC system calls.

## What else we tried with QUIC

These are words in the prototype's variable `TIDELOG_QUIC`. With `keep`, a stream is reset only when the reader
cancels. `trickle` also lowers the connection's cap during a backlog, and `cap` is the cap with no BBR.

| links | transport | saved p50 | saved p99 | readable p99 | cores: mean, worst | mesh thread | packets/s | rest, Mbps | passed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5% loss | `keep` | 827 | 1,207 | 1,895 | 0.77, 0.94 | 0.29 | 10,293 | 5.5 | yes |
|  | `keep cubic` | 31,743 | never | never | 0.23, 0.27 | 0.08 | 1,792 | 0.4 | no |
| 2% loss | `keep` | 1,055 | 1,575 | 2,927 | 0.73, 0.87 | 0.27 | 10,196 | 6.9 | yes |
| collapse, 30 ms | `keep` | 1,207 | 4,255 | 6,239 | 0.56, 0.77 | 0.20 | 7,892 | 5.7 | no |
|  | `keep` | 1,167 | 5,855 | 8,127 | 0.55, 0.80 | 0.20 | 8,351 | 5.9 | no |
|  | `keep cap` | 1,079 | 4,479 | 6,623 | 0.51, 0.71 | 0.17 | 8,566 | 6.4 | no |
|  | `trickle` | 1,039 | 4,479 | 6,655 | 0.62, 0.90 | 0.23 | 8,359 | 5.7 | no |
| collapse, 400 ms | `keep` | 1,103 | 3,679 | 6,239 | 0.61, 0.83 | 0.21 | 8,127 | 4.7 | yes |

We had guessed that resetting cancelled answers would be enough to leave no backlog. It was not: behind the
short queue it failed both runs, and passed only once the sender reset its backlog unasked. CUBIC saved
13,700 of 50,000 tx/s at 0.5% loss, so QUIC needs BBR as much as TCP does.

## At 128

One validator on each of 128 machines of 4 cores, with packets of 1,500 bytes and the kernel's transport. The load is that of
`real-third-slow-128`, for 42 s: 43 links fall from 200 to 10 Mbps after 12 s. One run each. The first two rows are the builds above.

| transport | saved in the drop, tx/s | p50, s | p99, s | the fast validators' share of their links for reading | cores, worst | rest, Mbps | most reconnects |
| --- | --- | --- | --- | --- | --- | --- | --- |
| QUIC | 141,724 | 6.3 | 20.7 | 0.40 | 1.43 | 11.2 | 96 |
| TCP | 115,396 | 7.4 | 24.3 | 0.53 | 1.25 | 9.7 | 62 |
| TCP, after [the later work on thin links](../../measurements/a-collapse-at-128.md) | 149,908 | 2.0 | 5.8 | 0.63 | 1.28 | 8.1 | 3 |

Both failed badly, and QUIC a little less: it worked off the backlog sooner, as one would expect of a transport that can throw
away what it has taken. What mended the run was not the transport, but pacing, leaders and the gateways' choice of spares. QUIC
did not get those changes, so the last row says nothing against it. We did not count packets at this size. *Rest* stands for them.

## The choice

TCP stays. QUIC is no faster at 16, somewhat better in a collapse at 128, and costs more processor at both. The credit that both
need has already brought waste under 5% on either, so there is little left for a reset to save. And QUIC would
still need [admission tokens](peer-port-admission.md), bounds on memory, and firewalls that pass UDP, and
would rest on a BBR that quinn calls experimental.

The margin is small, and the prototype had far less tuning than TCP, to which pacing was fitted. QUIC would
be the better choice where the kernel has no BBR, or where packets or sockets are the limit. The next
thing to try with it is a second connection for control alone.
