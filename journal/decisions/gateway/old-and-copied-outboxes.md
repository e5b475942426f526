# Old, copied and lost outboxes

*This page describes commit babd862, which was never released.*

## The problem

The outbox is the only record of which keys are taken. An independent review made a gateway pay twice, without a word, in four ways: on an empty folder, on a
backup, on two copies of one folder, and with a clock that was 25 hours ahead, which made it forget a key that was 9 s old.

## An empty folder

A lost outbox and a new one look the same, so only the operator can tell them apart: `--new`. With `--new` on an outbox that exists, the gateway starts and warns.
To refuse would keep the flag out of service files more firmly, but a first start that is killed halfway could then not simply be run again.

## The clock

| option | why not, or why |
| --- | --- |
| Distrust the date when it jumps | A jump while the gateway is down looks just like a long outage. |
| Count age in slots | An idle log does not move, and liars can speed a busy one up threefold. |
| **Count the seconds for which gateways have run on this outbox** | It can only be too slow, which keeps keys longer. Every record carries it, and an idle gateway writes it down once a minute. |

The price is that a full outbox which was down for a day is still full. The outbox now reads no date at all.

## A backup or a copy

The log has every payment that the original made, under the outbox's own topic. So the first idea was to look there for a key that the folder does not know. It fails,
because **anybody can write to any topic**: one transaction from any member would stop a firm's gateway for good. The evidence must be something that only the outbox can make. These were
reasoned through, and only the last was built:

| option | why not, or why |
| --- | --- |
| A small payment of the gateway's own at each start | Readers and exports would show it. It misses a snapshot of a running gateway, unless it is repeated all the time. |
| A MAC in every payment | About 20 bytes each, and one of the application's seven topics. |
| Derive the own topic from a secret and a counter, and look whether the next one is in use | No bytes at all. But asking for a topic reveals it to a validator, which could then write to it, so each could be asked for only once. |
| **A *seal* on a few payments: one more topic, with a serial number, a random name of the run, and a MAC** | Under 40 bytes a second. A stranger can only repeat a seal that the outbox has made, which is no evidence. |

A seal is foreign if it is later than what the folder had when it was opened, and is not of this run. So the folder keeps one number, and no list of its runs.

A seal proves itself, so the gateway needs no proof from the log. That matters: a verified read by topic waits for f + 1 whole downloads, which on the customer's links may never finish.
An unverified read needs one. A liar can hide a seal, and the gateway is then no worse off than before.

To follow the topic all the time would make each validator index the whole log once more. So only the slots since the folder's last are all read, and after that the newest 256 once a minute.

## What it does

The review's script, on real processes:

| | before | now |
| --- | --- | --- |
| an empty folder | paid twice | does not start |
| a backup | paid twice | does not start |
| a clock 25 hours ahead, with a full budget | paid twice | the same answer |
| two copies, started together, that get one key 0.2 s apart | paid twice, and went on | **paid twice**, and both had stopped 4 s later |

The last cannot be prevented from the log, short of waiting for a download before each payment. Gateways that must run side by side need an outbox that they share.
The docs list what else goes unnoticed.

## The index

An emptied file of the index stopped a start. The index was deleted only for errors that were known to be about its content, and a start tried again only if the error came at
the opening. Now any error but a shortage of disk, memory or descriptors deletes it, at whatever point of a start. In 100 trials that each harmed one file of an outbox of 200,000 keys, no key was paid again, and none of the 40
that harmed the index stopped a start.
