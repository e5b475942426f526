//! Reads of slots that have moved to the archive, when that or the peers do not answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use std::{fs, thread};

use futures::future::join_all;
use reqwest::StatusCode;
use tidelog_api::Status;
use tidelog_client::{Client, Read, Select};
use tidelog_core::{Account, ChainQuery, CountedBatch, Digest, Position, Slot, ValidatorId, codec};
use tidelog_node::Config;
use tidelog_protocol::retrieval::Evidence;
use tidelog_store::{Accused, AtHand, BlockSource, FolderArchive, FolderDisk, Store};
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};
use tokio::time::{sleep, timeout};

use super::http::{get, json};
use super::paying::{current_positions, paid_to, with_payer};
use super::topics::{of_topic, pay};
use crate::cluster::{Cluster, LONG, eventually, read, save};
use crate::slow_disk::{Access, before_each};

/// More than the port has threads, and fewer than would fill an open port's budget for answers.
const READERS: usize = 24;

/// Validator 0 has thinned the first of these payments, whose positions are returned too.
async fn thinned() -> (Cluster, Vec<Position>) {
    thinned_in(with_payer(None), 0).await
}

/// The same in that cluster, with payments through validator `home`.
async fn thinned_in(mut cluster: Cluster, home: u16) -> (Cluster, Vec<Position>) {
    cluster.restart_with_log_budget(0, 16);
    let client = cluster.pinned(0);
    let old = pay(&cluster, home, 2000, 10_000).await;
    let end = old.iter().max().unwrap().slot;
    let is_thinned = |it: &Status| it.retrieved > end.0 && it.whole_log_bytes < 12_000_000;
    eventually(async || client.status(ValidatorId(0)).await.ok().filter(is_thinned)).await;
    (cluster, old)
}

/// While this lasts, no read of validator 0's archived log returns.
struct Hang {
    _gate: OwnedRwLockWriteGuard<()>,
    /// How many reads of the port have met it.
    reads: Arc<AtomicUsize>,
}

impl Hang {
    /// Restarts the validator, so that it has nothing in memory.
    async fn begin(cluster: &mut Cluster) -> Self {
        Self::of("archive/log/", cluster).await
    }

    /// The same for another `folder` of the archive.
    async fn of(folder: &'static str, cluster: &mut Cluster) -> Self {
        cluster.stop(0);
        let gate = Arc::<RwLock<()>>::default();
        let hang = Self { _gate: gate.clone().write_owned().await, reads: Arc::default() };
        let reads = hang.reads.clone();
        let hooks = before_each(move |access, path| {
            if access == Access::Read && path.starts_with(folder) {
                // Whoever asks for the archive's owner has all other readers wait behind it.
                let is_port = thread::current().name() == Some("port") || path == "archive/owner";
                reads.fetch_add(is_port.into(), SeqCst);
                drop(futures::executor::block_on(gate.read()));
            }
        });
        cluster.run_with(0, hooks);
        cluster.wait_until_ready().await;
        hang
    }

    /// Requires `punctual` to end while `late` waits for the archive.
    async fn spares(self, late: impl Future, punctual: impl Future) {
        let punctual = async {
            eventually(async || (self.reads.load(SeqCst) > 0).then_some(())).await;
            punctual.await
        };
        tokio::select! {
            _ = late => panic!("the archive does not hang"),
            outcome = timeout(LONG, punctual) => drop(outcome.expect("it waits for the archive")),
        }
    }
}

/// Saves payments, and reads them by their topic. Returns where they begin.
async fn pay_and_read(cluster: &Cluster, reader: &Client) -> Position {
    // An earlier client remembers an old head, as far as which a reader would have to look back.
    let new = pay(cluster, 0, 100, 100).await;
    let first = *new.iter().min().unwrap();
    let select = Select { from: first.slot, topic: Some("5".into()), ..Select::default() };
    assert_eq!(current_positions(reader, select).await.unwrap(), of_topic(&new, 5));
    first
}

#[tokio::test]
async fn readers_of_an_archive_that_hangs_hold_up_no_reader_of_the_disk() {
    let (mut cluster, old) = thinned().await;
    let client = cluster.pinned(0);
    let hang = Hang::begin(&mut cluster).await;
    let late = join_all((0..2).map(|_| paid_to(&client, "4")));
    hang.spares(late, pay_and_read(&cluster, &client)).await;
    assert!(paid_to(&client, "4").await.unwrap().starts_with(&of_topic(&old, 4)));
}

