# A chartered mirror that had lost its disk was given the wrong remedy

**Found by** an independent test of the clients.

**How it showed.** A mirror that a charter had added did not start on an empty disk. Its error named `found set-mirrors`, which is wrong once there is a charter, and the manual said that it needs nothing.

**Cause.** Only the proofs on the lost disk listed its key. Without them it cannot know its own id, so refusing is right.

**Fix.** The error and the manual name `charter update` first. The same test saw that a start with a refused `--from` compacts the journal, as every opening does. Nothing in it changes, and the manual now promises that of the log alone.

**Test.** `mirrors::refusals` checks the remedy.
