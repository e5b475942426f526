//! `tidelog charter submit`. Only the handover's proof ends it, so no validator's word can.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use tidelog_ceremony::charter::{Gathered, Proposal, gather};
use tidelog_client::{Client, Error};
use tidelog_core::ApprovedCharter;
use tokio::time::sleep;

use crate::access::{Access, with_remedy};

/// A validator may crash or lie after it has taken the charter.
const PROPOSE_AGAIN: Duration = Duration::from_secs(3);
const ASK_AGAIN: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// The .charter file
    charter: PathBuf,
    /// The .approval files, or folders of them
    #[arg(required = true)]
    approvals: Vec<PathBuf>,
    /// How long to wait for the epoch
    #[arg(long, default_value = "60s", value_name = "TIME")]
    timeout: humantime::Duration,
    #[command(flatten)]
    pub access: Access,
}

impl Args {
    /// The charter, and a quorum's approvals unless it is known to be in force already.
    pub fn check(&self) -> Result<(Proposal, Option<ApprovedCharter>)> {
        let proposal = Proposal::open(&self.charter, self.access.load()?)?;
        if proposal.is_in_force() == Ok(true) {
            return Ok((proposal, None));
        }
        let Gathered { approved, lacking, unreadable } = gather(&proposal, &self.approvals)?;
        for file in unreadable {
            eprintln!("warning: {:?} is left out: {}", file.path, file.problem);
        }
        let seats = &proposal.present.terms().seats;
        let list = String::from_iter(lacking.iter().map(|(seat, why)| {
            format!("\n  seat {seat} ({}): {why}", seats[seat.index()].node.operator.name)
        }));
        if approved.is_none() {
            bail!(
                "the charter has {} of the {} approvals that it needs, so nothing was sent:{list}\n\
                 remedy: have more of them run `tidelog charter approve` on this very file",
                seats.len() - lacking.len(),
                proposal.thresholds().q
            );
        }
        if !lacking.is_empty() {
            eprintln!("A quorum has approved, without these:{list}");
        }
        Ok((proposal, approved))
    }

    /// Proposes `approved` until `epoch` has begun, and fails if that was with another charter.
    pub async fn propose(
        &self,
        client: &Client,
        approved: &ApprovedCharter,
        epoch: u64,
    ) -> Result<()> {
        let has_begun = async || client.update().await.unwrap_or(client.cluster()).epoch() >= epoch;
        let mut trouble = String::new();
        let proposing = async {
            loop {
                match client.propose(approved).await {
                    Ok(()) => trouble.clear(),
                    // Any other validator's refusal may be a lie.
                    Err(error @ (Error::Refused { .. } | Error::Denied { .. }))
                        if self.access.names_a_node() =>
                    {
                        break error;
                    }
                    Err(error) => {
                        if std::mem::replace(&mut trouble, format!(": {error}")).is_empty() {
                            eprintln!("waiting for a validator that takes the charter{trouble}");
                        }
                    }
                }
                sleep(PROPOSE_AGAIN).await;
            }
        };
        let waiting = async {
            while !has_begun().await {
                sleep(ASK_AGAIN).await;
            }
        };
        tokio::select! {
            () = waiting => {}
            refusal = proposing => if !has_begun().await {
                return Err(with_remedy(refusal));
            },
            () = sleep(*self.timeout) => return Err(anyhow!(
                "epoch {epoch} has not begun within {}, and still may{trouble}\n\
                 remedy: see to what `tidelog status` shows, and repeat this command",
                self.timeout
            )),
        }
        Proposal::open(&self.charter, (*client.cluster()).clone())?;
        Ok(())
    }
}
