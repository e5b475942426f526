//! What holds for every outbox. Each story runs on a folder and on a database.

use tidelog_core::Digest;
use tidelog_gateway::outbox::{Known, Limits, Outbox, Outcome};
use tidelog_gateway::{Error, Refusal};

use super::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_keeps_the_contract_of_an_outbox() {
    keeps_the_contract(Place::folder()).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn a_database_keeps_the_contract_of_an_outbox() {
    keeps_the_contract(Place::database()).await;
}

async fn keeps_the_contract(place: Place) {
    it_is_made_only_on_request_and_belongs_to_one_cluster(&place).await;
    a_key_belongs_to_its_first_payment(&*place.open().await).await;
    a_restart_changes_no_envelope_and_no_outcome(&place).await;
    while_too_much_is_pending_only_known_keys_are_answered(&place).await;
}

async fn it_is_made_only_on_request_and_belongs_to_one_cluster(place: &Place) {
    assert!(matches!(place.try_open(false, Digest::ZERO, LIMITS).await, Err(Error::NoOutbox)));
    let topic = place.open().await.identity().topic();
    assert_eq!(place.open().await.identity().topic(), topic);
    let foreign = place.try_open(true, Digest::of(b"another"), LIMITS).await;
    assert!(matches!(foreign, Err(Error::Foreign { .. })));
}

async fn a_key_belongs_to_its_first_payment(outbox: &dyn Outbox) {
    let group: [(&[&str], _); 5] = [
        (&["alice", "bob"], "10"),
        (&["bob", "alice"], "10"),
        (&[], "10"),
        (&["alice", "bob"], "11"),
        (&["carol"], "10"),
    ];
    let answers = async || {
        let draft = |(topics, data): &(&[&str], &str)| {
            let topics = Vec::from_iter(topics.iter().map(ToString::to_string));
            outbox.identity().draft(&"key".parse().unwrap(), &topics, data.as_bytes()).unwrap()
        };
        Vec::from_iter(
            outbox.accept(group.iter().map(draft).collect()).await.unwrap().iter().map(word),
        )
    };
    assert_eq!(answers().await, ["new", "pending", "pending", "conflict", "conflict"]);
    let sent = to_send(outbox, 0, 1).await;
    assert_eq!(answers().await, ["pending", "pending", "pending", "conflict", "conflict"]);
    outbox.settle(vec![settlement(&sent, at(5, 0))]).await.unwrap();
    assert_eq!(answers().await, ["settled", "settled", "settled", "conflict", "conflict"]);
}

async fn a_restart_changes_no_envelope_and_no_outcome(place: &Place) {
    let outbox = place.open().await;
    let waiting = promises(offer(&*outbox, 0..10).await);
    let sent = to_send(&*outbox, 0, 10).await;
    let outcomes =
        vec![settlement(&sent[2..4], at(7, 40)), settlement(&sent[4..5], Outcome::Expired)];
    outbox.settle(outcomes).await.unwrap();
    assert_eq!(kept(&waiting[2..5]).await, [at(7, 40), at(7, 41), Outcome::Expired]);
    let answers = offer(&*outbox, [10, 3, 9, 11]).await.unwrap();
    assert!(answers.iter().map(word).eq(["new", "settled", "pending", "new"]));
    drop(outbox);

    let outbox = place.open().await;
    let again = to_send(&*outbox, 50, 9).await;
    assert_eq!(again[..7], [&sent[..2], &sent[5..]].concat());
    assert!(
        again[7..]
            .iter()
            .map(|it| (it.key(), it.validity()))
            .eq([b"10", b"11"].map(|it| (&it[..], validity(50))))
    );
    assert!(matches!(status(&*outbox, 5).await, Ok(Some(Known::Pending))));
    outbox.settle(vec![settlement(&again, at(60, 0))]).await.unwrap();
    for (key, expected) in
        [(1, at(60, 1)), (3, at(7, 41)), (4, Outcome::Expired), (5, at(60, 2)), (11, at(60, 8))]
    {
        assert_eq!(outcome(&*outbox, key).await, Some(expected));
    }
    assert_eq!(outcome(&*outbox, 12).await, None);
    assert_eq!(outbox.unsettled().await.unwrap(), []);
}

async fn while_too_much_is_pending_only_known_keys_are_answered(place: &Place) {
    let outbox = place.open_with(Limits { pending_bytes: 10_000, ..LIMITS }).await;
    offer(&*outbox, 100..200).await.unwrap();
    assert_eq!(offer(&*outbox, [100, 200]).await.unwrap_err(), Refusal::Busy);
    assert!(offer(&*outbox, [100, 3]).await.unwrap().iter().map(word).eq(["pending", "settled"]));
    outbox.settle(vec![settlement(&to_send(&*outbox, 0, 100).await, at(70, 0))]).await.unwrap();
    assert_eq!(word(&offer(&*outbox, [200]).await.unwrap()[0]), "new");
}
