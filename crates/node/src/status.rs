//! The board on which a node's threads note how they are doing, and the [`Status`] that is
//! read off it. Reading it waits for no other thread's work, so a stuck validator can still say so.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidelog_api::{ChannelTraffic, Member, Membership, Overview, State, Status};
use tidelog_core::{BlockNumber, Header, Node, NodeId, Slot, Thresholds, Timestamp, ValidatorId};
use tidelog_daemon::DiskWatch;
use tidelog_net::{Channel, Mesh, Traffic};
use tidelog_protocol::{Summary, VotingState};
use tidelog_store::{Accused, Store};
use tokio::sync::{Notify, watch};

use crate::clock::{self, Confirmation};
use crate::clock_memory::Keeper;
use crate::epochs::{Epochs, Known, Role};
use crate::halts::Halts;
use crate::quota_use::QuotaUse;
use crate::reading::{LogStores, Reader, ShardStores};
use crate::store_notes;
use crate::{Config, overview};

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// A live peer's heartbeats are never this far apart.
const SILENCE: Duration = Duration::from_secs(6);
/// How long a sign that a key may be stolen stays in the status, so that no scrape misses it.
const REMEMBERED: Duration = Duration::from_secs(3600);
/// The whole log is often full for a moment, and a slow archive often makes room for a moment.
const STEADY_SAMPLES: u32 = 4;
const NO_ROOM: &str = "its download waits until more of its whole log is archived";
const AWAITS_WITNESS: &str = "it waits for its witness: mend that. If only a bucket beside its folder is \
                              away, and this disk is its newest, start it once with `witness.wait = false`";
const LACKS_GENESIS: &str = "if this cluster has never run, its data folder lacks the genesis record: \
                             stop it, and replace that folder's content with the founding's `data`";
const UNVOUCHED: &str = "its folder is a copy, or its witness has lost its note or is not mounted";
/// No message names the command that skips a recovery, since on a backup that can fork the log.
const UNVOUCHED_PAGE: &str = "see \"If it cannot recover\" in docs/runbooks/replacing-a-disk.md";

#[derive(Clone, Copy)]
pub(crate) enum ReloadOutcome {
    Applied,
    NeedsRestart,
    Refused,
}

/// The label of each [`ReloadOutcome`], in their order.
const RELOAD_LABELS: [&str; 3] = ["applied", "needs_restart", "refused"];

pub(crate) struct StatusBoard {
    me: NodeId,
    /// A mirror has none.
    seat: Option<ValidatorId>,
    vote_only: bool,
    mesh: Mesh,
    pub quota_use: Arc<QuotaUse>,
    pub disk: DiskWatch,
    pub always_believes_clock: bool,
    /// Where the count of its clock outlasts the process.
    pub clock_keeper: Option<Keeper>,
    /// The operator's last word on the clock, for ordering to go by.
    pub confirmation: watch::Sender<Option<Confirmation>>,
    stores: OnceLock<(Arc<Store>, Reader)>,
    is_shard: bool,
    /// A shard has this in place of `stores`, and posts no summary.
    pub shard: OnceLock<Arc<ShardStores>>,
    epochs: Arc<Epochs>,
    notes: Mutex<Notes>,
    /// Told when a mirror hears enough validators again after a [`SILENCE`].
    back_in_touch: Notify,
}

#[derive(Clone)]
struct Notes {
    /// The orderer's latest summary, and when it was posted.
    summary: Option<(Summary, Instant)>,
    /// When the summary last showed a new block.
    last_block: Instant,
    halts: Halts,
    /// Why the last write to the witness has failed.
    uncovered: Option<String>,
    halt_count: u64,
    /// What is wrong with its settings, by topic.
    warnings: BTreeMap<&'static str, String>,
    /// How many reloads have had each outcome.
    reloads: BTreeMap<&'static str, u64>,
    /// When the sync and the write to the witness began that are under way.
    committing_since: Vec<Instant>,
    /// When it last had heard from enough peers to make a quorum with itself.
    quorum_heard: Instant,
    /// The same without those that say that they do not vote, or when it last saw a block.
    voters_heard: Instant,
    /// Whether more than f peers say that two processes have used this validator's key.
    key_used_twice: bool,
    /// When it last began to recover although its disk had seemed whole.
    disk_was_old: Option<Instant>,
    /// Whether it is a mirror that has yet to retrieve all that was saved before its start, or while it was out of touch.
    is_catching_up: bool,
    /// The log's time and the signature in its last bulletin.
    mirrors_signature: (u64, bytes::Bytes),
    up_bits_per_s: u64,
    down_bits_per_s: u64,
}

