# An expelled member stayed a peer while the key file was unreadable

**Found by** reading, when [the same fault of the client port](../clients/revoked-client-while-keys-are-unreadable.md) was fixed.

**How it showed.** A charter expelled a member and brought a new coin. A validator that could not read its key file kept all three connections to that member, on which it could go on fetching the log.

**Cause.** The mesh got its roster only with the new epoch, and that waits for the file.

**Fix.** The roster has a set of nodes that keep their places but are neither dialed nor admitted. It holds those whose keys the newest proven charter no longer lists, and is renewed as soon as a proof is seen.

| option | why not |
| --- | --- |
| Give the mesh the new roster early. | The orderer would hear new keys while it is in the old epoch. |
| Take the node off the old roster. | Seats go by their place in it. |
| Cut off all peers during the wait. | The other members' `status` could no longer show why this one waits. |
| Give the seat a key that nobody has. | The mesh would dial it and report failures, also at an ordinary handover. |

**Cost.** A handover that retires a key may change the roster twice. Calls are as before: they tell a former key only what rule H14 allows, and nothing is saved for a leaver before the epoch begins.

**A wrong first test.** It replaced one seat and gave another new keys, and that charter was never ordered. A new coin makes a validator wait just as well.

**Test.** `an_expelled_member_is_no_peer_while_the_handover_waits_for_the_key_file`, with the expelled member on either end of the connection.
