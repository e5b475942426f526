//! `tidelog charter wait`, by which an operator arms the switch to a release with another protocol
//! (rule H5). Only a handover's proof ends it, so no validator's word can.

use std::time::Duration;

use anyhow::{Result, ensure};
use tidelog_ceremony::charter::append_handovers;
use tidelog_client::{Client, Options};
use tidelog_core::{Cluster, Protocol};
use tokio::time::{sleep, timeout};

use crate::access::Access;

/// This is part of the pause at a cut-over.
const ASK_AGAIN: Duration = Duration::from_millis(250);
/// A round ends after this long, so that nodes which hang delay no question to the others.
const LONGEST_ROUND: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// Return once a charter with this protocol, or a later one, is in force
    #[arg(long, value_name = "N")]
    protocol: u16,
    #[command(flatten)]
    access: Access,
}

pub async fn run(Args { protocol, access }: Args, options: Options) -> Result<()> {
    let protocol = Protocol(protocol);
    ensure!(
        Protocol::KNOWN.contains(&protocol),
        "this release does not know protocol {}\nremedy: run this command with the release that you are switching to",
        protocol.0
    );
    let client = access.client(&access.load()?, options, &[], true).await?;
    let cluster = until_protocol(&client, protocol).await;
    // A liar may have shown the proof to the waiting operators alone. Their old programs are about to
    // stop, and the new ones sign nothing of the old epoch, so they must find the proof here.
    if let Err(error) = append_handovers(&access.cluster, &cluster) {
        eprintln!("warning: a node with this cluster file must get the proof from a peer: {error}");
    }
    eprintln!("Protocol {} is in force. The epoch is:", cluster.charter().terms().protocol.0);
    println!("{}", cluster.epoch());
    Ok(())
}

/// The cluster, once `client` has verified the handover to `protocol` or a later one. It says why it
/// waits, and whenever nodes cease or begin to answer.
pub async fn until_protocol(client: &Client, protocol: Protocol) -> std::sync::Arc<Cluster> {
    let mut was_answered = None;
    loop {
        let has_begun = || client.cluster().charter().terms().protocol >= protocol;
        if has_begun() {
            return client.cluster();
        }
        let failure = timeout(LONGEST_ROUND, client.update()).await.ok().and_then(Result::err);
        if has_begun() {
            continue;
        }
        if was_answered.replace(failure.is_none()) != Some(failure.is_none()) {
            let trouble = failure.map(|error| format!(", and no node answers: {error}"));
            let (protocol, trouble) = (protocol.0, trouble.unwrap_or_default());
            eprintln!("waiting for the handover to protocol {protocol}{trouble}");
        }
        sleep(ASK_AGAIN).await;
    }
}
