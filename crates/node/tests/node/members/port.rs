//! What the client port does about charters and epochs (rules H3 and H9). Most requests go through the bare
//! stubs, since the library would ask again for whatever is stale.

use bytes::Bytes;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use serde_json::Value;
use tidelog_api::submit_response::Outcome;
use tidelog_api::{
    self as api, BatchRequest, EPOCH_HEADER, HandoversRequest, HeadRequest, Membership,
    ReadRequest, ReceiptKind, ReceiptRequest, ReceiptWish, SubmitRequest, SubmitResponse,
};
use tidelog_client::Carrier;
use tidelog_core::{
    Account, ApprovedCharter, Batch, CarryEvent, Charter, Counting, Digest, DropReason, Handover,
    KeyNumber, Mirror, Mirrors, NumberedKey, Payer, PayerKey, PayerSigner, Payers, Placement,
    Position,
};
use tonic::{Code, Streaming};

use super::consortium::Consortium;
use crate::cluster::eventually;
use crate::port::http::{get, json, post};
use crate::port::raw::{Caller, soon};

/// A stream of submissions that stays open.
struct Submitter(UnboundedSender<SubmitRequest>, Streaming<SubmitResponse>);

impl Submitter {
    async fn at(consortium: &Consortium, node: usize) -> Self {
        let (requests, stream) = unbounded();
        let answers = consortium.port(node).await.unwrap().submit(stream).await.unwrap();
        Self(requests, answers.into_inner())
    }

    /// The position of `text`, and the epoch of its receipt's acks.
    async fn save(&mut self, text: &'static str, kind: ReceiptKind) -> (Position, u64) {
        let wish = Some(ReceiptWish { kind: kind.into() });
        self.0
            .unbounded_send(SubmitRequest { first: 0, transactions: vec![text.into()], wish })
            .unwrap();
        loop {
            let ((slot, acks), places) =
                match soon(self.1.message()).await.unwrap().unwrap().outcome.unwrap() {
                    Outcome::Pages(it) => {
                        (it.order.map(|it| (it.slot, it.acks)).unwrap(), it.placements)
                    }
                    Outcome::Compact(it) => {
                        (it.log.map(|it| (it.slot, it.acks)).unwrap(), it.placements)
                    }
                    Outcome::Refused(why) => panic!("{why:?}"),
                    Outcome::Accepted(_) | Outcome::Window(_) | Outcome::Received(_) => continue,
                };
            return (
                Position { slot: tidelog_core::Slot(slot), index: places[0].index },
                acks[0].epoch,
            );
        }
    }
}

async fn ending<T>(stream: &mut Streaming<T>) -> tonic::Status {
    soon(async {
        loop {
            if let Err(status) = stream.message().await.map(|it| it.expect("it must not end well"))
            {
                return status;
            }
        }
    })
    .await
}

#[track_caller]
fn assert_says(status: tonic::Status, code: Code, words: &str) {
    assert!(status.code() == code && status.message().contains(words), "{status}");
}

