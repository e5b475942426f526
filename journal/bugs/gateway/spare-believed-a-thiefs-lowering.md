# A spare believed a thief who had lowered the retention

## How it showed

In an independent test of the gateway, a thief lowered an account from 72 hours to none. The spare then kept its own 24, and paid a key of 30 hours again.

## The cause

A spare doubted an earlier key's times, but obeyed its lowering.

## The fix

A folder remembers another copy's lowering, with its slot and the longest retention that it replaced. A spare goes back to that, unless `--stolen-since` vouches for the slot. The note is dropped once a later key has paid.

We first took back every lowering at every change of key, since that needed no slot. Another independent test showed the price: a firm's own lowering of long ago was undone, and its spare deleted a good history for one that did not fit.

## What it costs

A spare on a folder that did not make an honest lowering itself needs `--stolen-since` or `--lower-keep-hours`, or gets the former hours back.

## The tests

`a_spare_undoes_a_lowering_that_may_be_a_thiefs`, and `a_spare_undoes_no_lowering_that_was_its_folders_own_or_came_before_the_theft`.
