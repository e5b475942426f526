//! A client follows handovers by itself, and then takes nothing from former keys (rule H9).

use std::fmt::Debug;
use std::sync::Arc;

use tidelog_client::{Client, Credentials, Error, Options, ProofStore, Select, Via};
use tidelog_core::*;

use crate::changing_cluster::{ChangingCluster, MIRROR, NEWCOMERS, NOTE};
use crate::mirrors::ACME;
use crate::signed_log::{CUT_OVER, LOG, PAID, TOPIC};

fn pinned(home: u16) -> Options {
    Options { home: ValidatorId(home), failover: false, ..Options::default() }
}

fn select(topic: Option<&'static str>) -> Select {
    Select { from: Slot(CUT_OVER), topic: topic.map(Into::into), ..Select::default() }
}

async fn payers(client: &Client, topic: Option<&'static str>) -> Result<Vec<String>, Error> {
    let (mut reader, mut payers) = (client.entries(select(topic)), Vec::new());
    while let Some(page) = reader.next().await {
        payers.extend(page?.entries.iter().map(|it| it.payer().unwrap().to_owned()));
    }
    Ok(payers)
}

fn paid_batch() -> SignedBatch {
    SignedBatch {
        header: LOG.order(PAID).header.payer().unwrap(),
        bytes: LOG.batches[PAID].bytes().clone(),
    }
}

#[tokio::test]
async fn a_client_with_the_founding_file_finds_the_newcomers_and_names_an_added_payer() {
    let cluster = ChangingCluster::start(4);
    // Each leaver knows only the handovers up to its own.
    (0..4).for_each(|founder| cluster.nodes[founder].lock().epoch = founder as u64 + 1);
    let client = cluster.client(0, pinned(0));
    assert_eq!(payers(&client, None).await.unwrap(), ["acme", "acme", "rival"]);
    assert_eq!(client.cluster().epoch(), 4);
    assert_eq!(client.submit("note".into()).await.unwrap().receipt(0).epoch(), 4);
    assert_eq!(cluster.count(NEWCOMERS[0], "submit"), 1);
}

#[tokio::test]
async fn one_founder_that_is_left_leads_a_client_to_the_present_members() {
    let cluster = ChangingCluster::start(3);
    (0..3).for_each(|founder| cluster.nodes[founder].lock().is_off = true);
    for options in [Options::default(), pinned(1)] {
        assert_eq!(cluster.client(0, options).receipt(NOTE).await.unwrap().epoch(), 3);
    }
    assert_eq!(cluster.client(0, Options::default()).update().await.unwrap().epoch(), 3);
    cluster.nodes[3].lock().is_off = true;
    assert!(matches!(
        cluster.client(0, Options::default()).update().await,
        Err(Error::Unavailable { .. })
    ));
    let via = Some(Via::Url(cluster.files[3].validators()[0].addresses.client.clone()));
    assert_eq!(cluster.client(0, Options { via, ..pinned(0) }).update().await.unwrap().epoch(), 3);
}

#[tokio::test]
async fn a_client_that_is_several_charters_behind_does_not_download_them_from_everybody() {
    let cluster = ChangingCluster::start(4);
    assert_eq!(cluster.client(0, Options::default()).update().await.unwrap().epoch(), 4);
    let senders = cluster.nodes.iter().filter(|it| it.lock().proofs > 0).count();
    assert!(senders <= 2, "{senders} nodes have sent them");
}

#[tokio::test]
async fn a_read_by_topic_turns_to_the_mirror_that_a_charter_adds() {
    let cluster = ChangingCluster::start(1);
    let client = cluster.client(0, Options::default());
    assert_eq!(payers(&client, Some(TOPIC)).await.unwrap(), ["acme", "rival"]);
    assert_eq!(cluster.count(MIRROR, "read"), 0);
    cluster.enter(2);
    assert_eq!(payers(&client, Some(TOPIC)).await.unwrap(), ["acme", "rival"]);
    assert!(cluster.count(MIRROR, "read") >= 2, "it is asked for pages and attestations");

    cluster.enter(3);
    cluster.nodes[MIRROR].lock().epoch = 2;
    client.update().await.unwrap();
    assert_eq!(payers(&client, Some(TOPIC)).await.unwrap(), ["acme", "rival"]);
    let why = client.alerts().reading_whole.expect("no attestation of the epoch before counts");
    assert!(why.contains("in epoch 2"), "{why}");
}

