//! Joining the pages of a mirror that has shards (rule U8).
//!
//! The coordinator sends a page without the proofs of the topic, but with the root that each must lead
//! to. All its shards are asked for them, and each sends those that it has. A proof that is late
//! is asked of the coordinators in turn, which give what their shards have at hand. Only then does it
//! come by an ordinary read, for which a mirror may have to rebuild its batch.
//!
//! Only a proof that leads to its root is taken. So no shard and no other mirror can spoil a page, and
//! the joined page is verified as if its coordinator had sent all of it.
//!
//! A coordinator cannot know how much of its batches the topic fills. So its page is cut into
//! **pieces** here, by what the topic has lately filled, and each is joined and given out as a page.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, SelectAll, StreamExt};
use parking_lot::Mutex;
use prost::Message;
use tidelog_api::{self as api, ReadRequest, TopicProofsRequest};
use tidelog_core::{NodeId, TopicProof};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use crate::connection::Connection;
use crate::meter::Arrived;
use crate::validators::Validators;

/// Proofs are asked for elsewhere too once those who owe them have sent next to nothing for this
/// long beyond a round trip. While bytes arrive, the reader's own link may be what is slow, and a
/// second copy would only make that worse.
const LATE: Duration = Duration::from_millis(300);
/// Pings, attestations and empty answers come to less than this in that time.
const AUDIBLE_BYTES: u64 = 2048;
/// A shard that has failed or was late is not asked for this long.
const REST: Duration = Duration::from_secs(3);
/// The most pages that are joined at once, and about how many bytes those may have.
const WINDOW: (usize, usize) = (16, 4 << 20);
/// A piece ends with the part that is expected to take it past this size.
const PIECE_BYTES: f64 = 256_000.0;
/// The share that the topic is expected to fill falls at most so many times with each piece.
const SHARE_FALL: f64 = 16.0;
/// With more runs of late slots than this, one read takes them all with what lies between.
const MOST_RUNS: usize = 8;

/// Proofs as they come, each with its slot.
type Proofs = BoxStream<'static, (Sender, Vec<(u64, api::TopicProof)>)>;

/// Who sends some proofs.
#[derive(Clone, Copy)]
enum Sender {
    /// The shard at this place.
    Shard(usize),
    /// A coordinator, from what its shards have at hand.
    Coordinator,
    /// Any mirror, by an ordinary read.
    Read,
}

pub(crate) struct Joiner {
    validators: Validators,
    source: NodeId,
    topic: Bytes,
    /// Each with the time until which it rests.
    shards: Vec<(Connection, Mutex<Instant>)>,
    /// What comes from the shards counts as the coordinator's, by which a read compares its sources.
    arrived: Arrived,
    recent: Mutex<Recent>,
}

/// What the last pages have shown.
struct Recent {
    /// How long the quickest shard usually takes to answer.
    round_trip: Duration,
    /// The size of the last page.
    bytes: usize,
    /// How much of its batches the topic is expected to fill.
    share: f64,
    /// How many pages to join at once. More than fill the link would only delay the first of them,
    /// and be wasted if the read turns to another source.
    pages: usize,
}

impl Joiner {
    pub fn new(
        validators: Validators,
        source: NodeId,
        topic: Bytes,
        arrived: Arrived,
    ) -> Arc<Self> {
        let shards = validators.epochs.members().shards_of(source);
        let shards = shards.into_iter().map(|it| (it, Mutex::new(Instant::now()))).collect();
        Arc::new(Self {
            validators,
            source,
            topic,
            shards,
            arrived,
            recent: Mutex::new(Recent { round_trip: LATE, bytes: WINDOW.1, share: 1.0, pages: 4 }),
        })
    }

