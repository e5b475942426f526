# A failed read is not damage

## The problem

In 0.1 every read of the stores returned an `Option`, and `None` stood for three things: missing, bad
by its checksum, and "the read failed". The last is not a fact about the data, yet the stores acted on
it as on the other two. An independent review of 0.1 showed what that cost:

- Four validators were out of descriptors for 3 s. Each failed to read the same new block, forgot it, and
  waited for a peer to supply it. They went on to order 44,343 slots, of which 21 could be read, also
  after restarts. `fsck` exited 0, because it took any gap for one that a jump had left.
- One failed read at a start made the newest block seem lost. So the intact journal was overwritten, and
  an accepted transaction with it. On two validators of four, that ended the cluster.

Our own tests had failed every write and every sync, and had flipped bits in every file. None had failed
a read.

## The rule

A read returns `Result<Option<T>>`, and only a checksum or "no such file" gives `None` (8b5c52b). The
compiler then listed every caller. They are of three kinds:

| the caller | on an error |
| --- | --- |
| decides something for good: a start, an eviction, a thinning, the port's list of recent transactions | stops before it has changed anything, and is run again |
| asks again anyway: retrieval, a peer, a reader | is told "not now" |
| wants to skip a write because a copy exists | writes the copy again |

## How the orderer learns of it

It reads blocks and own batches while it is being built. We weighed three ways, and measured none.

1. **The glue reads everything first.** The state machine then never sees an error. But the glue would
   have to decode the records to know which blocks and batches are meant, and so repeat the protocol.
2. **The glue notes an error on the side, and throws the orderer away.** That needs no change to the
   protocol. But the doomed orderer logs that it is recovering, which is false, and no type says so.
3. **`Orderer::new` returns a `Result`.** Chosen: it is two `?`. Once the orderer runs, what it needs is
   in memory, and an old block that it cannot read is like one in a gap, which it asks for again.

## An error that lasts

A bad sector gives `EIO` for ever, and waiting does not mend it.

- **Call it damage after so many tries, or so many seconds.** This is the old guess with a delay. A
  controller that resets or a volume that is detached outlasts any limit, and strikes many machines at once.
- **Call `EIO` damage, and `EMFILE` not.** Network disks give `EIO` for passing faults too.
- **Do only what is harmless either way.** Chosen. An unreadable block or slot stays held, and is also
  fetched from peers. If it is still unreadable when the copy comes, the copy is appended. What cannot be
  done that way, such as giving up a journal, is left to the operator, who moves the file away and so turns
  the error into an absence. `status` names the file meanwhile.

The price is that a bad sector in a file that a start needs keeps the validator down until somebody acts.
A validator that is down does not count among the f, and one that has given up its journal does.

## Wrong guesses

- **"A second copy is always harmless."** A peer's copy of a block has no proof of decision, and a start
  needs that proof for the newest W blocks. Replacing one of those would have caused the very recovery
  that all this is to avoid. So the newest 16 are never replaced.
- **"The next read takes a block off the list of unreadable ones."** Not if the cache answers it. The block
  then stayed first among the gaps for good, and hid a real gap behind it. The simulator's new fault found
  this in one history of 6,000 (seed 5448, as seeds were drawn that day), after the first 3,000 had passed.
- **"List whatever could not be read."** If it is the row of the index that is unreadable, a copy does not
  help, and one would be appended each time that somebody asked. Only frames are listed.

## What came with it (a575677)

- A journal that is given up is copied to `set-aside/` before it is replaced. We copy rather than rename,
  so that there is no moment without a journal, in which a crash would turn "damaged" into "empty".
- The journal alone said whose folder it was, so a folder with a damaged journal was anybody's. Now a file
  of its own says so too, and so does an object in the archive.
- `fsck` could not miss a spilled pack or a whole folder, since nothing said that they should exist. Now a
  short list and a flag in the journal do.
