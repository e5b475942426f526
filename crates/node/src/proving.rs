//! Putting into a mirror's bucket what proves each block when every validator is off (rule U9).
//!
//! The acks on a new block are taken while the follower still has them. Every few seconds the other
//! mirrors are asked for their attestations, and all that is put in one pack. The bucket's gaps,
//! as from the time when this mirror was down, are filled beside that, at the pace of old blocks.
//! Nothing waits for any of this.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, join4};
use futures::{StreamExt, stream};
use tidelog_core::{
    Ack, Attestation, Attester, Block, BlockNumber, FullBlock, MirrorList, NodeId, Slot, Timestamp,
};
use tidelog_store::{Gap, Proofs, ProvenBlock, Store};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::epochs::{Epochs, Known, attestations_of};
use crate::port::Port;
use crate::status::StatusBoard;

/// How often new proofs are put.
const PERIOD: Duration = Duration::from_secs(5);
/// How long a block's acks, a mirror's attestations or the founders' signatures are waited for.
const PATIENCE: Duration = Duration::from_secs(5);
/// How often the signatures are looked for meanwhile, and a block that cannot be read.
const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// The follower remembers the acks of twice as many blocks.
const NEW_BLOCKS: u64 = 128;
/// So many blocks' acks wait for a slow bucket. Later ones are asked for again.
const WAITING_BLOCKS: usize = 8192;
/// How many missed blocks are proven between two puts, and how many are asked about at once.
/// Readers take turns with those.
const OLD_BLOCKS: usize = 100;
const OLD_BLOCKS_AT_ONCE: usize = 2;

type Acked = (Block, Vec<Ack>);
/// By the end of their block and their epoch.
type Heard = BTreeMap<(Slot, u64), Vec<(NodeId, Attestation)>>;

pub(crate) struct Prover {
    pub me: NodeId,
    pub epochs: Arc<Epochs>,
    pub board: Arc<StatusBoard>,
    pub port: Arc<Port>,
    pub store: Arc<Store>,
}

impl Prover {
    /// Runs for ever, unless the stores keep no proofs.
    pub async fn run(self) {
        let Some(proofs) = self.store.proofs() else { return };
        let (acked, waiting) = mpsc::channel(WAITING_BLOCKS);
        proofs.follow(self.epochs.known().cluster.clone().into());
        // Attestations that never come must not hold up acks, without which nothing can be read.
        let [acks, attestations] = [Gap::Acks, Gap::Attestations].map(|it| self.fill(it));
        join4(self.collect(proofs, acked), self.keep(proofs, waiting), acks, attestations).await;
    }

    /// Passes on the acks of each new block, and notes the slots of all others as unproven.
    async fn collect(&self, proofs: &Proofs, acked: mpsc::Sender<Acked>) {
        let (mut seen, mut end) = (self.store.blocks().newest_number(), proofs.end());
        let mut is_first = true;
        loop {
            let newest = self.store.blocks().newest_number().unwrap_or_default();
            let after = seen.unwrap_or_default().max(newest.minus(NEW_BLOCKS));
            // The newest block of an idle log tells how far the proofs must reach.
            let first = if std::mem::take(&mut is_first) { after.0.max(1) } else { after.0 + 1 };
            let store = self.store.clone();
            let read = move |number| Some(store.blocks().at_hand(BlockNumber(number)).ok()??.block);
            let blocks =
                spawn_blocking(move || Vec::from_iter((first..=newest.0).filter_map(read)));
            let blocks = blocks.await.unwrap_or_default();
            let new = Vec::from_iter(blocks.iter().filter(|it| it.first_slot >= end));
            let ask = async |block: &Block| match block.slot_count {
                0 => None,
                _ => timeout(PATIENCE, self.port.acks_on(block, true)).await.ok()?,
            };
            for (block, acks) in new.iter().zip(join_all(new.iter().map(|it| ask(it))).await) {
                let is_kept = acks.is_some_and(|acks| acked.try_send((**block, acks)).is_ok());
                proofs
                    .note_unproven(end..if is_kept { block.first_slot } else { block.end_slot() });
                end = block.end_slot();
            }
            if seen.replace(newest) == Some(newest) {
                // Its disk may fail to give the block for which it was woken.
                sleep(LOOK_AGAIN).await;
            }
            self.port.wait_for_order(end).await;
        }
    }

