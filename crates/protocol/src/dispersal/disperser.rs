//! Getting the owner's batches certified, and keeping them so until they are ordered (rules L2, L4,
//! L6 and L11). Whom to offer a batch to, and when, is the policy's choice.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidelog_core::{
    BatchId, BlockNumber, Digest, Encoding, Fences, ValidatorId, ValidatorSet, Vote,
};

use super::rounds::Rounds;
use crate::context::Context;
use crate::wire::{AvailabilityCertificate, DispersalMessage, HeaderMark, Offer, SignedHeader};

pub(crate) struct Disperser {
    /// The own batches that are not ordered. The lane's quota bounds them.
    batches: BTreeMap<BatchId, Dispersing>,
    /// Those of the newest block.
    fences: Fences,
}

struct Dispersing {
    signed: SignedHeader,
    mark: HeaderMark,
    bytes: Bytes,
    /// Dropped once there is a certificate, since it is three times the size of the batch.
    encoding: Option<Encoding>,
    rounds: Rounds,
    certificate: Option<AvailabilityCertificate>,
}

impl Disperser {
    pub(super) fn new(fences: Fences) -> Self {
        Self { batches: BTreeMap::new(), fences }
    }

    /// Begins on a batch that has been stored, and offers this validator its own chunk.
    pub(super) fn launch(
        &mut self,
        cx: &mut Context,
        signed: SignedHeader,
        bytes: Bytes,
        encoding: Option<Encoding>,
    ) {
        let (id, rounds) = (signed.header.id(), Rounds::new(signed.header, &self.fences));
        let mark = HeaderMark::of(&signed.header.tip());
        let batch = Dispersing { signed, mark, bytes, encoding, rounds, certificate: None };
        let earlier = self.batches.insert(id, batch);
        assert!(earlier.is_none(), "an owner disperses one batch at each height (rule L1)");
        self.offer(cx, id, cx.me());
    }

    /// Gives up the batches up to `last`, which need no certificate any more.
    pub(super) fn abandon(&mut self, last: BatchId) {
        self.batches.retain(|id, _| *id > last);
    }

    /// Sends `peer` its chunk, and returns the bytes of the chunk and its paths.
    pub fn offer(&mut self, cx: &mut Context, id: BatchId, peer: ValidatorId) -> usize {
        let Some(Dispersing { signed, bytes, encoding, rounds, .. }) = self.batches.get_mut(&id)
        else {
            return 0;
        };
        let chunk =
            encoding.get_or_insert_with(|| Encoding::of(cx.thresholds(), bytes)).chunk(peer);
        let as_of = rounds.open_to(&self.fences, peer).next().unwrap_or(self.fences.newest());
        let size =
            chunk.data.len() + size_of_val(&chunk.path[..]) + size_of_val(&chunk.row_path[..]);
        cx.send(peer, DispersalMessage::Offer(Box::new(Offer { signed: *signed, chunk, as_of })));
        size
    }

    /// Asks those that have their chunk for every vote of theirs that is missing. Returns the other
    /// peers, which need an offer.
    pub fn ask_again(&mut self, cx: &mut Context, id: BatchId) -> ValidatorSet {
        let mut silent = ValidatorSet::default();
        let Some(Dispersing { rounds, .. }) = self.batches.get_mut(&id) else { return silent };
        rounds.admit_everybody(&self.fences);
        for peer in cx.thresholds().validators() {
            if rounds.has_vote(peer) {
                for as_of in rounds.open_to(&self.fences, peer) {
                    cx.send(peer, DispersalMessage::WantVote(id, as_of));
                }
            } else {
                silent.insert(peer);
            }
        }
        if silent.contains(cx.me()) {
            silent.remove(cx.me());
            self.offer(cx, id, cx.me());
        }
        silent
    }

    /// Whether a vote with this `mark` is not about the batch that it disperses at `id`.
    pub fn has_other_header(&self, id: BatchId, mark: HeaderMark) -> bool {
        self.batches.get(&id).is_some_and(|batch| batch.mark != mark)
    }

    /// Takes a vote, and says whether that gives the batch a certificate to
    /// [announce](Self::announce).
    pub fn on_vote(
        &mut self,
        cx: &mut Context,
        voter: ValidatorId,
        (id, as_of): (BatchId, BlockNumber),
        vote: Vote,
    ) -> bool {
        self.batches.get_mut(&id).is_some_and(|batch| {
            batch.rounds.add(&self.fences, voter, as_of, vote);
            batch.certify(cx)
        })
    }

    /// Drops the votes and certificates that `fences` spoils. If the fences have changed, returns
    /// the batches that have a new certificate from their other votes.
    pub fn on_fences(&mut self, cx: &mut Context, fences: &Fences) -> Option<Vec<BatchId>> {
        (self.fences != *fences).then(|| {
            self.fences = fences.clone();
            let certify = |(id, batch): (&BatchId, &mut Dispersing)| {
                batch.rounds.on_fences(fences);
                batch.certificate.take_if(|it| !it.counts(cx.thresholds(), fences));
                batch.certify(cx).then_some(*id)
            };
            self.batches.iter_mut().filter_map(certify).collect()
        })
    }

    /// Sends everybody a batch's certificate (rule L6), and lazily to those that `can_wait`.
    pub fn announce(&self, cx: &mut Context, id: BatchId, can_wait: ValidatorSet) {
        if let Some(certificate) = self.batches.get(&id).and_then(|it| it.certificate.clone()) {
            let urgent = cx.thresholds().validators().filter(|it| !can_wait.contains(*it));
            cx.send_to(urgent.collect(), DispersalMessage::Certified(certificate.clone()));
            cx.send_lazily(can_wait, DispersalMessage::Certified(certificate));
        }
    }

    /// The hash of the charter that a batch proposes, if it proposes one.
    pub fn charter(&self, id: BatchId) -> Option<Digest> {
        self.batches.get(&id)?.signed.header.charter()
    }

    pub fn contains(&self, id: BatchId) -> bool {
        self.batches.contains_key(&id)
    }

    /// How many votes a batch has, unless it has a certificate or is no longer dispersed.
    pub fn votes(&self, id: BatchId) -> Option<usize> {
        self.batches.get(&id).filter(|it| it.certificate.is_none()).map(|it| it.rounds.votes())
    }

    pub fn has_vote(&self, id: BatchId, voter: ValidatorId) -> bool {
        self.batches.get(&id).is_some_and(|batch| batch.rounds.has_vote(voter))
    }
}

impl Dispersing {
    /// Makes a certificate if it has none and that has become possible, and returns whether it did.
    fn certify(&mut self, cx: &mut Context) -> bool {
        if self.certificate.is_some() {
            return false;
        }
        let Some(certificate) = self.rounds.certificate(cx) else { return false };
        (self.certificate, self.encoding) = (Some(certificate), None);
        true
    }
}
