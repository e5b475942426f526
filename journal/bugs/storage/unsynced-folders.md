# A folder that was there was taken to be durable

## How it showed

An independent review cut the power under real processes. A gateway that had been moved by copying its folder, and had
paid since, lost its outbox to a cut 10 s later, on ext4. On a file system that keeps only what was synced, a kill between
a `mkdir` and its sync let a later cut take a whole outbox, or `archive/log`. There `submit --key` also paid twice
after a cut at the first use of its state folder.

## Cause

Each place synced only what it had just made itself, and `submit --key` only the innermost folder. What another process
had made, be that `cp` or an earlier run, was trusted because it could be read.

## Fix

`store/src/disk/durable.rs` syncs what it finds too. Opening a data folder syncs all in it and all folders above it. A
running process syncs the name of each folder before it first writes there. `submit --key` syncs all folders above its file at every run.

## Test

The tests in `durable.rs` look at which paths were synced, for a copied folder and for folders that were there already. Each was seen to
fail with its sync taken out. `the_expiry_of_a_key_is_synced_…` watches the syncs of a real `submit --key`.

## Cost

A start makes one sync for each file and folder, up to 1,000. Beyond that it makes one `syncfs` for each device, which
also waits for what other programs have written there.
