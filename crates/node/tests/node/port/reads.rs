//! Reading from honest validators.

use bytes::Bytes;
use futures::future::join_all;
use tidelog_client::{Error, Read};
use tidelog_core::{Position, Slot};

use crate::cluster::{Cluster, eventually, payments, read, save};

#[tokio::test]
async fn a_read_may_begin_and_end_inside_a_slot() {
    let cluster = Cluster::start();
    for round in 0..3 {
        save(&cluster.pinned(0), &payments(10 * round..10 * round + 10)).await;
    }
    let log = cluster.log().await;
    let part = Read { from: log[4].0, limit: Some(18), ..Read::default() };
    assert_eq!(read(&cluster.pinned(1), part).await.unwrap(), log[4..22]);
}

#[tokio::test]
async fn current_reads_that_share_barriers_each_see_what_was_saved_before_them() {
    let cluster = Cluster::start();
    let (writer, reader) = (cluster.pinned(0), cluster.pinned(3));
    reader.submit("validator 3 is up".into()).await.unwrap();
    let write_then_read = async |payment: Bytes| {
        let from = writer.submit(payment.clone()).await.unwrap().position;
        let current = Read { from, limit: Some(1), current: true, ..Read::default() };
        assert_eq!(read(&reader, current).await.unwrap(), [(from, payment)]);
    };
    join_all(payments(0..50).into_iter().map(write_then_read)).await;
}

#[tokio::test]
async fn a_validator_without_a_quorum_serves_plain_reads_and_refuses_current_ones() {
    let mut cluster = Cluster::start();
    save(&cluster.pinned(0), &payments(0..5)).await;
    let log = cluster.log().await;
    cluster.stop(2);
    cluster.stop(3);
    assert_eq!(read(&cluster.pinned(1), Read::default()).await.unwrap(), log);
    let current = read(&cluster.pinned(1), Read { current: true, ..Read::default() }).await;
    assert!(matches!(current, Err(Error::Unavailable { .. })), "{current:?}");
}

#[tokio::test]
async fn verified_reads_need_no_download_but_that_of_the_validator_that_serves_them() {
    let mut cluster = Cluster::start();
    (1..4).for_each(|id| cluster.restart_as(id, true));
    let client = cluster.pinned(0);
    let mut follower = client.read(Read { follow: true, ..Read::default() });
    let mut saved = Vec::new();
    // Enough blocks that the acks on the first have to be asked for.
    for payment in payments(0..40) {
        saved.push((cluster.pinned(1).submit(payment.clone()).await.unwrap().position, payment));
    }
    let mut followed = Vec::new();
    while followed.len() < saved.len() {
        let page = follower.next().await.unwrap().unwrap();
        followed.extend(page.entries().map(|(position, bytes)| (position, bytes.clone())));
    }
    assert_eq!(followed, saved);
    assert_eq!(read(&client, Read { current: true, ..Read::default() }).await.unwrap(), saved);

    cluster.stop(0);
    cluster.run(0);
    let first = async || read(&client, Read { limit: Some(1), ..Read::default() }).await.ok();
    assert_eq!(eventually(first).await, saved[..1]);
}

#[tokio::test]
async fn a_follower_misses_and_repeats_nothing_across_a_restart() {
    let mut cluster = Cluster::start();
    let mut reader = cluster.pinned(0).read(Read { follow: true, ..Read::default() });
    let mut seen = Vec::new();
    for round in 1..=3 {
        save(&cluster.pinned(2), &payments(100 * round..100 * round + 100)).await;
        while seen.len() < 100 * round {
            let page = reader.next().await.unwrap().unwrap();
            seen.extend(page.entries().map(|(position, bytes)| (position, bytes.clone())));
        }
        cluster.stop(0);
        cluster.run(0);
    }
    assert_eq!(seen, cluster.log().await);
}

#[tokio::test]
async fn a_repeat_is_marked_within_the_lookback_wherever_the_read_begins() {
    let cluster = Cluster::start();
    let first = cluster.pinned(0).submit("pay alice".into()).await.unwrap().position;
    cluster.pinned(0).submit("pay bob".into()).await.unwrap();
    let second = cluster.pinned(1).submit("pay alice".into()).await.unwrap().position;

    let mark_of_second = async |lookback: u64| -> Option<Position> {
        let (from, mark_repeats) = (second, Some(lookback));
        let read = Read { from, current: true, mark_repeats, ..Read::default() };
        let mut reader = cluster.pinned(1).read(read);
        loop {
            if let Some(content) = reader.next().await.unwrap().unwrap().slots.first() {
                assert_eq!(content.slot, second.slot);
                return content.repeat_of(second.index);
            }
        }
    };
    let Slot(distance) = second.slot.minus(first.slot.0);
    assert_eq!(mark_of_second(distance).await, Some(first));
    assert_eq!(mark_of_second(distance - 1).await, None);
}

#[tokio::test]
async fn a_head_needs_no_download_and_no_particular_validator() {
    let mut cluster = Cluster::start();
    (1..4).for_each(|id| cluster.restart_as(id, true));
    let saved = cluster.pinned(1).submit("before".into()).await.unwrap().position;
    cluster.stop(0);
    assert!(cluster.roaming().head().await.unwrap() > saved.slot);
}