    async fn keep(&self, proofs: &Proofs, mut waiting: mpsc::Receiver<Acked>) {
        loop {
            let (began, mut new) = (Instant::now(), Vec::new());
            while let Ok(acked) = waiting.try_recv() {
                new.push(acked);
            }
            let blocks = Vec::from_iter(new.iter().map(|it| it.0));
            let is_put = self.put_handovers().await.is_some()
                && self.put(new, self.hear(&blocks).await, Gap::Acks).await.is_some();
            if !is_put {
                blocks.iter().for_each(|it| proofs.note_unproven(it.first_slot..it.end_slot()));
            }
            sleep(PERIOD.saturating_sub(began.elapsed())).await;
        }
    }

    /// These come before any proof, since acks of a later epoch prove nothing without them.
    async fn put_handovers(&self) -> Option<()> {
        let cluster = Arc::new(self.epochs.known().cluster.clone());
        self.on_proofs(move |proofs| {
            proofs.follow(cluster.clone());
            proofs.put_handovers(cluster.handovers())
        })
        .await
    }

    /// Goes through the bucket's gaps of one kind, again and again. Blocks that cannot be proven
    /// now stay on the list, and hold up no others.
    async fn fill(&self, gap: Gap) {
        loop {
            let mut from = Slot(0);
            while !self.store.awaits_log_start()
                && let Some(Some(slots)) = self.on_proofs(move |it| it.next_gap(gap, from)).await
            {
                let end = self.prove_old_blocks(gap, slots).await;
                let Some(end) = end else { break };
                from = end;
            }
            sleep(PERIOD).await;
        }
    }

    /// Proves the blocks of `slots`, and returns where they end. It is `None` if later blocks would
    /// fail too, since the bucket takes nothing or this mirror has not come that far.
    async fn prove_old_blocks(&self, gap: Gap, mut slots: Range<Slot>) -> Option<Slot> {
        while !slots.is_empty() {
            let (store, Range { start, end }) = (self.store.clone(), slots.clone());
            let read = move || {
                let holding = |slot| Some(store.blocks().containing(slot).ok()??.block);
                let next =
                    |block: &Block| (block.end_slot() < end).then(|| holding(block.end_slot()))?;
                Vec::from_iter(std::iter::successors(holding(start), next).take(OLD_BLOCKS))
            };
            let mut blocks = spawn_blocking(read).await.ok()?;
            // It could not yet attest to later ones itself.
            let len = self.store.log().len();
            if start >= len || blocks.first().is_some_and(|it| it.end_slot() > len) {
                return None;
            }
            blocks.retain(|it| it.end_slot() <= len);
            slots.start = match blocks.is_empty() {
                // Its own copy of the block is lost, and will be fetched again.
                true => start.next(),
                false => self.prove_some(gap, blocks).await?,
            };
        }
        Some(slots.start.max(slots.end))
    }

    /// Proves `blocks` up to the first that gets no acks, and returns the end of the last that it has tried.
    async fn prove_some(&self, gap: Gap, mut blocks: Vec<Block>) -> Option<Slot> {
        let end = blocks.last()?.end_slot();
        let (acked, heard) = if gap == Gap::Acks {
            join(self.old_acks(&blocks), self.hear(&blocks)).await
        } else {
            // Acks take the turns of readers, so they are asked for only if they would close the gap.
            let (heard, known) = (self.hear(&blocks).await, self.epochs.known());
            blocks.retain(|it| is_enough(&known, heard.get(&(it.end_slot(), known.epoch()))));
            if blocks.is_empty() {
                sleep(LOOK_AGAIN).await;
            }
            (self.old_acks(&blocks).await, heard)
        };
        let failed = blocks.get(acked.len()).map(Block::end_slot);
        if acked.is_empty() && failed.is_some() && !self.board.status().is_ready_mirror() {
            return None;
        }
        self.put(acked, heard, gap).await.map(|()| failed.unwrap_or(end))
    }

    async fn old_acks(&self, blocks: &[Block]) -> Vec<Acked> {
        let ask = async |block: Block| {
            Some((block, timeout(PATIENCE, self.port.acks_on(&block, false)).await.ok()??))
        };
        let acked = stream::iter(blocks.to_vec()).map(ask).buffered(OLD_BLOCKS_AT_ONCE);
        let acked = acked.take_while(|it| std::future::ready(it.is_some())).collect::<Vec<_>>();
        acked.await.into_iter().flatten().collect()
    }