#[tokio::test]
async fn a_chosen_signer_that_has_left_is_not_replaced_by_the_next_holder_of_its_seat() {
    let cluster = ChangingCluster::start(1);
    let signers = Signers::named(&cluster.files[1], &["node-1", "node-2"], None).ok();
    let client = cluster.client(1, Options { signers, ..Options::default() });
    assert_eq!(payers(&client, Some(TOPIC)).await.unwrap().len(), 2);
    cluster.enter(2);
    let refusal = payers(&client, Some(TOPIC)).await.unwrap_err();
    assert!(
        matches!(&refusal, Error::Unattested(why) if why.ends_with("lists node-1")),
        "{refusal}"
    );
}

#[tokio::test]
async fn with_all_retired_keys_a_thief_gets_no_live_answer_accepted() {
    #[track_caller]
    fn assert_retired<T: Debug>(outcome: Result<T, Error>) {
        assert!(
            matches!(outcome, Err(Error::OtherEpoch { named: 0, known: 1, .. })),
            "{outcome:?}"
        );
    }
    // The thief answers at every address, with true signatures of epoch 0.
    let cluster = ChangingCluster::start(0);
    let client = cluster.client(1, Options::default());
    let (chains, home) = (client.chains(), ValidatorId(0));
    let query = ChainQuery { account: ACME, below: None, known: Digest::ZERO, limit: 1 };
    let refused = async {
        tokio::join!(
            async { assert_retired(client.receipt(NOTE).await) },
            async { assert_retired(payers(&client, None).await) },
            async { assert_retired(payers(&client, Some(TOPIC)).await) },
            async { assert_retired(chains.list(home, query).await) },
            async { assert_retired(chains.fetch_order(NOTE.slot).await) },
            async {
                let mut carrier = chains.carry(home).unwrap();
                carrier.send(paid_batch());
                assert!(matches!(carrier.next().await, Err(Error::Unavailable { .. })));
            },
        )
    };
    // These two never give up.
    tokio::select! {
        _ = refused => {}
        head = client.fresh_head() => panic!("{head:?}"),
        saved = client.submit("note".into()) => panic!("{saved:?}"),
    }
    assert!(["head", "submit"].iter().all(|call| cluster.count(NEWCOMERS[0], call) > 0));
}

#[tokio::test]
async fn a_validator_that_lags_is_asked_again_and_not_blamed() {
    let cluster = ChangingCluster::start(1);
    cluster.nodes[2].lock().epoch = 0;
    let mut follower =
        cluster.client(1, pinned(2)).entries(Select { follow: true, ..select(None) });
    let catch_up = async {
        while cluster.count(2, "read") < 2 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        cluster.enter(1);
    };
    assert_eq!(tokio::join!(follower.next(), catch_up).0.unwrap().unwrap().entries.len(), 3);
}

#[tokio::test]
async fn streams_of_submissions_outlast_a_proof_of_the_epoch_before_or_after() {
    for (known, named, signed) in [(0, 0, 1), (1, 1, 0)] {
        let cluster = ChangingCluster::start(1);
        // As if the handover came after the stream's first answer, or just after its proof was made.
        cluster.nodes[2].lock().stream_epoch = Some(signed);
        cluster.nodes[2].lock().claim = Some((named, cluster.files[1].handovers().to_vec()));
        let saved = cluster.client(known, pinned(2)).submit("note".into()).await.unwrap();
        assert_eq!((saved.receipt(0), saved.resent), (cluster.receipt(1), false));

        let mut carrier = cluster.client(known, pinned(2)).chains().carry(ValidatorId(2)).unwrap();
        carrier.send(paid_batch());
        let Ok(CarryEvent::Ordered(_, proof)) = carrier.next().await else { panic!("no proof") };
        assert_eq!(proof.acks, cluster.acks(1, proof.block.statement()));
    }
}

