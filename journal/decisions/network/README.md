# The network

How nodes connect, and how a node shares its link among votes, chunks and downloads. The rules are under [the mesh](../../../docs/internals/protocol.md#the-mesh) and [sharing a link](../../../docs/internals/protocol.md#sharing-a-link), and [tuning](../../../docs/internals/tuning.md) lists the feedback loops.

## In force

**Connections**

- Each pair of nodes has [three TCP connections](mesh.md), for control, chunks and downloads. [QUIC was built and measured](transport.md), and TCP with BBR stayed.
- The mesh [restarts BBR on idle sockets](restarting-bbr.md), because BBR takes light traffic for a thin path.
- The mesh [takes new peers and keys while it runs](a-mesh-that-can-change.md), and agrees on a wire version with each peer.

**Liars and strangers**

- [A MAC in the first packet](peer-port-admission.md) keeps strangers from crowding out a validator's handshake.
- [Only invited peers may send answers](invitations.md), and a peer that sends garbage [loses its connections](shunning.md) for a while.

**Pacing**

- The mesh keeps [one estimate for each direction of its link](sharing-a-link.md), and downloads get what votes and chunks leave. That is [the only estimate](lanes-at-the-speed-of-the-link.md), and a lane has no pace of its own.
- [Quick echoes from near peers](sounding-the-uplink.md) correct the uplink's estimate within a burst.
- [The delay of the votes on one batch](pacing-bursts.md) is evidence that lowers the estimate of the uplink.
- A voter on a thin link [gets only a share of the batches](pacing-dispersal.md), and a lane that nearly fills its uplink [offers to fewer voters](crowded-lanes.md).

## Superseded

- The first [pacing of downloads](pacing-retrieval.md), and the uplink's controller in [pacing dispersal](pacing-dispersal.md), gave way to [one estimate](sharing-a-link.md).
- [Tests of idle links](testing-idle-links.md), the report of [crowded lanes](crowded-lanes.md) to gateways, and the separate [rate of bursts](pacing-bursts.md) were [all removed](lanes-at-the-speed-of-the-link.md) once gateways could spread their batches.

## Never released

These pages describe commit babd862, which was never released. The code that they name may not exist.

- [The loops that stay](loops-that-stay.md)
- [Slack](slack.md)

## Measurements and reviews

- [The baseline for 0.2](../../measurements/baseline-0.2.md)
- [Peaks at 128](../../measurements/peaks-at-128.md)
- [Each feedback loop, switched off](../../measurements/each-loop-switched-off.md)

## Bugs

[The bugs of this area](../../bugs/network/README.md) have a page each.
