//! The lab's clients and readers. They use the real client library or a real gateway, and know of a
//! validator only what comes back through its client port.
//!
//! A machine runs those that the links give it: as a rule, those whose first node it hosts.
//! A run has three parts:
//!
//! 1. **Load.** Clients submit, readers read, and every node is asked for its status and its
//!    metrics each second.
//! 2. **Settling.** Clients wait for their last receipts, leavers go, the machines agree where the log ends,
//!    and the honest nodes get there. All this must happen within the scenario's `settle_seconds`.
//! 3. **Audit.** Every honest node's log is read again.

mod access;
mod application;
mod audit;
mod follow;
pub mod keys;
mod load;
pub mod parties;
mod payee;
mod probe;
mod progress;
mod scene;
mod schedule;
mod scrape;
mod tally;
pub mod traffic;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tidelog_core::Slot;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::machines::Rendezvous;
use crate::record::{STRETCH_SLOTS, Seen};
use crate::scenario::{Node, ReadMode, Reader, Scenario};
pub use access::{Access, Accesses};
use follow::Followed;
use scene::Scene;
pub use scene::Stage;
use traffic::Traffic;

/// How long after the end of settling the last status, or another machine, may still come.
const LATECOMERS: Duration = Duration::from_secs(2);

/// Plays the clients and readers of this machine from the start of the load to the end of the
/// audit, meeting the other machines once. The audit waits until the committee has `changed`.
/// Dropping the future stops them all.
pub async fn observe(stage: Stage, rendezvous: &Rendezvous, changed: impl Future) -> Result<Seen> {
    let traffic = Arc::new(Traffic::new(&stage.scenario));
    let opener =
        parties::Opener::new(&stage.scenario, stage.accesses.direct.cluster.committee.clone());
    let scene = Arc::new(Scene { stage, traffic, opener, tally: Mutex::default() });
    let Stage { scenario, local, accesses, .. } = &scene.stage;
    // Each reader has a connection of its own, so that none waits behind another's bytes.
    let reader = |node| accesses.direct.pinned(node).map(|client| (scene.clone(), client));

    let (mut background, mut busy, mut readings) = (JoinSet::new(), JoinSet::new(), JoinSet::new());
    let (announce_end, log_end) = watch::channel(None);
    let mut scrapes = JoinSet::new();
    let shown = scene.clone();
    background.spawn(async move { progress::show(&shown).await });
    for &node in local {
        let (scraped, end) = (scene.clone(), log_end.clone());
        scrapes.spawn(async move { scrape::scrape(&scraped, node, end).await });
        let (scene, client) = reader(node)?;
        background.spawn(async move { probe::statuses(&scene, node, client).await });
        if scenario.liars.contains(&node) {
            let (scene, client) = reader(node)?;
            background.spawn(async move { probe::visits(&scene, client).await });
        }
    }
    let mut followed = followed(scenario);
    followed.retain(|it| local.contains(&it.node));
    let witness = followed.iter().find(|it| scenario.must_catch_up(it.node)).copied();
    for it in followed {
        let ((scene, client), end) = (reader(it.node)?, log_end.clone());
        let witness = witness == Some(it);
        // The lab's own reading must not fill a coordinator's link, which is not meant to carry the log.
        let is_asked_for =
            |reader: &Reader| reader.mode == ReadMode::Follow && reader.nodes.contains(&it.node);
        let waits = scenario.membership.shards > 0
            && scenario.membership.is_mirror(it.node)
            && !scenario.readers.iter().any(is_asked_for);
        let begin = scene.stage.start + scenario.length;
        readings.spawn(async move {
            if waits {
                tokio::time::sleep_until(begin).await;
            }
            follow::follow(&scene, it, client, witness, end).await
        });
    }
    for (index, entry) in scenario.readers.iter().enumerate() {
        let ReadMode::Current { reads_per_s } = entry.mode else { continue };
        for &node in entry.nodes.iter().filter(|node| local.contains(node)) {
            let (scene, client) = reader(node)?;
            busy.spawn(async move {
                probe::current_reads(&scene, node, client, index, reads_per_s).await;
            });
        }
    }
    let mut payees = JoinSet::new();
    for (index, terms, nodes) in scenario.payees() {
        for &node in nodes {
            let Some(access) = accesses.payees.get(&(index, node)) else { continue };
            let (scene, end) = (scene.clone(), log_end.clone());
            let read = async move {
                let access = &scene.stage.accesses.payees[&(index, node)];
                let client = payee::client(&scene.stage.scenario, access, (index, node))?;
                Ok(payee::read(&scene, (index, node), terms, client, end).await)
            };
            payees.spawn_on(read, &access.runtime);
        }
    }
    for &source in scene.traffic.sources() {
        let Some(access) = accesses.clients.get(&source.client) else { continue };
        let scene = scene.clone();
        let gateway = access.gateway;
        let work = async move {
            match gateway {
                Some(address) => application::pay(&scene, source, address).await,
                None => load::submit(&scene, source).await,
            }
        };
        busy.spawn_on(work, &access.runtime);
    }

    tokio::time::sleep_until(scene.stage.start + scenario.length).await;
    scene.say("the load is over, and faults end");
    busy.join_all().await;
    _ = tokio::time::timeout_at(scene.deadline(), changed).await;
    let own_end = scene.tally.lock().saved_end;
    let end = Slot(rendezvous.meet(own_end.0, scene.deadline() + LATECOMERS).await);
    scene.tally.lock().saved_end = end;

    // Whoever is still behind now must refuse, so this tests every node, with or without readers.
    let mut last_reads = JoinSet::new();
    for node in scene.honest_here() {
        let (scene, client) = reader(node)?;
        last_reads.spawn(async move { probe::current_read(&scene, node, &client, false).await });
    }
    let reached = catch_up(&scene, end).await;
    announce_end.send_replace(Some(end));
    scene.say("auditing the honest nodes' logs");
    for (node, retrieved) in reached {
        // If all were behind a moment ago, only this shows that a current read is answered at all.
        let (asking, asked) = reader(node)?;
        last_reads.spawn(async move { probe::current_read(&asking, node, &asked, false).await });
        let (scene, client) = reader(node)?;
        let whole_stretches = Slot(retrieved.0 - retrieved.0 % STRETCH_SLOTS);
        let end = if retrieved >= end { end } else { whole_stretches };
        readings.spawn(async move { audit::audit(&scene, node, client, end).await });
    }
    background.shutdown().await;
    scrapes.join_all().await;
    last_reads.join_all().await;
    let mut readings = readings.join_all().await;
    readings.sort_by_key(|reading| reading.node);
    let payees = payees.join_all().await.into_iter().collect::<Result<_>>()?;
    let seen = std::mem::take(&mut scene.tally.lock().seen);
    Ok(Seen { readings, payees, ..seen })
}

