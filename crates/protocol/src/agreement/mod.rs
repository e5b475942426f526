//! Multi-valued validated Byzantine agreement (MVBA) on cuts: instance i decides one cut, which
//! makes block i (rules A1 to A11).
//!
//! In a view, each proposer collects lock votes for its cut, sends them as a *lock certificate* to
//! get commit votes, and sends those as a *commit certificate*. Once q proposers have one, a coin
//! elects the winner, and the winner's commit certificate decides. A validator that lacks it sends a
//! *view change* with its *lock*: the highest lock certificate of a winner that it holds. q view
//! changes open the next view, in which the highest of their locks binds every proposer.
//!
//! No step waits for a clock, and none needs a byte of any batch.
//!
//! The first few views are a fast path (rule V1). Each has one known proposer, its *leader*, and
//! needs no coin. When to leave such a view is the policy's choice, and any time is safe.

mod election;
mod instance;
mod leaders;
mod proofs;
mod proposer;
mod records;
mod relay;
mod view_changes;
mod voter;
mod window;

pub(crate) use relay::Routes;
pub(crate) use window::Agreement;
