# One flipped bit kept an upgraded gateway from starting

## How it showed

An independent check of clients' requests against the promises flipped a bit in `imported/`, long after the import. Every start failed, and the remedy in the manual, an empty folder, could pay old keys twice.

## The cause

Every error in opening the earlier outbox was fatal, although `imported/` is derived from the other files.

## The fix

Damage is told from a failed read, and stops no start. A damaged list is made again. If the list is whole and the records are not, only their keys get 503. An outbox that cannot be listed whole counts as one that lacks keys.

## The test

`no_damage_to_an_outbox_stops_the_start_or_has_a_key_paid_twice`.
