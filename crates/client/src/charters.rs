//! The calls that are about charters: proposing one (rule H3), and keeping up with them while idle (rule H9).

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::stream::{self, StreamExt};
use tidelog_api::{self as api, MAX_SMALL_RESPONSE_BYTES};
use tidelog_core::{ApprovedCharter, Cluster, NodeId};
use tokio::time::sleep;

use crate::connection::answered;
use crate::epochs::Epochs;
use crate::recent_head::prove_epoch;
use crate::validators::{ATTEMPT_TIMEOUT, Validators};
use crate::{Error, STALE_FILE_ADVICE};

/// How many validators are sent a charter at once. Each sends it on to all the others, so more would only load the links.
const PROPOSERS: usize = 2;
/// How often home is asked for a later epoch.
const POLL_EVERY: Duration = Duration::from_secs(2);
/// Each so many polls, another source is asked too, since home may be keeping the news back.
const POLLS_PER_SEARCH: u32 = 30;

pub(crate) async fn propose(
    validators: &Validators,
    charter: &ApprovedCharter,
) -> Result<(), Error> {
    // Each is a task, or a liar's quick answer would cancel the other proposal.
    let propose = |validator| {
        let stub = validators.stub(validator);
        let mut stub = stub.max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
        let request = api::ApprovedCharter::from(charter);
        tokio::spawn(async move {
            let call = async { Ok(stub.propose_charter(request).await) };
            let answer = answered(validator, ATTEMPT_TIMEOUT, call).await?;
            answer.map(drop).map_err(|status| Error::from_refusal(validator, &status))
        })
    };
    let mut outcomes =
        stream::iter(validators.candidates()).map(propose).buffer_unordered(PROPOSERS);
    let (mut refusals, mut failure) = (Vec::new(), None);
    while refusals.len() < validators.tries()
        && let Some(outcome) = outcomes.next().await
    {
        match outcome.unwrap_or(Err(Error::Stopped)) {
            Ok(()) => return Ok(()),
            Err(refusal @ Error::Refused { .. }) => refusals.push(refusal),
            Err(error) => _ = failure.get_or_insert(error),
        }
    }
    Err(refusals.into_iter().next().or(failure).unwrap_or(Error::Stopped))
}

/// See [`Client::look_for`](crate::Client::look_for). A read that `follows` outlasts failures.
pub(crate) async fn look_for(
    validators: &Validators,
    follows: bool,
    has_it: impl Fn(&Cluster) -> bool,
) -> Result<Arc<Cluster>, Error> {
    let cluster = || validators.epochs.members().cluster.clone();
    if !has_it(&cluster()) && !follows {
        validators.epochs.update().await?;
    }
    if !has_it(&cluster()) {
        prove_epoch(validators, follows).await?;
    }
    let cluster = cluster();
    validators.epochs.require_durable(cluster.epoch()).map(|()| cluster)
}

/// Ends once the client and all its clones are gone.
pub(crate) async fn keep_up(epochs: Weak<Epochs>) {
    let (mut has_warned, mut has_named_leaver) = (false, false);
    for poll in (1..=POLLS_PER_SEARCH).cycle() {
        sleep(POLL_EVERY).await;
        let Some(epochs): Option<Arc<_>> = epochs.upgrade() else { return };
        if let Some(name) = &epochs.members().leaver
            && !std::mem::replace(&mut has_named_leaver, true)
        {
            tracing::warn!("node {name} has left the cluster, so others are used; name another");
        }
        let home = NodeId(epochs.home().0);
        match (epochs.ask(home, epochs.members().connection(home)).await, poll == POLLS_PER_SEARCH)
        {
            (Ok(()), false) => has_warned = false,
            (Err(_), true) if !std::mem::replace(&mut has_warned, true) => {
                if let Err(error) = epochs.update().await {
                    tracing::warn!(%error, "no validator answers; {STALE_FILE_ADVICE}");
                }
            }
            _ => epochs.start_search(),
        }
    }
}
