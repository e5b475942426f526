# After `fsck --rebuild` as root, the validator could not start

## How it showed

An independent review installed a validator by the runbook, with its own user, and then ran `tidelog fsck --rebuild` from the same root shell.
That succeeded. The next start ended with "cannot write log/0000000001: Permission denied", and so would every later one.

## Cause

A rebuild begins new segments and replaces the manifests, and those belonged to root. No runbook said which user to be,
and every test had run all commands as one user.

## Fix

`fsck --rebuild` refuses to run as root on a data folder of another user, before it writes anything, and names the command to run.
The runbooks say so too. A plain `fsck` writes nothing, so root may still run it. After a rebuild by an earlier release, `chown -R` the folder.

## Test

`runbooks::disks::a_rebuild_by_root_leaves_nothing_that_the_validator_s_user_cannot_write`, which needs root.
