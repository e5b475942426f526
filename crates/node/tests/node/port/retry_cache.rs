//! Guarantee G8 at its edge: a retry is recognised up to the stated volume, and not beyond.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Once};

use bytes::Bytes;
use reqwest::StatusCode;
use tidelog_api::Status;
use tidelog_client::RETRY_ADVICE;
use tidelog_core::{Batch, Position, ValidatorId};

use super::http::{get, json};
use crate::cluster::{Cluster, eventually, payments, positions, save};
use crate::slow_disk::{Access, unless_refused};

/// Fills the cache of validator 0 exactly, with one payment and then `traffic`. The payment is
/// recognised, also after a restart, until one more byte has been accepted.
async fn a_retry_is_safe_until_just_after(traffic: &[Bytes]) {
    let mut cluster = Cluster::start();
    let first = submit(&cluster, PAYMENT).await;
    save(&cluster.pinned(0), traffic).await;
    assert_eq!(submit(&cluster, PAYMENT).await, first);
    cluster.stop(0);
    cluster.run(0);
    assert_eq!(submit(&cluster, PAYMENT).await, first);

    submit(&cluster, "!").await;
    assert!(submit(&cluster, PAYMENT).await > first, "the cache is larger than is said");
}

const PAYMENT: &str = "pay alice";

async fn submit(cluster: &Cluster, text: &'static str) -> Position {
    positions(&save(&cluster.pinned(0), &[text.into()]).await)[0]
}

/// Distinct transactions that take up `bytes` each in a batch.
fn filler(numbers: Range<u32>, bytes: usize) -> Vec<Bytes> {
    let transaction = |number: u32| {
        let mut transaction = number.to_be_bytes().to_vec();
        transaction.resize(bytes - Batch::LENGTH_BYTES, 0);
        transaction.into()
    };
    numbers.map(transaction).collect()
}

#[tokio::test]
async fn a_retry_is_safe_up_to_64_mb_and_saved_twice_beyond() {
    assert!(RETRY_ADVICE.contains("64 MB"));
    let rest = 1_000_000 - Batch::LENGTH_BYTES - PAYMENT.len();
    let traffic = [filler(0..63, 1_000_000), filler(63..64, rest)];
    a_retry_is_safe_until_just_after(&traffic.concat()).await;
}

#[tokio::test]
async fn a_retry_is_safe_up_to_400_000_transactions_and_saved_twice_beyond() {
    assert!(RETRY_ADVICE.contains("400,000 transactions"));
    a_retry_is_safe_until_just_after(&filler(1..400_000, 8)).await;
}

/// Saves the payment, and restarts validator 0 with the closed segment that holds it unreadable.
async fn restart_with_an_unreadable_segment(cluster: &mut Cluster) -> Position {
    let first = submit(cluster, PAYMENT).await;
    // A start measures the last two segments.
    save(&cluster.pinned(0), &filler(0..35, 1_000_000)).await;
    // Once this is accepted, the journal knows that those are ordered, so no start needs them.
    submit(cluster, "last").await;
    cluster.stop(0);
    // A link to itself fails every read as a broken device does, and needs no privilege.
    let segment = cluster.data_folder(0).join("own/0000000000");
    std::fs::remove_file(&segment).unwrap();
    std::os::unix::fs::symlink(&segment, &segment).unwrap();
    cluster.run(0);
    cluster.wait_until_ready().await;
    first
}

#[tokio::test]
async fn own_batches_that_cannot_be_read_hold_up_no_submission_and_are_not_saved_twice() {
    let mut cluster = Cluster::start();
    let first = restart_with_an_unreadable_segment(&mut cluster).await;
    assert_eq!(submit(&cluster, PAYMENT).await, first);
    assert!(submit(&cluster, "new").await > first);
}

/// It has no log, and takes them from its peers.
#[tokio::test]
async fn nor_do_they_at_a_validator_that_only_votes() {
    let mut cluster = Cluster::start();
    cluster.restart_as(0, true);
    let first = restart_with_an_unreadable_segment(&mut cluster).await;
    assert!(submit(&cluster, "new").await > first);
    assert_eq!(submit(&cluster, PAYMENT).await, first);
}

/// Saves the payment, and restarts validator 0 with garbage in place of its own copy.
async fn restart_with_a_damaged_batch(cluster: &mut Cluster) -> Position {
    let first = submit(cluster, PAYMENT).await;
    // Once this is accepted, the journal knows that the payment is ordered, so no start needs it.
    submit(cluster, "last").await;
    cluster.stop(0);
    damage(cluster, &[PAYMENT.into()]);
    cluster.run(0);
    cluster.wait_until_ready().await;
    first
}

