//! The charter says how long keys are kept, and the log's beats say when that has passed (rule T6).

use super::harness::*;
use crate::harness::Cluster;
use crate::signing::{Writer, block_on, payment};

#[test]
fn an_empty_folder_calls_no_young_key_new_whatever_times_its_writer_has_signed() {
    let cluster = Cluster::running(4);
    let mut writer = Writer::new(&cluster, 0);
    writer.elapsed = 10 * 3_600_000;
    let slots =
        Vec::from_iter((0..38).map(|key| writer.extend(&[payment(&key.to_string(), "t", "10")])));
    cluster.log(1);

    for (folder, key) in [("first", PAYER), ("spare", SPARE)] {
        let (_gateway, app) = start_in(&cluster, folder, 0, &[key[0], key[1], "--via", "1"]);
        block_on(async {
            assert_eq!(position(&app.pay("0", "?topic=t", "10").await).slot, slots[0]);
            app.pay(folder, "", "10").await;
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_takes_no_new_key_while_the_charter_keeps_keys_for_less_than_its_keep_hours() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &["--keep-hours", "1"]);
    let paid = app.pay("known", "", "10").await;
    assert_eq!(app.metric("keep_seconds").await, 24 * 3600);
    drop(gateway);

    let (_gateway, app) = start(&cluster, &["--keep-hours", "72"]);
    for request in [app.post("new", "", "10"), app.get("/readyz")] {
        let (status, problem) = send(request).await;
        assert!(status == 503 && problem.to_string().contains("--key-retention"), "{problem}");
    }
    assert_eq!(app.pay("known", "", "10").await, paid);
    cluster.change_charter(&["--key-retention", "payer-0=72h"]);
    app.pay("new", "", "10").await;
    assert_eq!(app.metric("keep_seconds").await, 72 * 3600);
}
