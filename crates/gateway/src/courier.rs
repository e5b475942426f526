//! Takes payments from the outbox to the log, and their outcomes back.
//!
//! The client library retries, fails over and verifies. What is left to decide is what a receipt means:
//!
//! | the copy that it proves | outcome |
//! | --- | --- |
//! | is valid, and was sent once | saved there |
//! | is valid, but an earlier sending may have been ordered too | saved, where the log shows the first copy |
//! | is past the expiry | saved if the log shows an earlier valid copy, and otherwise expired |
//! | is before the validity | none: somebody has foreseen it, so it is sent elsewhere (rule E4). From its expiry on, as the row above. |
//!
//! The second and third need a [search](crate::searches) of the log. Until that ends the payment stays
//! pending: an answer is final, so it must not be a guess.

use std::convert::Infallible;
use std::time::Duration;

use futures::FutureExt;
use tidelog_client::{Client, Saved, Saves};
use tidelog_core::{Payment, Slot, Validity};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use crate::Refusal;
use crate::copies::{Copies, Timing};
use crate::dispatch::Dispatch;
use crate::large_proofs::LargeProofs;
use crate::metrics::Metrics;
use crate::outbox::{Handle, NEVER_VALID, Outbox, Outcome, Settlement, Standing};
use crate::pauses::Pauses;

/// The wait after a failure.
const PAUSE: Duration = Duration::from_millis(250);
/// How often it asks how far the lookout has got, while it waits for that.
const ASK_AGAIN: Duration = Duration::from_millis(20);
/// How often settlements that wait for a compact proof are offered as they are.
const OFFER_AGAIN: Duration = Duration::from_secs(1);
/// Settlements that are handed to the outbox at once.
const GROUP: usize = 256;

/// How payments are sent.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// For how many slots a payment is valid, from when it is first sent.
    pub lifetime: u16,
}

pub struct Courier {
    pub client: Client,
    /// With connections of its own, so that a search never holds up receipts.
    pub searcher: Client,
    pub outbox: Handle,
    pub large_proofs: LargeProofs,
    pub pauses: Pauses,
    pub settings: Settings,
    pub metrics: Metrics,
}

/// For payments whose receipts do not settle them. They are unbounded, but all that is in them is
/// pending, and so within the outbox's limit.
struct Queues {
    doubtful: mpsc::UnboundedSender<Copies>,
    early: mpsc::UnboundedSender<Copies>,
}

impl Queues {
    /// Returns the settlements of what needs no more than `saved`, and queues the rest.
    fn sort(&self, saved: &Saved, was_sent_once: bool) -> Vec<Settlement> {
        let mut settlements = Vec::new();
        for copies in Copies::split(saved) {
            match copies.timing() {
                _ if copies.validity == NEVER_VALID => {
                    settlements.push(Settlement::expired(copies.envelopes().to_vec()));
                }
                Timing::Valid if was_sent_once => settlements.extend(copies.settlements()),
                Timing::Valid | Timing::Late => drop(self.doubtful.send(copies)),
                Timing::Early => drop(self.early.send(copies)),
            }
        }
        settlements
    }
}

impl Courier {
    /// After any failure it starts again from the outbox, as after a crash.
    pub async fn run(self) -> Infallible {
        let mut last_failure = None;
        loop {
            let Err(failure) = self.deliver().await;
            // The outbox reports its own failures.
            if matches!(failure, Refusal::Cluster(_)) && last_failure.as_ref() != Some(&failure) {
                tracing::error!(%failure, "payments stay pending");
            }
            last_failure = Some(failure);
            sleep(PAUSE).await;
        }
    }

