//! Messages and durable records, as plain data. Every other module uses these, and these use none.
//!
//! Nothing here is believed until the rules have checked it.

pub(crate) mod abridged;
mod agreement;
mod batch_name;
mod cut;
pub mod dealing;
mod dispersal;
mod fits;
mod handover;
mod ledger;
mod link;
mod message;
mod mirroring;
mod record;
mod recovery;
pub mod retrieval;

pub use abridged::ABRIDGES_FROM;
pub use agreement::{
    AgreementMessage, ElectedCertificate, Proposal, QuorumCertificate, Round, ViewChange,
    ViewChangeCertificate, ViewMessage,
};
pub use cut::{CompactCut, Cut, Leaders};
pub use dispersal::{AvailabilityCertificate, DispersalMessage, HeaderMark, Offer, SignedHeader};
pub(crate) use fits::Fits;
pub use handover::HandoverMessage;
pub use ledger::{Decision, LedgerMessage};
pub use link::{ClockReport, Complaint, ComplaintReport, LinkMessage, RoundTrips};
pub use message::{Channel, Message, Unheard};
pub use mirroring::{FEED_BYTES_PER_S, FeedAnswer, FeedRequest, SharedBarrier};
pub(crate) use record::{Incarnation, Key, OwnProposal, Record, Restoration, ViewState};
pub use record::{last_counter, shows_unlisted_loss};
pub use recovery::{Newest, RecoveryMessage, Stamp, WitnessStamp};
