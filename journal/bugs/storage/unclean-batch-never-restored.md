# A lost disk was never restored after one unclean batch

## How it showed

Of seven validators two only voted, and a liar fell silent after one miscoded batch. A validator that then lost its disk had the whole log
back, and still counted among the f after a simulated hour. So no further disk could be replaced. The simulator had hidden this: it made
everybody download whenever somebody only voted and somebody was not restored.

## Cause

The chunk of an unclean batch cannot be coded again, so only a release made up for it. That takes n − f validators that download.

## Fix

The validator keeps k chunks of such a batch as a stand-in for its own (S7), and serves them to a search that finds too little (R6). A
stand-in lies among the spilled chunks, so it is catalogued, scrubbed, restored and released as they are. Where the others were
released while the liar still signed, their chunks may be gone. So each validator keeps the q acks of its release in a file, and
passes them on (C4). An independent review found that the word of f + 1 peers, which was tried first, is not enough: a liar may release
fewer, and each replaced disk forgot. It also found that at 128 validators the verdicts of others ended a search before a distant
peer had given all of its stand-in, so such a search now lasts k rounds longer.

## Test

`sim/tests/stories/stand_ins.rs` has that story, and replaces every disk in turn with no release at all. Every random history must now end with
all validators restored, however many only vote, and with no help from an operator. `node/tests/reading/stand_ins.rs` has the long stand-in and false releases.

## Cost

The wire has one more form of request, and two messages, of which one has q acks. Each release writes one small file. After a loss, each unclean batch that is not released takes about its own size in the archive.
A search that is in vain spends one round in six on stand-ins. The acks are saved before chunks are deleted unless the disk is full. If all
who were released lose that file, a new disk still waits until n − f validators download.
