# A home that dawdled kept its clients

## How it showed
In an independent review, homes held every transaction for 1.7 s and then saved it. They kept 96% of their load, with a p99 of 7.4 s.
A test that asked for the opposite had been deleted along with an earlier router, and one added in which a slower home must keep its load.

## Cause
A client left a validator only once it was overtaken, which takes being 2 s behind another, and tried no other while its own took under 2 s.

## Fix
While its validator takes over 1.5 s, a client sends one new transaction to a spare every 20 s. A validator that takes over twice as long as another, for 2 s on end,
is banned like one that is overtaken. It then gets single transactions, which keep the ban up until it is quick again. Nothing is sent twice for this, and only verified
receipts are compared. A liar that is quick only with those single transactions is banned for twice as long each time.

A home can still take up to 1.5 s, or up to twice as long as the others. Honest validators differ by as much. A client that sends little gains little, since those single
transactions are much of its load: in the tests' model a home of 1.7 s kept half of one transaction a second, and a ninth of five.

In the first case, at n = 16 with five such homes, three runs each: the median fell from 2,191 ms to between 515 and 603. The p99 fell from 7.2 to 7.5 s to between 2.8 and 3.5 s,
so two of the runs still missed that scenario's 3 s.

## Test
`a_home_that_was_slow_from_the_start_is_found_out` is back, and passes. Four more in `client/tests/routing` have f such liars, one that is quick with trials, a home
that recovers, and one whose spares die. The test in which a home of 2.4 s kept its load beside others of 0.8 s now has the others at 1.25 s.

## Cost
In a cluster that takes 1.5 to 4 s, each client sends one transaction in 20 s to another validator, and opens a stream for it.
