//! The head of the log: a slot that was ordered just now (rule O6).
//!
//! Acks show that a slot is not too high. But a liar could show an old one.
//! So a head is the slot of a barrier that answers this client's
//! challenge, and its age is counted from when that challenge was drawn.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidelog_api::{HeadRequest, MAX_SMALL_RESPONSE_BYTES};
use tidelog_core::{Slot, ValidatorId};
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::audit::Auditor;
use crate::validators::{Validators, answered};

/// An older head is not used, and one of half this age is renewed while it is still in use.
const OLDEST: Duration = Duration::from_secs(10);
/// A validator has this long before the next one is asked as well.
const ASK_ANOTHER: Duration = Duration::from_secs(2);
/// The same after a failure.
const PAUSE: Duration = Duration::from_millis(100);

/// Clones share what they know.
#[derive(Clone, Default)]
pub(crate) struct Head {
    known: Arc<Mutex<Option<(Instant, Slot)>>>,
    /// Held by whoever renews it, so that many callers share one barrier.
    renewing: Arc<tokio::sync::Mutex<()>>,
}

impl Head {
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
        let (mut trouble, patience) = (None, validators.options.timeout);
        let Ok(answer) = timeout(patience, ask_in_turn(validators, &mut trouble)).await else {
            let silent = || Error::unavailable(validators.home(), "nothing was ordered");
            return Err(trouble.unwrap_or_else(silent));
        };
        let (asked, slot) = answer?;
        let mut known = self.known.lock();
        *known = known.max(Some((asked, slot)));
        Ok(slot)
    }

    fn younger_than(&self, age: Duration) -> Option<Slot> {
        self.known.lock().filter(|(asked, _)| asked.elapsed() < age).map(|(_, slot)| slot)
    }
}

/// Asks one validator after another, round and round, and takes the first true answer.
async fn ask_in_turn(
    validators: &Validators,
    trouble: &mut Option<Error>,
) -> Result<(Instant, Slot), Error> {
    let (mut waiting, mut asked) = (validators.candidates(), FuturesUnordered::new());
    loop {
        if !waiting.is_empty() {
            let validator = waiting.remove(0);
            asked.push(async move { (validator, ask(validators, validator).await) });
        }
        match timeout(ASK_ANOTHER, asked.next()).await {
            Ok(Some((_, Ok(answer)))) => return Ok(answer),
            Ok(Some((validator, Err(error @ Error::Unavailable { .. })))) => {
                *trouble = Some(error);
                waiting.push(validator);
                sleep(PAUSE).await;
            }
            Ok(Some((_, Err(error)))) if waiting.is_empty() && asked.is_empty() => {
                return Err(trouble.take().unwrap_or(error));
            }
            Ok(Some((_, Err(error)))) => _ = trouble.get_or_insert(error),
            Ok(None) | Err(_) => {}
        }
    }
}

async fn ask(validators: &Validators, validator: ValidatorId) -> Result<(Instant, Slot), Error> {
    let (asked, challenge) = (Instant::now(), rand::random::<[u8; 32]>());
    let request = HeadRequest { challenge: Bytes::copy_from_slice(&challenge) };
    let mut stub = validators.stub(validator).max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
    let proof = answered(validator, OLDEST, stub.get_head(request)).await?.into_inner();
    let slot = Auditor::new(validators.committee.clone()).barrier(proof, &challenge);
    Ok((asked, slot.map_err(|lie| lie.by(validator))?))
}
