//! The keys of an earlier release's outbox count once at standbys too, and after backups and damage.

use std::fs;
use std::sync::Arc;

use serde_json::Value;
use tidelog_core::{Payment, Validity};
use tidelog_store::{FolderDisk, RecordLog};

use super::{
    OUTBOX, as_stored, assured_gateway, counted, each_once, earlier_answers, emptied, pay, unpack,
    unpacked, upgraded,
};
use crate::earlier_log::EarlierLog;
use crate::gateway::harness::{
    App, copy_folder, insist, logged, position, send, start_in, until_all_keys_have_beaten_for_10_s,
};
use crate::harness::{TIMEOUT, until};

/// Requires that `key` is neither paid nor called unknown, because the folder lacks earlier keys.
pub async fn assert_lacks(app: &App, key: &str) {
    let is_final = |(status, problem): (u16, Value)| {
        assert_eq!(status, 503, "{problem}");
        problem.to_string().contains("--forget-earlier-keys")
    };
    let (get, data) = (app.get(&format!("/v1/transactions/{key}")), format!("pay {key}"));
    for request in [app.post(key, "?topic=bob", data), get] {
        let refused = async { while !is_final(send(request.try_clone().unwrap()).await) {} };
        tokio::time::timeout(TIMEOUT, refused).await.expect("it never says why");
    }
}

async fn retry_pending_keys(app: &App) {
    for key in ["in-the-log", "lost", "never-sent"] {
        pay(app, key).await;
    }
}

