# A start needed room that it could not make

## How it showed

An independent review reasoned it, and a test showed it. On a disk with no room at all, a validator that was given a budget for its
log and a bucket could not start, and so never thinned. The runbook forbids deleting files.

## Cause

A start writes its journal, and perhaps the last segment of each series, to new files before it deletes anything.

## Fix

The validator keeps a reserve, with `fallocate`. Every start gives that up, opens the stores, thins the log while the disk is short of room, and
takes the reserve back before it votes. So starts that can free nothing, as with a bucket that is down, do not use it up.

At first the reserve took whatever room there was. An independent review showed that this halted a validator that had run well with little to spare, after an
upgrade or a copy, and swallowed the room that was then made for it. Now it grows only while as much again stays free, and a start takes back only what it has found.

That left a disk that was full before it had a reserve. Such a start now opens the stores on a view whose changes stay in memory, thins the oldest segment
to the real archive, [overwrites the manifest in place](segment-deleted-before-its-manifest.md), and deletes the file. It deletes nothing if it has met damage, since it could not write that down.

## Test

`store/tests/store/full_disk.rs`, and the runbook for a full disk on a real one of 200 MB.

## Cost

Up to 50 MB of the disk. A start on a disk that is short of room waits for its archive. A folder has no reserve until this release has run on it with room to spare.
On a tight disk, a start that fails or is killed before it has taken the reserve back leaves that room free for any use.
