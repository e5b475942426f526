//! A shared outbox keeps to its budget, and refuses payments before it forgets a young key.

use tidelog_gateway::Refusal;
use tidelog_gateway::outbox::postgres::{KEY_BYTES, RUN_BYTES};
use tidelog_gateway::outbox::{Known, Limits, Room};

use super::fixture::*;
use crate::harness::until;

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn receipts_give_way_to_keys_and_only_keys_that_are_old_and_settled_are_forgotten() {
    let place = Place::database();
    let limits = Limits { disk_bytes: 3000 * KEY_BYTES, ..LIMITS };
    let outbox = place.open_with(limits).await;
    let count = |table| place.server().query(&format!("SELECT count(*) FROM tidelog_{table}"));
    let pass_minutes = |it: u64| {
        place.server().query(&format!("UPDATE tidelog_outbox SET clock = clock + {it} * 60000"))
    };
    let room = || outbox.condition().unwrap().room(limits);

    pay(&*outbox, 0..1000).await.unwrap();
    let is_kept = |it| matches!(it, Ok(Some(Known::Settled(it))) if it.settlement.is_some());
    assert!(is_kept(status(&*outbox, 0).await));
    offer(&*outbox, [9999]).await.unwrap();
    let stuck = to_send(&*outbox, 0, 1).await;
    offer(&*outbox, 1000..2000).await.unwrap();
    outbox
        .settle(vec![settlement(&to_send(&*outbox, 0, 1001).await[1..], at(1000, 0))])
        .await
        .unwrap();
    pass_minutes(50);
    offer(&*outbox, 2000..3000).await.unwrap();
    outbox
        .settle(vec![settlement(&to_send(&*outbox, 0, 1001).await[1..], at(2000, 0))])
        .await
        .unwrap();

    until("it is full, and has no receipts", || room() == Room::Full && count("receipts") == "0");
    assert_eq!(offer(&*outbox, [3000]).await.unwrap_err(), Refusal::Full);
    assert_eq!(word(&offer(&*outbox, [5]).await.unwrap()[0]), "settled");
    assert_eq!(outcome(&*outbox, 5).await, Some(at(0, 5)));

    // The second thousand are old too, but came after a payment that is still pending.
    pass_minutes(20);
    until("the oldest are forgotten", || count("outcomes") == "2" && room() == Room::Enough);
    assert_eq!(count("keys"), "2001");
    outbox.settle(vec![settlement(&stuck, at(3000, 0))]).await.unwrap();
    assert_eq!(outcome(&*outbox, 999).await, None);
    assert_eq!(outcome(&*outbox, 1000).await, Some(at(1000, 0)));
    pay(&*outbox, 5..7).await.unwrap();
    assert_eq!(outcome(&*outbox, 6).await, Some(at(5, 1)));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn the_budget_counts_what_keys_and_outcomes_really_take() {
    let place = Place::database();
    let outbox = place.open().await;
    let bytes = |table| {
        let size = format!(
            "SELECT pg_total_relation_size('tidelog_{table}') / count(*) FROM tidelog_{table}"
        );
        place.server().query(&size).parse::<u64>().unwrap()
    };
    for first in (0..100_000).step_by(5000) {
        offer(&*outbox, first..first + 5000).await.unwrap();
        let sent = to_send(&*outbox, 0, 5000).await;
        outbox.settle(sent.chunks(5).map(|run| settlement(run, at(1, 0))).collect()).await.unwrap();
    }
    let (key, run) = (bytes("keys"), bytes("outcomes"));
    eprintln!("{key} bytes a key, and {run} for a run of outcomes");
    assert!(
        (KEY_BYTES * 9 / 10..=KEY_BYTES).contains(&key)
            && (RUN_BYTES * 8 / 10..=RUN_BYTES).contains(&run)
    );
}
