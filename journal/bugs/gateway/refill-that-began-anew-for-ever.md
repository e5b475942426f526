# A raise after a lowering made a standby fill its folder for ever

## How it showed

An independent test of the gateway lowered an account's retention, and raised it two days later. The standby discarded its history about 50 times a minute, and took no key.

## The cause

On its way through the old terms it obeyed the old lowering, and so forgot keys for room. At the end it met the raise again, and found its history too short.

## The fix

A folder that is being filled keeps to the retention with which it began, until it has caught up. [A full folder](full-standby-missed-a-lowered-retention.md) uses the same field.

## The test

`a_folder_that_is_filled_again_obeys_no_lowering_that_has_been_undone`.
