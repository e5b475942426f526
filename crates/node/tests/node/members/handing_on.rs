//! What a leaver has accepted gets into the log, and its key can do no more than that (rule H14).

use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use serde::Serialize;
use tidelog_api::submit_response::Outcome;
use tidelog_api::tidelog_client::TidelogClient;
use tidelog_api::{Membership, SubmitRequest};
use tidelog_client::Read;
use tidelog_core::{
    Batch, BlockNumber, Digest, Header, Lease, NodeId, Quota, Slot, ValidatorId, codec,
};
use tidelog_net::Mesh;

use super::consortium::Consortium;
use crate::cluster::{eventually, payments, read};

/// Sends `transactions` once, and hangs up as soon as all are accepted, which may be in several batches.
pub async fn have_accepted(address: &str, transactions: Vec<Bytes>) -> Option<()> {
    let mut port = TidelogClient::connect(format!("http://{address}")).await.ok()?;
    let mut left = transactions.len() as u32;
    let request = SubmitRequest { transactions, ..SubmitRequest::default() };
    let mut answers = port.submit(futures::stream::iter([request])).await.ok()?.into_inner();
    while left > 0 {
        match answers.message().await.ok()??.outcome {
            Some(Outcome::Accepted(accepted)) => left -= accepted.count,
            Some(Outcome::Refused(_)) => return None,
            _ => {}
        }
    }
    Some(())
}

/// The numbers of the questions of a call, and of their answers.
const CONFIRM: u8 = 3;
const ORDERED: u8 = 4;
const HEAD: u8 = 5;
const SAVE_BY: u8 = 6;
const SAVED: u8 = 3;
const CONFIRMED: u8 = 4;
const VERDICTS: u8 = 5;
const BLOCK: u8 = 6;

/// Validator 3 accepts `sent` while it is alone, and is down while it is replaced.
pub async fn leave_with(sent: &[Bytes]) -> Consortium {
    let mut cluster = Consortium::start().await;
    let (newcomer, terms) = cluster.enrol(3);
    cluster.save_at(3).await;
    (0..3).for_each(|node| cluster.nodes.stop(node));
    eventually(async || have_accepted(&cluster.nodes.addresses[3], sent.to_vec()).await).await;
    cluster.nodes.stop(3);

    (0..3).for_each(|node| cluster.nodes.run(node));
    cluster.run_newcomer(newcomer, &terms);
    cluster.pass(terms).await;
    cluster
}

async fn assert_handed_on(mut cluster: Consortium, sent: &[Bytes]) {
    cluster.nodes.run(3);
    cluster.wait_for(3, |it| it.membership() == Membership::Left).await;
    cluster.wipe(3);

    let (client, current) = (cluster.client(1), Read { current: true, ..Read::default() });
    let log = eventually(async || read(&client, current).await.ok()).await;
    assert!(sent.iter().all(|it| log.iter().any(|(_, saved)| saved == it)));
}

#[tokio::test]
async fn a_leaver_that_missed_the_handover_has_a_member_save_what_it_had_accepted() {
    let sent = [vec![vec![7; 1_000_000].into()], payments(1000..1010)].concat();
    assert_handed_on(leave_with(&sent).await, &sent).await;
}

#[tokio::test]
async fn a_leaver_keeps_what_only_a_liar_calls_saved() {
    let sent = payments(1000..1010);
    let mut cluster = leave_with(&sent).await;
    cluster.update_cluster_file();
    [0, 1, 2, 4].into_iter().for_each(|node| cluster.nodes.stop(node));
    let (liar, honest) = (cluster.stand_in(0, 3).await, cluster.stand_in(1, 3).await);
    cluster.nodes.run(3);
    loop {
        let (call, lies) = tokio::select! {
            call = liar.calls().next() => (call, true),
            call = honest.calls().next() => (call, false),
        };
        match call.question[..] {
            [ORDERED, count, ..] => {
                _ = call.answer.send(codec::encode(&(VERDICTS, vec![false; count.into()])))
            }
            [HEAD] if lies => _ = call.answer.send(codec::encode(&(BLOCK, 1u64))),
            [SAVE_BY, ..] if lies => _ = call.answer.send(codec::encode(&(SAVED, Slot(1), 4u8))),
            [CONFIRM, ..] if lies => break drop(call.answer.send(codec::encode(&CONFIRMED))),
            _ => {}
        }
    }
    // A leaver that believed this would forget its batch meanwhile.
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.nodes.stop(3);
    drop((liar, honest));
    until_port_is_free(&cluster, 1).await;
    [1, 2, 4].into_iter().for_each(|node| cluster.nodes.run(node));
    assert_handed_on(cluster, &sent).await;
}

#[tokio::test]
async fn a_restarted_leaver_turns_to_another_member_only_once_the_first_lease_has_expired() {
    let sent = payments(1000..1001);
    let mut cluster = leave_with(&sent).await;
    let head = cluster.wait_until_sound(4).await.block;
    cluster.nodes.stop(4);
    let stalled = cluster.stand_in(4, 3).await;
    cluster.nodes.run(3);
    let (_, last, _): (u8, BlockNumber, Bytes) = loop {
        let call = stalled.calls().next().await;
        match call.question[0] {
            HEAD => _ = call.answer.send(codec::encode(&(BLOCK, head))),
            SAVE_BY => break codec::decode(&call.question).unwrap(),
            _ => {}
        }
    };
    cluster.nodes.stop(3);
    drop(stalled);
    cluster.nodes.run(3);

    let client = cluster.client(1);
    let log = async || read(&client, Read::default()).await.ok();
    let (at, _) = eventually(async || log().await?.into_iter().find(|it| it.1 == sent[0])).await;
    let proof = client.chains().order(ValidatorId(1), at.slot).await.unwrap();
    assert!(proof.block.number > last, "{} is within the first lease", proof.block.number);
    let lease = Lease::of(&proof.header.nonce).unwrap();
    assert!(lease.leaver == NodeId(3) && lease.last >= proof.block.number);
    cluster.nodes.stop(3);
    until_port_is_free(&cluster, 4).await;
    cluster.nodes.run(4);
    assert_handed_on(cluster, &sent).await;
}

