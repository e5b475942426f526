//! A leaver submits what it has accepted, and could not get ordered, at a member's client port (rule H14).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_client::{Client, Credentials, Options};
use tidelog_core::{Batch, Digest, ValidatorId};
use tidelog_protocol::Input;
use tidelog_store::Store;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::known::Role;
use super::tracker::Epochs;
use crate::config::HandOn;
use crate::status::StatusBoard;

/// How often a leaver looks for batches that are left over.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// How often it says why that fails.
const WARN_EVERY: Duration = Duration::from_secs(10);

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// Runs for as long as the orderer that takes these `inputs`.
pub(crate) async fn hand_on(
    epochs: Arc<Epochs>,
    board: Arc<StatusBoard>,
    store: Arc<Store>,
    inputs: mpsc::Sender<Input>,
) {
    let work = async {
        _ = epochs.watch_known().wait_for(|known| known.role == Role::Leaver).await;
        // The board's list is a moment behind the orderer's.
        let mut saved = Vec::new();
        loop {
            let Some(root) = board.left_over().into_iter().find(|it| !saved.contains(it)) else {
                sleep(LOOK_EVERY).await;
                continue;
            };
            if let Err(why) = save(&epochs, store.clone(), root).await {
                tracing::warn!("cannot hand on a batch that it has accepted: {why}");
                sleep(WARN_EVERY).await;
            } else {
                tracing::info!(%root, "a member has saved a batch that this validator had accepted");
                saved.push(root);
                _ = inputs.send(Input::HandedOn(root)).await;
            }
        }
    };
    tokio::select! {
        () = inputs.closed() => {}
        () = work => {}
    }
}

/// Returns once every transaction of the own batch with this `root` has a verified receipt.
async fn save(epochs: &Epochs, store: Arc<Store>, root: Digest) -> Result<(), Failure> {
    let bytes = spawn_blocking(move || store.own_batch(&root)).await??;
    let batch = bytes.and_then(Batch::parse).ok_or("it is damaged; restart to give it up")?;
    let (mut sender, mut saves) = client(epochs)?.pipeline();
    let transactions = batch.transactions().map(Bytes::copy_from_slice).collect();
    let send = async move { sender.send(transactions).await };
    let receive = async {
        loop {
            match timeout(WARN_EVERY, saves.next()).await {
                Ok(Some(Ok(_))) => {}
                Ok(end) => return end.transpose(),
                Err(_) => saves.trouble().iter().for_each(|why| {
                    tracing::warn!("no member takes a batch that it has accepted: {why}")
                }),
            }
        }
    };
    let (sent, saved) = tokio::join!(send, receive);
    Ok(saved.and(sent).map(drop)?)
}

fn client(epochs: &Epochs) -> Result<Client, Failure> {
    let HandOn { node, token_file, identity, ca } = &epochs.config.file.hand_on;
    let credentials = Credentials::read(token_file.as_deref(), identity.as_deref(), ca.as_deref())?;
    let home = node.map(ValidatorId).or(epochs.config.me.seat()).unwrap_or_default();
    Ok(Client::of(
        epochs.known().cluster.clone(),
        Options { home, credentials, ..Options::default() },
    )?)
}
