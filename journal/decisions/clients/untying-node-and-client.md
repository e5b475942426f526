# Untying the node and the client

**The problem.** The client port's files used each other in one large circle, and the client library's
in two. Most arrows came from a `mod.rs` that both defined shared types and called its children. The
names were metaphors that a reader had to learn: door, desk, clerk, pager, shelf.

**Circles.** Shared types moved to files of their own, and the port's `mod.rs` files now mostly hold a specification
and re-exports. The router's `choice` and `loss_detection` used to add methods to `Router`. Moving
their imports would only have hidden that circle, so they now work on a `State` that does not know them.
[One test](../../../crates/cli/tests/imports/main.rs) parses the source, follows re-exports and fails on any
circle. It sees paths, not method calls, so a type whose `impl` is spread over files can still fool it.

**Crates.** The ceremony is now a crate: no running validator needs it, and `node`, `sim` and `lab` no
longer build HPKE. The port is not. It needs `reading::Reader` and `Overview`, and `config` needs its
table, so a crate would have cost a trait with one implementation, or two more crates.

**Libraries.**

| what | now | why |
| --- | --- | --- |
| own batches for receipts | `clru` | It bounds a cache by weight, and the reader uses it too. |
| rates of clients, peers, handshakes and warnings | one `RateLimiter` in `net`, for five copies | `governor` refuses an amount above its burst, as a batch of 4 MB can be, and fixes its rate when it is made, while a reload changes ours. |
| the retry cache | ours | It evicts whole batches, by three limits, and never one that is unordered. That is a promise to clients. |
| the client's repeats | ours | It must forget by slot exactly, so that all readers agree. |
| the client's verified acks | ours | It is 16 entries and three lines, in a crate that is kept light. |
| budgets | ours | Unlike a semaphore, they can be overdrawn and their limit lowered. |

**A certificate that clients reject** is refused at a reload, but not at a start. Refusing there would
turn an expiry into a lost vote at the next restart, perhaps at many firms within a week. The check is
`rustls`'s own, run with no trusted issuer, so it cannot disagree with the Rust client.