#[tokio::test]
async fn a_charter_that_is_malformed_unsafe_unapproved_or_overtaken_is_refused_with_the_reason() {
    let mut consortium = Consortium::start().await;
    consortium.save_at(0).await;
    let mut port = consortium.port(0).await.unwrap();
    let approved = |terms| consortium.approve(Charter::new(terms).unwrap().bytes().clone());
    let sound = approved(consortium.draft());
    let with = |approvals: &[usize]| ApprovedCharter {
        approvals: approvals.iter().map(|it| sound.approvals[*it]).collect(),
        ..sound.clone()
    };
    let mut two_seats = consortium.rotate(2);
    two_seats.seats[3] = consortium.rotate(3).seats.remove(3);
    let rival = approved(tidelog_core::Terms { window: 2, ..consortium.draft() });
    for (charter, reason) in [
        (with(&[]), "it has 0 approvals, and needs 3"),
        (with(&[0, 1]), "it has 2 approvals, and needs 3"),
        (with(&[0, 1, 1]), "seat 1 is repeated"),
        (with(&[0, 1, 2, 3, 3]), "at most 4 approvals"),
        (
            ApprovedCharter { charter: rival.charter.clone(), ..sound.clone() },
            "not that seat's signature",
        ),
        (consortium.approve("no charter".into()), "these bytes are no charter"),
        (consortium.approve(Bytes::from(vec![0; 300_000])), "may have at most"),
        (approved(two_seats), "change them in steps"),
    ] {
        let refusal = port.propose_charter(api::ApprovedCharter::from(&charter)).await.unwrap_err();
        assert_says(refusal, Code::InvalidArgument, reason);
    }
    assert_eq!(post(&consortium.nodes, "/v1/charters", b"{").await.status(), 400);
    consortium.save_at(0).await;
    assert_eq!(get(&consortium.nodes, "/v1/status").await.headers()[EPOCH_HEADER], "0");

    let body = format!("\u{feff}{}\r\n", serde_json::to_string(&sound).unwrap());
    eventually(async || {
        let answer = json(post(&consortium.nodes, "/v1/charters", body.as_bytes()).await).await;
        answer["in_force"].as_bool().unwrap_or_else(|| panic!("{answer}")).then_some(())
    })
    .await;
    let refusal = port.propose_charter(api::ApprovedCharter::from(&rival)).await.unwrap_err();
    assert_eq!(refusal.metadata().get(EPOCH_HEADER).unwrap(), "1");
    assert_says(refusal, Code::InvalidArgument, "another charter has ended");

    let mut listed = json(get(&consortium.nodes, "/v1/handovers").await).await;
    let [proof]: [Handover; 1] = serde_json::from_value(listed["handovers"].take()).unwrap();
    let page = port.get_handovers(HandoversRequest { from_epoch: 0 }).await.unwrap().into_inner();
    assert_eq!((page.handovers, page.epoch), (vec![(&proof).into()], 1));
    consortium.file.follow(proof.into()).unwrap();
    let beyond =
        json(get(&consortium.nodes, &format!("/v1/handovers?from_epoch={}", u64::MAX)).await).await;
    assert_eq!((&beyond["handovers"], &beyond["epoch"]), (&Value::Array(vec![]), &1.into()));
}

#[tokio::test]
async fn streams_outlive_a_new_key_and_old_slots_are_proven_with_the_new_keys() {
    let mut consortium = Consortium::start().await;
    let (mut submitter, mut port) =
        (Submitter::at(&consortium, 1).await, consortium.port(1).await.unwrap());
    let (old, _) = submitter.save("old", ReceiptKind::Compact).await;
    let follow =
        ReadRequest { from: old.slot.0, follow: true, proofs: true, ..ReadRequest::default() };
    let mut pages = port.read(follow).await.unwrap().into_inner();

    consortium.pass(consortium.rotate(1)).await;
    let epoch_at_port = async || {
        Some(port.clone().get_handovers(HandoversRequest::default()).await.ok()?.into_inner().epoch)
    };
    eventually(async || epoch_at_port().await.filter(|it| *it == 1)).await;
    for kind in [ReceiptKind::Compact, ReceiptKind::Pages] {
        assert_eq!(submitter.save("old", kind).await, (old, 1), "a retry for {kind:?}");
    }
    let signers = consortium.file.charter().signers().clone();
    let receipt =
        port.get_receipt(ReceiptRequest { slot: old.slot.0, index: old.index }).await.unwrap();
    receipt.into_inner().at(old).unwrap().verify(&*signers).unwrap();
    let attest = ReadRequest { attestations: true, limit: 1, ..ReadRequest::default() };
    let page = port.read(attest).await.unwrap().into_inner().message().await.unwrap().unwrap();
    let order = port.get_batch(BatchRequest::default()).await.unwrap().into_inner().order.unwrap();
    let key = consortium.file.charter().terms().seats[1].keys.signing_key;
    let attester = tidelog_core::Attester { id: tidelog_core::NodeId(1), name: String::new(), key };
    let attestation = tidelog_core::Attestation::try_from(page.attestations[0].clone()).unwrap();
    assert!(
        page.epoch == 1
            && attestation.is_by(&attester, &*signers, &order.block.unwrap().try_into().unwrap())
    );

    let (new, epoch) = submitter.save("new", ReceiptKind::Pages).await;
    assert_eq!(epoch, 1);
    while soon(pages.message()).await.unwrap().unwrap().next <= new.slot.0 {}
}

