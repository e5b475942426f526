//! The head of the log: a slot that was ordered just now (rule O6).
//!
//! Acks show that a slot is not too high. But a liar could show an old one.
//! So a head is the slot of a barrier that answers this client's
//! challenge, and its age is counted from when that challenge was drawn.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_api::{BarrierProof, HeadRequest, MAX_SMALL_RESPONSE_BYTES, PAYING_HEADER};
use tidelog_core::{Accounts, NodeId, Slot};
use tokio::time::Instant;
use tonic::metadata::MetadataValue;

use crate::Error;
use crate::audit::Auditor;
use crate::connection::{Stub, answered};
use crate::error::Lie;
use crate::members::numbered;
use crate::race::first_answer;
use crate::sources::Plan;
use crate::validators::Validators;

/// An older head is not used, and one of half this age is renewed while it is still in use.
const OLDEST: Duration = Duration::from_secs(10);

/// How each source is asked for a barrier.
#[derive(Clone, Copy)]
struct Question {
    accounts: bool,
    /// It may then use what the node reserves for paying, and the node sets it no limit.
    is_for_paying: bool,
    limit: Duration,
}

const FOR_READING: Question = Question { accounts: false, is_for_paying: false, limit: OLDEST };
const FOR_PAYING: Question = Question { is_for_paying: true, ..FOR_READING };

/// Clones share what they know.
#[derive(Clone, Default)]
pub(crate) struct Head {
    known: Arc<Mutex<Option<(Instant, Slot)>>>,
    /// Held by whoever renews it, so that many callers share one barrier.
    renewing: Arc<tokio::sync::Mutex<()>>,
    is_for_paying: bool,
}

impl Head {
    /// One that no readers of the same client can keep from being renewed.
    pub fn for_paying() -> Self {
        Self { is_for_paying: true, ..Self::default() }
    }

    /// A slot after all that was saved [`OLDEST`] ago.
    pub async fn recent(&self, validators: &Validators) -> Result<Slot, Error> {
        if let Some(slot) = self.younger_than(OLDEST) {
            if self.younger_than(OLDEST / 2).is_none()
                && let Ok(renewing) = self.renewing.clone().try_lock_owned()
            {
                let (head, validators) = (self.clone(), validators.clone());
                tokio::spawn(async move { drop((head.fresh(&validators).await, renewing)) });
            }
            return Ok(slot);
        }
        let _renewing = self.renewing.lock().await;
        match self.younger_than(OLDEST) {
            Some(slot) => Ok(slot),
            None => self.fresh(validators).await,
        }
    }

    /// A slot after all that was saved before this call.
    pub async fn fresh(&self, validators: &Validators) -> Result<Slot, Error> {
        let question = if self.is_for_paying { FOR_PAYING } else { FOR_READING };
        let (asked, slot) =
            barrier(validators, || at_voters(validators), question, Auditor::barrier).await?;
        let mut known = self.known.lock();
        *known = known.max(Some((asked, slot)));
        Ok(slot)
    }

    fn younger_than(&self, age: Duration) -> Option<Slot> {
        self.known.lock().filter(|(asked, _)| asked.elapsed() < age).map(|(_, slot)| slot)
    }
}

/// A slot after all that was saved before this call, and when its challenge was drawn.
pub(crate) async fn fresh_head(validators: &Validators) -> Result<(Instant, Slot), Error> {
    barrier(validators, || at_voters(validators), FOR_READING, Auditor::barrier).await
}

/// Has the keys of the client's newest epoch sign a new barrier, and follows any handovers on the way. Mirrors are
/// asked too, since a reader may be admitted only there. Returns the barrier's slot.
pub(crate) async fn prove_epoch(validators: &Validators, follows: bool) -> Result<Slot, Error> {
    let limit = Some(validators.options.timeout).filter(|_| !follows);
    let plan =
        || Plan { retries: true, patience: limit, deadline: limit, ..validators.readers(None) };
    Ok(barrier(validators, plan, FOR_READING, Auditor::barrier).await?.1)
}

/// A table of accounts that covers all that was saved before this call.
pub(crate) async fn fresh_table(validators: &Validators) -> Result<Accounts, Error> {
    let question = Question { accounts: true, ..FOR_PAYING };
    Ok(barrier(validators, || at_voters(validators), question, Auditor::barrier_table).await?.1)
}

/// Proves for a payer that the client's epoch had not ended before this call. It asks only `source`, and once.
pub(crate) async fn prove_epoch_at(
    validators: &Validators,
    source: NodeId,
    limit: Duration,
) -> Result<(), Error> {
    let sources = || vec![(source, validators.role(source))];
    let plan = || Plan {
        sources: sources(),
        liars: 0,
        retries: false,
        patience: Some(limit),
        deadline: None,
    };
    barrier(validators, plan, Question { limit, ..FOR_PAYING }, Auditor::barrier).await.map(drop)
}

fn at_voters(validators: &Validators) -> Plan {
    Plan { retries: true, deadline: Some(validators.options.timeout), ..validators.voters() }
}

async fn barrier<T: Send>(
    validators: &Validators,
    plan: impl Fn() -> Plan,
    Question { accounts, is_for_paying, limit }: Question,
    verify: fn(&mut Auditor, BarrierProof, &[u8]) -> Result<T, Lie>,
) -> Result<(Instant, T), Error> {
    let ask = |source, stub: Stub| async move {
        let (asked, challenge) = (Instant::now(), rand::random::<[u8; 32]>());
        let request = HeadRequest { challenge: Bytes::copy_from_slice(&challenge), accounts };
        let mut request = tonic::Request::new(request);
        if is_for_paying {
            request.metadata_mut().insert(PAYING_HEADER, MetadataValue::from_static("true"));
        }
        let mut stub = stub.max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
        let proof = answered(numbered(source), limit, stub.get_head(request)).await?.into_inner();
        let answer = verify(&mut Auditor::new(validators.epochs.committee()?), proof, &challenge);
        Ok((asked, answer.map_err(|lie| lie.by(numbered(source)))?))
    };
    first_answer(validators, plan, ask).await
}
