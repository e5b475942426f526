//! Payments that lie behind very many tiny transactions, whose lengths are all in their page proofs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidelog_core::{Payment, Validity};
use tidelog_gateway::outbox::{Limits, Outbox, Standing};
use tidelog_store::{Disk, FolderDisk};

use super::harness::{
    committee, copies, direct, logged, position, proven, start_in, with_one_that_downloads,
};
use crate::harness::{Cluster, TIMEOUT};
use crate::small_disk::SmallDisk;

const DIR: &str = "small/outbox";
const FLAGS: [&str; 2] = ["--disk-mb", "64"];
/// Their reserves take nearly all of the budget.
const REQUESTS: usize = 3500;
/// Before each request's payments, so that they share a proof with no other's.
const TINY: usize = 200;

/// Leaves the outbox as a gateway would that is killed just as it sends `REQUESTS`. Each tenth has 5 payments.
fn killed_while_sending(cluster: &Cluster, validity: Validity) -> Vec<Vec<Payment>> {
    let (folder, id) = (cluster.path(DIR), committee(cluster).id());
    let disk: Arc<dyn Disk> = Arc::new(FolderDisk::open(&folder).unwrap());
    Outbox::create(&disk, id).unwrap();
    let limits = Limits { pending_bytes: 8 << 20, disk_bytes: 64_000_000, keep: Duration::MAX };
    let mut outbox = Outbox::open(disk, &folder, id, limits).unwrap();
    outbox.pass_check(Standing::Checked).unwrap();
    let request = |number: usize| {
        let draft = |at| outbox.identity().draft(&format!("{number}-{at}"), &[], b"10").unwrap();
        let drafts = Vec::from_iter((0..if number.is_multiple_of(10) { 5 } else { 1 }).map(draft));
        outbox.accept(&drafts, 0).unwrap();
        outbox.stamp(validity).unwrap()
    };
    let requests = (0..REQUESTS).map(request).collect();
    outbox.sync().unwrap();
    requests
}

/// Has them all saved behind the gateway's back, the first `large` with tiny transactions before each.
/// No more than `at_once` of those share a batch, which bounds their proofs.
async fn saved_meanwhile(cluster: &Cluster, large: usize, at_once: usize) -> Vec<Vec<Payment>> {
    let client = direct(cluster, 0);
    let validity = Validity::after(client.fresh_head().await.unwrap(), Validity::LONGEST);
    let requests = killed_while_sending(cluster, validity);

    // Equal bytes would share an index.
    let mut tiny = (0u32..).map(|it| Bytes::copy_from_slice(&it.to_le_bytes()[..3]));
    let parts = requests[..large].chunks(at_once).map(|part| (part, TINY));
    for (requests, before) in parts.chain([(&requests[large..], 0)]) {
        let mut all = Vec::new();
        for payments in requests {
            all.extend(tiny.by_ref().take(before));
            all.extend(payments.iter().map(|it| it.bytes().clone()));
        }
        let (mut sender, mut saves) = client.pipeline();
        sender.send(all).await.unwrap();
        drop(sender);
        while saves.next().await.transpose().unwrap().is_some() {}
    }
    requests
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root and mount, for a small disk"]
async fn payments_whose_page_proofs_would_fill_the_disk_are_saved_with_compact_ones() {
    let cluster = Cluster::running(4);
    let _mounted = SmallDisk::at(&cluster.path("small"), 77);
    let requests = saved_meanwhile(&cluster, REQUESTS, REQUESTS).await;

    let (committee, mut rounds) = (committee(&cluster), Vec::new());
    for _ in 0..2 {
        let (_gateway, app) = start_in(&cluster, DIR, 0, &FLAGS);
        app.until_metric("pending", 0).await;
        let mut answers = Vec::new();
        for payment in requests.iter().flatten() {
            let key = str::from_utf8(payment.key()).unwrap();
            let answer = app.state(key).await;
            assert_eq!(proven(&committee, &answer), *payment);
            answers.push((key, answer));
        }
        rounds.push(answers);
    }
    assert!(rounds[0] == rounds[1], "a restart has changed an answer");
    let copies = copies(&cluster, 1).await;
    assert!(rounds[0].iter().all(|(key, answer)| copies[*key][0] == position(answer)));
    // The fifth payment of a request shares its proof.
    let mut fifths = rounds[0].iter().filter(|(key, _)| key.ends_with("-4"));
    assert!(fifths.any(|(_, answer)| answer["receipt"]["proof"]["compact"].is_object()));
    assert!(!logged(&cluster).contains("halted"), "{}", logged(&cluster));
}

/// As those are settled, their reserves make room for the large proofs.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root and mount, for a small disk"]
async fn payments_whose_proofs_fit_do_not_wait_for_a_compact_proof_of_another() {
    let cluster = with_one_that_downloads();
    let _mounted = SmallDisk::at(&cluster.path("small"), 66);
    let requests = saved_meanwhile(&cluster, REQUESTS / 3, 120).await;

    let (_gateway, app) = start_in(&cluster, DIR, 0, &FLAGS);
    app.until_metric("pending", 0).await;
    let committee = committee(&cluster);
    for payment in requests.iter().step_by(10).flatten() {
        let answer = app.state(str::from_utf8(payment.key()).unwrap()).await;
        assert_eq!(proven(&committee, &answer), *payment);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root and mount, for a small disk"]
#[should_panic(expected = "known issue")]
async fn one_validator_s_download_is_enough_for_those_whose_proofs_do_not_fit() {
    let cluster = with_one_that_downloads();
    let mounted = SmallDisk::at(&cluster.path("small"), 77);
    saved_meanwhile(&cluster, REQUESTS, REQUESTS).await;

    let (_gateway, app) = start_in(&cluster, DIR, 0, &FLAGS);
    let (began, mut is_stuck) = (Instant::now(), false);
    while !is_stuck && app.metric("pending").await > 0 {
        assert!(began.elapsed() < TIMEOUT, "it waits, and does not say why");
        tokio::time::sleep(Duration::from_millis(50)).await;
        is_stuck = logged(&cluster).contains("cannot get a compact proof");
    }
    mounted.grow(400);
    app.until_metric("pending", 0).await;
    assert!(!is_stuck, "known issue: they waited for a larger disk");
}