#[tokio::test]
async fn nor_do_readers_of_the_whole_log_hold_up_receipts_or_other_reads() {
    let (mut cluster, old) = thinned().await;
    let client = cluster.pinned(0);
    let hang = Hang::begin(&mut cluster).await;
    let late = join_all((0..READERS).map(|_| get(&cluster, "/v1/log?limit=1")));
    let punctual = async {
        let new = pay_and_read(&cluster, &client).await;
        // After the restart, only the disk has this one.
        for from in [new, *old.iter().max().unwrap()] {
            let one = Read { from, limit: Some(1), ..Read::default() };
            assert_eq!(read(&client, one).await.unwrap()[0].0, from);
            let path = format!("/v1/receipts/{}/{}", from.slot, from.index);
            eventually(async || get(&cluster, &path).await.error_for_status().ok()).await;
        }
    };
    hang.spares(late, punctual).await;
    assert_eq!(get(&cluster, "/v1/log?limit=1").await.status(), StatusCode::OK);
}

/// That of the stopped validator 0.
fn open_store(cluster: &Cluster) -> Arc<Store> {
    let settings = Config::load(cluster.config_file(0)).unwrap().store_settings();
    let disk = Arc::new(FolderDisk::open(cluster.data_folder(0)).unwrap());
    let archive = Arc::new(FolderArchive::new(disk.clone()));
    Store::open(disk, archive, settings).unwrap().0.into()
}

fn is_archived(cluster: &Cluster, slot: Slot) -> bool {
    let store = open_store(cluster);
    !matches!(AtHand::of(&store).block_of(slot), Ok(Some(_)))
        && store.blocks().containing(slot).unwrap().is_some()
}

/// Gives the stopped validator 0 a proof against the owner of `slot`.
fn accuse(cluster: &Cluster, slot: Slot) {
    let store = open_store(cluster);
    let header = *store.blocks().containing(slot).unwrap().unwrap().header(slot).unwrap();
    let evidence = codec::encode(&Evidence { slot, header, chunks: Vec::new() });
    assert!(store.keep_evidence(Accused { seat: header.lane, epoch: 0 }, &evidence).unwrap());
}

/// Validator 0 has had a new disk, caught a liar and carried an account's last payment. All that is
/// so long ago that the blocks are in its archive.
#[tokio::test]
async fn no_start_payment_poll_or_recent_read_waits_for_archived_blocks() {
    let mut cluster = with_payer(None);
    for id in 0..4 {
        cluster.stop(id);
        let config = fs::read_to_string(cluster.config_file(id)).unwrap();
        let quick = "[ordering]\nbatch_interval_ms = 1\nblock_interval_ms = 1\nvote_delay_ms = 0\n";
        let config = config.replace("[limits]", &format!("{quick}[limits]\nblocks_mb = 1"));
        fs::write(cluster.config_file(id), config).unwrap();
    }
    fs::remove_dir_all(cluster.data_folder(0)).unwrap();
    (0..4).for_each(|id| cluster.run(id));
    let old = pay(&cluster, 1, 1, 100).await[0];
    let (client, moved) = (cluster.pinned(0), cluster.data_folder(0).join("blocks/0000000002"));
    let has_moved = || cluster.data_folder(0).join("archive/blocks").exists() && !moved.exists();
    let grow = async |id| {
        let client = cluster.pinned(id);
        while !has_moved() {
            save(&client, &[rand::random::<u64>().to_string().into()]).await;
        }
    };
    join_all((1..4).map(grow)).await;
    let (chains, me) = (client.chains(), ValidatorId(0));
    let whole = ChainQuery { account: Account(0), below: None, known: Digest::ZERO, limit: 10 };
    let newest_of = async |query| {
        let page = eventually(async || chains.list(me, query).await.ok()?).await;
        CountedBatch::of(&page.newest).unwrap()
    };
    let newest = newest_of(whole).await;
    let known = ChainQuery { known: newest.after(&*cluster.committee), ..whole };
    cluster.stop(0);
    // A new disk may get old blocks late, and then keeps them in a later segment.
    while !is_archived(&cluster, old.slot) {
        cluster.run(0);
        for number in 0..300 {
            save(&cluster.pinned(1 + number % 3), &[rand::random::<u64>().to_string().into()])
                .await;
        }
        cluster.stop(0);
    }
    accuse(&cluster, old.slot);

    let hang = Hang::of("archive/", &mut cluster).await;
    let receipt = format!("/v1/receipts/{}/{}", old.slot, old.index);
    let wait_for_ever = async |turn: usize| loop {
        match turn % 2 {
            0 => assert!(chains.list(me, whole).await.is_err()),
            _ => assert_ne!(get(&cluster, &receipt).await.status(), StatusCode::OK),
        }
    };
    let late = join_all((0..2 * READERS).map(wait_for_ever));
    let punctual = async {
        let polls = (0..READERS).map(|_| eventually(async || chains.list(me, known).await.ok()));
        assert!(join_all(polls).await.iter().all(Option::is_none));
        let new = pay_and_read(&cluster, &client).await;
        assert_eq!(newest_of(known).await.slot, new.slot);
        // The download is a moment behind each new block.
        let poll = async || {
            for _ in 0..200 {
                let answer = get(&cluster, "/v1/log?from=1000000").await;
                assert_eq!(answer.status(), StatusCode::OK, "{}", json(answer).await);
            }
        };
        tokio::join!(poll(), pay(&cluster, 1, 500, 10_000));
    };
    hang.spares(late, punctual).await;
    eventually(async || get(&cluster, &receipt).await.error_for_status().ok()).await;
}

