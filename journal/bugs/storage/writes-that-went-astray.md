# Writes that reported success, and went astray

## How it showed

An independent review deleted `log/index` under a running store on a real file system. Every repair succeeded, and its slot stayed
damaged. It also put two objects into one folder of the archive at once, as an eviction and the keeping of a stand-in do.
One put reported success with the other's bytes, after which an eviction deletes the only other copy of its chunks.

## Cause

Writers keep their files open, and an open file outlives its name. The simulated disk knows files only by name, so no test saw it.

All objects of a folder are written through one draft, and stand-ins had brought a second thread that writes among the spilled chunks.

## Fix

A write or sync fails if its file is no longer at its path. The store is then opened again as after a crash, which lists
what is lost. A folder archive takes one put at a time.

## Test

The last two tests in `store/tests/store/folder.rs`.

## Cost

Two more system calls for each write and sync, neither of which waits for the disk.
