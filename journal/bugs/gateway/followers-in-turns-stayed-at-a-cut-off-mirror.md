# Followers that took turns never left a mirror that was cut off

## How it showed

An independent test of that day's fixes, run by a model, had 100 followers read at a mirror that then lost its way to the validators. All missed every later payment, with no error. With 80, all moved within seconds. No release had this.

## Cause

A follower at the tip begins a new read at each turn. The stale mirror's empty first page cut that turn to half a second, which is less than a read takes to ask another source.

## Fix

Such a follower goes to a second source by the rule of readers that poll: at once if another has proven more, and in any case every 5 s.

## What it cost

While over 96 reads are open, an idle follower spends a turn at another node every 5 s.

## Test

`followers_that_take_turns_leave_a_mirror_that_has_nothing_new`.
