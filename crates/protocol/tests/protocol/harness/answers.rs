//! What validator 0 did in answer to something.

use tidelog_core::{Digest, Header};
use tidelog_protocol::wire::{
    AgreementMessage, DispersalMessage, ElectedCertificate, LedgerMessage, LinkMessage, Message,
    RecoveryMessage, ViewChangeCertificate, ViewMessage,
};
use tidelog_protocol::{Event, Outgoing, Refusal, Step};

/// Any number of steps, joined into one.
#[derive(Debug, Default)]
pub struct Answers(pub Step);

/// What `$value` is for the first of `$items` that matches `$pattern`.
#[macro_export]
macro_rules! find {
    ($items:expr, $pattern:pat $(if $guard:expr)? => $value:expr) => {
        $items.into_iter().find_map(|item| match item {
            $pattern $(if $guard)? => Some($value),
            _ => None,
        })
    };
}

/// Whether any of `$items` matches `$pattern`.
#[macro_export]
macro_rules! any {
    ($items:expr, $pattern:pat $(if $guard:expr)?) => {
        $items.into_iter().any(|item| matches!(item, $pattern $(if $guard)?))
    };
}

impl Answers {
    pub fn add(&mut self, step: Step) {
        self.0.writes.extend(step.writes);
        self.0.after_sync.extend(step.after_sync);
        self.0.after_witness.extend(step.after_witness);
        self.0.now.extend(step.now);
        self.0.events.extend(step.events);
        self.0.vote_delay = step.vote_delay;
    }

    pub fn sent(&self) -> impl Iterator<Item = &Outgoing> {
        self.0.messages()
    }

    pub fn dispersal(&self) -> impl Iterator<Item = &DispersalMessage> {
        self.sent().filter_map(|it| find!([&it.message], Message::Dispersal(it) => it))
    }

    pub fn agreement(&self) -> impl Iterator<Item = &AgreementMessage> {
        self.sent().filter_map(|it| find!([&it.message], Message::Agreement(it) => it))
    }

    pub fn ledger(&self) -> impl Iterator<Item = &LedgerMessage> {
        self.sent().filter_map(|it| find!([&it.message], Message::Ledger(it) => it))
    }

    pub fn recovery(&self) -> impl Iterator<Item = &RecoveryMessage> {
        self.sent().filter_map(|it| find!([&it.message], Message::Recovery(it) => it))
    }

    pub fn link(&self) -> impl Iterator<Item = &LinkMessage> {
        self.sent().filter_map(|it| find!([&it.message], Message::Link(it) => it))
    }

    pub fn said(&self) -> impl Iterator<Item = &ViewMessage> {
        self.agreement().map(|message| &message.body)
    }

    pub fn has_lock_vote(&self) -> bool {
        any!(self.said(), ViewMessage::LockVote(..))
    }

    pub fn has_commit_vote(&self) -> bool {
        any!(self.said(), ViewMessage::CommitVote(..))
    }

    pub fn has_lane_vote(&self) -> bool {
        any!(self.dispersal(), DispersalMessage::Vote(..))
    }

    pub fn has_coin_share(&self) -> bool {
        any!(self.said(), ViewMessage::CoinShare(_))
    }

    pub fn has_view_change(&self) -> bool {
        any!(self.said(), ViewMessage::ViewChange(_))
    }

    /// The batches that it offered to anybody, lowest first.
    pub fn offered(&self) -> Vec<Header> {
        let offered =
            |it: &DispersalMessage| find!([it], DispersalMessage::Offer(it) => it.signed.header);
        let mut headers = Vec::from_iter(self.dispersal().filter_map(offered));
        headers.sort_by_key(Header::id);
        headers.dedup();
        headers
    }

    pub fn refusal(&self) -> Option<Refusal> {
        find!(&self.0.events, Event::Refused { why, .. } => *why)
    }

    pub fn proposed(&self) -> Option<Digest> {
        find!(self.said(), ViewMessage::Propose(it) => it.cut)
    }

    /// The view-change certificate in its proposal.
    pub fn new_view(&self) -> Option<ViewChangeCertificate> {
        find!(self.said(), ViewMessage::Propose(it) => it.new_view.clone())?
    }

    /// The lock that its view change reports.
    pub fn reported_lock(&self) -> Option<ElectedCertificate> {
        find!(self.said(), ViewMessage::ViewChange(it) => it.lock.clone()).expect("a view change")
    }
}