    /// What all mirrors attest to these rising `blocks`, as far as they say so in time. It is not verified.
    async fn hear(&self, blocks: &[Block]) -> Heard {
        let (known, began) = (self.epochs.known(), Instant::now());
        let from_one = async |node: NodeId| {
            let (mut words, mut left) = (Vec::new(), blocks);
            while let [next, ..] = left {
                let ask = async {
                    match node == self.me {
                        true => self.port.attestations(next.first_slot).await,
                        false => attestations_of(&self.epochs, node, next.first_slot).await,
                    }
                };
                let Ok(Some((answer, epoch))) = timeout(PATIENCE, ask).await else { break };
                let reach = answer.last().map(|it| it.end).unwrap_or_default();
                let done = left.partition_point(|it| it.end_slot() <= reach);
                // One that gives a block at a time must not hold up all proofs for long.
                if done == 0 || began.elapsed() > 2 * PATIENCE {
                    break;
                }
                words.extend(answer.into_iter().map(|word| ((word.end, epoch), (node, word))));
                left = &left[done..];
            }
            words
        };
        let mut heard = Heard::new();
        let answers = join_all(known.mirrors.iter().map(|it| from_one(it.node.id))).await;
        for (key, (node, word)) in answers.into_iter().flatten() {
            let words = heard.entry(key).or_default();
            if words.iter().all(|it| it.0 != node) {
                words.push((node, word));
            }
        }
        heard
    }

    /// Stores these blocks, each with the attestations that hold for it and agree with this mirror's.
    /// It leaves out those that would not close their `gap`.
    async fn put(&self, acked: Vec<Acked>, mut heard: Heard, gap: Gap) -> Option<()> {
        let Some((last, acks)) = acked.last() else { return Some(()) };
        let mirrors = if epoch_of(acks) == 0 { self.mirror_list(last.time()).await } else { None };
        let (store, known, me) = (self.store.clone(), self.epochs.known(), self.me);
        let mut prove = move |(block, acks): Acked| {
            let full = store.blocks().get(block.number).ok()??;
            let full = Arc::new(FullBlock { decision: Default::default(), ..(*full).clone() });
            let words = heard.remove(&(block.end_slot(), epoch_of(&acks))).unwrap_or_default();
            let own = words.iter().find(|it| it.0 == me).map(|it| it.1.topics);
            let verifier = known.charters.get(epoch_of(&acks) as usize)?.signers().clone();
            let holds = |(node, word): &(NodeId, Attestation)| {
                let signer = known.mirrors.iter().find(|it| it.node.id == *node);
                let signer = signer.map(|it| Attester {
                    id: *node,
                    name: String::new(),
                    key: it.signing_key,
                });
                Some(word.topics) == own
                    && signer.is_some_and(|it| word.is_by(&it, &*verifier, &block))
            };
            let attestations = Vec::from_iter(words.iter().copied().filter(holds));
            let proven = ProvenBlock { full, acks, attestations, mirrors: None };
            let is_attested = proven.is_attested(&known.cluster, &known.charters);
            Some((proven, is_attested))
        };
        self.on_proofs(move |proofs| {
            let mut proven = Vec::new();
            for (block, acks) in acked {
                match prove((block, acks)) {
                    Some(it) => proven.extend((it.1 || gap == Gap::Acks).then_some(it)),
                    None => proofs.note_unproven(block.first_slot..block.end_slot()),
                }
            }
            for is_attested in [true, false] {
                let mut part =
                    Vec::from_iter(proven.extract_if(.., |it| it.1 == is_attested).map(|it| it.0));
                part.last_mut().into_iter().for_each(|last| last.mirrors.clone_from(&mirrors));
                proofs.put(part, is_attested)?;
            }
            Ok(())
        })
        .await
    }

    /// The founders' word on who the mirrors are, from `time` or later. Bulletins bring it within seconds.
    async fn mirror_list(&self, time: Option<Timestamp>) -> Option<MirrorList> {
        let (known, time) = (self.epochs.known(), time?);
        if known.epoch() > 0 || known.mirrors.agree().is_none() {
            return None;
        }
        let wait = async {
            loop {
                match self.board.overview().signed_mirrors(&*known.cluster.committee, time) {
                    Some(list) => return list,
                    None => sleep(LOOK_AGAIN).await,
                }
            }
        };
        timeout(PATIENCE, wait).await.ok()
    }

    /// `None` if `work` fails. Trouble with the archive has raised its own alarm.
    async fn on_proofs<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Proofs) -> tidelog_store::Result<T> + Send + 'static,
    ) -> Option<T> {
        let store = self.store.clone();
        spawn_blocking(move || work(store.proofs()?).ok()).await.ok()?
    }
}

/// Whether readers would rely on these `words`. Without `agree` they may choose this mirror alone.
fn is_enough(known: &Known, words: Option<&Vec<(NodeId, Attestation)>>) -> bool {
    words.map_or(0, Vec::len) >= known.mirrors.agree().unwrap_or(1)
}

fn epoch_of(acks: &[Ack]) -> u64 {
    acks.first().map_or(0, |ack| ack.epoch)
}
