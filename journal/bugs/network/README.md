# The network: bugs

Each page says how the bug showed, its cause, the fix and the test. A later [decision](../../decisions/network/README.md) may have replaced the fix.
The bugs that are open today are in [KNOWN-ISSUES.md](../../../KNOWN-ISSUES.md).

- [A flood made every validator take its uplink for thin](a-flood-lowered-every-estimate.md)
- [A link that was up for a second at a time was seldom used](dialing-a-flapping-link.md)
- [A long round trip kept validators from connecting](long-round-trips.md)
- [A low estimate of a downlink held itself down, and reading stood still](estimate-holds-itself-down.md)
- [A rush of reports held an estimate above its link](estimate-above-the-link.md)
- [A short pause of the machine collapsed its uplink](paused-machine.md)
- [A slowed socket slept for a minute, and reading stood still](socket-that-slept.md)
- [A validator took its own stalls for a thin link](own-stalls-passed-for-a-thin-link.md)
- [Copies of a large transaction crowded a thin link](copies-crowd-a-thin-link.md)
- [Delays that kept growing stopped downloads for good (partly open)](growing-delays.md)
- [Liars and their victims made an idle link look full](idle-link-looks-full.md)
- [Liars could fill a link with bytes that nobody asked for](unasked-bytes.md)
- [Slowed sockets kept an uplink's estimate at a tenth of its link](trickles-kept-an-estimate-low.md)
- [The kernel took a flood far faster than the mesh read it](the-kernel-swallowed-a-flood.md)
- [A validator went on serving downloads while its firm's payments waited](downloads-did-not-yield-to-a-gateway.md)
- [A voter took seconds to find that its downlink had fallen](a-fallen-downlink-was-noticed-late.md)
