# After a mirror with the id 65,535, no node could join

## How it showed
An independent test of the operator's tools enrolled a mirror with `--id 65535`. From then on `draft` said "no node id is left", even once that mirror was removed.

## Cause
Ids only rise, and a mirror's operator chose any.

## Fix
A chosen id is at most 60,000, and every command refuses a draft whose ids leap beyond that. Our first bound, 32,767, blocked a cluster with an honest mirror 40,001. A higher id that 0.3.0 put in a cluster file no longer counts when new ids are given out, and the first charter must drop that mirror.

A cluster in which a charter with the last id is already in force still runs, and can change keys and payers, but can take no new node. Mending that means giving out ids below `last_node`, for which a charter would have to list all that were ever used.

## Test
`no_mirror_can_use_up_the_ids_of_later_nodes`.