#[tokio::test]
async fn readers_of_topics_do_not_wait_for_as_long_again_once_the_archive_answers() {
    const HANG: Duration = Duration::from_secs(15);
    let (mut cluster, _) = thinned().await;
    let hang = Hang::begin(&mut cluster).await;
    let read = || get(&cluster, "/v1/log?limit=1&topic=4");
    hang.spares(read(), sleep(HANG)).await;
    let answer = timeout(HANG - Duration::from_secs(1), read()).await.expect("its thread rests");
    assert_eq!(answer.status(), StatusCode::OK);
}

/// The store then no longer knows below which slot all is in the archive.
#[tokio::test]
async fn a_topic_is_read_from_an_archive_of_whole_batches_after_the_loss_of_the_manifest() {
    let mut cluster = with_payer(None);
    cluster.stop(0);
    let config = cluster.data_folder(0).with_file_name("node.toml");
    let text = fs::read_to_string(&config).unwrap();
    assert!(text.contains(r#"keep = "thin""#));
    fs::write(config, text.replace(r#"keep = "thin""#, r#"keep = "whole""#)).unwrap();
    let (mut cluster, old) = thinned_in(cluster, 0).await;
    cluster.stop(0);
    fs::remove_file(cluster.data_folder(0).join("log/manifest")).unwrap();
    cluster.run(0);
    cluster.wait_until_ready().await;
    let client = cluster.pinned(0);
    let read = timeout(LONG, paid_to(&client, "4")).await.expect("it never ends");
    assert_eq!(read.unwrap(), of_topic(&old, 4));
}

#[tokio::test]
async fn a_read_of_a_thinned_slot_ends_while_the_peers_are_gone_and_works_once_they_are_back() {
    // It would still have the batches of its own lane.
    let (mut cluster, old) = thinned_in(with_payer(None), 1).await;
    (0..4).for_each(|id| cluster.stop(id));
    cluster.run(0);
    let client = cluster.pinned(0);
    let serves = |it: &Status| it.retrieved > 0;
    eventually(async || client.status(ValidatorId(0)).await.ok().filter(serves)).await;

    let first = old.iter().min().unwrap().slot;
    let paths = ["", "&topic=4"].map(|topic| format!("/v1/log?limit=1&from={first}{topic}"));
    let refused = async |path: &String| {
        eventually(async || {
            let answer = get(&cluster, path).await;
            assert_eq!(answer.status(), StatusCode::SERVICE_UNAVAILABLE);
            let why = format!("slot {first} is not at hand");
            json(answer).await["detail"].as_str().unwrap().contains(&why).then_some(())
        })
        .await
    };
    join_all(paths.iter().map(refused)).await;

    (1..4).for_each(|id| cluster.run(id));
    cluster.wait_until_ready().await;
    for path in &paths {
        eventually(async || get(&cluster, path).await.error_for_status().ok()).await;
    }
}

#[tokio::test]
async fn status_says_that_the_download_waits_for_an_archive_that_is_slow_and_never_fails() {
    let mut cluster = with_payer(None);
    cluster.restart_with_log_budget(0, 16);
    cluster.stop(0);
    let gate = Arc::<RwLock<()>>::default();
    let closed = gate.clone().write_owned().await;
    let hooks = before_each(move |access, path| {
        if access != Access::Read && path.starts_with("archive/log/") {
            drop(futures::executor::block_on(gate.read()));
        }
    });
    cluster.run_with(0, hooks);
    cluster.wait_until_ready().await;
    let client = cluster.pinned(0);
    let says_so = async || {
        Some(client.status(ValidatorId(0)).await.ok()?.detail.contains("its download waits"))
    };

    pay(&cluster, 1, 2500, 10_000).await;
    eventually(async || says_so().await.filter(|it| *it)).await;
    drop(closed);
    eventually(async || says_so().await.filter(|it| !it)).await;
}
