# The simulator's gateways forgot keys that a real folder keeps

**Found by** the seeds 903100334 and 903101512 with `--payers`, and 903000466 with `--time`.

**How it showed.** Gateways with a spare key read their whole chain, gave it up, and began again, every few seconds and for ever.

**Cause.** The simulator's model of the folder. A real folder forgets no key from the slot on that `Payer::unstated_from` names, and the model went by age alone. The machine then rightly found its history too short.
A trace of the three seeds showed that reason for 336 of 344 new beginnings.

**Fix.** The model obeys both limits, as `Folder::make_room` does. No check has changed.

**Test.** The three seeds pass. None is pinned, since any change of timing gives a seed another history.
