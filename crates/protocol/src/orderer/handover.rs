//! Ending an epoch, and taking every part into the next (rules H3 to H7).
//!
//! The orderer lives on, and so do its clients' submissions, barriers and streams. Without a key for its epoch it
//! has no *seat*: it then only follows handover proofs and serves them, as a newcomer and a leaver must.

use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::{
    ApprovedCharter, BlockNumber, Epoch, Handover, HandoverError, Header, ValidatorId, codec,
};

use super::machine::Orderer;
use crate::handover::Epochs;
use crate::wire::{HandoverMessage, Record};

impl Orderer {
    /// The epoch that it is in, unless it was set up without a keychain.
    pub fn epoch(&self) -> Option<&Epoch> {
        self.epochs.as_ref().map(Epochs::present)
    }

    /// The handover proofs among the values of a validator's safety `records`, in no particular order.
    pub fn handovers_in(
        records: impl IntoIterator<Item = Bytes>,
    ) -> impl Iterator<Item = Arc<Handover>> {
        records.into_iter().filter_map(|value| match codec::decode(&value) {
            Ok(Record::Handover(_, handover)) => Some(handover),
            _ => None,
        })
    }

    pub(super) fn has_seat(&self) -> bool {
        self.epoch().is_none_or(|it| it.signer.is_some())
    }

    pub(super) fn propose_charter(&mut self, approved: Arc<ApprovedCharter>) {
        let (Some(epochs), hash) = (&mut self.epochs, approved.hash()) else { return };
        if let Err(why) = epochs.keep(&mut self.cx, approved) {
            tracing::warn!(%hash, "this charter is not proposed: {why}");
        } else if epochs.charter(&hash).is_some() {
            self.owner.charter = Some(hash);
        }
    }

    pub(super) fn take_handover(&mut self, handover: Arc<Handover>) {
        if let Some(Err(why)) = self.epochs.as_mut().map(|it| it.on_proof(handover)) {
            tracing::warn!("the handover proof that this validator was given is false: {why}");
        }
    }

    pub(super) fn on_handover_message(&mut self, from: ValidatorId, message: HandoverMessage) {
        let Self { cx, policy, ending, epochs: Some(epochs), .. } = self else { return };
        match message {
            HandoverMessage::Charter(approved) => {
                // Any other refusal may come from a cluster file with other payers (rule M8).
                if let Err(HandoverError::Signatures(_)) = epochs.keep(cx, approved) {
                    cx.env.ignore(from, "a charter with false approvals");
                }
            }
            HandoverMessage::Signature(signature) => ending.on_signature(from, signature),
            HandoverMessage::WantProof(epoch) => epochs.serve(cx, from, epoch),
            HandoverMessage::Proof(handover) => epochs.on_proof_from(cx.now(), from, handover),
            HandoverMessage::Entered(epoch) if epoch > cx.epoch() => {
                let is_close = ending.charter().is_some_and(|it| epochs.charter(&it).is_some());
                if !epochs.is_forger(cx.now(), from) {
                    policy.on_later_epoch(&cx.env, from, is_close);
                }
            }
            HandoverMessage::Entered(epoch) if epoch < cx.epoch() => {
                if cx.admits(from, 1) {
                    cx.send(from, HandoverMessage::Entered(cx.epoch()));
                }
            }
            HandoverMessage::Entered(_) => {
                if cx.admits(from, 20) && self.has_seat() {
                    self.resend_to(from);
                }
            }
        }
    }

    /// Tells the peers that may be behind, and asks those that say that they are ahead.
    pub(super) fn follow_epochs(&mut self) {
        let Self { cx, policy, epochs: Some(epochs), .. } = self else { return };
        epochs.drive(cx);
        let source = policy.source_of_handover(&mut cx.env);
        cx.send_now(source, HandoverMessage::WantProof(cx.epoch()));
    }

    /// Signs the last block, and makes the proof when it can.
    pub(super) fn end_epoch(&mut self) {
        let Self { cx, owner, ledger, ending, epochs: Some(epochs), .. } = self else { return };
        let Some(charter) = ending.charter() else { return };
        owner.charter = None;
        if let Some(signatures) = ending.drive(cx, ledger.head(), epochs.keeps_parties(&charter)) {
            epochs.prove(ledger.head(), &charter, signatures);
        }
    }

    /// Whether it has a seat, and expects to keep it. Otherwise it seals nothing new (rule H14).
    pub(super) fn keeps_seat(&self) -> bool {
        self.has_seat()
            && !self.epochs.as_ref().is_some_and(|it| it.expects_to_leave(self.cx.now()))
    }

    pub(super) fn left_over(&self) -> Vec<(Header, BlockNumber)> {
        if self.has_seat() { Vec::new() } else { self.owner.accepted().collect() }
    }

    /// Enters the next epoch if that is proven. All of this is in one step, and so in one commit.
    pub(super) fn enter_next_epoch(&mut self) -> Option<Epoch> {
        let Self { cx, policy, recovery, owner, lanes, agreement, ledger, epochs, .. } = self;
        let size = cx.thresholds();
        let changed = epochs.as_mut()?.advance(cx)?;
        let epoch = epochs.as_ref()?.present().clone();
        let first = &epoch.first_block;
        let has_seat = epoch.signer.is_some();
        tracing::info!(epoch = epoch.number(), block = %first.block.number, has_seat, "entering an epoch");
        changed.iter().for_each(|seat| cx.env.pardon(seat));
        policy.on_epoch(&cx.env, &changed);
        // A former key may have voted without storing anything, and the voters of an old batch need not be a
        // quorum of another number of seats (rule H12).
        let owes_all = changed.contains(cx.me()) || cx.thresholds() != size;
        recovery.enter(cx, lanes, ledger, &changed, owes_all);
        owner.enter(cx, first);
        lanes.enter(cx, first, &changed);
        agreement.enter(cx, first);
        ledger.enter(cx, first);
        (self.ending, self.records) = Default::default();
        self.on_block(first);
        Some(epoch)
    }
}