    async fn deliver(&self) -> Result<Infallible, Refusal> {
        // Their payments are still pending, and so are sent again.
        self.large_proofs.clear();
        let (earlier, sealer) = self.outbox.call(|it, _| Ok((it.unsettled(), it.sealer()))).await?;
        let sent_before = earlier.len() as u64;
        let (sender, saves) = self.client.pipeline();
        let (dispatch, released) = Dispatch::new(sender, sealer);
        let (doubtful, to_search) = mpsc::unbounded_channel();
        let (early, to_resend) = mpsc::unbounded_channel();
        let queues = Queues { doubtful, early };
        tokio::select! {
            failure = self.send(&dispatch, earlier) => failure,
            never = dispatch.forward(released) => Ok(never),
            failure = self.receive(saves, sent_before, &dispatch, &queues) => failure,
            failure = self.resend(to_resend, &queues) => failure,
            failure = self.search(to_search) => failure,
            failure = self.settle_large() => failure,
            failure = self.offer_large_again() => failure,
        }
    }

    async fn send(
        &self,
        dispatch: &Dispatch,
        earlier: Vec<Payment>,
    ) -> Result<Infallible, Refusal> {
        // All that may have been sent before gets the lowest numbers, by which `receive` knows it.
        dispatch.send(earlier).await;
        dispatch.flush().await;
        let mut condition = self.outbox.condition();
        loop {
            until_unstamped(&mut condition).await;
            if let Some(stamped) = self.stamp().await? {
                dispatch.send(stamped).await;
            }
        }
    }

    /// Stamps the oldest payments that wait for that, unless a pause comes between.
    async fn stamp(&self) -> Result<Option<Vec<Payment>>, Refusal> {
        self.pauses.clear(|| self.until_seals_are_read()).await;
        let head = find_head(|| self.client.head()).await;
        let validity = Validity::after(head, self.settings.lifetime);
        // A pause can also come while this call waits for its turn.
        let pauses = self.pauses.clone();
        let stamp = move |outbox: &mut Outbox, _| {
            pauses.are_cleared().then(|| outbox.stamp(validity)).transpose()
        };
        self.outbox.call(stamp).await
    }

    /// Waits until the lookout has read all that was saved before this call, or a seal that outdates the outbox.
    async fn until_seals_are_read(&self) {
        let head = find_head(|| self.client.fresh_head()).await;
        let is_done = move |outbox: &mut Outbox, _| {
            let is_outdated = matches!(outbox.usage().standing, Standing::Outdated(_));
            Ok(is_outdated || outbox.unread() >= Some(head))
        };
        while self.outbox.call(is_done).await != Ok(true) {
            sleep(ASK_AGAIN).await;
        }
    }

    async fn receive(
        &self,
        mut saves: Saves,
        sent_before: u64,
        dispatch: &Dispatch,
        queues: &Queues,
    ) -> Result<Infallible, Refusal> {
        loop {
            let first = saves.next().await.unwrap_or(Err(tidelog_client::Error::Stopped));
            let ready = std::iter::from_fn(|| saves.next().now_or_never().flatten());
            let mut settlements = Vec::new();
            for saved in [first].into_iter().chain(ready).take(GROUP) {
                let saved = saved?;
                dispatch.on_saved(saved.numbers.clone());
                let was_sent_once = !saved.resent && saved.numbers.start >= sent_before;
                settlements.extend(queues.sort(&saved, was_sent_once));
            }
            self.settle(settlements).await?;
        }
    }

    /// Sends again what was answered with an early copy. Its validator gives that answer for as long as
    /// its retry cache has it, so each round begins at another. If all do, the expiry ends this.
    async fn resend(
        &self,
        mut early: mpsc::UnboundedReceiver<Copies>,
        queues: &Queues,
    ) -> Result<Infallible, Refusal> {
        loop {
            let mut all = Vec::new();
            early.recv_many(&mut all, usize::MAX).await;
            let head = find_head(|| self.client.fresh_head()).await;
            for lapsed in all.extract_if(.., |copies| copies.validity.expiry <= head) {
                drop(queues.doubtful.send(lapsed));
            }
            let Some(first) = all.first().map(|it| self.client.another(it.witness())) else {
                continue;
            };
            let envelopes = all.iter().flat_map(Copies::envelopes).cloned().collect();
            let (mut sender, mut saves) = self.client.pipeline_at(first);
            // A stopped pipeline tells `saves` why.
            let send = async move { Ok(_ = sender.send(envelopes).await) };
            let receive = async {
                while let Some(saved) = saves.next().await {
                    self.settle(queues.sort(&saved?, false)).await?;
                }
                Ok::<_, Refusal>(())
            };
            tokio::try_join!(send, receive)?;
            sleep(PAUSE).await;
        }
    }

