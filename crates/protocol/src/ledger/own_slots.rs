//! Asking the peers where own batches were ordered, after a fast-forward has skipped their blocks
//! (rule O5).
//!
//! Those blocks come back by backfilling, which is a download, and so may never get its turn on a
//! thin link. Each peer's answer is a proof of order with its own ack, and f + 1 that agree make a
//! whole one.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{Ack, BatchId, BlockNumber, Header, OrderProof, ValidatorId};

use crate::context::Context;
use crate::wire::LedgerMessage;

/// How many batches are asked about at once.
const MOST_WANTED: usize = 16;
/// On all but thin links, backfilling has brought the blocks by then, and nobody need be asked.
const ASK_AFTER: Duration = Duration::from_secs(2);
/// The answers may stand in a long queue, to which repeats would only add.
const ASK_AGAIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct OwnSlots(BTreeMap<BatchId, Wanted>);

struct Wanted {
    header: Header,
    /// It is in no block up to this one.
    searched: BlockNumber,
    ask_at: Duration,
    /// Each peer's answer without its ack, and that ack, which is verified.
    answers: BTreeMap<ValidatorId, (OrderProof, Ack)>,
    proof: Option<OrderProof>,
}

impl OwnSlots {
    pub(super) fn on_answer(&mut self, cx: &mut Context, from: ValidatorId, mut it: OrderProof) {
        let Some(wanted) = self.0.get_mut(&it.header.id()) else { return };
        if wanted.header != it.header || wanted.answers.contains_key(&from) {
            return;
        }
        let is_true = |ack: &Ack| {
            ack.signer == from && cx.verifier.verify(from, &it.block.statement(), &ack.signature)
        };
        let Some(ack) = it.acks.pop().filter(is_true) else {
            return cx.env.ignore(from, "a false order ack");
        };
        wanted.answers.insert(from, (it.clone(), ack));
        let agreeing = wanted.answers.values().filter(|(other, _)| *other == it);
        let acks: Vec<_> = agreeing.map(|(_, ack)| *ack).collect();
        if acks.len() > cx.thresholds().f {
            wanted.proof = Some(OrderProof { acks, ..it });
        }
    }

    /// Asks a `peer` with a new connection at once. That may break again before the next round.
    pub(super) fn ask(&self, cx: &mut Context, peer: ValidatorId) {
        for (id, wanted) in self.0.iter().filter(|it| !it.1.answers.contains_key(&peer)) {
            cx.send_now([peer], LedgerMessage::WantSlot(*id, wanted.searched));
        }
    }

    /// Goes on asking about the batches `in_doubt`, each of which is in no block up to the one that
    /// comes with it. Forgets all others, and returns the proofs that are complete.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        in_doubt: impl Iterator<Item = (Header, BlockNumber)>,
    ) -> Vec<OrderProof> {
        let (mut earlier, mut proofs) = (std::mem::take(&mut self.0), Vec::new());
        for (header, searched) in in_doubt.take(MOST_WANTED) {
            let ask_at = cx.now() + ASK_AFTER;
            let new = || Wanted { header, searched, ask_at, answers: BTreeMap::new(), proof: None };
            let mut wanted = earlier.remove(&header.id()).unwrap_or_else(new);
            if let Some(proof) = wanted.proof.take() {
                proofs.push(proof);
                continue;
            }
            if cx.env.reached(wanted.ask_at) {
                wanted.ask_at = cx.now() + ASK_AGAIN;
                let peers = cx.thresholds().validators();
                let silent = peers.filter(|peer| !wanted.answers.contains_key(peer));
                cx.send_now(silent, LedgerMessage::WantSlot(header.id(), searched));
            }
            self.0.insert(header.id(), wanted);
        }
        proofs
    }
}
