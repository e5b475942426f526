# Chunks were deleted for a release that a crash could forget

## How it showed

An independent review reasoned it, and the test shows it. A validator deleted chunks for a release whose q acks it had not saved. After
a crash it had neither, and a peer with a new disk may need one of the two to become sound.

## Cause

A release counted from the moment when it arrived. Maintenance saved the acks at the start of each step, so it missed those that came
during the step, and it went on if saving failed.

## Fix

A release counts only once maintenance has saved its acks. The exception is still a full disk, where deleting is what makes room.

## Test

`no_chunk_is_deleted_for_a_release_whose_acks_a_crash_could_take`.

## Cost

A release counts up to one step of maintenance later, which is 0.1 s.
