# The last node id blocked all newcomers

## How it showed
An independent test enrolled a mirror with the id 65,535 under 0.3.0. After the first charter no node could join. New ids are limited since, but a cluster with such a charter stayed stuck.

## Cause
A new id had to be above `last_node`, so that a verifier needs only the previous charter to see that none is used twice.

## Fix
Under protocol 4, once `last_node` is 65,535, a new node takes the lowest id that no charter has listed. Validators check that against all charters, as they do for retired keys, and clients rely on their signatures.

## Test
`a_node_can_join_after_a_charter_with_the_last_id`.
