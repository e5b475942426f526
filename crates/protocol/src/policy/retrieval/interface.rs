//! The plain data that goes into the policy and comes out of it.

use tidelog_core::{Peer, Slot};

use crate::wire::retrieval::{Request, RequestId};

/// All that the policy can have done. None of it changes what is stored, signed or believed.
pub enum Action {
    /// Send this request, and accept its answer.
    Request(Peer, Request),
    /// Send this open request once more, since it or its answer may have been lost.
    Repeat(Peer, Request),
    /// Stop accepting the answer to this request, and tell the peer so.
    Cancel(Peer, RequestId),
    /// Find what the own stores have at these slots.
    LookUp(Vec<Slot>),
}

/// What has come back for a request.
#[derive(Clone, Copy)]
pub enum Reply {
    /// So many bytes of the answer.
    Part(usize),
    /// Its last bytes. It is not checked yet.
    Last(usize),
    /// Bytes that are no answer.
    Malformed,
}
