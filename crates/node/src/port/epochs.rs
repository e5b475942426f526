//! The node's newest epoch, as its client port sees it (rule H9).
//!
//! Handlers look it up each time that they need it, and keep no copy. So a stream outlives a handover, and goes on
//! with the new keys and payers.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use tidelog_core::{Ack, Attestation, Block, Digest, Epoch, Protocol, Signer, Verifier};
use tokio::sync::watch;

use super::attesting_key::AttestingKey;
use super::rejection::Rejection;

#[derive(Clone)]
pub struct Epochs {
    newest: watch::Receiver<Epoch>,
    mirror_key: Option<Arc<SigningKey>>,
}

/// What signs a node's attestations in one epoch.
pub enum Attester {
    Validator(Arc<dyn Signer>),
    Mirror(Box<AttestingKey>),
}

impl Attester {
    pub fn attest(&self, block: &Block, topics: Digest) -> Attestation {
        match self {
            Self::Validator(signer) => Attestation::sign(block, topics, |it| signer.sign(it)),
            Self::Mirror(key) => key.attest(block, topics),
        }
    }
}

impl Epochs {
    pub fn new(newest: watch::Receiver<Epoch>, mirror_key: Option<SigningKey>) -> Self {
        Self { newest, mirror_key: mirror_key.map(Arc::new) }
    }

    pub fn is_mirror(&self) -> bool {
        self.mirror_key.is_some()
    }

    pub fn newest(&self) -> Epoch {
        self.newest.borrow().clone()
    }

    pub fn number(&self) -> u64 {
        self.newest.borrow().number()
    }

    /// The committee, and who may pay.
    pub fn verifier(&self) -> Arc<dyn Verifier> {
        self.newest.borrow().verifier.clone()
    }

    /// Whether a client that knows the newest epoch would have to ask for these `acks` again.
    pub fn are_stale(&self, acks: &[Ack]) -> bool {
        acks.first().is_some_and(|ack| ack.epoch < self.number())
    }

    /// The newest epoch's number, and this node's key in it.
    pub fn attester(&self) -> Result<(u64, Attester), Rejection> {
        let epoch = self.newest();
        self.require_member_in(&epoch)?;
        let attester = match self.mirror_key.as_deref() {
            Some(key) => Attester::Mirror(AttestingKey::new(key.clone(), &*epoch.verifier).into()),
            None => Attester::Validator(epoch.signer.clone().ok_or_else(Rejection::away)?),
        };
        Ok((epoch.number(), attester))
    }

    /// Fails at a leaver, at a newcomer that waits, and in a release that is too old. None of them learns of
    /// new blocks or gets acks, so a request that waited for those would hang.
    pub fn require_member(&self) -> Result<(), Rejection> {
        self.require_member_in(&self.newest.borrow())
    }

    /// Does `work`, and gives it up as soon as [`Self::require_member`] fails.
    pub async fn while_member<T>(
        &self,
        work: impl Future<Output = Result<T, Rejection>>,
    ) -> Result<T, Rejection> {
        let mut newest = self.newest.clone();
        let watch = async {
            self.require_member()?;
            while newest.changed().await.is_ok() {
                self.require_member()?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            Err(why) = watch => Err(why),
            done = work => done,
        }
    }

    fn require_member_in(&self, epoch: &Epoch) -> Result<(), Rejection> {
        let (terms, number) = (epoch.charter.terms(), epoch.number());
        let is_listed = match &self.mirror_key {
            // The founders' mirrors are only in the cluster file (rule U2).
            Some(_) if number == 0 => true,
            Some(key) => {
                terms.mirrors.iter().any(|it| it.signing_key == key.verifying_key().to_bytes())
            }
            None => epoch.signer.is_some(),
        };
        let why = match Protocol::KNOWN.contains(&terms.protocol) {
            true if is_listed => return Ok(()),
            true => format!("the charter of epoch {number} does not list this node's key"),
            false => format!("this node's release is too old for the protocol of epoch {number}"),
        };
        Err(Rejection::Unavailable(why))
    }
}
