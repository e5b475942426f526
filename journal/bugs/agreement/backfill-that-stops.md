# A validator on a new disk stopped fetching old blocks

## How it showed

The simulator found it: `tidelog-sim --kept-archives replay 13013215` waited in vain for all to catch up. Four honest validators get new disks in turn.
The last fast-forwards to block 156, gets the blocks from 140 on, and then none of the older ones in over 6 minutes. So it retrieves no slot and gives no cue.
Two of its peers have those blocks. Nobody has seen this on real processes.

## Cause

For three minutes the network lost and reordered messages, so no answer of several parts arrived whole, and the timeout doubled in each round. The last request
got its first part, and then the network healed. [A lost request is repeated](../reading/lost-request-waited-for.md) after 20 s, but only while its answer had not begun. This one was waited for until its timeout, which had grown to minutes.
Downloads of batches and leaves could wait in the same way.

Real connections keep the order of parts, and a new connection ends all requests on the old one. The rules do not rely on that, though.

## Fix

Every request is repeated after 20 s of silence (rule R4). A newer answer may then take the place of the one that broke off, once for each repetition, so that parts of two answers are still never joined.
An answer that was only slow goes on. Bytes buy time only beyond the longest answer that broke off, or a liar could begin again for ever.

## Cost

A peer that falls silent for 20 s in the middle of an answer, and still has time left, may send that answer twice. No message changes.

## Test

`the_last_of_four_replaced_disks_catches_up` replays that history. The protocol's `a_request_is_repeated_when_its_answer_breaks_off` needs no seed,
and `a_newer_answer_takes_the_place_of_one_that_broke_off_once_for_each_repetition` has the bounds.
