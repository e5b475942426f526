# The ceremony missed forged addresses and a hidden quota

## How it showed

Whoever carried the files could point a member's name at another firm's port, even in that member's own cluster file, with equal fingerprints and no warning.
And a member could add `batches_per_s = 10000` to its file, which entered every cluster file unseen.
An independent review found it.

## Cause

The roster's digest left out the addresses, `.member` files were not signed, and `deal` showed only two of the three rates.

## Fix

A member signs all that its file says, and its name, with its signing key, which also proves that it holds that key. The digest covers the same bytes.
`deal` shows the addresses, which may hold only printable ASCII. A file with a quota of batches is refused, since `enrol` never writes one.

## Test

In `ceremony/src/steps/tests.rs`, from `a_member_file_that_was_changed_on_the_way_stops_the_ceremony` to `a_member_cannot_enrol_with_the_negative_of_anothers_signing_key`.

## Cost

A ceremony that was begun with the earlier release must begin again. Clusters that are founded are not affected.
