# A link that was up for a second at a time was seldom used

## How it showed
A validator's link was up for 1 s in every 10 (`scenarios/real/flapping-4.toml`). It was connected in few of those seconds, so the p99 of all receipts
was 145, 165 and 173 s in three runs. In an earlier run its transactions took 181 s to be readable.
A run of the lab found it.

## Cause
A dial waited for the kernel to repeat its SYN, once a second at best, which left too little of the spell. And a handshake that began at the end of a spell
waited for 10 s, then 20, then 40, while the kernel repeated its packets ever more rarely. Each of those limits ran out at the end of another spell.

## Fix
A dialer whose peer does not answer sends a fresh SYN every 0.2 s. A handshake ends once the other machine has acknowledged nothing for 2 s, and that
doubles along with its time, so that a distant peer still connects. With a SYN every 0.4 s, four of seven runs still had a p99 of over 100 s.

In five runs on a saturated machine the p99 was then 30 to 34 s. An established connection is still given 10 s of silence, so every second spell is used.

## Test
`a_peer_whose_link_is_up_for_a_second_at_a_time_is_reached_whenever_it_is_up` in `net/src/dial.rs`, and `net/tests/mesh/flapping.rs`, in which the kernel drops packets.

## Cost
Five SYNs a second for each peer whose machine does not answer, each from a new port, which a firewall that tracks connections remembers for a while.
On a path with a round trip of over 2 s the first handshakes fail, one for each doubling.
