//! The last block of an epoch, and the signatures that hand over from there (rules H4 and H5).

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{
    Ack, BlockNumber, Digest, FullBlock, Header, Parties, Signature, Statement, ValidatorId,
    ValidatorSet,
};

use crate::context::Context;
use crate::wire::HandoverMessage;

#[derive(Default)]
pub(crate) struct Ending {
    /// The last block and the next charter's hash, once a block has ordered a charter.
    ordered: Option<(BlockNumber, Digest)>,
    /// Since when this process has had the last block.
    ended_at: Option<Duration>,
    /// This validator's, once it has the last block and its notice is over.
    signature: Option<Signature>,
    /// A signature may come before the block that it is on.
    unverified: BTreeMap<ValidatorId, Signature>,
    verified: BTreeMap<ValidatorId, Signature>,
}

impl Ending {
    /// A charter can only be in the last W of the `recent` blocks, since no block follows the last.
    pub fn new(cx: &Context, recent: &[&FullBlock]) -> Self {
        let mut ending = Self::default();
        recent.iter().for_each(|block| ending.on_block(cx, block));
        ending
    }

    /// The epoch's first charter ends it with the last instance that can be open without `block`.
    pub fn on_block(&mut self, cx: &Context, block: &FullBlock) {
        let last = block.block.number.plus(cx.env.window() - 1);
        let first = || Some((last, block.headers.iter().find_map(Header::charter)?));
        self.ordered = self.ordered.or_else(first);
    }

    pub fn last_block(&self) -> Option<BlockNumber> {
        self.ordered.map(|(last, _)| last)
    }

    pub fn charter(&self) -> Option<Digest> {
        self.ordered.map(|(_, charter)| charter)
    }

    pub fn on_signature(&mut self, from: ValidatorId, signature: Signature) {
        if !self.verified.contains_key(&from) {
            self.unverified.insert(from, signature);
        }
    }

    /// Signs if `head` is the last block, but only after a notice unless the charter is known to
    /// keep the parties (rule Y8). Returns q signatures on it, once it has them.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        head: &FullBlock,
        keeps_parties: bool,
    ) -> Option<Vec<Ack>> {
        let (_, charter) = self.ordered.filter(|(last, _)| *last == head.block.number)?;
        let statement = Statement::Handover { block: head.block.hash(), charter };
        let ended_at = *self.ended_at.get_or_insert(cx.now());
        if self.signature.is_none() && (keeps_parties || cx.env.reached(ended_at + Parties::NOTICE))
        {
            self.signature = Some(cx.signer.sign(&statement));
            self.resend(cx, cx.env.everyone());
        }
        for (signer, signature) in std::mem::take(&mut self.unverified) {
            match cx.verifier.verify(signer, &statement, &signature) {
                true => _ = self.verified.insert(signer, signature),
                false => cx.env.ignore(signer, "a false signature on the handover"),
            }
        }
        let (q, epoch) = (cx.thresholds().q, cx.epoch());
        let acks =
            self.verified.iter().map(|(&signer, &signature)| Ack { signer, signature, epoch });
        (self.verified.len() >= q).then(|| acks.take(q).collect())
    }

    /// Sends this validator's signature, if it has signed (rule A10).
    pub fn resend(&self, cx: &mut Context, to: ValidatorSet) {
        if let Some(signature) = self.signature {
            cx.send_to(to, HandoverMessage::Signature(signature));
        }
    }
}
