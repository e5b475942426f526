//! Noticing that a read no longer continues the log which it began in. That takes more than f faulty validators.
//!
//! All pages of one request come from one running node, and so from one log. Whenever another request takes over, the
//! last slot that was read must therefore be proven again, and must still be the same.

use std::future::pending;
use std::time::Duration;

use tidelog_core::{Digest, NodeId, Position, Slot};
use tokio::time::sleep;

use crate::chains::{asking_all, order};
use crate::members::numbered;
use crate::race::first_answer;
use crate::read::Scope;
use crate::recent_head::prove_epoch;
use crate::validators::Validators;
use crate::{Entries, Error, Landmark, Read, Reader};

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
        let Some(Landmark { slot, hash, root }) = self.last else { return Ok(()) };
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
            Ok(order) if [order.block.hash(), order.header.digest()].contains(&hash) => {}
            Err(error) if !is_shorter().await => return Err(error),
            _ => return Err(Error::Forked(slot)),
        }
        let Some(root) = root else { return Ok(()) };
        // Where reads rest on attestations, checkpoints may have ceased.
        tokio::select! {
            biased;
            () = validators.epochs.wait_for(|it| !matches!(it.findings, Ok(None))) => Ok(()),
            now = self.root_up_to(slot, first) => (now? == root).then_some(()).ok_or(Error::Forked(slot)),
        }
    }

    /// A fork can have the same batch in `slot`, but not the same tree up to there. The page of any topic proves that tree.
    async fn root_up_to(&self, slot: Slot, first: Option<NodeId>) -> Result<Digest, Error> {
        let (topic, until) = (Some("no such topic".into()), Some(slot.next()));
        let scope = Scope {
            topic,
            until,
            first: first.map(numbered),
            needs_checkpoints: true,
            ..Scope::default()
        };
        let read =
            Read { from: Position { slot, index: 0 }, follow: self.follows, ..Read::default() };
        let mut reader = Reader::new(self.validators.clone(), read, scope);
        loop {
            let page = reader.next().await.unwrap_or(Err(Error::Stopped))?;
            if let Some(root) = page.landmark.and_then(|it| it.root) {
                return Ok(root);
            }
        }
    }
}