#[tokio::test]
async fn a_leaver_and_a_waiting_newcomer_turn_clients_away_and_the_newcomer_then_proves_old_slots()
{
    let mut consortium = Consortium::start().await;
    let (mut submitter, mut leaver) =
        (Submitter::at(&consortium, 1).await, consortium.port(1).await.unwrap());
    let (old, _) = submitter.save("old", ReceiptKind::Pages).await;
    let mut pages = leaver
        .read(ReadRequest { follow: true, ..ReadRequest::default() })
        .await
        .unwrap()
        .into_inner();
    let mut carried = leaver.carry(futures::stream::pending()).await.unwrap().into_inner();
    let (node, terms) = consortium.enrol(1);
    consortium.run_newcomer(node, &terms);
    consortium.wait_for(node, |it| it.membership() == Membership::Newcomer).await;
    let mut newcomer = consortium.port(node).await.unwrap();
    let refusal = newcomer.submit(futures::stream::pending()).await.unwrap_err();
    assert_says(refusal, Code::Unavailable, "waits for the handover");

    consortium.pass(terms).await;
    let request = ReceiptRequest { slot: old.slot.0, index: old.index };
    for refusal in [
        ending(&mut submitter.1).await,
        ending(&mut pages).await,
        ending(&mut carried).await,
        leaver.submit(futures::stream::pending()).await.unwrap_err(),
        leaver.get_head(HeadRequest::default()).await.unwrap_err(),
        leaver.get_batch(BatchRequest::default()).await.unwrap_err(),
        leaver.get_receipt(request).await.unwrap_err(),
    ] {
        assert_says(refusal, Code::Unavailable, "epoch 1 does not list this node's key");
    }
    assert_eq!(
        leaver
            .get_handovers(HandoversRequest::default())
            .await
            .unwrap()
            .into_inner()
            .handovers
            .len(),
        1
    );
    consortium.save_at(node).await;
    let receipt = eventually(async || newcomer.clone().get_receipt(request).await.ok()).await;
    receipt.into_inner().at(old).unwrap().verify(&**consortium.file.charter().signers()).unwrap();
}

#[tokio::test]
async fn a_follower_and_a_wait_for_compact_receipts_end_when_a_charter_sets_agree() {
    let mut consortium = Consortium::start().await;
    let (mut submitter, mut port) =
        (Submitter::at(&consortium, 1).await, consortium.port(1).await.unwrap());
    submitter.save("old", ReceiptKind::Compact).await;
    let mut pages = port
        .read(ReadRequest { follow: true, ..ReadRequest::default() })
        .await
        .unwrap()
        .into_inner();
    let (absent, mut terms) = (consortium.enrol(0).1.seats.remove(0), consortium.draft());
    terms.last_node = absent.node.id;
    terms.mirrors =
        Mirrors::new(vec![Mirror::new(absent.node, absent.keys.signing_key)], 1).unwrap();
    consortium.pass(terms).await;
    for node in 0..4 {
        consortium.wait_for(node, |it| it.vote_only).await;
    }
    assert_says(ending(&mut pages).await, Code::FailedPrecondition, "read at a mirror");
    consortium.save_at(1).await;
    submitter
        .0
        .unbounded_send(SubmitRequest { first: 1, transactions: vec!["new".into()], wish: None })
        .unwrap();
    assert_says(ending(&mut submitter.1).await, Code::Unavailable, "ask for page receipts");
}

/// Lists only the key with this `number` for account 0, and returns what signs with it.
async fn list_key(consortium: &mut Consortium, number: u8) -> PayerSigner {
    let (key, mut terms) = (PayerKey { secret: [number; 32] }, consortium.draft());
    let keys = vec![NumberedKey { number: KeyNumber(number.into()), public: key.public() }];
    terms.payers = Payers::new([Payer { account: Account(0), name: "acme".into(), keys }]).unwrap();
    consortium.pass(terms).await;
    consortium.save_at(1).await;
    PayerSigner::new(&Counting::of(&**consortium.file.charter().signers()), &key).unwrap()
}

