//! Checks the charters that clients propose, and hands the sound ones to the orderer (rule H3).
//!
//! The approvals are the authority, so any known client may propose. Checking them takes q signatures, and only a
//! charter that has them gets its keys checked, which takes a pairing for each seat. The port checks one charter
//! at a time, and remembers its last verdicts, so no client can keep more than one thread busy with that.

use std::num::NonZero;
use std::sync::Arc;

use clru::CLruCache;
use tidelog_core::{ApprovedCharter, Charter, Digest, Epoch, HandoverError, Keychain, ProofError};
use tidelog_protocol::Input;
use tokio::sync::{Mutex, mpsc};

use super::epochs::Epochs;
use super::permit::Permit;
use super::rejection::Rejection;
use super::storage::off_runtime;

/// What one approval takes in a request, in protobuf or in JSON.
const APPROVAL_BYTES: usize = 256;
const REMEMBERED: NonZero<usize> = NonZero::new(4).unwrap();

/// What is known of a charter that a quorum has approved.
type Verdict = Result<Arc<ApprovedCharter>, HandoverError>;

pub struct Proposals {
    epochs: Epochs,
    keychain: Arc<dyn Keychain>,
    orderer: mpsc::Sender<Input>,
    verdicts: Arc<Mutex<CLruCache<(u64, Digest), Verdict>>>,
}

impl Proposals {
    pub fn new(epochs: Epochs, keychain: Arc<dyn Keychain>, orderer: mpsc::Sender<Input>) -> Self {
        Self { epochs, keychain, orderer, verdicts: Arc::new(CLruCache::new(REMEMBERED).into()) }
    }

    /// How many approvals a request may have, and how many bytes.
    pub fn limits(&self) -> (usize, usize) {
        let size = self.epochs.verifier().thresholds();
        (size.n, Charter::most_bytes(size.most_seats_next()) + size.n * APPROVAL_BYTES)
    }

    /// Whether `approved` has begun an epoch.
    pub fn is_in_force(&self, approved: &ApprovedCharter) -> bool {
        self.epochs.newest().handovers.iter().any(|it| it.proof.charter == approved.charter)
    }

    pub async fn propose(
        &self,
        approved: ApprovedCharter,
        permit: &Permit,
    ) -> Result<(), Rejection> {
        let approved = self.check(Arc::new(approved), permit).await?;
        self.orderer.send(Input::Propose(approved)).await.map_err(|_| Rejection::away())
    }

    async fn check(
        &self,
        approved: Arc<ApprovedCharter>,
        permit: &Permit,
    ) -> Result<Arc<ApprovedCharter>, Rejection> {
        let mut verdicts = {
            let _turn = permit.turn().await;
            self.verdicts.clone().lock_owned().await
        };
        let (epoch, keychain) = (self.epochs.newest(), self.keychain.clone());
        // The thread holds the lock, since it goes on if the client hangs up.
        let check = move || {
            let name = (epoch.number(), approved.hash());
            let verdict = verdicts.get(&name).cloned().unwrap_or_else(|| {
                epoch.check_approved(&*keychain, &approved).map(|_| approved.clone())
            });
            if !matches!(verdict, Err(HandoverError::Signatures(_))) {
                verdicts.put(name, verdict.clone());
            }
            verdict.map_err(|why| explain(&why, &epoch))
        };
        off_runtime(check).await?
    }
}

fn explain(why: &HandoverError, epoch: &Epoch) -> Rejection {
    use HandoverError::Signatures;
    let reason = match *why {
        Signatures(ProofError::OtherEpoch { named, known }) if named > known => {
            let why = format!(
                "the approvals are of epoch {named}, and this validator is in epoch {known}"
            );
            return Rejection::Unavailable(why);
        }
        Signatures(ProofError::OtherEpoch { named, .. }) => format!(
            "it was approved in epoch {named}, which another charter has ended; draft and approve it again"
        ),
        Signatures(ProofError::TooFewAcks { held, needed }) => {
            format!("it has {held} approvals, and needs {needed}; collect more")
        }
        Signatures(ProofError::FalseAck(seat)) => format!(
            "the approval of seat {seat} is repeated, or is not that seat's signature on this charter in epoch {}; \
             replace it",
            epoch.number()
        ),
        _ => why.to_string(),
    };
    Rejection::Invalid(format!("the charter is refused: {reason}"))
}
