# Two runs of `submit --lines` paid a line twice

## How it showed

A line's key is its number. Insert one, and the last line moves to a key that nobody has used. Pipelining pays that before the conflict in front of it is answered.
An independent review started two runs at once, one with a line inserted, and 2 of 5 tries paid a line twice.

## The options

| option | verdict |
| --- | --- |
| Ask first where the known lines end, and send no new key until those are recognised | It was built first. It does not see a run that is still under way. |
| Lock a file for each key | It was added next. It covers one user of one machine. |
| Make keys from the lines' hashes | A corrected amount would be paid beside the wrong one, and `K/N` is documented. |
| Wait for each line's answer | That is one line for each save. |
| Claim each group in the log first | Payees would see the claims. |
| A stream takes no new key after its first conflict | It is enough for one gateway. With two, each takes all its run's keys as pending, and the loser then pays those that the winner lacked. |
| **That, and pending keys behind a conflict are withdrawn** | Chosen. |

A chain counts its batches in order, and another copy's batch kills all unanswered ones. So at the moment when a gateway reads a conflict, none of its later keys can count, and it is free to drop them.
What has been paid under one `--key` is thus always the beginning of one run's text.

The gateway stores one bit with a pending key, and not its stream. So a conflict withdraws the later keys of all ordered streams, and the innocent ones send them again.
A start applies the rule once more, since a crash can fall between the link and the journal's next entry.

It is a method of its own, and not a field, because it concerns a whole stream, and a gateway that lacks it refuses where it would ignore a field. The lock and the questions before a run are deleted.
