//! A payer that follows no policy, and gives its batches to whichever lanes a story names (rule X21).
//!
//! It learns what has counted from the checker's model, and so needs no answers.

use std::time::Duration;

use rand::RngExt;
use tidelog_chain::{Action, CallId};
use tidelog_core::{
    Account, Batch, Counting, Digest, Envelope, Parked, Placement, SignedBatch, ValidatorId,
};

use super::Cluster;
use super::scatterer::Scatterer;
use crate::payers::{FIRST_KEY, signer};

impl Cluster {
    /// A payer of `account` that has signed nothing yet.
    pub fn new_scatterer(&mut self, account: u16) -> Scatterer {
        let (streams, calls, uncounted) = Default::default();
        Scatterer {
            account: Account(account),
            client: self.world.new_client(),
            streams,
            calls,
            uncounted,
        }
    }

    /// Has `payer` forget its batches that have counted or never will, and says how many are left.
    pub fn look_at_chain(&mut self, payer: &mut Scatterer) -> usize {
        self.world.complete_chains();
        let row = self.world.audit.chains.tip(payer.account);
        let counting = Counting::of(&**self.world.newest_verifier());
        let is_next = |it: &SignedBatch| match it.header.length {
            0 => row.is_none_or(|row| row.term < it.header.part.term),
            _ => row.is_some_and(|row| row.chain == it.header.part.previous),
        };
        let next = payer.uncounted.iter().position(|it| {
            is_next(it) && it.header.is_current(&counting) && it.header.is_signed(&counting)
        });
        payer.uncounted.drain(..next.unwrap_or(payer.uncounted.len()));
        payer.uncounted.len()
    }

    /// Has `payer` sign a takeover, and give up all that it has signed before.
    pub fn sign_takeover(&mut self, payer: &mut Scatterer) -> SignedBatch {
        let counter =
            self.world.audit.chains.tip(payer.account).map_or(0, |it| it.term.counter) + 1;
        let placement = Placement::takeover(counter, Digest(self.world.rng.random()));
        payer.uncounted = [self.sign_at(payer, placement, &Batch::default())].into();
        payer.uncounted[0].clone()
    }

    /// Has `payer` sign a payment of so many `bytes` after all that it has signed. `None` until the
    /// account has a chain, or while its own takeover is under way.
    pub fn sign_next(&mut self, payer: &mut Scatterer, bytes: usize) -> Option<SignedBatch> {
        self.look_at_chain(payer);
        let (chains, verifier) = (&self.world.audit.chains, self.world.newest_verifier());
        let (last, previous) = match payer.uncounted.back().map(|it| it.header) {
            Some(last) if last.length == 0 => return None,
            Some(last) => (last, last.chain_after(&Counting::of(&**verifier), &last.part.previous)),
            None => (chains.chain(payer.account).last()?.header, chains.tip(payer.account)?.chain),
        };
        let placement = Placement {
            counter: last.part.term.counter,
            previous,
            elapsed: 1,
            timestamp: self.true_time(),
            height: last.part.context?.height + 1,
        };
        let key: [u8; 16] = self.world.rng.random();
        let payment = Envelope::payment(&key, [b"bob"], &vec![0; bytes]).expect("within limits");
        let batch = Batch::of([payment.bytes()]).expect("within limits");
        payer.uncounted.push_back(self.sign_at(payer, placement, &batch));
        payer.uncounted.back().cloned()
    }

    pub(crate) fn sign_at(
        &self,
        payer: &Scatterer,
        placement: Placement,
        batch: &Batch,
    ) -> SignedBatch {
        let verifier = &**self.world.newest_verifier();
        signer(verifier, payer.account, FIRST_KEY).sign(&Counting::of(verifier), placement, batch)
    }

    /// Has `payer` send `batch` to validator `at`, on a new stream if the last has ended.
    pub fn scatter(&mut self, payer: &mut Scatterer, at: u16, batch: &SignedBatch) -> &mut Self {
        let at = ValidatorId(at);
        if payer.streams.get(&at).is_none_or(|call| !self.world.has_call(payer.client, *call)) {
            payer.calls += 1;
            // The last one may only be on its way.
            if let Some(last) = payer.streams.insert(at, CallId(payer.calls)) {
                self.world.act_after(Duration::from_secs(5), payer.client, Action::Close(last));
            }
            self.world.act_for(payer.client, Action::Open(CallId(payer.calls), at));
        }
        self.world.act_for(payer.client, Action::Send(payer.streams[&at], batch.clone()));
        self
    }

    /// The batches that wait for their slots after the newest block.
    pub fn parked(&self) -> &[Parked] {
        self.world.truth.parked()
    }
}
