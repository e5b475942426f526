//! A scenario: a cluster, its links, the load, what goes wrong, and what must hold.
//!
//! `docs/internals/lab.md` specifies the file. Reading it settles everything that is random or repeated:
//! sets of nodes become lists and events become [`Episode`]s. The result depends on the file and
//! its traces alone, so machines that never talk to each other still act out the same run.
//!
//! Times count from the start of the load.

mod changes;
mod episode;
mod events;
mod expect;
mod file;
mod link;
mod membership;
mod mistake;
mod node;
mod node_set;
mod payments;
mod plan;
mod resolve;
mod timeline;
mod trace;
mod weather;

pub use episode::{Episode, Fault, How, Lies};
pub use expect::{Expect, Metric};
pub use link::{Link, Network};
pub use membership::{Change, Membership};
pub use mistake::Mistake;
pub use node::Node;
pub use payments::{PayeeTerms, PayerTerms, Signers};
pub use plan::{Limits, Load, Place, ReadMode, Reader, Scenario};
pub use weather::Weather;
