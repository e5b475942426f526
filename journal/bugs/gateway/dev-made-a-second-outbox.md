# `tidelog dev` made a second outbox, and paid a known key again

## How it showed

A tester found it on real processes. After `dev-gateway/` was deleted, the next `tidelog dev` started a gateway without a word, and a key that was saved in slot 2 was saved again in slot 21.

## Cause

`dev` passed `--new` whenever that folder was missing, which undid [the purpose of the flag](old-and-copied-outboxes.md).

## Fix

It passes `--new` only while no validator has ordered a slot. That needs no file of its own, so it also holds for folders of earlier releases, and for those made with `--no-run`.
Otherwise the gateway refuses to start and gives its remedy, and the validators run on.

That fix had a race, which a tester found on real processes: a client that submitted while the very first `dev` started left it without a gateway, for good.
So `dev` now makes the outbox before it starts the validators, if the data folder of each shows that it has never held a block.
It does so even if the folder is there: a tester killed the first `dev` just after it had made that, and later ones had no gateway.

## Test

`dev_makes_an_outbox_in_a_folder_that_has_never_run_and_never_a_second`, `the_first_dev_gets_a_gateway_although_a_client_submits_while_it_starts` and `dev_finishes_an_outbox_that_a_killed_first_dev_has_only_begun`.

## Cost

If validators were started by hand and have ordered something before the first `dev`, its gateway must be started once by hand, with `--new`.
