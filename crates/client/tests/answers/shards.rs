//! What a payee makes of shards that lie, hang or answer in pieces (rule U8).

use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tidelog_api as api;
use tidelog_client::{Alerts, Options, Select};
use tidelog_core::{Slot, TopicProof};
use tokio::time::timeout;

use crate::attested::{honest_log, read};
use crate::mirrors::*;
use crate::report::Report;
use crate::signed_log::TOPIC;
use crate::validator::Script;

/// Leaves the proofs out of unjoined pages, and answers an ordinary read of pages like `relay`.
fn coordinator(report: &Report, relay: Conduct) -> Conduct {
    let honest = reporting(report);
    let unjoin = |mut page: api::Page| {
        let parts = page.attested.iter_mut().flat_map(|it| &mut it.parts);
        for slot in parts.flat_map(|it| {
            it.batch_bytes = 300_000;
            &mut it.slots
        }) {
            if let Some(proof) = slot.topic.take_if(|it| it.size > 0) {
                let root = TopicProof::try_from(proof).unwrap().root(TOPIC.as_bytes()).unwrap();
                slot.awaited = Some(root.0.to_vec().into());
            }
        }
        page
    };
    Box::new(move |id, request| match request.unjoined || request.attestations {
        true => honest(id, request).map_ok(unjoin).boxed(),
        false => relay(id, request),
    })
}

/// Has the slots of `report` with this remainder by two, and sends one in each answer.
fn shard(report: &Report, remainder: u64) -> Script {
    let report = report.clone();
    Script::Shard(Box::new(move |mut slots| {
        slots.retain(|it| it % 2 == remainder);
        let proof = |slot: &u64| {
            let page = report.page(TOPIC, *slot as usize..*slot as usize + 1);
            (*slot, api::AttestedPage::from(page).parts.remove(0).slots.remove(0).topic.unwrap())
        };
        Some(api::TopicProofs {
            proofs: slots.iter().take(1).map(proof).collect(),
            is_cut: slots.len() > 1,
        })
    }))
}

#[tokio::test]
async fn a_page_is_joined_from_shards_that_answer_in_pieces_while_no_mirror_sends_a_proof() {
    let log = honest_log(5);
    let truth = truth(&log);
    let attests = || two_faced(silent(), reporting(&truth));
    let mirrors = [coordinator(&truth, silent()), attests(), attests()];
    let shards = vec![shard(&truth, 0), shard(&truth, 1)];
    let (client, _) = client_with_shards(&log, mirrors, shards, Options::default());
    assert_eq!(read(&client).await, ["1", "2", "3", "4", "5"]);
}

#[tokio::test]
async fn a_shard_that_lies_hangs_or_refuses_changes_no_payment_and_gets_no_mirror_blamed() {
    let log = honest_log(5);
    let (truth, forged) = (truth(&log), truth(&log).lying(1, Some(batch("key-1", TOPIC, "9"))));
    // Only requests for late slots name their end, so no other mirror can take the read over.
    let for_late_slots =
        |report: &Report| -> Conduct {
            let conduct = reporting(report);
            Box::new(move |id, it| {
                if it.until > 0 || it.attestations { conduct(id, it) } else { silent()(id, it) }
            })
        };
    for asks_itself in [false, true] {
        let refuses = Script::NoReceipt(tonic::Code::Unavailable);
        for faulty in [shard(&forged, 1), Script::Shard(Box::new(|_| None)), refuses] {
            let (own, other) = if asks_itself { (&truth, &forged) } else { (&forged, &truth) };
            let other = || two_faced(for_late_slots(other), reporting(&truth));
            let mirrors = [coordinator(&truth, for_late_slots(own)), other(), other()];
            let shards = vec![shard(&truth, 0), faulty];
            let (client, _) = client_with_shards(&log, mirrors, shards, Options::default());
            assert_eq!(read(&client).await, ["1", "2", "3", "4", "5"]);
            assert_eq!(client.alerts(), Alerts::default());
        }
    }
}

#[tokio::test]
async fn the_first_slots_of_a_large_page_are_given_out_before_the_shards_have_sent_the_rest() {
    let log = honest_log(5);
    let truth = truth(&log);
    let attests = || two_faced(silent(), reporting(&truth));
    let mirrors = [coordinator(&truth, silent()), attests(), attests()];
    // Nobody ever sends the even slots.
    let (client, _) = client_with_shards(&log, mirrors, vec![shard(&truth, 1)], Options::default());
    let select = Select { from: Slot(1), topic: Some(TOPIC.into()), ..Select::default() };
    let page = timeout(Duration::from_secs(120), client.entries(select).next()).await.unwrap();
    assert_eq!(page.unwrap().unwrap().next, Slot(2));
}
