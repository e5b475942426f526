//! Noticing that a read no longer continues the log which it began in. That takes more than f faulty validators.
//!
//! All pages of one request come from one running node, and so from one log. Whenever another request takes over, the
//! last slot that was read must therefore be proven again, and must still be the same.

use std::future::pending;
use std::time::Duration;

use tidelog_core::NodeId;
use tokio::time::sleep;

use crate::chains::{asking_all, order};
use crate::members::numbered;
use crate::race::first_answer;
use crate::recent_head::prove_epoch;
use crate::validators::Validators;
use crate::{Entries, Error, Landmark};

/// A slot that nobody has proven after this long may lie beyond the end of a fork.
const PATIENCE: Duration = Duration::from_secs(2);

/// Compares what a reader has had with what the validators prove now.
pub struct ForkWatch {
    validators: Validators,
    follows: bool,
    last: Option<Landmark>,
    stream: Option<u64>,
}

impl ForkWatch {
    pub(crate) fn new(validators: Validators, last: Option<Landmark>, follows: bool) -> Self {
        Self { validators, follows, last, stream: None }
    }

    /// Fails unless the read's next `page` is of the same log as those before. Returns whether another request has brought it.
    pub async fn admit(&mut self, page: &Entries) -> Result<bool, Error> {
        let is_new_request = self.stream != Some(page.stream);
        if is_new_request {
            self.check_at(Some(NodeId(page.validator.0))).await?;
        }
        (self.stream, self.last) = (Some(page.stream), page.landmark.or(self.last));
        Ok(is_new_request)
    }

    /// Succeeds once the last slot is proven again, and fails with [`Error::Forked`] if it is disproven. An idle
    /// follower needs this now and then, since a fork that is still short sends it nothing.
    pub async fn check(&self) -> Result<(), Error> {
        self.check_at(None).await
    }

    async fn check_at(&self, first: Option<NodeId>) -> Result<(), Error> {
        let Some(Landmark { slot, hash }) = self.last else { return Ok(()) };
        let Self { validators, follows, .. } = self;
        let ask = |source, stub| order(&validators.epochs, numbered(source), stub, slot);
        let plan = || asking_all(validators.plan_of_read(first, *follows));
        let is_shorter =
            || async { prove_epoch(validators, *follows).await.is_ok_and(|head| head <= slot) };
        let ends_before = async {
            sleep(PATIENCE).await;
            if !is_shorter().await {
                pending::<()>().await;
            }
        };
        let proven = tokio::select! {
            proven = first_answer(validators, plan, ask) => proven,
            () = ends_before => return Err(Error::Forked(slot)),
        };
        match proven {
            Ok(order) if [order.block.hash(), order.header.digest()].contains(&hash) => Ok(()),
            Err(error) if !is_shorter().await => Err(error),
            _ => Err(Error::Forked(slot)),
        }
    }
}