impl StatusBoard {
    fn thresholds(&self) -> Thresholds {
        self.epochs.known().cluster.thresholds()
    }

    pub fn new(config: &Config, epochs: Arc<Epochs>) -> Self {
        let Config { cluster, me, .. } = config;
        let notes = Notes {
            uncovered: None,
            summary: None,
            last_block: Instant::now(),
            halts: Halts::default(),
            halt_count: 0,
            warnings: BTreeMap::new(),
            reloads: RELOAD_LABELS.map(|outcome| (outcome, 0)).into(),
            committing_since: Vec::new(),
            quorum_heard: Instant::now(),
            voters_heard: Instant::now(),
            key_used_twice: false,
            disk_was_old: None,
            is_catching_up: me.is_mirror(),
            mirrors_signature: Default::default(),
            up_bits_per_s: 0,
            down_bits_per_s: 0,
        };
        Self {
            me: me.node,
            seat: me.seat(),
            vote_only: config.is_vote_only(),
            mesh: epochs.mesh.clone(),
            quota_use: Arc::new(QuotaUse::new(&*cluster.committee)),
            disk: DiskWatch::start(),
            always_believes_clock: config.always_believes_clock(),
            clock_keeper: Keeper::open(config),
            confirmation: watch::Sender::new(None),
            stores: OnceLock::new(),
            is_shard: me.is_shard(),
            shard: OnceLock::new(),
            epochs,
            notes: Mutex::new(notes),
            back_in_touch: Notify::new(),
        }
    }

    pub fn watch_stores(&self, store: Arc<Store>, reader: Reader) {
        self.stores.get_or_init(|| (store, reader));
    }

    pub fn post(&self, summary: Summary) {
        let (mut notes, now) = (self.notes.lock(), Instant::now());
        if notes.summary.as_ref().is_none_or(|(before, _)| before.block != summary.block) {
            (notes.voters_heard, notes.last_block) = (now, now);
        }
        notes.summary = Some((summary, now));
    }

    /// The last that was posted.
    pub fn summary(&self) -> Option<Summary> {
        self.notes.lock().summary.as_ref().map(|(it, _)| it.clone())
    }

    /// How long it has had no new block, if it is voting or mirroring.
    pub fn time_at_work_without_a_block(&self) -> Option<Duration> {
        if let Some(shard) = self.shard.get() {
            return shard.silence_within(self.epochs.known().epoch());
        }
        let notes = self.notes.lock();
        let state = notes.summary.as_ref()?.0.state;
        matches!(state, VotingState::Voting | VotingState::Mirroring)
            .then(|| notes.last_block.elapsed())
    }

    /// Whether the orderer has entered `epoch`, and holds no accepted batch that it cannot order.
    pub fn has_nothing_left_over(&self, epoch: u64) -> bool {
        let notes = self.notes.lock();
        notes.summary.as_ref().is_some_and(|(it, _)| it.epoch == epoch && it.left_over.is_empty())
    }

    /// Those of the batches that it does hold so which it may hand on now.
    pub fn left_over(&self) -> Vec<(Header, BlockNumber)> {
        let notes = self.notes.lock();
        notes.summary.as_ref().map(|(it, _)| it.to_hand_on().to_vec()).unwrap_or_default()
    }

    pub fn log_stores(&self) -> Option<&LogStores> {
        self.stores.get().map(|(_, reader)| reader.stores())
    }

    pub fn note_old_disk(&self) {
        self.notes.lock().disk_was_old = Some(Instant::now());
    }

