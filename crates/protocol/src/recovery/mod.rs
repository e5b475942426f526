//! Starting on a disk that may be old, empty or damaged (rules K1 to K6, X18 and X19).
//!
//! | the disk | how it shows | what follows |
//! | --- | --- | --- |
//! | intact | q validators, itself included, and its witness keep no stamp that the disk lacks | it votes at once |
//! | old | a peer or the witness returns such a stamp, with its own MAC on it | it recovers |
//! | a copy | its journal is another file, and the witness lacks the journal's last stamp | it recovers, but stores nothing until it has its horizon |
//! | empty or damaged | it has no horizon record, or lacks its newest blocks | it recovers |
//!
//! To recover, it asks q others for their newest decision. It cannot have voted in any instance
//! beyond that one plus W, its *horizon*, so it abstains up to there and votes again after. Then
//! it withdraws its forgotten lane votes, and restores the chunks of what was ordered on them.

mod counter;
mod phases;
mod restoration;

pub(crate) use phases::{Change, Recovery};
