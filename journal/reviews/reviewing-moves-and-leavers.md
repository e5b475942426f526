# Reviewing moves and leavers

**An independent review found no lost or doubled data. But liars near a gateway could pass it among themselves for ever. A gateway now ignores a validator's offers after three brief stays there.**

## The problem

A gateway leaves a carrier that gives notice or advises little, for the nearest validator that offers room. Each move restarts the 1.5 s after which a late batch goes to a rival, and the gateway remembered nothing of whom it had left.
So liars could offer room until they carried the chain, and then take that back. No race began, and nothing was saved. The earlier tests had no liars that acted together in this way.

These runs are in the chain's model, with three liars, one honest validator further away, and 2,400 keys in two minutes. They were not repeated on real processes.

| the carrier's lie | most keys pending, and moves: before | now |
| --- | --- | --- |
| gives notice | 9, 400 | 13, 13 |
| gives notice, and orders nothing | 2,019, 65 | 227, 11 |
| names a collapsed link | 10, 71 | 11, 13 |
| names a collapsed link, and orders nothing | 2,019, 61 | 242, 11 |
| takes one key a second | 2,100, 76 | 206, 12 |
| advises one key a second, and orders nothing | 2,019, 61 | 235, 14 |

## The options

| option | verdict |
| --- | --- |
| Carry the wait for a race over a move. | Not built. It changes every honest move, and misses a liar that orders one key a second. |
| Strike a carrier off the survey whenever it is left. | Not built. One dip would cost a near carrier for ten minutes, and a liar that is asked in turn would still win with the best offer. |
| **Ignore the offers of a validator that was left within 20 s three times in a row.** | Chosen. Nothing changes before the third such stay, and races and failovers may still go there. Each liar can still cost three stays of about 1.5 s, and one more whenever it is believed again. |

## What is open

- Several liars that advise more than they take keep a gateway for 20 s each, and then twice as long. 2,043 keys piled up, until [a later fix](../bugs/gateway/near-liars-passed-a-chain-around.md). A mend would change how a gateway behind its own full link moves, which needs measuring first.
- Liars among the neighbours can lower a [tested link](../decisions/network/testing-idle-links.md#limits) by more than a third.

## What was read without a finding

- A leaver's pieces: the lasting limit, repeats, false slots, calls that displace each other, and the former keys' budget.
- The halved rates of a lane in debt.
- Tests of links when seats are removed, and at a validator without a seat.
- The export's pieces, which stay within the transaction that moves its position. The log's early writes, whose mark still follows the sync. The gateway's eight rounds, which still take effect in order and after their writes.
