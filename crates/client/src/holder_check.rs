//! Holding a token back until it is known who has the number by which its node was named.
//!
//! A seat's number passes to a newcomer, and the client's cluster file may be older than that. The node that the file
//! lists would lie to get the newcomer's token. So a quorum of the validators is asked first, without the token.
//! That quorum shares an honest validator with any that has signed a handover. The answer is in the headers, which a
//! locked port sends with its refusal too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tidelog_api::{EPOCH_HEADER, HOLDER_HEADER, MAX_SMALL_RESPONSE_BYTES, StatusRequest, holder};
use tidelog_core::{Charter, NodeId, ValidatorId, Verifier};
use tokio::time::timeout;
use tonic::metadata::MetadataMap;

use crate::Error;
use crate::connection::Connection;
use crate::meter::Check;

/// How long one request waits for the quorum. Callers wait longer, so that they learn the reason of a failure.
const PATIENCE: Duration = Duration::from_secs(3);
const REMEDY: &str = "give the name of the token's node in place of its number: with --via, as Python's `node`, \
                      or by `Credentials::token_node`";

/// The check in one epoch.
pub(crate) struct HolderCheck {
    pub number: ValidatorId,
    pub charter: Arc<Charter>,
    /// Whether the number has passed to another node since the client was made.
    pub has_passed_on: bool,
    /// The validators that have not confirmed yet. Their connections outlast a request, since the link may be thin.
    pub awaited: Mutex<BTreeMap<NodeId, Connection>>,
    /// The checks of all epochs share this, since the token stays with its node from then on.
    pub is_confirmed: Arc<AtomicBool>,
}

impl HolderCheck {
    pub fn shared(self) -> Check {
        let check = Arc::new(self);
        Arc::new(move || Box::pin(check.clone().pass()))
    }

    /// Succeeds once a quorum has confirmed the holder. Otherwise it says why the token is held back.
    async fn pass(self: Arc<Self>) -> Result<(), String> {
        if self.is_confirmed.load(Relaxed) {
            return Ok(());
        }
        let (number, thresholds) = (self.number, self.charter.signers().thresholds());
        if self.has_passed_on {
            return Err(format!(
                "the token is held back, since the number {number} has passed to another node; {REMEDY}"
            ));
        }
        let confirmed = || thresholds.n - self.awaited.lock().len();
        let awaited = self.awaited.lock().clone();
        let mut questions = FuturesUnordered::from_iter(awaited.into_iter().map(|it| self.ask(it)));
        let mut trouble = String::new();
        let quorum = async {
            while confirmed() < thresholds.q
                && let Some(answer) = questions.next().await
            {
                if let Err(error @ Error::Unavailable { validator, .. }) = answer
                    && (trouble.is_empty() || validator == number)
                {
                    trouble = format!(" ({error})");
                }
            }
        };
        _ = timeout(PATIENCE, quorum).await;
        let (confirmed, needed) = (confirmed(), thresholds.q);
        if confirmed < needed {
            return Err(format!(
                "the token is held back until {needed} validators confirm that the number {number} has not passed \
                 to another node, and {confirmed} have{trouble}; {REMEDY}"
            ));
        }
        self.is_confirmed.store(true, Relaxed);
        self.awaited.lock().clear();
        Ok(())
    }

    async fn ask(&self, (seat, validator): (NodeId, Connection)) -> Result<(), Error> {
        let mut request = tonic::Request::new(StatusRequest {});
        request.metadata_mut().insert(HOLDER_HEADER, self.number.0.into());
        let mut stub = validator.open(None).0.max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
        let answer = stub.get_status(request).await;
        if self.confirms(answer.as_ref().map_or_else(|it| it.metadata(), |it| it.metadata())) {
            self.awaited.lock().remove(&seat);
        }
        answer.map(drop).map_err(|it| Error::from_status(ValidatorId(seat.0), &it))
    }

    /// A validator confirms if it knows no later charter than the client, or names the same holder.
    fn confirms(&self, headers: &MetadataMap) -> bool {
        let header = |name| headers.get(name)?.to_str().ok();
        let epoch = header(EPOCH_HEADER).and_then(|it| it.parse::<u64>().ok());
        epoch.is_some_and(|it| it <= self.charter.terms().epoch)
            || header(HOLDER_HEADER) == Some(&holder(&self.charter, self.number))
    }
}
