# Members: bugs

Each page says how the bug showed, its cause, the fix and the test. A later [decision](../../decisions/members/README.md) may have replaced the fix.
The bugs that are open today are in [KNOWN-ISSUES.md](../../../KNOWN-ISSUES.md).

- [A charter silently dropped a new payer's topics](new-payers-topics-were-dropped.md)
- [A chartered mirror that had lost its disk was given the wrong remedy](a-chartered-mirror-was-given-the-wrong-remedy.md)
- [A cheat's addresses kept the founded cluster from starting](ceremony-clashing-addresses.md)
- [A client that could make no file forgot a handover](unwritable-folder-forgets-a-handover.md)
- [A client with `--via` kept to a leaver that was switched off](client-kept-to-a-leaver-that-was-off.md)
- [A coin's seed stayed on disk if root had dealt it](a-coin-seed-that-root-dealt.md)
- [A contact could not be changed after the first charter](contact-could-not-change.md)
- [A crash of all validators at the first handover stopped the cluster for good](crash-at-the-first-handover.md)
- [A cut-over that was drafted from the founding file dropped all mirrors](cut-over-dropped-the-mirrors.md)
- [A first charter dropped the mirrors that its drafter did not know of](a-first-charter-dropped-unknown-mirrors.md)
- [A founding with many topics could never pass a charter](many-topics-left-no-room-for-a-charter.md)
- [A full disk at a handover revived retired keys](unstored-proof-revives-retired-keys.md)
- [A full list of clients kept a leaver's client in](crowded-list-kept-a-leaver.md)
- [A gateway's handovers outgrew a gRPC answer](handovers-outgrow-a-grpc-answer.md)
- [A leaver answered 504 to transactions that it had refused](a-leaver-left-refused-transactions-in-doubt.md)
- [A leaver logged transactions twice](leaver-logged-twice.md)
- [A leaver that slept through its handover looked damaged](leaver-missed-the-blocks-that-it-skipped.md)
- [A leaver that slept through the cut-over never handed on](a-leaver-slept-through-the-cut-over.md)
- [A leaver was not released once the members had new keys](leaver-never-released.md)
- [A leaver's damaged note saved a transaction twice](leavers-damaged-note-saved-twice.md)
- [A leaver's piece lost its mark at a restart, and was logged twice](piece-lost-its-mark.md)
- [A lost or unreadable copy of the handovers stopped the cluster](unread-handovers-stopped-the-cluster.md)
- [A lying leaver could end a member's generations again and again](short-leases-ended-generations.md)
- [A member did not start without its old charter file](member-needed-its-charter-file.md)
- [A member with an IPv6 address did not listen there](ceremony-ipv6.md)
- [A mirror's token went to the firm that got a new seat](mirrors-token-goes-to-a-new-seat.md)
- [A move that stops the log was drafted and approved](a-move-that-stops-the-log-was-only-warned-of.md)
- [A newcomer that was cut off paged nobody](a-cut-off-newcomer-paged-nobody.md)
- [A newcomer whose charter had lost waited for ever](newcomer-never-told-of-a-rival.md)
- [A newcomer's token went to the node that had its number before](newcomers-token-went-to-the-leaver.md)
- [A payee was shut out when a node of its name left](a-payee-was-shut-out-with-its-namesake.md)
- [A payer whose key had the number 65,535 could never be struck off](last-key-number.md)
- [A pending change beside a lost mount held up a revocation](a-pending-change-held-up-a-revocation.md)
- [A power cut in a handover stopped the cluster for good](power-cut-in-a-handover-stopped-all.md)
- [A power cut undid steps of the ceremony](ceremony-power-cut.md)
- [A read error at a handover stopped a validator for good](unreadable-keys-at-a-handover.md)
- [A reload took a chain that every client rejects](a-reload-took-a-chain-that-clients-reject.md)
- [A retry got another position after a leaver had handed on](retry-moved-by-a-piece.md)
- [A rotated secret stayed in a key file of root's group](rotated-secret-stayed-in-roots-group.md)
- [A signer that a charter had added was called unknown](chartered-signer-is-unknown.md)
- [A validator kept a fork by retired keys after it had the true handovers](validator-keeps-a-fork-by-retired-keys.md)
- [After a mirror with the id 65,535, no node could join](last-mirror-id.md)
- [An expelled firm kept its access if it had been a payer](struck-payer-kept-its-access.md)
- [An expelled firm that was only paid kept reading](an-expelled-payee-kept-reading.md)
- [An expelled liar's claim still counted, and new disks restored nothing](an-expelled-liars-claim.md)
- [An expelled member stayed a peer while the key file was unreadable](expelled-peer-while-keys-are-unreadable.md)
- [An expelled member still wrote to the log](expelled-member-still-wrote.md)
- [An honest newcomer was named as a proven liar](newcomer-accused.md)
- [Flags misjudged nodes that charters had changed](flags-misjudge-changed-nodes.md)
- [One cheat could fail the ceremony for a member that checked twice](ceremony-second-check.md)
- [One flipped bit kept a chartered mirror or shard down](a-chartered-mirror-stayed-down-after-a-flipped-bit.md)
- [One host that was not ASCII kept an upgraded cluster from starting](host-that-is-not-ascii.md)
- [One member's odd address kept all clients from starting](one-odd-client-address.md)
- [Payers that were named by numbers blocked the cut-over](payers-named-by-numbers.md)
- [Removing a busy seat aborted every validator](removing-a-busy-seat.md)
- [The ceremony missed forged addresses and a hidden quota](ceremony-unsigned-terms.md)
- [The last node id blocked all newcomers](last-node-id-blocked-newcomers.md)
- [The seed of a new coin stayed beside the key file](coin-seeds-stayed-on-disk.md)
- [The unordered chunks of a removed seat stayed for ever](chunks-of-a-removed-seat.md)
- [The validator's unit gave its user a way to root](the-units-had-a-way-to-root.md)
- [Turning sealing on as root stopped the gateway](view-keys-that-root-made-stopped-the-gateway.md)
- [Unreadable or damaged proofs revived retired keys](lost-proofs-revive-retired-keys.md)
- [`approve` did not count a seat that moves](approve-did-not-count-a-moved-seat.md)
- [`fsck` failed a sound leaver, and did not read `handovers`](fsck-failed-a-leaver.md)
- [`verify` passed what retired keys had forged](retired-keys-forge-a-receipt.md)
- [`verify` took 50 ms for each receipt once keys were retired](verify-was-slow-with-retired-keys.md)