/// The epoch in which a takeover by `signer` has counted.
async fn take_over(
    consortium: &Consortium,
    carrier: &mut Carrier,
    signer: &PayerSigner,
) -> Result<u64, DropReason> {
    let (counting, term) = (Counting::of(&*consortium.file.committee), consortium.file.epoch());
    carrier.send(signer.sign(
        &counting,
        Placement::takeover(term, Digest(rand::random())),
        &Batch::default(),
    ));
    loop {
        match soon(carrier.next()).await.unwrap() {
            CarryEvent::Ordered(_, proof) => {
                return Ok(proof.before.map(|_| proof.acks[0].epoch).unwrap());
            }
            CarryEvent::Dropped(_, why) => return Err(why),
            _ => {}
        }
    }
}

#[tokio::test]
async fn an_open_stream_carries_for_a_new_payer_and_refuses_a_key_that_is_struck_off() {
    let mut consortium = Consortium::start().await;
    let client = consortium.nodes.pinned(1);
    let mut carrier = client.chains().carry(client.home()).unwrap();
    soon(carrier.next()).await.unwrap();
    let first = list_key(&mut consortium, 1).await;
    assert_eq!(take_over(&consortium, &mut carrier, &first).await, Ok(1));
    let second = list_key(&mut consortium, 2).await;
    assert_eq!(take_over(&consortium, &mut carrier, &first).await, Err(DropReason::Invalid));
    assert_eq!(take_over(&consortium, &mut carrier, &second).await, Ok(2));
}

#[tokio::test]
async fn a_handover_locks_out_the_leavers_clients_and_admits_the_newcomers() {
    let mut consortium = Consortium::start().await;
    let leaver = consortium.file.operators[3].name.clone();
    let entries = [
        ("named", format!("name = '{leaver}'")),
        ("tied", format!("name = 'their gateway'\nmember = '{leaver}'")),
        ("coming", "name = 'next gateway'\nmember = 'node-4'".into()),
        ("other", "name = 'auditor'".into()),
    ];
    for node in [2, 3] {
        consortium.nodes.stop(node);
        let mut text = std::fs::read_to_string(consortium.nodes.config_file(node)).unwrap();
        for (token, keys) in &entries {
            let hash = Digest::of(token.as_bytes());
            text += &format!(
                "\n[[port.clients]]\n{keys}\ntoken_sha256 = '{hash}'\nrights = ['read']\n"
            );
        }
        std::fs::write(consortium.nodes.config_file(node), text).unwrap();
        consortium.nodes.run(node);
    }
    let addresses = consortium.nodes.addresses.clone();
    let caller = async |node: usize, token| {
        let socket =
            eventually(async || tokio::net::TcpStream::connect(&addresses[node]).await.ok()).await;
        Caller::over(socket, token, 1 << 24).await
    };
    let admitted = async |node| {
        eventually(async || {
            (caller(node, "other").await.get("/v1/handovers").await == 200).then_some(())
        })
        .await;
        let mut admitted = Vec::new();
        for (token, _) in &entries {
            admitted.extend(
                (caller(node, token).await.get("/v1/handovers").await != 401).then_some(*token),
            );
        }
        admitted
    };
    assert_eq!(admitted(2).await, ["named", "tied", "other"]);
    let mut connected = caller(2, "tied").await;
    connected.get("/v1/status").await;

    let (_, terms) = consortium.enrol(3);
    consortium.pass(terms).await;
    for node in [2, 3] {
        eventually(async || {
            (caller(node, "coming").await.get("/v1/handovers").await == 200).then_some(())
        })
        .await;
    }
    connected.until_closed().await;
    assert_eq!(admitted(2).await, ["coming", "other"]);
    assert_eq!(admitted(3).await, ["named", "tied", "coming", "other"]);
    consortium.nodes.stop(2);

    // It stands still in its start, with its port open and no orderer yet.
    let (go_on, held) = std::sync::mpsc::channel::<()>();
    let hooks = tidelog_node::Hooks {
        retrieval: Some(Box::new(move |retriever, _| {
            _ = held.recv();
            Box::new(retriever)
        })),
        ..Default::default()
    };
    consortium.nodes.run_with(2, hooks);
    for (token, code) in [("named", 401), ("tied", 401), ("coming", 200), ("other", 200)] {
        for path in ["/v1/status", "/metrics"] {
            assert_eq!(caller(2, token).await.get(path).await, code, "{token} at {path}");
        }
    }
    assert_eq!(caller(2, "other").await.get("/v1/handovers").await, 503);
    drop(go_on);
    assert_eq!(admitted(2).await, ["coming", "other"]);
}