/// The nodes with a follower. One honest node always has one, so that the whole log is read once.
fn followed(scenario: &Scenario) -> BTreeSet<Followed> {
    let followers = scenario.readers.iter().filter(|reader| reader.mode == ReadMode::Follow);
    let mut nodes: BTreeSet<_> = followers
        .flat_map(|reader| {
            reader.nodes.iter().map(|&node| Followed { node, verify: reader.verify })
        })
        .collect();
    if nodes.iter().all(|it| !scenario.must_catch_up(it.node)) {
        let episodes = |node: &Node| {
            scenario.episodes.iter().filter(|episode| episode.nodes.contains(node)).count()
        };
        let calmest = scenario.readable().into_iter().min_by_key(episodes);
        nodes.extend(calmest.map(|node| Followed { node, verify: false }));
    }
    nodes
}

/// Waits until the honest nodes here say that they have caught up with `end`, or settling is
/// over. Returns how far each that downloads has got since the load ended.
async fn catch_up(scene: &Scene, end: Slot) -> BTreeMap<Node, Slot> {
    let load_seconds = scene.stage.scenario.length.as_secs() as usize;
    let last_status = |node| {
        let tally = scene.tally.lock();
        let statuses = tally.seen.statuses.get(&node)?.get(load_seconds..)?;
        statuses.iter().flatten().last().copied()
    };
    let is_vote_only = |node: &Node| scene.stage.scenario.vote_only.contains(node);
    let has_caught_up =
        |node| last_status(node).is_some_and(|it| it.has_caught_up(end, is_vote_only(&node)));
    while !scene.honest_here().all(has_caught_up) && Instant::now() < scene.deadline() + LATECOMERS
    {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let readable = scene.honest_here().filter(|node| !is_vote_only(node));
    readable.filter_map(|node| Some((node, last_status(node)?.retrieved))).collect()
}
