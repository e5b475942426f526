# Local tunnels made a validator drop its guards, and the log forked

**Found by** two independent tests of 0.4.0, of the core and of earlier leads, each run by a model.

**How it showed.** Two of four validators reached their peers through tunnels on 127.0.0.1, which `[[address]]` tables named. They got new witnesses and voted at once, though they could not retire the former ones. After both were restored from backups, a transaction with a valid receipt left the log. Such a validator also ran with no witness, and believed a clock that leapt by a day.

**Cause.** A cluster counted as a rehearsal if most of its peer addresses were on loopback. That guess had been patched once for `[dial]`, and `[[address]]` and an edited `peer` were its next variants.

**Fix.** The cluster file says `rehearsal = true`, which `tidelog dev` and the lab write. An address can only switch the guards on: a validator that is listed off loopback keeps them, whatever the file says. [The decision](../../decisions/recovery/a-rehearsal-says-so.md) has the other designs.

**Cost.** A cluster that was founded on loopback by the ceremony needs that line, or witnesses. So does a node that had joined an earlier `dev` from a folder outside it. Each refuses to start until then. 0.4.0 cannot read the cluster file of a `dev` that this release has made or reopened.

**Test.** `a_validator_whose_peers_are_all_on_loopback_needs_a_witness_unless_it_is_told_to_rehearse` and `a_folder_that_an_earlier_dev_has_made_is_still_a_rehearsal`.
