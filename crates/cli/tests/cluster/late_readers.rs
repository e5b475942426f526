//! What readers cost that start late, start again, or meet a payment whose validity began long ago.

use std::fs;
use std::process::Stdio;

use futures::future::join_all;
use tidelog_core::{Payment, Slot, Validity};

use crate::gateway::harness::{direct, start};
use crate::harness::Cluster;

const MB: f64 = 1e6;

#[tokio::test(flavor = "multi_thread")]
async fn sixteen_payees_that_start_late_do_not_each_scan_the_log() {
    let mut cluster = Cluster::running(4);
    let payer = direct(&cluster, 1);
    let validity = Validity::after(payer.head().await.unwrap(), Validity::LONGEST);
    // Like a gateway's, each has its payer's topic too. Together they are 12 MB.
    let payment = |number: u32| {
        let topics = [(number % 100).to_string(), "payer".into()];
        Payment::new(validity, &number.to_be_bytes(), topics, &[b'7'; 265]).unwrap().bytes().clone()
    };
    let (mut sender, mut saves) = payer.pipeline();
    sender.send((0..40_000).map(payment).collect()).await.unwrap();
    drop(sender);
    while saves.next().await.transpose().unwrap().is_some() {}
    // After this it has nothing in memory.
    cluster.log(0);
    cluster.kill(0);
    cluster.start(0);
    cluster.until_voting(0);

    let payees = Vec::from_iter((0..16).map(|topic| {
        let read = ["read", "--current", "--node", "0", "--topic", &topic.to_string()];
        cluster.command(&read).stdout(Stdio::piped()).spawn().unwrap()
    }));
    for payee in payees {
        let printed = String::from_utf8(payee.wait_with_output().unwrap().stdout).unwrap();
        assert_eq!(printed.lines().count(), 400);
    }
    let read = cluster.metric(0, "tidelog_topic_indexed_bytes_total");
    assert!(read < 12.0 * MB, "the validator has read {read} bytes of its log");
}

/// Saves 30 MB of payments under the topic "busy", and then two tiny ones whose validity began before those. One
/// of them has counted then. It returns a slot between the two kinds.
async fn stragglers(cluster: &Cluster) -> Slot {
    let payer = direct(cluster, 1);
    let payment = |head, key: &str, data: &[u8]| {
        Payment::new(Validity::after(head, Validity::LONGEST), key.as_bytes(), ["busy"], data)
            .unwrap()
    };
    let head = payer.head().await.unwrap();
    let [old, new] = ["old", "new"].map(|it| payment(head, it, it.as_bytes()));
    let mut from = payer.pay(&old).await.unwrap().position().slot;
    for _ in 0..20 {
        let others = (1..4).map(async |node| {
            let filler = payment(from, &node.to_string(), &[0; 500_000]);
            direct(cluster, node).pay(&filler).await.unwrap().position().slot
        });
        from = join_all(others).await.into_iter().max().unwrap();
    }
    direct(cluster, 2).pay(&old).await.unwrap();
    payer.pay(&new).await.unwrap();
    from.next()
}

/// How much validator 0 sends while `work` is done.
async fn cost(cluster: &Cluster, work: impl AsyncFnOnce()) -> f64 {
    let sent = || cluster.metric(0, "tidelog_client_sent_bytes_total");
    let before = sent();
    work().await;
    sent() - before
}

/// The cost of a read, which must find the new straggler only.
async fn read(cluster: &Cluster, from: Slot, flags: &[&str]) -> f64 {
    let args = ["read", "--current", "--node", "0", "--from", &from.to_string()];
    let check = async || {
        let printed = cluster.ok(&[&args, flags].concat());
        assert!(printed.lines().map(|it| it.split_once(' ').unwrap().1).eq(["new"]), "{printed}");
    };
    cost(cluster, check).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tiny_payment_in_the_busiest_topic_forces_no_long_look_back() {
    let cluster = Cluster::running(4);
    let from = stragglers(&cluster).await;
    assert!(read(&cluster, from, &[]).await > 30.0 * MB);
    for flags in [&[][..], &["--topic", "busy"], &["--signers", "2"]] {
        let cost = read(&cluster, from, &[flags, &["--look-back-mb", "10"]].concat()).await;
        // The validator has sent some pages more by the time that the reader hangs up.
        assert!(cost < 20.0 * MB, "{cost} with {flags:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_next_run_of_read_repeats_only_what_is_damaged_or_was_on_other_signers_word() {
    let cluster = Cluster::running(4);
    let from = stragglers(&cluster).await;
    for flags in [&[][..], &["--topic", "busy"], &["--topic", "busy", "--signers", "2"]] {
        let flags = [flags, &["--memos", "memos"]].concat();
        assert!(read(&cluster, from, &flags).await > 30.0 * MB, "{flags:?}");
        assert!(read(&cluster, from, &flags).await < 0.2 * MB, "{flags:?}");
    }
    // A look that is broken off is not repeated either.
    let flags = ["--memos", "fewer", "--look-back-mb", "10"];
    assert!(read(&cluster, from, &flags).await > 0.5 * MB);
    assert!(read(&cluster, from, &flags).await < 0.2 * MB);

    // Each memo gets the bytes of another, which are sound.
    let files =
        Vec::from_iter(fs::read_dir(cluster.path("memos")).unwrap().map(|it| it.unwrap().path()));
    let contents = Vec::from_iter(files.iter().map(|it| fs::read(it).unwrap()));
    for (file, bytes) in files.iter().zip(contents.iter().cycle().skip(1)) {
        fs::write(file, bytes).unwrap();
    }
    assert!(read(&cluster, from, &["--memos", "memos"]).await > 30.0 * MB);
    assert!(read(&cluster, from, &["--memos", "memos"]).await < 0.2 * MB);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_is_killed_does_not_look_back_again() {
    let cluster = Cluster::running(4);
    let from = stragglers(&cluster).await;
    for due in [30.0 * MB..40.0 * MB, 0.0..MB] {
        let (_gateway, app) = start(&cluster, &["--via", "0"]);
        let check = async || assert!(app.log(from.0, "").await.iter().map(|it| &it.1).eq(["new"]));
        let cost = cost(&cluster, check).await;
        assert!(due.contains(&cost), "{cost}");
    }
}
