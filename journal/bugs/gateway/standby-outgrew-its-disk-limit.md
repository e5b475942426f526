# A standby outgrew `--disk-mb`

## How it showed

An independent test of the gateway let a standby with a limit of 8 MB read along. Its folder grew to 27 MB.

## The cause

A full folder refused new keys, but went on storing those of other gateways.

## The fix

The machine is told how much room the folder has, and fetches no batch without room. That limit lies a little above the one for new keys, so that a standby keeps up with a full writer of the same size. The same run now leaves 7.8 MB. Such a standby falls behind until its keys are old enough, and `GatewayFull` and `GatewayBehind` fire.

## The test

`an_empty_folder_counts_the_age_that_keys_had_when_it_read_them`, which used to accept a folder above its limit.
