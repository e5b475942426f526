# How one page knows about every validator

**The problem.** The status page must show every validator's lane, link and lag. A validator knows its
peers' lanes, but not their links or how much they have retrieved.

**Options.**

1. *The browser asks all of them.* It is what `tidelog status` does. But the 128 client ports belong to
   40 firms, each with its own tokens and authority, and each would have to allow the others' origins.
2. *The validator asks its peers' client ports.* The same credentials, and a second network beside the mesh.
3. *A message of the protocol.* It would pass through the state machine that votes, for no rule's sake,
   and a validator that has halted could no longer say so.
4. *A bulletin on the mesh's heartbeat.* The mesh keeps the newest from each peer, and never delivers it.

**The choice** is the fourth. An idle connection sent a heartbeat every few seconds anyway, and on a busy
one the bulletin shares a packet. Bulletins are unsigned and nothing acts on them, so a liar can only
misdescribe itself. "Proven liar" comes from the viewing validator's own evidence.

**The Python package** passed the golden vectors at its first run, from the specification alone. Two
things were missing for a live cluster. The specification did not name the keys of the cluster file;
rule F8 now does. And over HTTP only single positions had proofs, so a validator could have passed off a
whole batch as an empty slot. `GET /v1/log` now takes `proofs=true`.
