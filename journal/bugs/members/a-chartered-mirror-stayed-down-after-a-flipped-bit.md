# One flipped bit kept a chartered mirror or shard down

**Found by** an independent record of requests under faults, kept by a model.

**How it showed.** A bit flipped in `handovers` at a mirror that a charter had added. It exited at every start, since "the cluster file lists no mirror with this key". A validator healed from the same damage.

**Cause.** A mirror found its id only in the charters. A validator also has it in its key file.

**Fix.** A mirror that no known charter lists takes its id from its folder's `owner`, unless that id is known to be another's. It then asks the validators for the proofs, as a validator does. Its folders show whether it is a shard. The first fix took any folder without `slots` for a mirror's, and an independent test of it had a shard run as a mirror and stall its coordinator. A folder that shows neither is now refused. The id did not go into the key file, which 0.4.0 would then refuse, and which a mirror may not write.

**Cost.** A mirror whose table was deleted from its cluster file by hand now waits and says so, where it exited. On an empty folder it still needs `charter update`.

**Test.** `a_mirror_and_a_shard_that_a_charter_has_added_fetch_the_proofs_that_they_have_lost`.
