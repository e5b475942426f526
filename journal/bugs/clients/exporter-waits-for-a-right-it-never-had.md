# An exporter waited for a right that it never had

## How it showed

An independent test ran `export --follow` with a role that could not insert. It looped for ever, where it should exit with a remedy.

## Cause

A follower waits for rights once it has opened its tables, since a restore grants them last. But opening them tried only the rights on the position.

## Fix

Opening also runs `EXPLAIN INSERT`, which checks the right and fires no trigger. To wait only after a first write would have ended an exporter whose log had been idle until the restore.

## Test

`a_follower_exits_for_a_right_that_it_lacks_at_its_start` in `cli/tests/cluster/export/restores.rs`.
