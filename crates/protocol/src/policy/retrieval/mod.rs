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
//! | `prefetch` | chooses whom a mirror asks for batches that are not ordered yet |
//! | `fetches` | chooses whom to ask for blocks and leaves |
//! | `helpers` | chooses whom to ask for lost shares, and when to rebuild their batches instead |
//! | `readers` | says which peers to serve first |

mod downloads;
mod facade;
mod fetches;
mod helpers;
mod interface;
mod overdue;
mod plan;
mod prefetch;
mod readers;
mod search;
mod sources;

pub use self::facade::RetrievalPolicy;
pub use self::interface::{Action, Reply};