    /// Has a mirror `catch_up` now, and again whenever it has been out of touch, for ever.
    pub async fn watch_catching_up<F: Future<Output = ()>>(&self, catch_up: impl Fn() -> F) {
        loop {
            tokio::select! {
                biased;
                () = self.back_in_touch.notified() => continue,
                () = catch_up() => self.notes.lock().is_catching_up = false,
            }
            tracing::info!("caught up");
            self.back_in_touch.notified().await;
        }
    }

    /// Says that the validator has stopped voting, and logs it the first time.
    pub fn halt(&self, why: &impl Display) {
        if self.notes.lock().halts.halt(why.to_string(), Instant::now()) {
            self.notes.lock().halt_count += 1;
            tracing::error!("not voting until its disk works again: {why}");
        }
    }

    pub fn resume(&self) {
        if self.notes.lock().halts.resume(Instant::now()) {
            tracing::warn!("its disk works again");
        }
    }

    pub fn is_leaver(&self) -> bool {
        matches!(self.epochs.known().role, Role::Leaver)
    }

    /// Says why the last write to the witness has failed, if it has. A new incarnation does not end that halt.
    pub fn set_uncovered(&self, why: Option<String>) {
        self.notes.lock().uncovered = why;
    }

    /// Shows `warning` in the status in place of the last on `topic`, and says if there was one.
    pub fn set_warning(&self, topic: &'static str, warning: Option<String>) -> bool {
        let warnings = &mut self.notes.lock().warnings;
        match warning {
            Some(warning) => warnings.insert(topic, warning).is_some(),
            None => warnings.remove(topic).is_some(),
        }
    }

    pub fn count_reload(&self, outcome: ReloadOutcome) {
        *self.notes.lock().reloads.entry(RELOAD_LABELS[outcome as usize]).or_default() += 1;
    }

