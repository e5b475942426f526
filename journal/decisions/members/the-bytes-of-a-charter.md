# The bytes of a charter

**A charter's fields are fixed for ever, and a release can check one whose protocol it does not speak.** These formats came before any handover, because acks, headers and hellos had to change for them while all validators were stopped anyway.

| question | choice | why |
| --- | --- | --- |
| Text or binary? | Postcard, and only its shortest form. | Operators compare a hash, so one set of terms should have one. A second implementation needs only varints, and no parser of TOML. |
| How does a later protocol add a setting? | In `extension`, which is opaque to earlier releases. | No vote may depend on the voter's opinion of a change. A voter of the old release must be able to vote for the charter that leaves it behind. |
| What is `previous` in the first charter? | The cluster id. | Copies of the cluster file differ in addresses, and will differ in mirrors. A hash over those would let validators disagree on whether a charter may follow. So the first charter is bound only to the founders' keys and the pinned payers. |
| How is a node id never reused? | `last_node`, which the design lacked. | Otherwise the check would need every earlier charter. An account's keys need no such field, since their highest number may not fall. |
| Does the proof hold the whole last block? | Only what its hash is made of. | A client needs no more, and a block's headers can be megabytes. A validator fetches the rest by that hash, with the table of accounts, before it enters the epoch. |
| Where is the design's `released`? | Left out. | Validators learn that bound from each other (H11), so no operator has to copy it. |
| May a validator replace one of its two keys? | No. | Both are in one file, so a thief has both. |

Two charters alone do not show that a key was retired earlier. [Voters check that](entering-an-epoch-in-place.md), since they have them all.

The type that held the founders' keys was called `Charter`, and is now `Membership`. The vectors keep the key `charter` for it.
