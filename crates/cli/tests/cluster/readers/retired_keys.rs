//! `verify` passes nothing that retired keys could have forged, unless the present members confirm it (rule H9).

use std::fs;

use tidelog_core::{
    Account, Ack, Batch, Checkpoint, CheckpointProof, Contents, Digest, Keyring, Leaf, Proof,
    Receipt, Signer, Slot, SlotKind, SlotTime, StatementLine, merkle,
};
use tidelog_node::config::{KeyFile, read_secret};

use crate::clocks::{Clocked, at, timestamp_at};
use crate::gateway::harness::{committee, insist, start_with};
use crate::harness::{Cluster, until};
use crate::signing::{Writer, payment};

/// Gives validators 0 and 1 new keys, one charter each, and returns their former ones.
fn retire_two_keys(cluster: &Cluster, after_the_first: impl Fn()) -> [Keyring; 2] {
    [0, 1].map(|node| {
        let file: KeyFile = read_secret(&cluster.data(node).with_file_name("node.key")).unwrap();
        let founders = committee(cluster);
        let stolen = Keyring::new(founders.clone(), &file.secrets_in(&founders).unwrap()).unwrap();
        cluster.ok(&["charter", "rotate", "--config", &cluster.config(node)]);
        cluster.change_charter(&["--seat", &format!("{node}=node-{node}.member")]);
        until("all have entered", || (0..4).all(|it| cluster.status(it)["epoch"] == node + 1));
        cluster.ok(&["charter", "update", ".tidelog/cluster.toml"]);
        if node == 0 {
            after_the_first();
        }
        stolen
    })
}

/// The flags with which `verify` reaches no validator.
fn offline(cluster: &Cluster) -> String {
    format!("--via=http://127.0.0.1:{}", cluster.spare_port())
}

fn acks(keys: &[Keyring; 2], statement: &tidelog_core::Statement) -> Vec<Ack> {
    keys.iter().map(|it| Ack { signer: it.id(), signature: it.sign(statement), epoch: 0 }).collect()
}

/// Writes `forged.json`, which is the receipt in `file` with another time.
fn forge(cluster: &Cluster, file: &str, stolen: &[Keyring; 2]) {
    let mut backdated: Receipt =
        serde_json::from_slice(&fs::read(cluster.path(file)).unwrap()).unwrap();
    let Proof::Pages { order, .. } = &mut backdated.proof else { panic!("another kind") };
    order.block.timing.as_mut().unwrap().time = "2020-01-01".parse().unwrap();
    order.acks = acks(stolen, &order.block.statement());
    fs::write(cluster.path("forged.json"), serde_json::to_vec(&backdated).unwrap()).unwrap();
}

#[test]
fn a_receipt_of_retired_keys_counts_only_once_the_present_members_confirm_it() {
    let cluster = Cluster::running(4);
    cluster.ok(&["submit", "pay bob", "--receipt", "pages.json"]);
    cluster.ok(&["submit", "pay carol", "--compact", "--receipt", "compact.json"]);
    let offline = &offline(&cluster);
    fs::copy(cluster.path(".tidelog/cluster.toml"), cluster.path("founding.toml")).unwrap();
    let stolen = retire_two_keys(&cluster, || drop(cluster.ok(&["verify", "pages.json", offline])));
    for file in ["pages.json", "compact.json"] {
        cluster.ok(&["verify", file]);
        assert!(cluster.refusal(&["verify", file, offline]).contains("--accept-retired-keys"));
        cluster.ok(&["verify", file, offline, "--accept-retired-keys"]);
    }

    // Only the second receipt shows that the keys of the first are retired.
    cluster.ok(&["submit", "pay dave", "--receipt", "new.json"]);
    let both = ["pages.json", "new.json"].map(|it| fs::read(cluster.path(it)).unwrap());
    fs::write(cluster.path("both.json"), both.concat()).unwrap();
    fs::remove_dir_all(cluster.path("state")).unwrap();
    assert_eq!(
        cluster.ok(&["verify", "both.json", "--cluster", "founding.toml"]).lines().count(),
        2
    );

    forge(&cluster, "pages.json", &stolen);
    cluster.ok(&["verify", "forged.json", "--accept-retired-keys"]);
    for flag in ["--json", "--renew"] {
        assert!(cluster.refusal(&["verify", "forged.json", flag]).contains("is forged"));
    }
}

