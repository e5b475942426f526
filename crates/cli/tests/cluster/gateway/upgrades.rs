//! A gateway on a folder of an earlier release, which may be a backup or one of two copies.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidelog_core::{Payment, Slot, ValidatorId, Validity};
use tidelog_store::{Disk, FolderDisk, RecordLog};

use super::folders::is_refused;
use super::harness::*;
use crate::harness::{Cluster, TIMEOUT};

const SUSPECT: &str = "It may be a backup";
/// The own topic of an outbox with the name 7.
const FIRST_FORMAT_TOPIC: [u8; 9] = [0xff, 0, 0, 0, 0, 0, 0, 0, 7];

/// Makes `folder` an empty outbox of the first format, with the name 7.
pub fn of_the_first_format(cluster: &Cluster, folder: &str) {
    let disk: Arc<dyn Disk> = Arc::new(FolderDisk::open(cluster.path(folder)).unwrap());
    let open = |name| RecordLog::open(disk.clone(), name, u64::MAX).unwrap();
    let [mut identity, ..] = ["identity", "pending", "settled"].map(open);
    identity.push(&(1u32, committee(cluster).id(), 7u64)).unwrap();
    identity.sync().unwrap();
}

/// Has a payment saved that an outbox of the first format, or a stranger, could have made.
async fn pay_in_its_name(cluster: &Cluster, key: &str) {
    let client = direct(cluster, 1);
    let validity = Validity::after(client.head().await.unwrap(), Validity::LONGEST);
    let payment = Payment::new(validity, key.as_bytes(), [FIRST_FORMAT_TOPIC], b"10").unwrap();
    client.pay(&payment).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_before_seals_does_not_repeat_a_payment_that_it_has_found() {
    for flags in [&[][..], &["--upgrade"]] {
        let cluster = Cluster::running(4);
        of_the_first_format(&cluster, "backup");
        pay_in_its_name(&cluster, "since").await;
        for _ in 0..2 {
            let (_gateway, app) = start_in(&cluster, "backup", 0, flags);
            is_refused(&app, "since", SUSPECT).await;
        }
        assert_eq!(copies(&cluster, 1).await["since"].len(), 1);
        assert!(logged(&cluster).contains(SUSPECT));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_one_that_is_retried_before_it_can_read_the_log_and_across_a_crash() {
    let mut cluster = Cluster::running(4);
    of_the_first_format(&cluster, "backup");
    pay_in_its_name(&cluster, "since").await;
    (0..4).for_each(|node| cluster.kill(node));

    let (gateway, app) = start_in(&cluster, "backup", 0, &["--upgrade"]);
    assert_eq!(send(app.post("since", "", "10")).await.0, 503);
    drop(gateway);
    cluster.start_all();
    let (_gateway, app) = start_in(&cluster, "backup", 0, &[]);
    is_refused(&app, "since", SUSPECT).await;
    assert_eq!(app.log(0, "").await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_one_that_is_saved_only_after_it_has_read_the_log_to_the_head() {
    let cluster = Cluster::running(4);
    of_the_first_format(&cluster, "backup");
    let (_gateway, app) = start_in(&cluster, "backup", 0, &[]);
    // Nothing else moves this log, and the gateway does so only once it has been to the head.
    let began = Instant::now();
    while direct(&cluster, 1).status(ValidatorId(1)).await.unwrap().ordered < 20 {
        assert!(began.elapsed() < TIMEOUT);
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let (status, problem) = send(app.post("under-way", "", "10")).await;
    assert!(status == 503 && problem.to_string().contains("--upgrade"), "{problem}");
    assert_eq!(app.metric("moved").await, 1);
    pay_in_its_name(&cluster, "under-way").await;
    is_refused(&app, "under-way", SUSPECT).await;
    assert_eq!(app.log(0, "").await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_wait_of_a_converted_outbox_ends_with_no_operator_also_in_an_idle_log() {
    const END: Slot = Slot(50);
    let cluster = Cluster::running(4);
    of_the_first_format(&cluster, "outbox");
    opened(&cluster).advance_conversion(Slot(0), Some(END)).unwrap();
    let (_gateway, app) = start(&cluster, &[]);
    assert!(position(&app.pay("new", "", "10").await).slot >= END);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgraded_outbox_that_has_begun_to_pay_reports_imitations_and_no_stranger_can_stop_it_so()
 {
    let cluster = Cluster::running(4);
    of_the_first_format(&cluster, "outbox");
    let (_gateway, app) = start(&cluster, &["--upgrade"]);
    app.pay("own", "", "10").await;
    pay_in_its_name(&cluster, "imitated").await;
    app.until_metric("unknown_total", 1).await;
    assert!(logged(&cluster).contains("a backup or a copy from before an upgrade"));
    assert_eq!(app.metric("outdated").await, 0);
    app.pay("imitated", "", "11").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_a_stranger_has_imitated_before_that_pays_for_good_after_one_word_of_its_operator()
{
    let cluster = Cluster::running(4);
    of_the_first_format(&cluster, "outbox");
    pay_in_its_name(&cluster, "imitated").await;
    let (gateway, app) = start(&cluster, &["--upgrade"]);
    is_refused(&app, "imitated", SUSPECT).await;
    drop(gateway);
    drop(start(&cluster, &["--upgrade", "--ignore-imitations"]));
    pay_in_its_name(&cluster, "again").await;
    let (_gateway, app) = start(&cluster, &[]);
    let paid = proven(&committee(&cluster), &app.pay("imitated", "", "11").await);
    assert_eq!(paid.data(), "11");
}

#[tokio::test(flavor = "multi_thread")]
async fn imitations_that_do_not_count_or_are_in_another_name_do_not_stop_a_converted_outbox() {
    let cluster = Cluster::running(4);
    of_the_first_format(&cluster, "outbox");
    pass(&cluster, Slot(2)).await;
    let [lapsed, valid] = [1, Validity::LONGEST].map(|it| Validity::after(Slot(0), it));
    let imitations = [
        Payment::new(lapsed, b"key", [FIRST_FORMAT_TOPIC], b"10").unwrap(),
        Payment::new(valid, b"key", [b"\xffanother"], b"10").unwrap(),
    ];
    save_all(&direct(&cluster, 1), &imitations).await;
    let (_gateway, app) = start(&cluster, &["--upgrade"]);
    let paid = proven(&committee(&cluster), &app.pay("key", "", "10").await);
    assert!(!imitations.contains(&paid));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_imitation_takes_a_key_or_answers_for_it_whether_it_differs_from_the_request_or_not() {
    let cluster = Cluster::running(4);
    of_the_first_format(&cluster, "outbox");
    let (own, valid) = (&FIRST_FORMAT_TOPIC[..], Validity::after(Slot(0), Validity::LONGEST));
    pass(&cluster, Slot(2)).await;
    let imitations = [(vec![own], b"11"), (vec![b"other", own], b"10"), (vec![own], b"10")]
        .map(|(topics, data)| Payment::new(valid, b"key", topics, data).unwrap());
    save_all(&direct(&cluster, 1), &imitations).await;
    let (_gateway, app) = start(&cluster, &["--upgrade", "--ignore-imitations"]);
    let paid = proven(&committee(&cluster), &app.pay("key", "", "10").await);
    assert!(!imitations.contains(&paid));
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_copies_that_are_both_cleared_only_the_one_that_pays_first_goes_on() {
    let cluster = Cluster::running(4);
    ["outbox", "copy"].into_iter().for_each(|it| of_the_first_format(&cluster, it));
    let (_first, first) = start(&cluster, &["--upgrade"]);
    let (_second, second) = start_in(&cluster, "copy", 1, &["--upgrade", "--node", "1"]);
    for app in [&first, &second] {
        assert_eq!(insist(app.get("/readyz")).await.0, 200);
    }
    first.pay("since", "", "10").await;
    is_refused(&second, "since", SUSPECT).await;
    first.pay("later", "", "10").await;
    assert_eq!(first.log(0, "").await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cleared_copy_does_not_repeat_what_an_original_on_the_old_release_has_paid_since() {
    let cluster = Cluster::running(4);
    of_the_first_format(&cluster, "outbox");
    opened(&cluster).advance_conversion(Slot(0), Some(Slot(0))).unwrap();
    let (_gateway, app) = start(&cluster, &[]);
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
    pay_in_its_name(&cluster, "since").await;
    is_refused(&app, "since", SUSPECT).await;
    assert_eq!(app.log(0, "").await.len(), 1);
}