#[tokio::test]
async fn an_own_batch_that_is_read_as_garbage_is_not_saved_twice() {
    let mut cluster = Cluster::start();
    let first = restart_with_a_damaged_batch(&mut cluster).await;
    assert_eq!(submit(&cluster, PAYMENT).await, first);
}

#[tokio::test]
async fn nor_is_one_at_a_validator_that_only_votes() {
    let mut cluster = Cluster::start();
    cluster.restart_as(0, true);
    let first = restart_with_a_damaged_batch(&mut cluster).await;
    assert_eq!(submit(&cluster, PAYMENT).await, first);
}

/// Saves more batches at validator 0 than it fetches at once, and returns their transactions and positions.
async fn save_one_by_one(cluster: &Cluster) -> (Vec<Bytes>, Vec<Position>) {
    let (sent, mut saved) = (payments(0..40), Vec::new());
    for one in sent.chunks(1) {
        saved.extend(positions(&save(&cluster.pinned(0), one).await));
    }
    // Once this is accepted, the journal knows that those are ordered, so no start needs them.
    submit(cluster, "last").await;
    (sent, saved)
}

/// Flips a bit in validator 0's own copy of each of `transactions`.
fn damage(cluster: &Cluster, transactions: &[Bytes]) {
    let segment = cluster.data_folder(0).join("own/0000000000");
    let bytes = std::fs::read(&segment).unwrap();
    let file = File::options().write(true).open(segment).unwrap();
    for transaction in transactions {
        let at = bytes.windows(transaction.len()).position(|it| it == transaction).unwrap();
        file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
    }
}

#[tokio::test]
async fn nor_are_many_though_nobody_has_the_log_and_the_peers_come_late() {
    let mut cluster = Cluster::with_vote_only(0..4);
    let (sent, saved) = save_one_by_one(&cluster).await;
    (0..4).for_each(|id| cluster.stop(id));
    damage(&cluster, &sent);
    cluster.run(0);
    let client = cluster.pinned(0);
    eventually(async || client.status(ValidatorId(0)).await.ok()).await;
    (1..3).for_each(|id| cluster.run(id));

    assert_eq!(positions(&save(&client, &sent).await), saved);
    assert_eq!(client.status(ValidatorId(0)).await.unwrap().retrieved, 0, "it keeps no log");
}

#[tokio::test]
async fn nor_after_a_failed_write_at_a_validator_that_only_votes() {
    let mut cluster = Cluster::start();
    cluster.restart_as(0, true);
    cluster.stop(0);
    let must_fail = Arc::new(AtomicBool::new(false));
    let fails = must_fail.clone();
    let hooks = unless_refused(move |access, path| {
        let is_hit =
            access == Access::Sync && path == "safety/journal" && fails.swap(false, SeqCst);
        if is_hit { Err(io::Error::other("worn out")) } else { Ok(()) }
    });
    cluster.run_with(0, hooks);
    let (sent, saved) = save_one_by_one(&cluster).await;
    damage(&cluster, &sent);
    must_fail.store(true, SeqCst);
    submit(&cluster, "this needs the journal").await;
    assert!(!must_fail.load(SeqCst));

    assert_eq!(positions(&save(&cluster.pinned(0), &sent).await), saved);
}

/// Restarts validator 0 with garbage in place of the payment, without its sums and its whole log, and unable to
/// add to its log until the flag is cleared.
async fn restart_with_a_stuck_download(
    cluster: &mut Cluster,
    vote_only: bool,
) -> (Position, Arc<AtomicBool>) {
    let first = submit(cluster, PAYMENT).await;
    submit(cluster, "last").await;
    // One that only votes downloads again only what it once had.
    let (client, has_it) = (cluster.pinned(0), |it: &Status| it.retrieved > first.slot.0);
    eventually(async || client.status(ValidatorId(0)).await.ok().filter(has_it)).await;
    cluster.restart_as(0, vote_only);
    cluster.stop(0);
    damage(cluster, &[PAYMENT.into()]);
    for folder in ["log", "sums"] {
        std::fs::remove_dir_all(cluster.data_folder(0).join(folder)).unwrap();
    }
    let is_stuck = Arc::new(AtomicBool::new(true));
    let (fails, has_failed) = (is_stuck.clone(), Once::new());
    let hooks = unless_refused(move |access, path| {
        match (std::thread::current().name(), access) {
            // Once the download has failed, no other thread may make what it wrote durable either.
            (thread, Access::Sync)
                if (thread == Some("keeping") || has_failed.is_completed())
                    && path.starts_with("log/")
                    && fails.load(SeqCst) =>
            {
                has_failed.call_once(|| ());
                return Err(io::Error::other("worn out"));
            }
            // So the download has the slot before the port asks for it.
            (Some("port"), Access::Read) if path.starts_with("own/") => has_failed.wait(),
            _ => {}
        }
        Ok(())
    });
    cluster.run_with(0, hooks);
    cluster.wait_until_ready().await;
    (first, is_stuck)
}

