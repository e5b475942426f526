# The seed of a new coin stayed beside the key file

**Found by** an independent test, as a lead that it had no time for.

**How it showed.** After a charter with a new coin, each validator still had `coin-EPOCH/dealing.key`. That gives its whole dealing, and the dealers' seeds together give the coin's secret. The folder's other file has only what was published.

**Cause.** `found finish` tells the operator to delete the folder, but the manual did not, and nothing else did it.

**Fix.** A node deletes the seed of every epoch that it has the proof of, and raises its alarm if it cannot. `finish` cannot do so, since steps may have to be taken again until all hashes agree. Only that file goes, because an operator may keep others in the folder.

**Test.** `the_secret_that_a_validator_dealt_for_a_coin_is_deleted_once_that_is_in_force`.
