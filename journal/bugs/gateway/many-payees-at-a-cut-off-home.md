# Many payees at a home that is cut off

## How it showed
A gateway's validator was cut off from its peers. With 64 payees polling, each got its payments from another validator.
With 65, none ever did, and every request was answered with 200.
An independent review found it.

## Cause
A reader turned to another validator after 5 s without news from home, and a new reader began that wait anew.
The gateway keeps 64 readers, so with one payee more each poll had a new one.

## Fix
A new reader has no reason to trust home. If home has nothing for it, it asks another validator at once.

## Test
`cut_off::so_is_a_payee_whose_reader_is_never_kept` in the node's tests, and
`a_new_reader_that_finds_nothing_at_home_asks_another_validator_at_once` in the client's.

## Cost
A first read that finds nothing at home makes a second request, which takes 5 s if that validator hangs.
