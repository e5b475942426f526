//! One epoch as a node knows it, and the way to the next (rules H3, H5 and H6).

use std::fmt;
use std::sync::Arc;

use crate::{
    ApprovedCharter, Charter, CharterError, Digest, FullBlock, Handover, HandoverError, Signer,
    Terms, ValidatorId, ValidatorSet, Verifier,
};

/// A node's keys in every epoch. It is a trait for the same reason as [`Signer`] is.
pub trait Keychain: Send + Sync {
    /// The charter that the cluster file stands for.
    fn founding(&self) -> Arc<Charter>;

    /// The committee of `charter`, with this node's quotas.
    fn verifier(&self, charter: &Charter) -> Arc<dyn Verifier>;

    /// This node's keys under `charter`, unless that lists none of them, or names a protocol that this
    /// release does not speak.
    fn signer(&self, charter: &Charter) -> Option<Arc<dyn Signer>>;
}

/// An epoch that is known to have begun.
#[derive(Clone)]
pub struct Epoch {
    /// Its charter.
    pub charter: Arc<Charter>,
    /// Its first block, which is block 0 for the founders.
    pub first_block: Arc<FullBlock>,
    /// What has ended each earlier epoch, from epoch 0 on.
    pub handovers: Vec<Arc<Handover>>,
    /// Its committee.
    pub verifier: Arc<dyn Verifier>,
    /// This node's keys, if it can take part.
    pub signer: Option<Arc<dyn Signer>>,
}

impl Epoch {
    /// The epoch that follows `handovers`, which were checked before they were stored.
    pub fn after(keys: &dyn Keychain, handovers: Vec<Arc<Handover>>) -> Result<Self, CharterError> {
        let Some((last, earlier)) = handovers.split_last() else { return Ok(Self::founding(keys)) };
        let founders = keys.founding().signers().clone();
        let (mut sizes, mut parties) = (founders.sizes().clone(), founders.party_lists().clone());
        for Handover { proof, .. } in earlier.iter().map(|it| &**it) {
            let terms = Terms::decode(&proof.charter)?;
            sizes = sizes.then(proof.block.end_slot(), terms.seats.len());
            parties = parties.then(proof.block.end_slot(), &terms.settings().parties);
        }
        let charter = Charter::parse(&last.proof.charter)?.in_force_after(
            &last.proof.block,
            &sizes,
            &parties,
        );
        Ok(Self::new(keys, charter.into(), handovers))
    }

    /// Epoch 0.
    pub fn founding(keys: &dyn Keychain) -> Self {
        Self::new(keys, keys.founding(), Vec::new())
    }

    /// The next epoch, given a true `handover` to `charter`.
    #[must_use]
    pub fn next(
        &self,
        keys: &dyn Keychain,
        handover: Arc<Handover>,
        charter: Arc<Charter>,
    ) -> Self {
        let charter = Arc::unwrap_or_clone(charter).in_force_after(
            &handover.proof.block,
            self.verifier.sizes(),
            self.verifier.party_lists(),
        );
        Self::new(keys, charter.into(), self.handovers.iter().cloned().chain([handover]).collect())
    }

    fn new(keys: &dyn Keychain, charter: Arc<Charter>, handovers: Vec<Arc<Handover>>) -> Self {
        let (verifier, signer) = (keys.verifier(&charter), keys.signer(&charter));
        let first_block = Arc::new(match handovers.last() {
            Some(handover) => handover.first_block(&charter),
            None => FullBlock::genesis(verifier.thresholds()),
        });
        Self { charter, first_block, handovers, verifier, signer }
    }

    /// Its number.
    pub fn number(&self) -> u64 {
        self.charter.terms().epoch
    }

    /// The hash of the block that ended the epoch before, or ZERO. Every header that this epoch orders descends from
    /// an opening that holds it, and so cannot have been made earlier (rule L8).
    pub fn origin(&self) -> Digest {
        self.first_block.block.parent
    }

    /// The charter of `approved`, if it may be ordered in this epoch.
    pub fn check_approved(
        &self,
        keys: &dyn Keychain,
        approved: &ApprovedCharter,
    ) -> Result<Charter, HandoverError> {
        let next = approved.verify_with(&self.charter, &*self.verifier)?;
        let decode = |it: &Arc<Handover>| Terms::decode(&it.proof.charter).ok();
        let founding = keys.founding().terms().clone();
        for earlier in self.handovers.iter().rev().filter_map(decode).chain([founding]) {
            self.charter.check_retired(&earlier, &next)?;
        }
        Ok(next)
    }

    /// The next charter, if `handover` ends this epoch.
    pub fn check_handover(&self, handover: &Handover) -> Result<Charter, HandoverError> {
        if !handover.has_its_table() {
            return Err(HandoverError::Accounts);
        }
        handover.proof.verify_with(&self.charter, &*self.verifier)
    }

    /// The seats that have other keys than in the `earlier` epoch, or that only one of the two has.
    pub fn seats_changed_since(&self, earlier: &Self) -> ValidatorSet {
        let [new, old] = [self, earlier].map(|it| &it.charter.terms().seats);
        let differs =
            |seat: &usize| new.get(*seat).map(|it| &it.keys) != old.get(*seat).map(|it| &it.keys);
        (0..new.len().max(old.len())).filter(differs).map(|it| ValidatorId(it as u16)).collect()
    }
}

impl fmt::Debug for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "epoch {} from block {} on", self.number(), self.first_block.block.number)
    }
}
