//! All that affects only speed: when to send, whom to ask, and how much.
//!
//! Nothing here can sign, write or send, and nothing here imports a rule. The orderer tells
//! [`Policy`] what has happened and asks it what to do next, and the rules refuse whatever would be
//! unsafe. So a bug here, or a peer that lies about its link, can cost time and nothing else.
//!
//! Liveness asks three things of any policy. In the end it must offer an uncertified batch to
//! everybody, again and again (rule L2), leave a leader view that does not decide (V2), and leave
//! all leader views while a certificate is being left out (V3).
//!
//! | part | decides |
//! | --- | --- |
//! | `links` | nothing: it measures round trips for the others |
//! | `bursts` | nothing: it tells the mesh what the votes show of the uplink |
//! | `senders`, `batch_timer`, `batch_limit` | when to seal a batch, and how large |
//! | `turns` | whose batch that is |
//! | `ticker` | when the lane ticks |
//! | `offers`, `peer_selection`, `uplink` | whom to offer it to, and when |
//! | `pace` | when to propose |
//! | `unordered`, `view_timer`, `complaints`, `outage` | when to leave a leader view |
//! | `roll_call`, `unfit` | which leaders not to wait for at all |
//! | `leader_election`, `ban` | whom to name as leader |
//! | `early_tips` | which batches a leader proposes without a certificate |
//! | `relays` | who else is sent the votes for a leader |
//! | `ack_schedule` | whom to send an order ack, and when |
//! | `catch_up` | whom to ask for missed blocks, and when to fast-forward |
//! | [`retrieval`] | the same for downloads, behind an interface of its own |
//! | `parameters` | the table of all their constants |

mod ack_schedule;
mod ban;
mod batch_limit;
mod batch_timer;
mod bursts;
mod catch_up;
mod complaints;
mod early_tips;
mod hidden_decisions;
mod interface;
mod lane_use;
mod leader_election;
mod links;
mod offers;
mod outage;
mod overload;
mod pace;
pub(crate) mod parameters;
mod peer_selection;
mod proof_sources;
mod relays;
pub(crate) mod retrieval;
mod roll_call;
mod senders;
mod ticker;
mod tuning;
mod turns;
mod unfit;
mod unordered;
mod uplink;
mod view_timer;

pub(crate) use catch_up::Lag;
pub(crate) use interface::{Policy, Turn};
pub(crate) use offers::Votes;
pub use tuning::Tuning;
pub(crate) use unfit::OpenView;