#[tokio::test]
async fn a_stream_ends_once_its_validator_is_known_to_have_lost_its_seat() {
    let cluster = ChangingCluster::start(0);
    let client = cluster.client(0, Options::default());
    let mut carrier = client.chains().carry(ValidatorId(0)).unwrap();
    carrier.send(paid_batch());
    carrier.next().await.unwrap();
    cluster.enter(1);
    client.update().await.unwrap();
    assert!(matches!(carrier.next().await, Err(Error::Unavailable { .. })));
}

#[tokio::test]
async fn what_a_leaver_owes_goes_to_another_node_only_with_failover() {
    for failover in [false, true] {
        let cluster = ChangingCluster::start(0);
        (0..4).for_each(|founder| cluster.nodes[founder].lock().never_saves = true);
        let client = cluster.client(0, Options { failover, spares: Some(Vec::new()), ..pinned(0) });
        let leave = async {
            while cluster.count(0, "transaction") == 0 {
                tokio::task::yield_now().await;
            }
            cluster.enter(1);
            client.update().await.unwrap();
        };
        match tokio::join!(client.submit("note".into()), leave).0 {
            Ok(saved) => assert!(failover && saved.resent),
            Err(error) => {
                assert!(!failover && error.to_string().contains("changed hands"), "{error}")
            }
        }
        assert_eq!(cluster.count(NEWCOMERS[0], "transaction") > 0, failover);
    }
}

#[tokio::test]
async fn a_false_claim_of_a_later_epoch_changes_nothing_and_holds_up_no_other_validator() {
    let cluster = ChangingCluster::start(0);
    let mut forged = Handover::clone(&cluster.files[1].handovers()[0]);
    forged.proof.signatures[2] = forged.proof.signatures[1];
    for (proofs, hangs) in [(vec![], false), (vec![Arc::new(forged)], false), (vec![], true)] {
        cluster.nodes[0].lock().claim = Some((u64::MAX, proofs));
        cluster.nodes[0].lock().never_sends_proofs = hangs;
        let client = cluster.client(0, Options::default());
        assert_eq!(client.receipt(NOTE).await.unwrap().epoch(), 0);
        assert_eq!(client.update().await.unwrap().epoch(), 0);
        cluster.enter(1);
        assert_eq!(client.receipt_from(ValidatorId(1), NOTE).await.unwrap().epoch(), 1);
        cluster.enter(0);
    }
}