    /// Reports a commit as under way, and so as a stall if it is slow, until the result is dropped.
    pub fn time_commit(&self) -> impl Drop {
        struct Timed<'a>(&'a StatusBoard, Instant);
        impl Drop for Timed<'_> {
            fn drop(&mut self) {
                let under_way = &mut self.0.notes.lock().committing_since;
                under_way.iter().position(|it| *it == self.1).map(|it| under_way.remove(it));
            }
        }
        let now = Instant::now();
        self.notes.lock().committing_since.push(now);
        Timed(self, now)
    }

    /// Keeps the figures about the mesh up to date, for ever.
    pub async fn sample(self: Arc<Self>) {
        let mut before = (self.traffic(), Instant::now());
        let mut heard = Vec::<(Instant, u64, ValidatorId)>::new();
        loop {
            tokio::time::sleep(SAMPLE_EVERY).await;
            let (traffic, now) = (self.traffic(), Instant::now());
            // A charter may have added or removed seats. One that is new counts as silent from now on.
            heard.sort_unstable_by_key(|it| it.2);
            let known = |(at, peer)| heard.get(at).copied().unwrap_or((before.1, 0, peer));
            heard = self.peers().enumerate().map(known).collect();
            for (when, bytes, peer) in &mut heard {
                let received = self.mesh.traffic_with(*peer, Channel::Control).bytes_received;
                if has_spoken(std::mem::replace(bytes, received), received) {
                    *when = now;
                }
            }
            heard.sort_unstable();
            // A validator that has halted or is recovering keeps its connections and its heartbeats.
            let voters =
                heard.iter().rev().filter(|it| !overview::says_it_abstains(&self.mesh, it.2));
            let voters_heard = voters.map(|it| it.0).nth(self.peers_needed() - 1);
            let rate = |bytes: u64| (8.0 * bytes as f64 / (now - before.1).as_secs_f64()) as u64;
            let reports = self.peers().filter(|peer| self.says_key_is_used_twice(*peer)).count();
            let mut notes = self.notes.lock();
            if notes.halts.settle(now) {
                tracing::warn!("its disk works again");
            }
            notes.key_used_twice = reports > self.thresholds().f;
            let quorum_heard = heard[heard.len().saturating_sub(self.peers_needed())].0;
            // Its lag counts only from when it learns of a slot, so that does not show what it has missed.
            if self.seat.is_none() && quorum_heard >= notes.quorum_heard + SILENCE {
                notes.is_catching_up = true;
                self.back_in_touch.notify_one();
            }
            notes.quorum_heard = quorum_heard;
            notes.voters_heard =
                voters_heard.map_or(notes.voters_heard, |at| at.max(notes.voters_heard));
            notes.up_bits_per_s = rate(traffic.bytes_sent - before.0.bytes_sent);
            notes.down_bits_per_s = rate(traffic.bytes_received - before.0.bytes_received);
            before = (traffic, now);
        }
    }

    /// Says so while the download waits for room in the whole log, for ever. An archive that is only
    /// slow fails no request, and so raises no alarm of its own.
    pub async fn watch_room(self: Arc<Self>) {
        let (mut is_waiting, mut contrary_samples) = (false, 0);
        loop {
            tokio::time::sleep(SAMPLE_EVERY).await;
            let Some((store, _)) = self.stores.get() else { continue };
            let has_changed = store.log().has_room() == is_waiting;
            contrary_samples = if has_changed { contrary_samples + 1 } else { 0 };
            if contrary_samples == STEADY_SAMPLES {
                (is_waiting, contrary_samples) = (!is_waiting, 0);
                self.set_warning("room", is_waiting.then(|| NO_ROOM.into()));
                if is_waiting {
                    tracing::warn!("{NO_ROOM}");
                }
            }
        }
    }

    /// Tells its peers how it is doing, for ever.
    pub async fn publish(self: Arc<Self>) {
        loop {
            let time = self.notes.lock().summary.as_ref().and_then(|(it, _)| it.time);
            let sign = |time: Timestamp| Some((time.millis(), self.epochs.sign_mirrors(time)?));
            let signed = time.and_then(sign).unwrap_or_default();
            self.notes.lock().mirrors_signature = signed;
            self.mesh.post(overview::bulletin(self.status()));
            tokio::time::sleep(overview::POST_EVERY).await;
        }
    }

    /// Whether the last bulletin of `peer` lists this validator's key. A liar's may, falsely.
    fn says_key_is_used_twice(&self, peer: ValidatorId) -> bool {
        self.seat.zip(overview::last_status(&self.mesh, peer)).is_some_and(|(seat, said)| {
            said.keys_used_twice.contains(&seat.0.into())
                && self.epochs.known().has_kept_key(seat, said.epoch)
        })
    }

    /// What it has heard of a `node` of the `known` epoch, which may be itself.
    pub fn member(&self, known: &Known, node: &Node) -> Member {
        match overview::member(&self.mesh, node.id, node.operator.clone()) {
            own if node.id == self.me => {
                Member { connected: true, status: Some(self.status_in(known)), ..own }
            }
            peer => peer,
        }
    }

    pub fn overview(&self) -> Overview {
        let known = self.epochs.known();
        let mirror = |it: &tidelog_core::Mirror| Member {
            signing_key: it.signing_key.to_vec().into(),
            shards: Vec::from_iter(it.shards.iter().filter_map(|shard| {
                let is_peer = self.seat.is_some() || [it.node.id, shard.node.id].contains(&self.me);
                is_peer.then(|| self.member(&known, &shard.node))
            })),
            ..self.member(&known, &it.node)
        };
        Overview {
            validator: self.me.0.into(),
            quorum: known.cluster.thresholds().q as u32,
            members: known.validators().map(|it| self.member(&known, &it.node)).collect(),
            mirrors: known.mirrors.iter().map(mirror).collect(),
            agree: known.mirrors.agree().unwrap_or(0) as u32,
        }
    }

    pub fn status(&self) -> Status {
        self.status_in(&self.epochs.known())
    }

    /// The seats whose present keys have signed two headers for one height, or an unclean batch.
    fn accused(&self, known: &Known, summary: Option<&Summary>) -> Vec<u32> {
        let mut all = self.stores.get().map(|(store, _)| store.accused()).unwrap_or_default();
        if let Some(Summary { accused, epoch, .. }) = summary {
            all.extend(accused.iter().map(|seat| Accused { seat: *seat, epoch: *epoch }));
        }
        all.retain(|it| known.has_kept_key(it.seat, it.epoch));
        BTreeSet::from_iter(all.iter().map(|it| it.seat.0.into())).into_iter().collect()
    }

    /// Every seat that it names stands for that seat's holder in the `known` epoch.
    fn status_in(&self, known: &Known) -> Status {
        let (notes, traffic) = (self.notes.lock().clone(), self.traffic());
        let link = self.mesh.bandwidth();
        let peers = self.peers().filter(|peer| self.mesh.is_connected(*peer, Channel::Control));
        let peers = peers.count();
        let silence = notes.quorum_heard.elapsed();
        let lacks_quorum = peers < self.peers_needed() || silence >= SILENCE;
        let bandwidth = self.mesh.bandwidth();
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < REMEMBERED);
        let is_used_twice = |id: &ValidatorId| {
            if Some(*id) == self.seat {
                notes.key_used_twice
            } else {
                is_recent(self.mesh.key_used_twice(*id))
            }
        };
        let keys_used_twice = known.cluster.thresholds().validators().filter(is_used_twice);
        let quota_used = |seat| {
            let used = self.quota_use.percent(Instant::now(), seat);
            used.filter(|(_, epoch)| known.has_kept_key(seat, *epoch)).map_or(0, |it| it.0)
        };
        let mut status = Status {
            keys_used_twice: keys_used_twice.map(|id| id.0.into()).collect(),
            disk_was_old: is_recent(notes.disk_was_old),
            halts: notes.halt_count,
            validator: self.me.0.into(),
            vote_only: self.log_stores().map_or(self.vote_only, LogStores::is_vote_only),
            mirror: self.seat.is_none(),
            shard: self.is_shard,
            catching_up: notes.is_catching_up,
            sent_bytes: traffic.bytes_sent,
            received_bytes: traffic.bytes_received,
            up_bits_per_s: notes.up_bits_per_s,
            down_bits_per_s: notes.down_bits_per_s,
            link_bytes_per_s: bandwidth.uplink.min(bandwidth.downlink) as u64,
            uplink_bits_per_s: (8.0 * link.uplink) as u64,
            downlink_bits_per_s: (8.0 * link.downlink) as u64,
            link_queue_ms: link.queue.as_millis() as u64,
            peers: peers as u32,
            quorum: self.peers_needed() as u32 + u32::from(self.seat.is_some()),
            channels: Channel::ALL.map(|channel| self.describe(channel)).into(),
            reloads: notes.reloads.iter().map(|(key, count)| (key.to_string(), *count)).collect(),
            quota_used_percent: known.cluster.thresholds().validators().map(quota_used).collect(),
            ..Status::default()
        };
        let mut stalls = Vec::from_iter(notes.committing_since.iter().map(Instant::elapsed));
        let summary = notes.summary.as_ref().map(|(summary, _)| summary);
        // One that asks for its horizon has nothing to write yet, and says what else it waits for.
        let is_asking =
            summary.is_some_and(|it| it.state == VotingState::Recovering { horizon: None });
        let uncovered = notes.uncovered.as_deref().filter(|_| !is_asking);
        let halted = notes.halts.why(Instant::now()).or(uncovered);
        let mut details = Vec::from_iter(halted.map(String::from));
        let (needed, without_voters) = (self.peers_needed(), notes.voters_heard.elapsed());
        let needed = match self.seat {
            Some(_) => format!("{needed} peers that a quorum needs"),
            None => format!("{needed} validators that a mirror needs"),
        };
        status.accused = self.accused(known, summary);
        details.extend(self.epochs.describe(known, summary, &mut status));
        let is_member = status.membership() == Membership::Member;
        if is_member && lacks_quorum {
            stalls.push(silence);
            details.push(format!("it hears fewer than the {needed}"));
        } else if is_member && without_voters >= SILENCE {
            stalls.push(without_voters);
            details.push(format!("fewer than the {needed} are voting"));
        }
        details.extend(self.disk.check().err().map(|hang| hang.to_string()));
        details.extend(notes.warnings.values().cloned());
        // Up to f peers may lie about their quota, so only more than f are a warning.
        if self.mesh.peers_with_another_quota() > self.thresholds().f {
            details.push("the quotas in its cluster file are not those of its peers".into());
        }
        if let Some((summary, posted)) = &notes.summary {
            let mut own = Vec::new();
            describe_ordering(known, summary, &mut status, &mut own);
            details.extend(own.into_iter().filter(|_| is_member));
            stalls.extend(
                (is_member && !summary.stalled.is_zero())
                    .then(|| summary.stalled + posted.elapsed()),
            );
        }
        let unheard = self.shard.get().and_then(|it| it.describe(&mut status, &mut details));
        stalls.extend(unheard.filter(|_| known.role != Role::Leaver));
        let mut repairs = 0;
        if let Some((store, reader)) = self.stores.get() {
            describe_stores(store, reader, &mut status, &mut details);
            // A node that has left has no peer to get anything from.
            if !matches!(status.membership(), Membership::Leaving | Membership::Left) {
                repairs = describe_repairs(store, &mut details);
            }
        }
        if let Some(((summary, _), (store, reader))) = notes.summary.as_ref().zip(self.stores.get())
            && self.seat.is_some()
            && is_member
        {
            // This comes first, since the pass lists what it has found before it ends.
            let is_in_first_pass = store.health().is_in_first_pass;
            let unrestored = reader.stores().unrestored(summary, Slot(status.retrieved));
            let lost = reader.stores().lost_recent_block(summary);
            details.extend(lost.map(|number| format!("it is repairing block {number}")));
            // Peers get the figures and not the text, so a figure must show whatever withholds the cue.
            let unrestored = unrestored.max(repairs).max(lost.is_some().into());
            status.unrestored_slots = unrestored.max(is_in_first_pass.into());
            status.first_pass = is_in_first_pass && unrestored == 0;
        }
        (status.mirrors_time_ms, status.mirrors_signature) = notes.mirrors_signature.clone();
        if halted.is_some() {
            status.set_state(State::Halted);
        }
        status.stalled_ms = stalls.into_iter().max().unwrap_or_default().as_millis() as u64;
        store_notes::join(details, &mut status);
        status
    }

    fn describe(&self, channel: Channel) -> ChannelTraffic {
        let traffic = self.mesh.traffic(channel);
        let reconnects = self.peers().filter_map(|peer| {
            let connections = self.mesh.traffic_with(peer, channel).connections;
            (connections > 1).then(|| (peer.0.into(), connections - 1))
        });
        ChannelTraffic {
            name: channel.name().into(),
            sent_bytes: traffic.bytes_sent,
            received_bytes: traffic.bytes_received,
            sent_messages: traffic.messages_sent,
            received_messages: traffic.messages_received,
            writes: traffic.writes,
            connections: traffic.connections,
            reconnects: reconnects.collect(),
        }
    }

    /// How many other validators it must hear: the rest of a quorum, or enough to prove a block to a mirror.
    fn peers_needed(&self) -> usize {
        if self.seat.is_some() { self.thresholds().q - 1 } else { self.thresholds().f + 1 }
    }

    fn peers(&self) -> impl Iterator<Item = ValidatorId> {
        self.thresholds().validators().filter(|id| Some(*id) != self.seat)
    }

    fn traffic(&self) -> Traffic {
        Channel::ALL.into_iter().fold(Traffic::default(), |sum, it| sum + self.mesh.traffic(it))
    }
}

