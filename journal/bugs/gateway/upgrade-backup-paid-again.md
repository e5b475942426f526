# A backup from the upgrade paid its pending payments again

## How it showed

An independent test of the operator's tools backed up an outbox with five pending payments, let the upgraded gateway pay them, and restored the backup after `--keep-hours`. All five counted twice, with no retry.

## The cause

The restored folder had no history, so it read back only the retention. Its import then offered the five as new.

## The fix

While an import has payments to offer, the history must begin at the account's first batch, and forgets nothing.

## The test

`a_backup_from_the_upgrade_does_not_pay_its_pending_keys_again_after_the_retention`, and `an_outbox_with_payments_to_offer_has_the_whole_chain_read`.
