//! What validators send each other about the end of an epoch.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_core::{ApprovedCharter, Handover, Signature};

/// One step from an approved charter to its epoch. The last three pass between any two epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandoverMessage {
    /// Keep this charter, which my next offer names (rule H3).
    Charter(Arc<ApprovedCharter>),
    /// My signature on the handover of this epoch (rule H5).
    Signature(Signature),
    /// I am in this epoch, and have dropped all that you sent in it before I was.
    Entered(u64),
    /// Send me what has ended this epoch.
    WantProof(u64),
    /// This has.
    Proof(Arc<Handover>),
}