    /// The unjoined `pages` that begin at slot `from`, each made whole. Tasks work ahead of the caller.
    pub fn join_all(
        self: Arc<Self>,
        mut from: u64,
        mut pages: Streaming<api::Page>,
    ) -> BoxStream<'static, Result<api::Page, Status>> {
        let ((begun, joined), room) = (mpsc::channel(WINDOW.0), Arc::new(Semaphore::new(WINDOW.1)));
        let work_ahead = tokio::spawn(async move {
            let mut rest = None;
            while let Some(mut page) = match rest.take() {
                Some(rest) => Some(Ok(rest)),
                None => pages.next().await,
            } {
                let bytes = self.room_for_a_page();
                let (room, joiner) = (room.clone().acquire_many_owned(bytes).await, self.clone());
                rest = page.as_mut().ok().and_then(|it| self.cut_after_a_piece(it));
                let count = page.as_mut().map_or(0, |it| slots(it).count() as u64);
                let join = tokio::spawn(async move { joiner.join(from, page?).await });
                _ = begun.send((AbortOnDropHandle::new(join), room)).await;
                from = from.saturating_add(count);
            }
        });
        let state = (joined, AbortOnDropHandle::new(work_ahead));
        let next = stream::unfold(state, |(mut joined, task)| async move {
            let (join, _room) = joined.recv().await?;
            let page = join.await.unwrap_or_else(|why| Err(Status::unavailable(why.to_string())));
            Some((page, (joined, task)))
        });
        next.boxed()
    }

    async fn join(self: Arc<Self>, first: u64, mut page: api::Page) -> Result<api::Page, Status> {
        let numbered = (first..=u64::MAX).zip(slots(&mut page));
        let mut missing = BTreeMap::from_iter(numbered.filter(|(_, it)| it.awaited.is_some()));
        let (began, wanted) = (Instant::now(), Vec::from_iter(missing.keys().copied()));
        if wanted.is_empty() {
            return Ok(page);
        }
        let rested = (0..self.shards.len()).filter(|it| *self.shards[*it].1.lock() <= began);
        let mut awaited = BTreeSet::from_iter(rested);
        let ask = |shard: &usize| {
            let (sender, connection) = (Sender::Shard(*shard), self.shards[*shard].0.clone());
            self.clone().ask_for_proofs(sender, connection, wanted.clone())
        };
        let (mut coming, mut took) = (SelectAll::from_iter(awaited.iter().map(ask)), None);
        let (mut wait, mut mirrors) = (self.recent.lock().round_trip + LATE, None);
        let (mut late_at, mut asked) = (began + wait, Vec::new());
        let received = |connection: &Connection| connection.traffic().received_bytes;
        let mut heard = Vec::from_iter(self.shards.iter().map(|it| received(&it.0)));
        while !missing.is_empty() {
            let mut is_denied = false;
            if let Ok(Some((sender, proofs))) = timeout_at(late_at, coming.next()).await {
                match sender {
                    Sender::Shard(shard) if proofs.is_empty() => _ = awaited.remove(&shard),
                    Sender::Shard(_) => _ = took.get_or_insert(began.elapsed()),
                    Sender::Coordinator => is_denied = proofs.is_empty(),
                    Sender::Read => {}
                }
                for (slot, proof) in proofs {
                    if missing.get(&slot).is_some_and(|it| self.leads_to(&proof, &it.awaited))
                        && let Some(slot) = missing.remove(&slot)
                    {
                        (slot.topic, slot.awaited) = (Some(proof), None);
                    }
                }
                if !is_denied {
                    continue;
                }
            }
            let shards = awaited.iter().map(|it| {
                let total = received(&self.shards[*it].0);
                total - replace(&mut heard[*it], total)
            });
            let from_mirrors = asked.iter_mut().map(|(connection, before)| {
                let total = received(connection);
                total - replace(before, total)
            });
            let is_audible = shards.chain(from_mirrors).sum::<u64>() > AUDIBLE_BYTES;
            if is_audible && !coming.is_empty() && !is_denied {
                late_at = Instant::now() + LATE;
                continue;
            }
            let has_none = missing.len() == wanted.len() && coming.is_empty();
            match mirrors.get_or_insert_with(|| self.mirrors(has_none).into_iter()).next() {
                Some((mirror, sender)) => {
                    // The pages that wait for these must not be ahead of them on one connection.
                    let connection = self.validators.beside_pages().connection(mirror);
                    asked.push((connection.clone(), received(&connection)));
                    if matches!(sender, Sender::Read) {
                        let runs = runs(&wanted, |slot| missing.contains_key(slot));
                        coming.extend(runs.into_iter().map(|run| self.read(&connection, run)));
                    } else {
                        let slots = missing.keys().copied().collect();
                        coming.push(self.clone().ask_for_proofs(sender, connection, slots));
                    }
                }
                None if coming.is_empty() => {
                    return Err(Status::unavailable(format!(
                        "no shard or mirror gives slot {first} or a later one"
                    )));
                }
                None => wait *= 2,
            }
            late_at = Instant::now() + wait;
        }
        // Later pages wait neither for a shard that has made this one late, nor the longer for it.
        for shard in awaited.into_iter().filter(|_| mirrors.is_some()) {
            *self.shards[shard].1.lock() = Instant::now() + REST;
        }
        let Recent { round_trip, bytes, share, pages } = &mut *self.recent.lock();
        let is_queued = mirrors.is_none() && began.elapsed() > *round_trip + LATE;
        *pages = if is_queued { *pages - 1 } else { *pages + 1 }.clamp(2, WINDOW.0);
        // An answer that has waited in a queue says little of the distance.
        *round_trip = match took {
            Some(took) if took < *round_trip => (*round_trip + took) / 2,
            Some(took) => (63 * *round_trip + took) / 64,
            None => *round_trip,
        };
        *bytes = page.encoded_len();
        let parts = page.attested.iter().flat_map(|it| &it.parts);
        let batch_bytes = parts.map(|it| it.batch_bytes as f64).sum::<f64>().max(1.0);
        *share = (*bytes as f64 / batch_bytes).clamp(*share / SHARE_FALL, 1.0);
        Ok(page)
    }

    /// Leaves one piece in `page`, and returns the rest if there is any.
    fn cut_after_a_piece(&self, page: &mut api::Page) -> Option<api::Page> {
        let (share, mut expected) = (self.recent.lock().share, 0.0);
        let parts = &mut page.attested.as_mut()?.parts;
        let last = parts.iter().position(|it| {
            expected += share * it.batch_bytes as f64;
            expected >= PIECE_BYTES
        })?;
        let parts = Some(parts.split_off(last + 1)).filter(|it| !it.is_empty())?;
        let first = page.attested.take();
        let attested = Some(api::AttestedPage { parts, ..api::AttestedPage::default() });
        let rest = api::Page { attested, ..page.clone() };
        page.attested = first;
        Some(rest)
    }

    /// What the next page takes of the window's bytes.
    fn room_for_a_page(&self) -> u32 {
        let Recent { bytes, pages, .. } = *self.recent.lock();
        bytes.clamp(WINDOW.1 / pages, WINDOW.1) as u32
    }

    fn leads_to(&self, proof: &api::TopicProof, root: &Option<Bytes>) -> bool {
        let found =
            TopicProof::try_from(proof.clone()).ok().and_then(|it| it.root(&self.topic).ok());
        found.is_some_and(|it| root.as_deref() == Some(&it.0))
    }

    /// Whom to ask for late slots, in turn. The coordinator may be waiting for the same shard as this
    /// reader, so another mirror comes first, unless the reader `is_cut_off` from all the shards.
    fn mirrors(&self, is_cut_off: bool) -> Vec<(NodeId, Sender)> {
        let members = self.validators.epochs.members();
        let mut mirrors = members.read_at.clone();
        mirrors.retain(|it| *it != self.source);
        mirrors.sort_by_cached_key(|it| self.validators.ranking.delay(*it));
        mirrors.insert(mirrors.len().min((!is_cut_off).into()), self.source);
        let has_shards = |mirror: &&NodeId| !members.shards_of(**mirror).is_empty();
        let at_hand =
            |it: &NodeId| (*it, if has_shards(&it) { Sender::Coordinator } else { Sender::Read });
        let rebuilt = mirrors.iter().filter(has_shards).map(|it| (*it, Sender::Read));
        mirrors.iter().map(at_hand).chain(rebuilt).collect()
    }

    /// Its last item has no proofs.
    fn ask_for_proofs(self: Arc<Self>, sender: Sender, at: Connection, slots: Vec<u64>) -> Proofs {
        let step = move |(joiner, at, mut slots): (Arc<Self>, Connection, Vec<u64>)| async move {
            let request = TopicProofsRequest { topic: joiner.topic.clone(), slots: slots.clone() };
            let mut stub = (!slots.is_empty()).then(|| at.stub(joiner.arrived.clone(), None))?;
            let answer = stub.get_topic_proofs(request).await;
            if let (Err(_), Sender::Shard(shard)) = (&answer, sender) {
                *joiner.shards[shard].1.lock() = Instant::now() + REST;
            }
            let api::TopicProofs { proofs, is_cut } = answer.ok()?.into_inner();
            // An answer that was cut has at least one of them, or a liar could go on for ever.
            let goes_on = is_cut && slots.iter().any(|it| proofs.contains_key(it));
            slots.retain(|it| goes_on && !proofs.contains_key(it));
            let proofs = Some(Vec::from_iter(proofs)).filter(|it| !it.is_empty())?;
            Some((proofs, (joiner, at, slots)))
        };
        let answers = stream::unfold((self, at, slots), step).chain(stream::iter([Vec::new()]));
        answers.map(move |it| (sender, it)).boxed()
    }

    fn read(
        &self,
        mirror: &Connection,
        Range { start: mut next, end: until }: Range<u64>,
    ) -> Proofs {
        let (topic, proofs, attested) = (Some(self.topic.clone()), true, true);
        let request =
            ReadRequest { from: next, until, topic, proofs, attested, ..ReadRequest::default() };
        let mut stub = mirror.stub(self.arrived.clone(), None);
        let answer = stream::once(async move { stub.read(request).await.ok() });
        let pages = answer.flat_map(|it| stream::iter(it).flat_map(tonic::Response::into_inner));
        let proofs = pages.enumerate().scan((), move |(), (count, page)| {
            // Only the first page may be empty.
            let proofs = page.ok().filter(|_| next < until).map(|mut page| {
                Vec::from_iter(
                    (next..until)
                        .zip(slots(&mut page).map(|it| it.topic.take().unwrap_or_default())),
                )
            });
            next += proofs.as_ref().map_or(0, |it| it.len() as u64);
            std::future::ready(proofs.filter(|it| count == 0 || !it.is_empty()))
        });
        proofs.map(|it| (Sender::Read, it)).boxed()
    }
}

fn slots(page: &mut api::Page) -> impl Iterator<Item = &mut api::AttestedSlot> {
    page.attested.iter_mut().flat_map(|it| &mut it.parts).flat_map(|it| &mut it.slots)
}

/// The ranges that cover those of the `wanted` slots that are missing.
fn runs(wanted: &[u64], is_missing: impl Fn(&u64) -> bool) -> Vec<Range<u64>> {
    let runs = wanted.split(|it| !is_missing(it));
    let runs =
        Vec::from_iter(runs.filter_map(|it| Some(*it.first()?..it.last()?.saturating_add(1))));
    match &runs[..] {
        [first, .., last] if runs.len() > MOST_RUNS => {
            std::iter::once(first.start..last.end).collect()
        }
        _ => runs,
    }
}