    /// While the disk has no room it waits, and so no further receipts pile up in memory.
    /// What needs a compact proof is only set aside, for [`settle_large`](Self::settle_large).
    pub async fn settle(&self, settlements: Vec<Settlement>) -> Result<(), Refusal> {
        let (mut rest, mut has_waited) = (settlements, false);
        loop {
            let Left { large, no_room } = self.offer(rest).await?;
            for (slot, settlement) in large {
                self.large_proofs.add(slot, settlement).await;
            }
            let Some((refusal, left)) = no_room else { return Ok(()) };
            rest = left;
            self.wait_for_room(refusal, &mut has_waited).await?;
        }
    }

    /// Settles what is set aside, a slot at a time. Each is first offered as it is, since room may have come.
    async fn settle_large(&self) -> Result<Infallible, Refusal> {
        let (mut witness, mut has_failed, mut has_waited) = (self.searcher.home(), false, false);
        loop {
            let mut group = self.large_proofs.take().await;
            let mut left = self.offer(std::mem::take(&mut group.settlements)).await?;
            if !left.large.is_empty() {
                match self.searcher.compact_slot(witness, group.slot).await {
                    Ok(whole) => {
                        let mut all = left.into_settlements();
                        all.iter_mut().for_each(|settlement| settlement.prove_by(&whole));
                        drop(whole);
                        left = self.offer(all).await?;
                        has_failed = false;
                    }
                    Err(error) => {
                        let what = "get a compact proof, for which f + 1 validators must download the log; \
                                    a larger disk needs none";
                        pause(what, &error, &mut has_failed).await;
                        witness = self.searcher.another(witness);
                    }
                }
            }
            if let Some((refusal, _)) = &left.no_room {
                self.wait_for_room(refusal.clone(), &mut has_waited).await?;
            }
            group.settlements = left.into_settlements();
            self.large_proofs.put_back(group);
        }
    }

    /// Those that went ahead may have left room for page proofs. A slot's turn in `settle_large` would come too
    /// late for that, since each try there can take many seconds to fail.
    async fn offer_large_again(&self) -> Result<Infallible, Refusal> {
        loop {
            sleep(OFFER_AGAIN).await;
            for _ in 0..self.large_proofs.slots() {
                let Some(mut group) = self.large_proofs.try_take() else { break };
                let left = self.offer(std::mem::take(&mut group.settlements)).await?;
                group.settlements = left.into_settlements();
                self.large_proofs.put_back(group);
            }
        }
    }

    async fn offer(&self, settlements: Vec<Settlement>) -> Result<Left, Refusal> {
        let metrics = self.metrics.clone();
        self.outbox
            .call(move |outbox, now| settle_what_fits(outbox, settlements, now, &metrics))
            .await
    }

    async fn wait_for_room(&self, refusal: Refusal, has_waited: &mut bool) -> Result<(), Refusal> {
        if !std::mem::replace(has_waited, true) {
            tracing::warn!(
                "payments stay pending until their proofs have room; grow the disk, or wait for --keep-hours"
            );
        }
        // No key can be forgotten before a stamping, and `send` may be held up by this very wait.
        // What is stamped here is sent when the courier starts again.
        if refusal == Refusal::Busy && self.stamp().await?.is_some_and(|it| !it.is_empty()) {
            return Err(refusal);
        }
        sleep(PAUSE).await;
        Ok(())
    }
}

/// The settlements that were not written.
#[derive(Default)]
struct Left {
    /// Each needs a compact proof, of this slot.
    large: Vec<(Slot, Settlement)>,
    /// All from the first that finds no room, and why that is.
    no_room: Option<(Refusal, Vec<Settlement>)>,
}