#[tokio::test]
async fn a_standby_takes_no_key_until_it_has_the_operators_word_or_a_copy_of_a_folder_that_had_it()
{
    let cluster = upgraded("190bdfcc");
    let (first, app) = assured_gateway(&cluster);
    let paid = position(&pay(&app, "new").await);
    drop(first);

    let (standby, app) = start_in(&cluster, "standby", 0, &[]);
    assert_eq!(position(&pay(&app, "new").await), paid);
    assert_lacks(&app, "settled").await;
    drop(standby);

    copy_folder(&cluster, OUTBOX, "copy");
    let (copy, app) = start_in(&cluster, "copy", 0, &[]);
    assert_eq!(pay(&app, "settled").await, earlier_answers(&cluster)["settled"]);
    pay(&app, "newer").await;
    drop(copy);

    for flags in [&["--forget-earlier-keys"][..], &[]] {
        let (_standby, app) = start_in(&cluster, "standby", 0, flags);
        pay(&app, &format!("with {} flags", flags.len())).await;
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn an_empty_folder_pays_no_key_of_an_outbox_again_whatever_its_operator_says() {
    let cluster = upgraded("190bdfcc");
    let (_gateway, app) = start_in(&cluster, "empty", 0, &["--forget-earlier-keys"]);
    let (retried, first) = (pay(&app, "settled").await, &earlier_answers(&cluster)["settled"]);
    assert!(position(&retried) == position(first), "known issue: it is paid again");
}

/// The log has no trace of a key that got 410, so any key that a backup lacks may be one.
#[tokio::test]
async fn a_backup_of_an_outbox_pays_no_key_that_its_original_may_have_cancelled() {
    for release in ["77a5a8b", "190bdfcc"] {
        let cluster = upgraded(release);
        emptied(&cluster, ["settled", "pending"]);
        for _start in 0..2 {
            let (_gateway, app) = start_in(&cluster, OUTBOX, 0, &[]);
            assert_lacks(&app, "expired").await;
            let answer = &earlier_answers(&cluster)["settled"];
            assert_eq!(position(&pay(&app, "settled").await), position(answer));
        }
    }
}

#[tokio::test]
async fn a_backup_from_the_upgrade_does_not_pay_its_pending_keys_again_after_the_retention() {
    let cluster = upgraded("190bdfcc");
    cluster.change_charter(&["--key-retention", "1s"]);
    copy_folder(&cluster, OUTBOX, "backup");
    // Without the operator's word, it pays once the keys that it may lack have expired.
    let (original, app) = start_in(&cluster, OUTBOX, 0, &[]);
    retry_pending_keys(&app).await;
    // The 32 batches behind a key do not age it.
    for key in 0..80 {
        app.pay(&key.to_string(), "", "10").await;
    }
    until_all_keys_have_beaten_for_10_s(&cluster).await;
    app.pay("last", "", "10").await;
    drop(original);

    let (_backup, app) = start_in(&cluster, "backup", 0, &[]);
    until("it has imported", || logged(&cluster).matches("is imported").count() == 2);
    app.pay("by the backup", "", "10").await;
    assert_eq!(counted(&cluster), each_once(&cluster));
}

#[tokio::test]
async fn no_damage_to_an_outbox_stops_the_start_or_has_a_key_paid_twice() {
    let cluster = upgraded("190bdfcc");
    copy_folder(&cluster, OUTBOX, "backup");
    let (gateway, app) = assured_gateway(&cluster);
    retry_pending_keys(&app).await;
    drop(gateway);
    for (from, parts) in [(OUTBOX, 4), ("backup", 3)] {
        for part in &["identity", "pending", "settled", "imported"][..parts] {
            let folder = format!("{from}-{part}");
            copy_folder(&cluster, from, &folder);
            let path = cluster.path(&format!("{folder}/{part}/0000000000"));
            let mut bytes = fs::read(&path).unwrap();
            bytes.iter_mut().skip(40).step_by(50).for_each(|byte| *byte ^= 1);
            fs::write(path, bytes).unwrap();

            let (_gateway, app) = start_in(&cluster, &folder, 0, &[]);
            if [(OUTBOX, "settled"), ("backup", "identity")].contains(&(from, part)) {
                assert_eq!(send(app.post("settled", "?topic=bob", "pay settled")).await.0, 503);
            } else {
                let answer = &earlier_answers(&cluster)["settled"];
                assert_eq!(position(&pay(&app, "settled").await), position(answer), "{folder}");
            }
            if from == OUTBOX {
                app.pay(&folder, "", "10").await;
            }
        }
    }
    assert_eq!(counted(&cluster), each_once(&cluster));
}

#[tokio::test]
async fn a_key_that_waits_for_an_import_is_refused_and_counted() {
    let cluster = unpacked("190bdfcc");
    let (_gateway, app) = start_in(&cluster, OUTBOX, 0, &[]);
    let (status, problem) = send(app.post("new", "", "10")).await;
    assert!(status == 503 && problem.to_string().contains("is being searched"), "{problem}");
    app.until_counted("refused", 1).await;
}

#[tokio::test]
async fn a_receipt_that_the_outbox_lacked_is_fetched_once() {
    let mut cluster = upgraded("190bdfcc");
    let (gateway, app) = assured_gateway(&cluster);
    let answer = pay(&app, "in-the-log").await;
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
    until("it has imported", || logged(&cluster).contains("is imported"));
    drop(gateway);
    (0..4).for_each(|node| cluster.kill(node));
    let (_gateway, app) = start_in(&cluster, OUTBOX, 0, &[]);
    assert_eq!(send(app.post("in-the-log", "?topic=bob", "pay in-the-log")).await, (200, answer));
}

#[tokio::test]
async fn gateway_folders_of_ec3b636a_open_whole_also_in_the_middle_of_an_import() {
    let mut cluster = unpacked("190bdfcc");
    unpack(&cluster, "ec3b636a-gateways");
    let (imported, app) = start_in(&cluster, "imported", 0, &[]);
    let signed: Value =
        serde_json::from_slice(&fs::read(cluster.path("signed.json")).unwrap()).unwrap();
    assert_eq!(pay(&app, "signed").await, signed);
    assert_eq!(pay(&app, "settled").await, earlier_answers(&cluster)["settled"]);
    drop(imported);

    cluster.start_all();
    let (_gateway, app) = start_in(&cluster, "importing", 0, &["--forget-earlier-keys"]);
    retry_pending_keys(&app).await;
    assert_eq!(counted(&cluster), each_once(&cluster));
}

#[tokio::test]
async fn an_empty_folder_that_starts_before_the_outbox_pays_no_earlier_key_again() {
    let cluster = upgraded("190bdfcc");
    let (_gateway, app) = start_in(&cluster, "empty", 0, &[]);
    assert_lacks(&app, "settled").await;
}

/// The backup has sent a payment that is valid for 20 slots more. Its original says 410 only if those pass.
#[tokio::test]
async fn a_backup_whose_original_could_only_cancel_pays_none_of_its_keys() {
    for has_expired in [false, true] {
        let mut log = EarlierLog::of(as_stored("190bdfcc"));
        let validity = Validity::after(log.save(["first"]), 20);
        while has_expired && log.save(["filler"]) <= validity.expiry {}
        let cluster = log.running();
        let sent = Payment::new(validity, b"late", ["bob"], b"pay late").unwrap();
        let disk = Arc::new(FolderDisk::open(cluster.path(OUTBOX)).unwrap());
        let mut pending = RecordLog::open(disk, "pending", u64::MAX).unwrap();
        let kind_of_stamped = 3_u32;
        pending.push(&(kind_of_stamped, vec![sent.bytes()])).unwrap();
        pending.sync().unwrap();
        drop(pending);
        // Slots that pass after the start of signing cannot have made it expire.
        (0..=20).for_each(|it| _ = cluster.submit(0, &format!("filler {it}")));

        for _start in 0..2 {
            let (_gateway, app) = start_in(&cluster, OUTBOX, 0, &[]);
            for key in ["late", "new"] {
                assert_lacks(&app, key).await;
            }
        }
    }
}

/// Had the original gone on with a lifetime of one slot, and answered this key with 410, the log would be the same.
#[tokio::test]
async fn a_backup_pays_no_key_that_its_original_could_cancel_with_a_shorter_lifetime() {
    let mut log = EarlierLog::of(as_stored("190bdfcc"));
    (0..3).for_each(|_| _ = log.save(["filler"]));
    let cluster = log.running();
    copy_folder(&cluster, OUTBOX, "backup");
    let (_gateway, app) = start_in(&cluster, "backup", 0, &[]);
    until("it has imported", || logged(&cluster).contains("is imported"));
    assert_lacks(&app, "cancelled").await;
}