/// A stand-in closes the peer port of `node` a moment after it is dropped.
async fn until_port_is_free(cluster: &Consortium, node: usize) {
    let address = &cluster.peer_address(node);
    eventually(async || std::net::TcpListener::bind(address).ok()).await;
}

/// What validator 0 answers to `key`, unless it hangs up.
async fn ask(
    cluster: &Consortium,
    mesh: &Mesh,
    key: &SigningKey,
    question: impl Serialize,
) -> Option<Bytes> {
    // It allows only so many handshakes a second.
    tokio::time::sleep(Duration::from_millis(60)).await;
    let (callee, question) =
        ((NodeId(0), cluster.newest_key(0).verifying_key()), codec::encode(&question));
    let answer =
        mesh.calls().ask(key, callee, &cluster.file.addresses[0].peer, &question, 64).await;
    Some(answer.ok()?.1)
}

/// Validator 0 hangs up on each question with which `key` could hand on.
async fn assert_unheard(cluster: &Consortium, mesh: &Mesh, key: &SigningKey) {
    let piece = Batch::of(["forbidden"]).unwrap();
    assert_eq!(ask(cluster, mesh, key, (SAVE_BY, u64::MAX, piece.bytes())).await, None);
    assert_eq!(ask(cluster, mesh, key, HEAD).await, None);
}

#[tokio::test]
async fn only_a_leavers_last_key_hands_on_within_a_lasting_limit_and_it_learns_of_no_other_batch() {
    let mut cluster = Consortium::start().await;
    let replaced = cluster.newest_key(3);
    cluster.pass(cluster.rotate(3)).await;
    let (last, present, (_, terms)) =
        (cluster.newest_key(3), cluster.newest_key(2), cluster.enrol(3));
    cluster.nodes.stop(3);
    cluster.pass(terms).await;
    // Using up the whole limit would take eight minutes. This leaves room for two short pieces.
    let charged = 2 * Quota::for_size(4).unordered_bytes - 8000;
    let record = cluster.nodes.data_folder(0).join("leaver-3");
    std::fs::write(record, codec::encode(&(charged, Vec::<(Digest, Slot)>::new()))).unwrap();

    let mesh = &cluster.stand_in(3, 3).await;
    let save = async |cluster: &Consortium, key, text: &str| {
        let answer =
            ask(cluster, mesh, key, (SAVE_BY, u64::MAX, Batch::of([text])?.bytes())).await?;
        Some(codec::decode::<(u8, Slot, usize)>(&answer).ok()?.1)
    };
    let first = eventually(async || save(&cluster, &last, "first").await).await;
    for key in [&replaced, &present] {
        assert_unheard(&cluster, mesh, key).await;
    }
    eventually(async || save(&cluster, &last, "second").await).await;
    cluster.nodes.stop(0);
    cluster.nodes.run(0);
    cluster.save_at(0).await;
    assert_eq!(save(&cluster, &last, "third").await, None);
    assert_eq!(eventually(async || save(&cluster, &last, "first").await).await, first);
    let (client, current) = (cluster.client(0), Read { current: true, ..Read::default() });
    let log = eventually(async || read(&client, current).await.ok()).await;
    let handed_on = log.iter().map(|it| &it.1).filter(|it| !it.starts_with(b"payment"));
    assert_eq!(Vec::from_iter(handed_on), ["first", "second"]);

    let header = async |slot| client.chains().order(ValidatorId(0), slot).await.unwrap().header;
    let confirm = async |slot: Slot, it: Header| {
        let contents = (4usize, it.length, it.count, it.root, it.prints, it.nonce);
        ask(&cluster, mesh, &last, (CONFIRM, slot, contents)).await
    };
    // A leaver names its piece by this, whatever the lease.
    let nonce = tidelog_core::Hasher::new(b"tidelog/leaver/").number(3u16).finish();
    let (own, other) = (Header { nonce, ..header(first).await }, log.last().unwrap().0.slot);
    eventually(async || confirm(first, own).await).await;
    let guess = header(other).await;
    for header in [own, guess, Header { nonce: own.nonce, ..guess }] {
        assert_eq!(confirm(other, header).await, None);
    }
}

#[tokio::test]
async fn an_expelled_key_writes_nothing_more_whatever_later_charters_say() {
    let sent = payments(1000..1001);
    let mut cluster = leave_with(&sent).await;
    let (key, mesh) = (cluster.newest_key(3), cluster.stand_in(3, 3).await);
    let save = async |cluster: &Consortium, text: &str| {
        let answer =
            ask(cluster, &mesh, &key, (SAVE_BY, u64::MAX, Batch::of([text])?.bytes())).await;
        answer.filter(|it| it[0] == SAVED)
    };
    eventually(async || save(&cluster, "before").await).await;

    let mut terms = cluster.draft();
    terms.expel(&[NodeId(3)].into());
    cluster.pass(terms).await;
    cluster.pass(cluster.draft()).await;
    cluster.save_at(0).await;
    assert_unheard(&cluster, &mesh, &key).await;

    drop(mesh);
    until_port_is_free(&cluster, 3).await;
    cluster.update_cluster_file();
    cluster.nodes.run(3);
    cluster
        .wait_for(3, |it| {
            it.membership() == Membership::Left && it.detail.contains("it is expelled")
        })
        .await;
}
