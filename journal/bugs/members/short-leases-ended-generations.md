# A lying leaver could end a member's generations again and again

**Found by** writing the proof of Lemma 25. It was never seen on real processes.

**How it showed.** A piece with the shortest lease expires at a member whose batches take over 64 blocks, and that ends the member's generation. The leaver could repeat this until it was expelled.

**Cause.** A leaver's limit counts only the pieces that were saved.

**Fix.** Each expiry doubles the lease that the member demands of that leaver. A lease that is long enough gets its piece saved, which does count. An honest leaver doubles its leases anyway.
We weighed charging expired pieces to the limit, but an honest leaver on a bad network could then use that up, and lose what it had accepted.

**Cost.** A member whose lane was slow can refuse an honest leaver's next lease, which then turns to another member.

**Test.** `a_leaver_whose_piece_has_expired_must_give_twice_the_lease_and_no_other_must`.
