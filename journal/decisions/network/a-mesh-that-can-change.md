# A mesh that can change

**The mesh goes by node id, takes a new roster while it runs, and agrees on a wire version. All of it came in one raise of that version, so that no later upgrade has to stop every validator.**

## The problem

A review of the code found that `ValidatorId` was an identity, a lane, a chunk's number and an index at once, that the mesh was fixed at its start, and that the wire version had to match exactly.
So no key could be replaced, no mirror could connect, and no release that changed a message could roll. Nothing here was measured: it changes who may connect, and not how fast.

## The choices

| question | options | choice |
| --- | --- | --- |
| What is a mirror's id? | babd862 gave mirrors validator numbers from n on. That breaks when n changes, and keeps a mirror out of a count to f + 1 only if every caller checks. | `NodeId` is a type of its own. Events name a node, so a consumer must ask for its seat, and a mirror has none. Its control messages go to an inbox of their own, and its paths count in no estimate of the link. |
| How do callers name a peer? | Converting at each of some thirty calls, or letting the mesh do it. | The methods take either. The mesh holds the one table of seats, so status and retrieval follow a change by themselves. |
| How does a peer change? | Editing a link in place, or making a new one. | A new link for any change but the address. A handshake keeps to the roster with which it began, so one under a former key ends at a retired link. Looking the link up afterwards would have let that key in. |
| How does pacing index its peers? | Vectors up to the highest id, which may be 65,535. | A map in which an unknown id has a blank row, since a connection's task can outlive its peer by a moment. |
| How can a hello grow? | Tagged fields, or a length and a fixed order. | A length. The first 39 bytes stay as they were, so a validator of version 5 still says that the versions differ. |

Frames had two bits for their kind, and all four values were taken. They now have three.

## The second address of a name

A forwarder without a backend accepts a connection and hangs up, so it hid every later address of its name. Racing whole handshakes to all addresses was rejected: two that reach one
listener displace each other (M6), for ever if the round trip is long. Skipping the failed address until the others had failed was rejected too: with a dead IPv6 address, one bad handshake on
IPv4 would have cost two minutes. So the others get a head start of a second, which doubles when it runs out. The client has no handshake of its own to judge by, and moves an address to the back when
a connection to it ends without a byte of answer.
