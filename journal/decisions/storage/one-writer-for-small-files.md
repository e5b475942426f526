# One writer for small files, whose draft is its lock

## The problem
Tests of 0.4.0 found seven bugs in keys, notes and stored proofs, and none in the stores. Each file had its own way: some synced their folder, one had a lock, some kept their owner. The client could not use the store's writer, since it must not depend on the store.

## The options for taking turns

| option | verdict |
| --- | --- |
| Lock the folder, as the key file did. | A daemon holds that lock on its data folder for as long as it runs. `charter update` on a cluster file in a gateway's `--dir` would wait for ever, and so would a node for its own notes. |
| Lock the file itself. | A file that does not exist yet has no lock, and two first writers were the bug. |
| A lock file beside it. | It stays behind in every folder that people copy and list, and one that root has made locks the service out. |
| A draft with a name of its own for each writer, and no lock. | It mends the shared draft and not the lost change. A crash also leaves a copy of a secret that nothing ever deletes. |
| The draft is the lock. | Chosen. It exists only during a write, the next writer removes what a crash has left, and it works for a missing file. |

A draft is always made anew and never reopened for writing, because root writes in folders whose owner could put a link there.

## Owners
A changed file keeps its owner and its permissions. It keeps its group only if the permissions give that group something, since a service cannot give a file to a group that it is not in.
What root makes in another user's folder goes to that user. That user could replace it anyway, and the manual's commands run as root.

## Private data folders
New folders and files of a store are private. An existing data folder is never changed, because `--dir` may name a folder that others need, such as a home. Its subfolders and files lose the rights of others when they are next written.

## Checksums
Only a leaver's notes got one, since a flipped bit there changed what the node did. Keys and proofs are checked by their signatures, and people edit the cluster file.