/// Whether a peer has sent anything between two counts of its bytes. The count begins anew when either end gets a new key.
fn has_spoken(before: u64, now: u64) -> bool {
    now != before && now > 0
}

fn describe_ordering(
    known: &Known,
    summary: &Summary,
    status: &mut Status,
    details: &mut Vec<String>,
) {
    status.block = summary.block.0;
    status.ordered = summary.ordered.0;
    status.log_time_s = summary.time.map_or(0, |it| it.unix_time().as_secs());
    clock::describe(summary, status, details);
    status.lane_height = summary.height.0;
    status.queued_bytes = summary.queued_bytes as u64;
    status.queue_limit_bytes = summary.queue_limit_bytes as u64;
    status.set_state(match summary.state {
        VotingState::Checking => State::Starting,
        VotingState::Mirroring => State::Mirroring,
        VotingState::Recovering { .. } => State::Recovering,
        VotingState::Voting => State::Voting,
    });
    if let VotingState::Recovering { horizon } = summary.state {
        details.push(
            horizon.map_or("it is asking its peers how far the log goes".into(), |last| {
                format!("it abstains up to block {last}")
            }),
        );
    }
    let awaited = summary.awaited_peers.first().and_then(|seat| {
        Some(known.charters.get(summary.epoch as usize)?.terms().seats.get(seat.index())?.node.id)
    });
    if summary.awaits_witness {
        details.push(AWAITS_WITNESS.into());
    } else if let Some(peer) = awaited {
        details.push(format!(
            "its first start with a witness needs validator {peer}, which is away or doubts its disk: \
             mend that, or {UNVOUCHED_PAGE}"
        ));
    } else if summary.is_only_a_copy {
        details.push(format!("{UNVOUCHED}, so it recovers: {UNVOUCHED_PAGE}"));
    } else if summary.state == (VotingState::Recovering { horizon: None }) && status.block == 0 {
        details.push(LACKS_GENESIS.into());
    }
}

