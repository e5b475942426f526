//! Turning ordered headers into a checked log, at this validator's own pace.
//!
//! [`Retriever`] is a state machine of its own, beside the one that orders, so that no download can
//! delay a vote. It joins the [rules](crate::retrieval), which must be right, to a policy, which
//! affects only speed. Neither imports the other: `inputs` and `poll` carry plain data between them.
//!
//! Its driver calls [`Retrieving::handle`] for whatever happened, then [`Retrieving::poll`], and
//! polls again no later than [`Retrieving::deadline`]. Slow work leaves as a [`Task`] and comes back
//! as an [`Input::Done`]. Nothing here is needed after a restart: the stores say where to go on.
//!
//! [`Task`]: crate::retrieval::Task
//! [`Input::Done`]: crate::retrieval::Input::Done

mod dealing;
mod inputs;
mod poll;
mod prefetching;
mod retrieving;
mod state;

pub use self::retrieving::Retrieving;
pub use self::state::Retriever;
