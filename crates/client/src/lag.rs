//! Finding out that a validator serves the log more slowly than another could.
//!
//! A validator that sends one true slot every few seconds is never silent, and looks like a quiet log.
//! So while a client with failover reads, it now and then asks another validator how much that has. The claim
//! counts only with a checkpoint's proof of its last slot, or a liar could lure readers away from an honest
//! validator. A reader that still lacks that slot one [`TURN`] later is behind.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidelog_api::{MAX_SMALL_RESPONSE_BYTES, ReadRequest, StatusRequest};
use tidelog_core::{Committee, Slot, ValidatorId};
use tokio::time::{Instant, timeout};

use crate::audit::Auditor;
use crate::connection::Stub;

/// How long one validator may serve a read before the others are considered.
pub const TURN: Duration = Duration::from_secs(10);

/// That a validator has shown the log to have this many slots.
#[derive(Clone, Copy)]
pub struct Lead {
    pub slots: Slot,
    pub validator: ValidatorId,
}

struct Leads {
    asked: Instant,
    /// The answer to the latest question, once it has come.
    newest: Option<Lead>,
    /// The longest of those to earlier questions.
    settled: Option<Lead>,
}

/// Clones share what they know, so a payee that polls with one short read after another is covered too.
#[derive(Clone)]
pub struct Lag(Arc<Mutex<Leads>>);

impl Lag {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Leads { asked: Instant::now(), newest: None, settled: None })))
    }

    /// How long the log was a while ago. If a question is due, it goes in the background to `other`.
    pub fn lead(
        &self,
        committee: &Arc<Committee>,
        other: impl FnOnce() -> Option<(ValidatorId, Stub)>,
    ) -> Option<Lead> {
        let mut leads = self.0.lock();
        if leads.asked.elapsed() >= TURN {
            let known = [leads.settled, leads.newest].into_iter().flatten();
            let settled = known.max_by_key(|lead| lead.slots);
            *leads = Leads { asked: Instant::now(), newest: None, settled };
            if let Some((validator, stub)) = other() {
                let (lag, committee) = (self.clone(), committee.clone());
                tokio::spawn(async move {
                    if let Ok(Some(slots)) = timeout(TURN / 2, proven_length(stub, committee)).await
                    {
                        lag.0.lock().newest = Some(Lead { slots, validator });
                    }
                });
            }
        }
        leads.settled
    }
}

async fn proven_length(stub: Stub, committee: Arc<Committee>) -> Option<Slot> {
    let mut stub = stub.max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
    let until = stub.get_status(StatusRequest {}).await.ok()?.into_inner().retrieved;
    // Nobody has paid to a random topic, so the proof is small.
    let (from, topic) = (until.checked_sub(1)?, rand::random::<[u8; 16]>());
    let request = ReadRequest {
        from,
        until,
        proofs: true,
        topic: Some(topic.to_vec().into()),
        ..ReadRequest::default()
    };
    let page = stub.read(request).await.ok()?.into_inner().message().await.ok()??;
    let proven = Auditor::new(committee).topic(Slot(from), &topic, page.topic?).ok()?;
    (!proven.slots.is_empty()).then_some(Slot(until))
}
