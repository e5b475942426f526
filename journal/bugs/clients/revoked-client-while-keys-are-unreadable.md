# A revoked client stayed in while the key file was unreadable

**Found by** an independent test of the operator's tools.

**How it showed.** A charter expelled a member and brought a new coin. At a validator whose key file had the mode 0644, the member's client could still read 10 s later, and its submission was logged once the file was mended.

**Cause.** `HeldKeys::take_up` waits for the file before the node publishes the epoch, and the port went by the published epoch.

**Fix.** `take_up` publishes the proven charter before it touches the file, and the port goes by that if it is the later one.
The first idea was to publish in `Epochs::change`. That misses the orderer, which waits in `Keychain::signer` before it ever gets there. `change` is then reached only through a call to a peer that is not connected, and striking off a payer disconnects nobody.
Publishing the whole epoch early was no option: the node would count as keyless, and the mesh would hear new keys while the orderer is in the old epoch. So the peer port still goes by the old epoch during the wait.

**Test.** `a_revoked_client_is_out_while_the_handover_waits_for_the_key_file`.
