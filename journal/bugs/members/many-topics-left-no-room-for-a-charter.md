# A founding with many topics could never pass a charter

**Found by** two independent tests, of the operator's tools and of clients, each run by a model.

**How it showed.** A cluster with 72 parties of 64 long topics was founded, and paid. Every draft was then too large, even one that only replaced a leaked key.

**Cause.** Only `Charter::new` knew a charter's limit, and a founding does not go through it. A later draft could also fill a charter to its last byte, so that a longer key number no longer fitted.

**Fix.** `Excess` measures the largest charter that some lists can have, whatever their keys: every account with eight keys, and every node with at least 256 bytes of name and addresses. Replacing a key does not change that figure. `found deal`, `add-payers`, `set-mirrors`, and every command that opens a draft refuse a change that raises it above the limit. A fixed reserve was the first idea, but the drafts that may use a reserve would have needed a second rule.

**Cost.** Lists that come within 336 bytes an account of the limit are now refused, although they would fit today. A cluster that 0.4.0 has founded beyond the limit must first merge topics. Raising the limit for it would have changed the largest message of the protocol.

**Test.** `after_the_last_party_that_fits_every_kind_of_key_can_be_replaced`, the other two of `room.rs`, and `a_founding_whose_topics_would_fill_a_charter_is_refused_before_anybody_deals`.