/// Waits until the status of validator 0 says that submissions wait, or no longer does.
async fn until_status_says(cluster: &Cluster, they_wait: bool) {
    let client = cluster.pinned(0);
    let says_so = |it: &Status| it.detail.contains("all submissions wait") == they_wait;
    eventually(async || client.status(ValidatorId(0)).await.ok().filter(says_so)).await;
}

#[tokio::test]
async fn a_validator_whose_submissions_wait_for_a_batch_says_so_and_is_not_ready() {
    let mut cluster = Cluster::start();
    let (first, is_stuck) = restart_with_a_stuck_download(&mut cluster, false).await;
    until_status_says(&cluster, true).await;
    let answer = get(&cluster, "/readyz").await;
    assert_eq!(answer.status(), StatusCode::SERVICE_UNAVAILABLE);
    assert!(json(answer).await["detail"].as_str().unwrap().contains("submissions"));

    is_stuck.store(false, SeqCst);
    assert_eq!(submit(&cluster, PAYMENT).await, first);
    until_status_says(&cluster, false).await;
    eventually(async || get(&cluster, "/readyz").await.error_for_status().ok()).await;
}

#[tokio::test]
async fn one_that_only_votes_takes_the_batch_from_a_download_that_cannot_be_stored() {
    let mut cluster = Cluster::start();
    let (first, _) = restart_with_a_stuck_download(&mut cluster, true).await;
    assert_eq!(submit(&cluster, PAYMENT).await, first);
    let status = cluster.pinned(0).status(ValidatorId(0)).await.unwrap();
    assert!(status.retrieved <= first.slot.0, "slot {} is in its log: {status:?}", first.slot);
}

#[tokio::test]
async fn a_damaged_own_batch_holds_up_no_submission_while_the_archives_of_the_peers_are_down() {
    let mut cluster = Cluster::start();
    cluster.restart_as(0, true);
    (1..4).for_each(|id| cluster.restart_with_log_budget(id, 16));
    let first = submit(&cluster, PAYMENT).await;
    submit(&cluster, "last").await;
    let end = positions(&save(&cluster.pinned(1), &filler(0..60, 1_000_000)).await)[59].slot;
    let client = cluster.roaming();
    for id in (1..4).map(ValidatorId) {
        let is_thinned = |it: &Status| it.retrieved > end.0 && it.whole_log_bytes < 12_000_000;
        eventually(async || client.status(id).await.ok().filter(is_thinned)).await;
    }
    (0..4).for_each(|id| cluster.stop(id));
    damage(&cluster, &[PAYMENT.into()]);
    cluster.run(0);
    let are_down = Arc::new(AtomicBool::new(true));
    for id in 1..4 {
        let is_down = are_down.clone();
        let hooks = unless_refused(move |_, path| {
            // In a longer log, the segment with that chunk would be gone by now.
            let is_gone = path.starts_with("chunks/")
                && std::thread::current().name().is_some_and(|it| it.starts_with("serving"));
            if is_down.load(SeqCst) && (is_gone || path.starts_with("archive/log/")) {
                Err(io::Error::other("down"))
            } else {
                Ok(())
            }
        });
        cluster.run_with(id, hooks);
    }
    cluster.wait_until_ready().await;
    let client = cluster.pinned(0);
    let others = async {
        let says_so = |it: &Status| it.detail.contains("retries of a batch that is damaged");
        eventually(async || client.status(ValidatorId(0)).await.ok().filter(says_so)).await;
        assert!(submit(&cluster, "new").await > first);
        eventually(async || get(&cluster, "/readyz").await.error_for_status().ok()).await;
        are_down.store(false, SeqCst);
    };
    assert_eq!(tokio::join!(submit(&cluster, PAYMENT), others).0, first);
}