/// Offline, it sees just what it would if no key were retired and the receipt were true.
#[test]
#[should_panic(expected = "known issue")]
fn a_verifier_that_has_missed_the_handovers_passes_no_receipt_that_retired_keys_have_forged() {
    let cluster = Cluster::running(4);
    cluster.ok(&["submit", "pay bob", "--receipt", "true.json"]);
    fs::copy(cluster.path(".tidelog/cluster.toml"), cluster.path("founding.toml")).unwrap();
    forge(&cluster, "true.json", &retire_two_keys(&cluster, || {}));
    let verify = ["verify", "forged.json", "--cluster", "founding.toml"];
    assert!(cluster.refusal(&[&verify[..], &["--renew"]].concat()).contains("is forged"));
    fs::remove_dir_all(cluster.path("state")).unwrap();
    let is_passed = cluster.run(&verify, b"").status.success();
    assert!(!is_passed, "known issue: nothing tells it that those keys are retired");
}

/// A compact receipt has no payer's signature, so only the acks can vouch for its payer.
#[test]
fn retired_keys_cannot_make_up_a_payment_that_its_payer_never_signed() {
    let cluster = Cluster::running(4);
    cluster.submit(0, "first");
    let stolen = retire_two_keys(&cluster, || ());
    let (transaction, kind) = (payment("never", "mallory", "1000"), SlotKind::Counted(Account(0)));
    let contents = Some(Contents::of(&Batch::of([&transaction]).unwrap(), kind, SlotTime::Unknown));
    let leaf =
        Leaf { slot: Slot(0), header: Digest::ZERO, contents, kind, time: SlotTime::Unknown };
    let checkpoint = Checkpoint { slots: Slot(1), root: leaf.hash() };
    let log = CheckpointProof {
        checkpoint,
        acks: acks(&stolen, &checkpoint.statement()),
        leaf,
        path: Vec::new(),
    };
    let forged = Receipt {
        slot: Slot(0),
        index: 0,
        transaction,
        proof: Proof::Compact { log, path: Vec::new() },
        disclosure: None,
    };
    fs::write(cluster.path("forged.json"), serde_json::to_vec(&forged).unwrap()).unwrap();
    assert!(
        cluster.ok(&["verify", "forged.json", "--accept-retired-keys"]).contains("paid by payer-0")
    );
    cluster.refusal(&["verify", "forged.json"]);
    cluster.refusal(&["verify", "forged.json", &offline(&cluster)]);
}

