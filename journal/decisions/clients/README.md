# Clients

The client port, the Rust and Python libraries, and the export to PostgreSQL. In the older pages, "gateway" means a program that uses the library.

## In force

**The client port**

- [A client is charged for an answer until that is written](bounding-clients.md), so a stalled client ties up only its own share. [A connection that has made no request](bursts-and-cancels.md) is cheap, and may have any free place.
- A gateway [is admitted by its key in the charter](admission-by-key.md), so no node needs to list its certificate.

**The libraries**

- A silent connection [is given up once the node has answered on a new one](dead-connections.md).
- Plain transactions [stay with the home validator, and only lost ones are sent again](failover.md). What a lying home has swallowed [goes to a validator that is saving others](floods-and-lures.md). [A simpler router](../agreement/deleting-old-mechanisms.md) lost 40% on thin links, and was taken back.
- The Rust library [builds no C](a-light-client.md), and [its files and the port's import each other in no circle](untying-node-and-client.md).
- Python's client [is the Rust library](python-on-the-rust-library.md), with a verifier of its own. [One proof covers a whole batch](python-streams.md) on its streams.

**The export**

- The exporter [moves its position in the same transaction as its rows](exporting-once.md), so it needs no leader.
- [Any load by somebody else breaks a seal](sealing-the-export.md) on its tables, and only an operator's command makes a new seal.
- The exporter [turns off the server's timeouts](exporter-and-postgresql-settings.md) for its own session.
- [Every write locks the tables and checks them](checking-the-exports-tables.md), and [the late check outlasts a restart](the-exports-late-check.md).
- [The seal remembers triggers, files and books](what-the-seal-remembers.md), so that a write notices what has gone.

## Superseded

- The transport in [streaming from Python](python-streams.md) gave way to [the Rust library](python-on-the-rust-library.md).
- The flood in [floods and lures](floods-and-lures.md) was mended later, by [closing a flooder's connections](../network/shunning.md).

## Never released

These pages describe commit babd862, which was never released. The code that they name may not exist.

- [Judging validators by their receipts](judging-by-receipts.md)

## Measurements and reviews

- [Testing the deletions](../../reviews/testing-the-deletions.md)
- [Attacking the witness and the seal](../../reviews/attacking-the-witness-and-the-seal.md)

## Bugs

[The bugs of this area](../../bugs/clients/README.md) have a page each.
