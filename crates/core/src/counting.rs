//! What decides whether a payer's header counts (rules X2 and X4).

use crate::{
    BatchContext, Digest, Hasher, PayerHeader, PayerPart, Payers, Protocol, Slot, Thresholds,
    Verifier,
};

/// All of a cluster that decides whether a signed batch counts.
#[derive(Clone, Copy, Debug)]
pub struct Counting<'a> {
    /// The cluster's identity.
    pub cluster: Digest,
    /// Its size.
    pub thresholds: Thresholds,
    /// Who may pay.
    pub payers: &'a Payers,
    /// The version of the rules.
    pub protocol: Protocol,
    /// What a batch must name as its `parties`. That is the epoch in which they last changed.
    pub parties: u64,
}

impl<'a> Counting<'a> {
    /// That of a cluster which is before its start of signing, and stays there since nobody may pay.
    pub const NO_PAYERS: Counting<'static> = Counting {
        cluster: Digest::ZERO,
        thresholds: Thresholds { n: 4, f: 1, q: 3, k: 2 },
        payers: &Payers::NONE,
        protocol: Protocol::UNSIGNED,
        parties: 0,
    };

    /// That under which the batch at `slot` was ordered, as far as its digest goes (rule H12).
    pub fn at(verifier: &'a dyn Verifier, slot: Slot) -> Self {
        Self { thresholds: verifier.sizes().at(slot), ..Self::of(verifier) }
    }

    /// That of the verifier's epoch.
    pub fn of(verifier: &'a dyn Verifier) -> Self {
        let rules = verifier.rules();
        Self {
            cluster: verifier.cluster(),
            thresholds: verifier.thresholds(),
            payers: &rules.payers,
            protocol: rules.protocol,
            parties: rules.parties.changed_in(),
        }
    }
}

impl PayerHeader {
    /// What the payer signs, and the batch's name in its chain.
    ///
    /// It covers n, because the chunks of a small batch can verify under another n and decode to nothing.
    pub fn digest(&self, counting: &Counting) -> Digest {
        let format: u8 = if self.part.context.is_some() { 2 } else { 1 };
        let hasher = Hasher::new(b"tidelog/signed/").digest(&counting.cluster);
        self.part
            .hash_into(hasher.number(counting.thresholds.n as u64).number(format))
            .number(self.length)
            .number(self.count)
            .digest(&self.root)
            .digest(&self.prints)
            .finish()
    }

    /// Whether the key that its term names has signed it, for this cluster and its size.
    pub fn is_signed(&self, counting: &Counting) -> bool {
        let PayerPart { account, term, signature, .. } = &self.part;
        counting.payers.verify(*account, term.key, &self.digest(counting), signature)
    }

    /// Whether it has the format of the present protocol, and unless it is empty, names the present
    /// parties (rule X4).
    pub fn is_current(&self, counting: &Counting) -> bool {
        let has_the_parties = |it: BatchContext| self.length == 0 || it.parties == counting.parties;
        self.part.context.is_some() == counting.protocol.has_timestamps()
            && self.part.context.is_none_or(has_the_parties)
    }

    /// The account's chain hash after this batch has counted on top of `before`.
    ///
    /// A takeover is hashed onto `before` too, and not onto its `previous`. Otherwise a server could
    /// hide the batches just before it.
    pub fn chain_after(&self, counting: &Counting, before: &Digest) -> Digest {
        Hasher::new(b"tidelog/chain/").digest(before).digest(&self.digest(counting)).finish()
    }
}
