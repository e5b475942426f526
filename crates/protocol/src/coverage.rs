//! What may leave before the witness has covered it (rule K7).
//!
//! A disk that is put back to the witness's last stamp passes for the newest, and so does one that
//! has crashed. So whatever leaves sooner must be harmless even if the validator then forgets it.
//! Three things make it so:
//!
//! - A validator's own vote reaches it only once that is covered, as it reaches anybody else. So
//!   no certificate or block, wherever it is, rests on a vote that can be forgotten.
//! - Only the messages that [`Wait::of`] lists run ahead.
//! - They wait for the *basis*: the last stamp that must not be forgotten before they leave.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{Rules, View};

use crate::wire::{DispersalMessage, Message, ViewMessage, WitnessStamp};

/// A stamp becomes the basis at this age. So a validator whose witness or disk hangs falls silent,
/// and its peers and gateways turn to others.
const LONGEST_LEAD: Duration = Duration::from_secs(1);

/// What a message waits for, besides the basis.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wait {
    Nothing,
    Disk,
    Witness,
}

impl Wait {
    pub fn of(message: &Message, rules: &Rules) -> Self {
        match message {
            // A payer's batch counts once, however many lanes or heights it is forgotten in.
            Message::Dispersal(DispersalMessage::Offer(it))
                if it.signed.header.payer().is_some() =>
            {
                Self::Nothing
            }
            Message::Dispersal(DispersalMessage::Certified(_)) => Self::Nothing,
            Message::Agreement(it) => match it.body {
                // A leader that proposes twice costs its view. An asynchronous view has no timer,
                // and a later view would have to be remembered as entered.
                ViewMessage::Propose(_) if it.view == View(0) && rules.has_leader(it.view) => {
                    Self::Nothing
                }
                ViewMessage::WantCut(_)
                | ViewMessage::Cut(..)
                | ViewMessage::LockCertificate(_)
                | ViewMessage::CommitCertificate(_) => Self::Nothing,
                _ => Self::Witness,
            },
            // All of these are about decided blocks. An ack also says that its block is on a disk.
            Message::Ledger(_) => Self::Disk,
            _ => Self::Witness,
        }
    }
}

/// How far the witness is behind this incarnation.
#[derive(Default)]
pub(crate) struct Coverage {
    /// The highest counter that the witness has.
    covered: u64,
    /// The later stamps, oldest first, each with the time at which it was made.
    uncovered: VecDeque<(WitnessStamp, Duration)>,
    /// It is never older than the newest stamp that is covered.
    basis: Option<WitnessStamp>,
    /// Whether the open step's stamp is to be the basis.
    is_basis_due: bool,
    /// The open step's votes to the validator itself.
    new_votes: Vec<Message>,
    /// Those of earlier steps, each with the counter that covers it.
    votes: VecDeque<(u64, Message)>,
}

impl Coverage {
    /// From the open step on, nothing that runs ahead leaves before the witness has that step.
    pub fn raise_basis(&mut self) {
        self.is_basis_due = true;
    }

    pub fn basis(&self) -> Option<WitnessStamp> {
        self.basis
    }

    pub fn is_basis_covered(&self) -> bool {
        self.basis.is_none_or(|it| it.counter <= self.covered)
    }

    /// Keeps a `vote` that the validator has sent itself until the open step is covered.
    pub fn hold(&mut self, vote: Message) {
        self.new_votes.push(vote);
    }

    pub fn has_new_votes(&self) -> bool {
        !self.new_votes.is_empty()
    }

    pub fn holds_votes(&self) -> bool {
        !self.votes.is_empty()
    }

    pub fn retain_votes(&mut self, keeps: fn(&Message) -> bool) {
        self.new_votes.retain(keeps);
        self.votes.retain(|(_, vote)| keeps(vote));
    }

    /// Ends the open step, which may have a new `stamp`.
    pub fn close_step(&mut self, now: Duration, stamp: Option<WitnessStamp>) {
        self.uncovered.extend(stamp.map(|it| (it, now)));
        let newest = self.uncovered.back().map_or(self.covered, |(it, _)| it.counter);
        self.votes.extend(self.new_votes.drain(..).map(|vote| (newest, vote)));
        let due = match std::mem::take(&mut self.is_basis_due) {
            true => self.uncovered.len(),
            false => self.uncovered.partition_point(|(_, at)| *at + LONGEST_LEAD <= now),
        };
        if let Some(last) = due.checked_sub(1) {
            self.rest_on(self.uncovered[last].0);
        }
    }

    /// The witness has `stamp`. One that this incarnation has not made counts for nothing.
    pub fn on_covered(&mut self, stamp: WitnessStamp) {
        if let Some(place) = self.uncovered.iter().position(|(it, _)| *it == stamp) {
            self.uncovered.drain(..=place);
            self.covered = stamp.counter;
            self.rest_on(stamp);
        }
    }

    fn rest_on(&mut self, stamp: WitnessStamp) {
        self.basis = Some(self.basis.filter(|it| it.counter > stamp.counter).unwrap_or(stamp));
    }

    pub fn has_covered_vote(&self) -> bool {
        self.votes.front().is_some_and(|(counter, _)| *counter <= self.covered)
    }

    pub fn take_covered_vote(&mut self) -> Option<Message> {
        Some(self.has_covered_vote().then(|| self.votes.pop_front())??.1)
    }
}