fn describe_stores(store: &Store, reader: &Reader, status: &mut Status, details: &mut Vec<String>) {
    let (health, reading) = (store.health(), reader.status());
    status.retrieved = reading.retrieved.0;
    // The summary can be a moment older than what has been retrieved since.
    status.ordered = status.ordered.max(status.retrieved);
    status.first_slot = reader.first_slot().0;
    status.lag_ms = reading.lag.as_millis() as u64;
    status.bytes_read = reading.bytes_read;
    status.useful_download_bytes = reading.useful_download_bytes;
    status.invalid_batches = reading.invalid_batches;
    status.unheld_slots = reading.unheld_slots;
    if reading.unheld_slots > 0 {
        details.push("it is checking what its shards hold, and fetching what none does".into());
    }
    status.released = store.released().0;
    status.chunk_store_bytes = health.chunk_bytes;
    status.whole_log_bytes = health.log_bytes;
    status.block_bytes = health.block_bytes;
    status.disk_free_bytes = Some(health.free_bytes);
    status.archive_bytes = health.archived_bytes;
    if status.first_slot > status.ordered && status.block > 0 {
        details
            .push(format!("it waits for the log to reach slot {}, its --from", status.first_slot));
    }
    store_notes::describe(&health, status, details);
    let failed_append = reader.stores().append_failure();
    details.extend(failed_append.map(|why| format!("its download waits for the disk: {why}")));
    if health.is_searching {
        details.push("it is searching its disk and archive for what it must restore".into());
    }
    status.chunk_store_full = !store.has_room_for_chunks();
    if status.chunk_store_full {
        details.push("its chunk store is too full to vote for new batches".into());
    }
}

/// Names the blocks and slots that it is getting from peers, and counts them. A block counts as one slot.
fn describe_repairs(store: &Store, details: &mut Vec<String>) -> u64 {
    let mut count = 0;
    if let Some(gap) = store.blocks().first_gap() {
        details.push(format!("it is fetching blocks {} to {}", gap.start, gap.end.minus(1)));
        count += gap.end.0 - gap.start.0;
    }
    if let Some(run) = store.log().first_damaged() {
        details.push(format!("it is repairing slots {} to {}", run.start, run.end.minus(1)));
        count += run.end.0 - run.start.0;
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_heard_although_a_new_key_has_reset_the_count_of_its_bytes() {
        assert!(has_spoken(1_000_000, 80) && has_spoken(80, 160));
        assert!(!has_spoken(1_000_000, 0) && !has_spoken(80, 80));
    }
}
