//! Retrieval's policy: whom to ask for what, and when (rules R1, R4 and R5). How fast the answers come
//! is up to the mesh, which shares the link among all that uses it.
//!
//! [`RetrievalPolicy`] is told what is wanted and how requests fared, and replies with [`Action`]s.
//! It never sees a chunk, a block, a signature or the disk, so a mistake here costs only time. Its
//! constants are in [`parameters::retrieval`](super::parameters::retrieval).
//!
//! | file | does |
//! | --- | --- |
//! | `interface`, `facade` | are all that the rest of the crate sees |
//! | `sources` | knows what each peer has been asked and how soon it answers, and times requests out |
//! | `overdue` | keeps the few late requests whose answers still count |
//! | `downloads`, `search`, `plan` | choose when to ask for each batch, and whom |
//! | `noticed`, `prefetch`, `round` | choose when a mirror asks for batches that it has had notice of, and whom |
//! | `dealer`, `shards`, `surveys` | choose which shard of a mirror gets each batch, and find the slots that none has |
//! | `sparing` | says which validators need their uplinks for payments |
//! | `fetches` | chooses whom to ask for blocks and leaves |
//! | `helpers` | chooses whom to ask for lost shares, and when to rebuild their batches instead |
//! | `readers` | says which peers to serve first |
//! | `model`, `tests`, `dealing_tests` | try mirrors and shards among 128 validators, on links with limits |

mod dealer;
#[cfg(test)]
mod dealing_tests;
mod downloads;
mod facade;
mod fetches;
mod helpers;
mod interface;
#[cfg(test)]
mod model;
mod noticed;
mod overdue;
mod plan;
mod prefetch;
mod readers;
mod round;
mod search;
mod shards;
mod sources;
mod sparing;
mod surveys;
#[cfg(test)]
mod tests;

pub use self::dealer::Dealer;
pub use self::facade::RetrievalPolicy;
pub use self::interface::{Action, Reply};
