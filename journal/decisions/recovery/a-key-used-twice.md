# Noticing that a key is used twice

## The problem

An independent review of 0.1 started a second process with a validator's key. It put a transaction in the log, and no alert fired.
The log was safe, since that validator is one of the f. But its firm could not know that its lane was no longer its own.

## The options

| sign | verdict |
| --- | --- |
| Two signed headers for one height | It is proof, and was already reported. But a thief on an empty disk recovers like any validator, opens a new generation, and signs nothing twice. |
| A peer's address changes, or it reconnects often | So does an honest one behind address translation, or on a bad link. |
| A new process id in the hello | So has every restart. |
| **An earlier process id comes back** | Chosen (M7). A restart never brings one back, and two processes keep displacing each other's connections. It costs 8 bytes in the hello. |

Only the last was built. Handshakes that overlap prove nothing of each other, since the hello of a process that has just died can arrive after its successor's.

On seven validators, a peer logged the second process about a second after its start, and the owner 3 s after that. The owner believes it only from
more than f peers, so that liars cannot wake every firm's operator. A thief needs the votes of more than f honest validators, or the
help of liars, to get anything ordered.

## What it cannot see

A thief that runs only while the owner is down looks like a restart to the peers. The owner finds out when it returns: they hold
promises of its key that its disk does not know. That already began a [recovery](roll-back-recovery.md), and now raises an alert of
its own. Neither sign proves anything to a third party, and a stolen key still cannot be replaced.