/// `true_one` after `change`, in a log that only the `stolen` keys vouch for.
fn forged(
    true_one: &Receipt,
    stolen: &[Keyring; 2],
    change: fn(&mut Receipt, &mut Leaf),
) -> String {
    let Proof::Compact { log, .. } = &true_one.proof else { panic!("another kind") };
    let (mut receipt, mut leaf) = (true_one.clone(), log.leaf);
    change(&mut receipt, &mut leaf);
    let batch = Batch::of([&receipt.transaction]).unwrap();
    leaf.contents = Some(Contents::of(&batch, leaf.kind, leaf.time));
    let Checkpoint { slots, .. } = log.checkpoint;
    let root = merkle::root_from_path(leaf.hash(), leaf.slot.0, slots.0, &log.path).unwrap();
    let (checkpoint, path) = (Checkpoint { slots, root }, log.path.clone());
    let log =
        CheckpointProof { checkpoint, acks: acks(stolen, &checkpoint.statement()), leaf, path };
    receipt.proof = Proof::Compact { log, path: Vec::new() };
    serde_json::to_string(&receipt).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_that_has_confirmed_a_true_compact_receipt_confirms_no_forged_one() {
    let cluster = Cluster::running(4);
    cluster.ok(&["submit", "pay carol", "--compact", "--receipt", "true.json"]);
    let stolen = retire_two_keys(&cluster, || ());
    let text = fs::read_to_string(cluster.path("true.json")).unwrap();
    let true_one = serde_json::from_str(&text).unwrap();
    let (_gateway, app) = start_with(&cluster, 0, &[]);
    let verify = |it: &str| app.http.post(format!("{}/v1/verify", app.address)).body(it.to_owned());
    assert_eq!(insist(verify(&text)).await.0, 200);
    let changes: [fn(&mut Receipt, &mut Leaf); 3] = [
        |receipt, _| receipt.transaction = "pay mallory".into(),
        |_, leaf| leaf.time = SlotTime::Unknown,
        |_, leaf| leaf.kind = SlotKind::Counted(Account(0)),
    ];
    for change in changes {
        let forged = forged(&true_one, &stolen, change);
        fs::write(cluster.path("both.json"), format!("{}\n{forged}\n", text.trim())).unwrap();
        cluster.ok(&["verify", "both.json", "--accept-retired-keys"]);
        assert!(cluster.refusal(&["verify", "both.json"]).contains("is forged"));
        let (status, problem) = insist(verify(&forged)).await;
        assert!(status != 200 && problem.to_string().contains("is forged"), "{problem}");
    }
}

#[test]
fn a_statement_of_retired_keys_counts_only_once_the_present_members_confirm_it() {
    let cluster = Cluster::created(4);
    let clocks = Clocked::start(&cluster);
    clocks.reach(&cluster, "09:00");
    Writer::new(&cluster, 0).extend(&[payment("one", "bob", "10")]);
    clocks.reach(&cluster, "09:01");
    let period = ["--topic", "bob", "--since", "2027-01-08", "--until", &at("09:01")];
    let text = cluster.ok(&[&["statement", "--signers", "0"], &period[..]].concat());
    fs::write(cluster.path("statement"), &text).unwrap();
    let stolen = retire_two_keys(&cluster, || ());
    let verify = ["verify", "statement", "--signers", "0"];
    assert!(cluster.ok(&verify).contains("has 1 payment"));
    let refusal = cluster.refusal(&[&verify[..], &[&offline(&cluster)]].concat());
    assert!(refusal.contains("--accept-retired-keys"), "{refusal}");

    // The thief moves every block of 09:00 into the day before, and so hides the payment.
    let forge = |line| {
        let mut line = serde_json::from_str(line).unwrap();
        if let StatementLine::Attested { page, attestations, .. } = &mut line {
            let mut parent = page.blocks[0].parent;
            for block in &mut page.blocks {
                if block.time().is_some_and(|it| it < timestamp_at("09:01")) {
                    block.timing.as_mut().unwrap().time = "2027-01-07".parse().unwrap();
                }
                block.parent = parent;
                parent = block.hash();
                page.acks = acks(&stolen, &block.statement());
                for (_, word) in attestations.iter_mut().flatten() {
                    if word.end == block.end_slot() && block.first_slot < word.end {
                        *word = tidelog_core::Attestation::sign(block, word.topics, |it| {
                            stolen[0].sign(it)
                        });
                    }
                }
            }
        }
        serde_json::to_string(&line).unwrap() + "\n"
    };
    fs::write(cluster.path("statement"), String::from_iter(text.lines().map(forge))).unwrap();
    assert!(
        cluster.ok(&[&verify[..], &["--accept-retired-keys"]].concat()).contains("has 0 payments")
    );
    assert!(cluster.refusal(&verify).contains("is forged"));
}

const BOTH: &str = "--signers=mirror-4,mirror-5";

/// A cluster with so many `mirrors`, and a file `statement` by [`BOTH`]. Then a charter removes mirror-5, and sets `agree` to 1.
fn after_a_signers_removal(mirrors: usize) -> (Cluster, Clocked) {
    let mut cluster = Cluster::created_with_mirrors(4, mirrors);
    let clocks = Clocked::start(&cluster);
    (4..4 + mirrors).for_each(|node| cluster.start(node));
    clocks.reach(&cluster, "09:00");
    (4..4 + mirrors).for_each(|node| cluster.until_ready(node));
    Writer::new(&cluster, 0).extend(&[payment("one", "bob", "10")]);
    clocks.reach(&cluster, "09:01");
    let end = &at("09:01");
    let text =
        cluster.ok(&["statement", BOTH, "--topic=bob", "--since=2027-01-08", "--until", end]);
    fs::write(cluster.path("statement"), text).unwrap();
    cluster.change_charter(&["--remove-mirror", "mirror-5", "--agree", "1"]);
    cluster.kill(5);
    // The founding file knows of no charter.
    cluster.ok(&["verify", "statement", &offline(&cluster), "--signers=mirror-5"]);

    until("the handover is known", || {
        cluster.ok(&["charter", "update", ".tidelog/cluster.toml"]) == "1\n"
            && (0..5).all(|it| cluster.status(it)["epoch"] == 1)
    });
    (cluster, clocks)
}

#[test]
fn a_removed_mirrors_attestations_count_only_once_the_present_members_confirm_them() {
    let (cluster, _clocks) = after_a_signers_removal(3);
    let verify = ["verify", "statement", &offline(&cluster)];
    for signers in ["--signers=mirror-5", "--signers=5", BOTH] {
        let refusal = cluster.refusal(&[&verify[..], &[signers]].concat());
        assert!(refusal.contains("rests on the signer 5"), "{refusal}");
        cluster.ok(&[&verify[..], &[signers, "--accept-retired-keys"]].concat());
        assert!(cluster.ok(&["verify", "statement", signers]).contains("has 1 payment"));
    }
    cluster.ok(&[&verify[..], &[BOTH, "--agree=1"]].concat());
}

#[test]
fn one_mirror_does_not_confirm_a_statement_for_a_verifier_that_asks_for_two() {
    let (cluster, _clocks) = after_a_signers_removal(2);
    let refusal = cluster.refusal(&["verify", "statement", BOTH]);
    assert!(refusal.contains("2 signers must attest, but fewer are left"), "{refusal}");
}

#[test]
fn verify_fetches_a_damaged_stored_proof_again_or_fails() {
    let cluster = Cluster::running(4);
    cluster.ok(&["submit", "old", "--receipt", "old.json"]);
    cluster.change_charter(&[]);
    let proof = cluster.path(&format!("state/handovers/{}-1", committee(&cluster).id()));
    until("the proof is stored", || cluster.status(0)["epoch"] == 1 && proof.exists());
    fs::write(proof, "damaged").unwrap();
    let refusal = cluster.refusal(&["verify", "old.json", &offline(&cluster)]);
    assert!(refusal.contains("the stored proof of epoch 1 is damaged"), "{refusal}");
    assert!(cluster.ok(&["verify", "old.json"]).contains("whose keys are retired"));
}

#[test]
fn a_proof_that_found_no_room_on_the_disk_is_not_forgotten() {
    let cluster = Cluster::running(4);
    cluster.ok(&["submit", "old", "--receipt", "old.json"]);
    cluster.change_charter(&[]);
    let mut read = std::process::Command::new("sh");
    read.args([
        "-c",
        "trap '' XFSZ; ulimit -f 0; exec \"$0\" read --current",
        env!("CARGO_BIN_EXE_tidelog"),
    ]);
    read.current_dir(cluster.path("")).env_clear().env("TIDELOG_STATE", "state");
    until("it has read in epoch 1", || read.output().unwrap().status.success());
    let refusal = cluster.refusal(&["verify", "old.json", &offline(&cluster)]);
    assert!(refusal.contains("the stored proof of epoch 1 is damaged"), "{refusal}");
}

/// Each request for a receipt or a barrier costs a node its turn at old blocks, or the log a slot.
#[tokio::test(flavor = "multi_thread")]
async fn many_compact_receipts_of_retired_keys_cost_one_download_and_a_gateway_no_barrier() {
    let cluster = Cluster::running(4);
    let lines = String::from_iter((0..2000).map(|it| format!("line {it}\n")));
    cluster.piped(&["submit", "--lines", "-", "--receipt", "all.json"], lines.as_bytes());
    retire_two_keys(&cluster, || ());
    let sent = || {
        let metrics = cluster.get(0, "/metrics").1;
        let line =
            metrics.lines().find_map(|it| it.strip_prefix("tidelog_client_sent_bytes_total "));
        line.unwrap().parse::<usize>().unwrap()
    };
    let before = sent();
    assert_eq!(cluster.ok(&["verify", "all.json", "--via", "0"]).lines().count(), 2000);
    // A receipt for each would take over 2 MB.
    assert!(sent() - before < 500_000);

    let (_gateway, app) = start_with(&cluster, 0, &[]);
    let (receipts, slots) = (fs::read_to_string(cluster.path("all.json")).unwrap(), || {
        cluster.status(0)["ordered"].as_u64().unwrap()
    });
    let verify =
        |receipt: String| app.http.post(format!("{}/v1/verify", app.address)).body(receipt);
    let before = slots();
    for receipt in receipts.lines().take(200) {
        assert_eq!(insist(verify(receipt.into())).await.0, 200);
    }
    assert!(slots() - before < 100);
}