impl Left {
    fn into_settlements(self) -> Vec<Settlement> {
        let large = self.large.into_iter().map(|(_, settlement)| settlement);
        large.chain(self.no_room.into_iter().flat_map(|(_, rest)| rest)).collect()
    }
}

/// Those that are written are counted here, so that the metric has them before their answers go out.
fn settle_what_fits(
    outbox: &mut Outbox,
    mut settlements: Vec<Settlement>,
    now: u64,
    metrics: &Metrics,
) -> Result<Left, Refusal> {
    outbox.advance(now)?;
    let mut left = Left::default();
    for (at, settlement) in settlements.iter().enumerate() {
        if let Some(slot) = settlement.slot_of_pages()
            && outbox.needs_compact_proof(settlement)?
        {
            left.large.push((slot, settlement.clone()));
            continue;
        }
        match outbox.settle(settlement.clone(), now) {
            Err(refusal @ (Refusal::Full | Refusal::Busy)) => {
                left.no_room = Some((refusal, settlements.split_off(at)));
                break;
            }
            settled => settled?,
        }
        let counter = match settlement.outcome(0) {
            Outcome::Saved(_) => &metrics.saved,
            Outcome::Expired => &metrics.expired,
        };
        // A lone seal is no payment.
        if settlement.validity() != Some(NEVER_VALID) {
            counter.inc_by(settlement.count() as u64);
        }
    }
    Ok(left)
}

async fn find_head<F>(ask: impl Fn() -> F) -> Slot
where
    F: Future<Output = Result<Slot, tidelog_client::Error>>,
{
    let mut has_failed = false;
    loop {
        match ask().await {
            Ok(head) => return head,
            Err(error) => pause("find the head of the log", &error, &mut has_failed).await,
        }
    }
}

async fn until_unstamped(condition: &mut watch::Receiver<crate::outbox::Condition>) {
    let _ = condition.wait_for(|it| it.as_ref().is_ok_and(|usage| usage.has_unstamped)).await;
}

/// Waits before another try to do `what`. Only its first failure is logged.
pub async fn pause(what: &str, error: &tidelog_client::Error, has_failed: &mut bool) {
    if !std::mem::replace(has_failed, true) {
        tracing::warn!(%error, "cannot {what}; trying again");
    }
    sleep(PAUSE).await;
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidelog_core::Digest;
    use tidelog_store::{Disk, MemoryDisk};

    use super::*;
    use crate::outbox::Limits;

    /// One that waits is offered again, also by a courier that has started anew.
    #[test]
    fn a_settlement_is_counted_only_once_it_has_room() {
        let (memory, folder) = (Arc::new(MemoryDisk::new(0)), tempfile::tempdir().unwrap());
        std::fs::create_dir(folder.path().join("identity")).unwrap();
        memory.leave_room(1_250_000);
        let disk: Arc<dyn Disk> = memory;
        Outbox::create(&disk, Digest::ZERO).unwrap();
        let limits = Limits { pending_bytes: 1 << 20, disk_bytes: 1_000_000, keep: Duration::MAX };
        let mut outbox = Outbox::open(disk, folder.path(), Digest::ZERO, limits).unwrap();
        outbox.pass_check(Standing::Checked).unwrap();
        outbox.accept(&[outbox.identity().draft("key", &[], b"1").unwrap()], 0).unwrap();
        let small = outbox.stamp(Validity::after(Slot(0), 100)).unwrap()[0].bytes().clone();

        let both = [small, vec![0; 2_000_000].into()].map(|it| Settlement::expired(vec![it]));
        let metrics = Metrics::new(limits, |_| {});
        let (refusal, left) =
            settle_what_fits(&mut outbox, both.into(), 0, &metrics).unwrap().no_room.unwrap();
        assert_eq!(refusal, Refusal::Full);
        assert_eq!((left.len(), metrics.expired.get()), (1, 1));
    }
}