#[tokio::test]
async fn a_restart_does_not_take_a_client_back_even_if_a_stored_proof_is_damaged() {
    let (cluster, folder) = (ChangingCluster::start(2), tempfile::tempdir().unwrap());
    let options = Options { proofs: Some(ProofStore(folder.path().join("new"))), ..pinned(3) };
    cluster.client(0, options.clone()).receipt(NOTE).await.unwrap();
    let second = folder.path().join(format!("new/{}-2", cluster.files[0].committee.id()));
    while !second.exists() {
        tokio::task::yield_now().await;
    }
    assert_eq!(cluster.client(0, options.clone()).cluster().epoch(), 2);

    std::fs::write(&second, "damaged").unwrap();
    cluster.enter(1);
    let client = cluster.client(0, options);
    assert!(matches!(client.receipt(NOTE).await, Err(Error::LostProof(2))));
    cluster.enter(2);
    assert_eq!(client.receipt(NOTE).await.unwrap().epoch(), 2);
    while std::fs::read(&second).unwrap() == b"damaged" {
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn an_older_cluster_file_does_not_take_back_a_client_that_has_had_a_newer_one() {
    let (cluster, folder) = (ChangingCluster::start(2), tempfile::tempdir().unwrap());
    let options = Options { proofs: Some(ProofStore(folder.path().into())), ..pinned(3) };
    drop(cluster.client(2, options.clone()));
    assert_eq!(cluster.client(0, options).cluster().epoch(), 2);
}

#[tokio::test]
async fn a_proof_that_could_not_be_stored_is_stored_once_the_disk_works() {
    let (cluster, folder) = (ChangingCluster::start(2), tempfile::tempdir().unwrap());
    let options = Options { proofs: Some(ProofStore(folder.path().join("new"))), ..pinned(3) };
    std::fs::write(folder.path().join("new"), "in the way").unwrap();
    let client = cluster.client(0, options.clone());
    client.keep_up();
    assert!(matches!(client.receipt(NOTE).await, Err(Error::Unstored(_))));
    std::fs::remove_file(folder.path().join("new")).unwrap();
    let stored = async {
        while cluster.client(0, options.clone()).cluster().epoch() < 2 {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), stored).await.unwrap();
}

#[tokio::test]
async fn the_next_holder_of_the_home_seat_is_not_shown_the_token() {
    let cluster = ChangingCluster::start(1);
    let credentials = Credentials { token: Some("secret".into()), ..Credentials::default() };
    cluster.client(0, Options { credentials, ..pinned(0) }).receipt(NOTE).await.unwrap();
    let shown = (0..9).filter(|node| cluster.nodes[*node].lock().has_seen_token);
    assert_eq!(Vec::from_iter(shown), [0]);
}

#[tokio::test]
async fn a_running_client_does_not_show_its_token_to_the_next_holder_of_the_home_seat() {
    let cluster = ChangingCluster::start(0);
    let credentials = Credentials { token: Some("secret".into()), ..Credentials::default() };
    let client = cluster.client(0, Options { credentials, ..pinned(0) });
    client.receipt(NOTE).await.unwrap();
    cluster.enter(1);
    assert_eq!(client.receipt(NOTE).await.unwrap().epoch(), 1);
    let shown = (0..9).filter(|node| cluster.nodes[*node].lock().has_seen_token);
    assert_eq!(Vec::from_iter(shown), [0]);
}

#[tokio::test]
async fn a_client_that_may_contact_only_one_node_keeps_to_it_after_it_has_left() {
    let cluster = ChangingCluster::start(1);
    let client =
        cluster.client(0, Options { via: Some(Via::Home), spares: Some(Vec::new()), ..pinned(0) });
    assert!(client.receipt(NOTE).await.unwrap_err().to_string().contains("it has left"));
    assert!(cluster.nodes[1..].iter().all(|node| node.lock().calls.is_empty()));
}

#[tokio::test]
async fn a_client_whose_only_node_has_left_goes_on_at_the_others_without_its_token() {
    let cluster = ChangingCluster::start(1);
    cluster.nodes[NEWCOMERS[0]].lock().is_off = true;
    let url = &cluster.files[0].addresses[0].client;
    for via in [Via::Home, Via::Url(url.clone()), Via::Url(url.replace("http://", ""))] {
        let credentials = Credentials { token: Some("secret".into()), ..Credentials::default() };
        let client = cluster.client(0, Options { via: Some(via), credentials, ..pinned(0) });
        assert_eq!(client.receipt(NOTE).await.unwrap().epoch(), 1);
    }
    assert!(cluster.nodes[1..].iter().all(|node| !node.lock().has_seen_token));
}

#[tokio::test]
async fn a_client_whose_only_node_is_gone_hears_of_the_handover_elsewhere() {
    let cluster = ChangingCluster::start(1);
    cluster.nodes[0].lock().is_off = true;
    let client = cluster.client(0, Options { via: Some(Via::Home), ..pinned(0) });
    assert_eq!(client.receipt(NOTE).await.unwrap().epoch(), 1);
}

#[tokio::test]
async fn a_client_whose_only_node_is_down_asks_the_others_for_nothing_but_proofs() {
    let cluster = ChangingCluster::start(1);
    cluster.nodes[1].lock().is_off = true;
    let credentials = Credentials { token: Some("secret".into()), ..Credentials::default() };
    let client = cluster.client(0, Options { via: Some(Via::Home), credentials, ..pinned(1) });
    while client.cluster().epoch() == 0 {
        client.receipt(NOTE).await.unwrap_err();
    }
    for node in [0, 2, 3, 4].map(|it| cluster.nodes[it].lock()) {
        assert!(!node.has_seen_token && node.calls.iter().all(|it| *it == "handovers"));
    }
}

/// Options with a token for the node with this `id`, which is made without its charter.
fn with_token_for(cluster: &ChangingCluster, id: usize) -> Options {
    let nodes = cluster.files[4].charters();
    let mut nodes = nodes.iter().flat_map(|it| it.terms().nodes());
    let (_, key) = nodes.find(|(node, _)| usize::from(node.id.0) == id).unwrap();
    let token = Some(tidelog_client::new_token(&cluster.files[0], *key));
    Options { credentials: Credentials { token, ..Credentials::default() }, ..Options::default() }
}

#[tokio::test]
async fn a_seats_former_holder_is_not_shown_a_newcomers_token() {
    let cluster = ChangingCluster::start(1);
    let options = || with_token_for(&cluster, NEWCOMERS[0]);
    for via in [None, Some(Via::Home)] {
        let refusal = Client::of(cluster.files[0].clone(), Options { via, ..options() }).err();
        assert!(refusal.unwrap().to_string().contains("charter update"));
    }
    let elsewhere = Options { home: ValidatorId(1), ..options() };
    assert!(Client::of(cluster.files[1].clone(), elsewhere).is_err());
    cluster.client(1, options()).receipt(NOTE).await.unwrap();
    for (id, node) in cluster.nodes.iter().enumerate() {
        assert_eq!(node.lock().has_seen_token, id == NEWCOMERS[0], "node {id}");
    }
}

#[tokio::test]
async fn a_newcomer_is_not_shown_its_leavers_token() {
    let cluster = ChangingCluster::start(1);
    cluster.client(1, with_token_for(&cluster, 0)).receipt(NOTE).await.unwrap();
    assert!(cluster.nodes.iter().all(|node| !node.lock().has_seen_token));
}

#[tokio::test]
async fn an_idle_client_that_keeps_up_outlives_every_founder() {
    let cluster = ChangingCluster::start(0);
    let client = cluster.client(0, Options::default());
    client.keep_up();
    cluster.enter(4);
    while client.cluster().epoch() < 4 {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    (0..4).for_each(|founder| cluster.nodes[founder].lock().is_off = true);
    assert_eq!(client.receipt(NOTE).await.unwrap().epoch(), 4);
}

#[tokio::test]
async fn renewing_gives_a_true_receipt_fresh_acks_and_exposes_one_that_retired_keys_forged() {
    let cluster = ChangingCluster::start(1);
    let client = cluster.client(1, Options::default());
    assert_eq!(client.renew(cluster.receipt(0)).await.unwrap(), cluster.receipt(1));

    let (batch, thresholds) = (Batch::of(["pay mallory"]).unwrap(), Thresholds::of(4));
    let commitment = Encoding::of(thresholds, batch.bytes()).commitment();
    let header = Header::after(&Tip::none(ValidatorId(0)), &batch, commitment, Digest::ZERO);
    let genesis = FullBlock::genesis(thresholds);
    let block = genesis.child(
        &Counting::NO_PAYERS,
        Digest::ZERO,
        None,
        vec![header],
        genesis.tips.clone(),
        "".into(),
    );
    let order = block.prove(Slot(0), cluster.acks(0, block.block.statement())).unwrap();
    let proof = Proof::Pages { order, pages: Pages::of(thresholds, &batch).prove([0]).unwrap() };
    let forged = Receipt {
        slot: Slot(0),
        index: 0,
        transaction: "pay mallory".into(),
        proof,
        disclosure: None,
    };
    assert_eq!(client.cluster().verify(&forged), Ok(()), "offline, nothing can tell");
    assert!(matches!(client.renew(forged).await, Err(Error::Forged(_))));
}

#[tokio::test]
async fn a_charter_is_called_refused_only_on_the_word_of_more_than_the_liars() {
    let cluster = ChangingCluster::start(0);
    let charter = ApprovedCharter {
        charter: cluster.files[1].charter().bytes().clone(),
        approvals: Vec::new(),
    };
    let refusal = cluster.client(0, Options::default()).propose(&charter).await.unwrap_err();
    assert!(matches!(refusal, Error::Refused { reason, .. } if reason == "it lacks approvals"));
    assert!((0..4).map(|node| cluster.count(node, "propose")).sum::<usize>() >= 2);
}
