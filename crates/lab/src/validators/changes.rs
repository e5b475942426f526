//! What one machine's operators do about changes of the committee: they start each newcomer once its charter can
//! be drafted, and switch off each leaver once it says that they may. Those of the first machine also submit the charters.
//!
//! They learn of a handover as any client does, so no machine tells another anything.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tidelog_api::Membership;
use tidelog_client::Client;
use tidelog_core::ApprovedCharter;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::founding::Tenure;
use super::{Charters, Validator};
use crate::record::Outside;
use crate::scenario::{Node, Scenario};

const POLL: Duration = Duration::from_millis(250);
const PROPOSE_AGAIN: Duration = Duration::from_secs(5);

/// The operators of one machine's validators.
pub struct Operators<'a> {
    /// What is run.
    pub scenario: &'a Scenario,
    /// Its charters.
    pub charters: Arc<Charters>,
    /// The nodes on this machine.
    pub validators: &'a [Validator],
    /// Makes a client that asks only this node, or else any.
    pub connect: &'a dyn Fn(Option<Node>) -> Result<Client, tidelog_client::Error>,
    /// Where handovers are noted.
    pub outside: &'a Mutex<Outside>,
}

impl Operators<'_> {
    /// Readies the first change, which is done before the load. The result is for [`Self::act`].
    pub async fn prepare(&self) -> Result<Option<ApprovedCharter>> {
        self.ready(1, &(self.connect)(None)?).await
    }

    /// Makes the changes of a load that starts at `start`, for as long as settling lasts.
    pub async fn act(&self, first: Option<ApprovedCharter>, start: Instant) -> Result<()> {
        let leavers = try_join_all(self.leavers().map(|(it, at)| self.see_off(it, start + at)));
        let all = async { tokio::try_join!(self.follow(first, start), leavers).map(drop) };
        timeout_at(start + self.scenario.length + self.scenario.settle, all).await.unwrap_or(Ok(()))
    }

    /// Completes once all handovers that concern this machine are made, and its honest leavers are deleted.
    pub async fn done(&self) {
        let is_done = |outside: &Outside| {
            let is_gone = |node| outside.nodes.get(&node).is_some_and(|it| it.gone.is_some());
            let mut leavers = self.leavers().map(|(it, _)| it.resident.node);
            outside.handovers.len() == self.last_epoch()
                && leavers.all(|node| is_gone(node) || self.scenario.liars.contains(&node))
        };
        while !is_done(&self.outside.lock()) {
            sleep(POLL).await;
        }
    }

    fn submits(&self) -> bool {
        self.validators.iter().any(|it| it.resident.node == 0)
    }

    /// The last epoch of which this machine must hear.
    fn last_epoch(&self) -> usize {
        let is_concerned = self.submits() || self.validators.iter().any(|it| it.charter.is_some());
        if is_concerned { self.scenario.membership.changes.len() } else { 0 }
    }

    /// Those of this machine, each with the time of its change.
    fn leavers(&self) -> impl Iterator<Item = (&Validator, Duration)> {
        self.validators.iter().filter_map(|it| {
            let mut changes = self.scenario.membership.changes.iter();
            Some((it, changes.find(|change| change.leave.contains(&it.resident.node))?.at))
        })
    }

    /// Drafts the charter of `epoch` and starts its newcomers. Returns it if this machine is to submit it.
    async fn ready(&self, epoch: usize, client: &Client) -> Result<Option<ApprovedCharter>> {
        if epoch > self.last_epoch() {
            return Ok(None);
        }
        let (charters, known, submits) = (self.charters.clone(), client.cluster(), self.submits());
        let approved = spawn_blocking(move || {
            let proposal = charters.draft(epoch, &known)?;
            submits.then(|| charters.approve(&proposal)).transpose()
        });
        let (approved, path) = (approved.await??, Some(self.charters.path(epoch)));
        for newcomer in self.validators.iter().filter(|it| it.charter == path) {
            newcomer.tenure.send_replace(Tenure::Running);
        }
        Ok(approved)
    }

    async fn follow(&self, mut approved: Option<ApprovedCharter>, start: Instant) -> Result<()> {
        let client = (self.connect)(None)?;
        for (epoch, change) in (1..=self.last_epoch()).zip(&self.scenario.membership.changes) {
            sleep_until(start + change.at).await;
            let begun = async {
                while !client.update().await.is_ok_and(|it| it.epoch() >= epoch as u64) {
                    sleep(POLL).await;
                }
            };
            tokio::select! {
                () = begun => self.outside.lock().handovers.push(start.elapsed().as_secs_f64()),
                Err(error) = self.submit(approved, epoch) => return Err(error),
            }
            approved = self.ready(epoch + 1, &client).await?;
        }
        Ok(())
    }

    /// Proposes the charter of `epoch` at one member after another, and first at those that nothing else keeps busy.
    async fn submit(&self, approved: Option<ApprovedCharter>, epoch: usize) -> Result<()> {
        let Some(approved) = approved else { return Ok(()) };
        let Scenario { membership, episodes, loads, .. } = self.scenario;
        let change = &membership.changes[epoch - 1];
        let mut members = membership.holders(change.at);
        members.sort_by_key(|node| {
            let is_struck = episodes.iter().any(|it| it.holds(*node, change.at));
            (change.join.contains(node), is_struck, loads.iter().any(|it| it.nodes.contains(node)))
        });
        for member in members.into_iter().cycle() {
            let is_taken = (self.connect)(Some(member))?.propose(&approved).await.is_ok();
            sleep(if is_taken { PROPOSE_AGAIN } else { POLL }).await;
        }
        Ok(())
    }

    async fn see_off(&self, leaver: &Validator, from: Instant) -> Result<()> {
        sleep_until(from).await;
        let client = (self.connect)(Some(leaver.resident.node))?;
        while !client
            .status(client.home())
            .await
            .is_ok_and(|it| it.membership() == Membership::Left)
        {
            sleep(POLL).await;
        }
        leaver.tenure.send_replace(Tenure::Over);
        Ok(())
    }
}
