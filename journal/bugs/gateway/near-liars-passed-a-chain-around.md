# Near liars passed a gateway among themselves

## How it showed

[A review of moves](../../reviews/reviewing-moves-and-leavers.md) left it as a known issue. Three near validators order a gateway's batches, but take less than they advise. In the test of the machine, 2,043 of 2,400 keys were still pending after two minutes.

## The cause

The gateway left such a carrier after 20 s, but remembered nothing about it, and doubled that wait for the next.

## What we tried

We first struck the carrier off the list of near validators, and stopped the doubling. That left 1,674 keys pending. The chain went back to the liars, since it also probes validators in turn, and their offers beat any honest one.

## The fix

A carrier that was left for this reason is not probed for 640 s, even if it is home. The wait doubles only beyond four such carriers, since the load is then more likely too much for any.

Each liar can still hold a gateway for 20 s, and each further one beyond the fifth for twice as long as the last. We did not try this in the lab.

## The test

`a_chain_gets_past_several_near_carriers_that_advise_more_than_they_take`, with its bound unchanged.
