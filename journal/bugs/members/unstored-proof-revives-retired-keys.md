# A full disk at a handover revived retired keys

## How it showed

An independent check of the promises filled a client's disk while charters passed. After a restart, `read --current` and a gateway believed a thief with the retired keys.

## Cause

A proof that could not be stored gave only a warning, so the next start knew nothing of its epoch.

## Fix

When the write fails, the client leaves an empty file under the proof's name. That needs no data block, and counts as a damaged proof: the next start takes no answer until it has fetched it again.

Refusing all answers until the proof is durable would also cover a folder in which no file can be made. But it would stop every command that has a read-only home at the first handover. Such a client still only warns, and needs `charter update` on its cluster file.

## Test

`a_proof_that_found_no_room_on_the_disk_is_not_forgotten` in `cli/tests/cluster/readers/retired_keys.rs`.
