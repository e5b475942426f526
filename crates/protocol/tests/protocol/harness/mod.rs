//! One real orderer or retriever, its disk, and the keys of its whole committee.

mod answers;
mod disk;
mod keys;
mod proofs;
mod reader;
mod solo;

use std::time::Duration;

use tidelog_core::{BlockNumber, Rules, Timestamp};

pub use answers::Answers;
pub use disk::Disk;
pub use keys::{THRESHOLDS, signature_checks, signer, verifier};
pub use proofs::*;
pub use reader::{Reader, Stored, holding};
pub use solo::Solo;

pub const MOMENT: Duration = Duration::from_millis(100);
pub const SECOND: Duration = Duration::from_secs(1);
/// The instance that a test is about, unless it names another.
pub const FIRST: BlockNumber = BlockNumber(1);
/// The validators that a test speaks for. They are a quorum.
pub const OTHERS: [u16; 3] = [1, 2, 3];

/// What validator 0's clock shows all the time, unless a test sets it.
pub fn noon() -> Timestamp {
    "2027-01-08T12:00:00Z".parse().unwrap()
}

/// Asynchronous views only, and one instance at a time.
pub fn asynchronous() -> Rules {
    Rules { leader_views: 0, window: 1, ..with_leaders() }
}

/// The default: W = 4, and validators 0 and 1 lead views 0 and 1 of the first four instances.
pub fn with_leaders() -> Rules {
    Rules::for_size(THRESHOLDS.n)
}
