//! A payee that relies on real mirrors, of which some lie or are down (rules U5 and X15).

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use tidelog_api::tidelog_client::TidelogClient;
use tidelog_api::{self as api, Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_core::{AttestedStream, Batch, Claim, Slot, Timestamp, TopicIndex, TopicProof};
use tidelog_node::Hooks;
use tidelog_node::config::{MirrorKey, read_secret};
use tidelog_node::port::{AttestingKey, Tamper};
use tokio::sync::oneshot;

use crate::gateway::harness::{logged, run_hooked, send, start_with};
use crate::harness::{Cluster, Process, until};
use crate::signing::{Writer, block_on, payment};

const TOPIC: &str = "bravo";
const READ: [&str; 4] = ["read", "--current", "--topic", TOPIC];

/// What some mirrors say of one slot, in their pages and in their attestations.
#[derive(Clone)]
struct Lie {
    liars: Vec<usize>,
    slot: Slot,
    shown: api::AttestedSlot,
    /// What follows from that for the slot's block.
    claim: Claim,
}

struct Mirror {
    node: usize,
    key: AttestingKey,
    /// While this is set, mirror-6 sends no page.
    holds: Arc<AtomicBool>,
    lie: Arc<Mutex<Option<Lie>>>,
}

impl Tamper for Mirror {
    fn submission(&self, _: &mut SubmitRequest) {}

    fn answer(&self, _: &mut SubmitResponse) {}

    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, _: &ReadRequest, page: &mut Page) {
        while self.node == 6 && self.holds.load(SeqCst) {
            std::thread::sleep(Duration::from_millis(10));
        }
        let lie = self.lie.lock().unwrap().clone().filter(|it| it.liars.contains(&self.node));
        let Some(Lie { slot, shown, claim, .. }) = lie else { return };
        let slots =
            page.attested.iter_mut().flat_map(|it| &mut it.parts).flat_map(|it| &mut it.slots);
        if let Some((_, sent)) = (0..page.next).rev().zip(slots.rev()).find(|(at, _)| *at == slot.0)
        {
            *sent = shown;
        }
        for word in page.attestations.iter_mut().filter(|it| it.end == claim.block().end_slot().0) {
            *word = self.key.attest(claim.block(), claim.root()).into();
        }
    }
}

/// Four validators that only vote, and three mirrors that run in this process and lie when they are told to.
pub struct Plot {
    pub cluster: Cluster,
    file: tidelog_core::Cluster,
    lie: Arc<Mutex<Option<Lie>>>,
    holds: Arc<AtomicBool>,
    _mirrors: [oneshot::Sender<()>; 3],
}

impl Plot {
    pub fn new() -> Self {
        let (mut cluster, lie) = (Cluster::created_with_mirrors(4, 3), Arc::<Mutex<_>>::default());
        let file = tidelog_core::Cluster::load(&cluster.path(".tidelog/cluster.toml")).unwrap();
        (0..4).for_each(|node| cluster.start(node));
        let holds = Arc::<AtomicBool>::default();
        let _mirrors = [4, 5, 6].map(|node| {
            let key: MirrorKey =
                read_secret(&cluster.path(&format!(".tidelog/mirror-{node}/node.key"))).unwrap();
            let key = AttestingKey::new(key.signing_key(), &*file.committee);
            let mirror = Arc::new(Mirror { node, key, lie: lie.clone(), holds: holds.clone() });
            run_hooked(&cluster, node, Hooks { port: Some(mirror), ..Hooks::default() })
        });
        (0..7).for_each(|node| cluster.until_ready(node));
        Self { cluster, file, lie, holds, _mirrors }
    }

    /// Has mirror-6 keep its pages and attestations back, or send them at last.
    pub fn hold_honest_mirror(&self, holds: bool) {
        self.holds.store(holds, SeqCst);
    }

    pub fn stop_lying(&self) {
        *self.lie.lock().unwrap() = None;
    }

    /// Has `liars` say that the batch at `slot` holds `transactions`. With none, they might as well call it invalid.
    pub fn lie(&self, liars: &[usize], slot: Slot, transactions: &[Bytes]) {
        self.stop_lying();
        let (topic, mut page) = (TOPIC.as_bytes(), self.true_page(slot));
        let index = TopicIndex::signed(&Batch::of(transactions).unwrap());
        let sent = &mut page.parts[0].slots[0];
        let truth = TopicProof::try_from(sent.topic.replace(index.prove(topic).into()).unwrap());
        sent.signed.get_or_insert(truth.unwrap().root(topic).unwrap().0.to_vec().into());
        let (shown, page) = (sent.clone(), page.try_into().unwrap());
        let claim = AttestedStream::default()
            .verify(&*self.file.committee, slot, topic, page)
            .unwrap()
            .remove(0);
        *self.lie.lock().unwrap() = Some(Lie { liars: liars.into(), slot, shown, claim });
    }

    fn true_page(&self, Slot(from): Slot) -> api::AttestedPage {
        let (topic, until) = (Some(TOPIC.into()), from + 1);
        let request = ReadRequest {
            from,
            until,
            topic,
            proofs: true,
            attested: true,
            ..ReadRequest::default()
        };
        block_on(async {
            let mut port =
                TidelogClient::connect(format!("http://127.0.0.1:{}", self.cluster.client_port(4)))
                    .await
                    .unwrap();
            let mut pages = port.read(request).await.unwrap().into_inner();
            pages.message().await.unwrap().unwrap().attested.unwrap()
        })
    }
}

/// The data that a current read of the topic prints, whether it succeeds, and what it says beside.
fn read(cluster: &Cluster, flags: &[&str]) -> (Vec<String>, bool, String) {
    let output = cluster.run(&[&READ, flags].concat(), b"");
    let data = output.stdout.lines().map(|line| line.unwrap().split_once(' ').unwrap().1.into());
    (data.collect(), output.status.success(), String::from_utf8(output.stderr).unwrap())
}

/// Requires that a read prints `expected`, and returns its warnings.
#[track_caller]
fn assert_reads(cluster: &Cluster, flags: &[&str], expected: &[&str]) -> String {
    let (data, succeeds, said) = read(cluster, flags);
    assert!(succeeds && data == expected, "{data:?} {said}");
    said
}

#[test]
fn no_number_of_mirrors_can_hide_invent_or_change_an_honest_payers_payment() {
    let plot = Plot::new();
    let (cluster, paid) = (&plot.cluster, payment("invoice", TOPIC, "10"));
    let slot = Writer::new(cluster, 0).extend(std::slice::from_ref(&paid));
    let lies = [
        vec![payment("invoice", "carol", "10")],
        vec![paid, payment("invented", TOPIC, "99")],
        vec![payment("invoice", TOPIC, "99")],
        vec![],
    ];
    for lie in lies {
        plot.lie(&[4], slot, &lie);
        // On a busy machine, another mirror can answer before the liar does.
        until("the liar is found out", || {
            let said = assert_reads(cluster, &["--mirror", "mirror-4"], &["10"]);
            assert!(!said.contains("node=mirror-5") && !said.contains("node=mirror-6"), "{said}");
            said.contains("is proven faulty") && said.contains("node=mirror-4")
        });
        plot.lie(&[4, 5, 6], slot, &lie);
        let (data, succeeds, said) = read(cluster, &[]);
        let error = said.lines().find(|it| it.starts_with("error: 2 of the signers must attest"));
        let names_liars = error.is_some_and(|it| it.matches("is proven faulty").count() >= 2);
        assert!(data.is_empty() && !succeeds && names_liars, "{data:?} {said}");
    }

    let (_gateway, app) = start_with(cluster, 0, &[]);
    block_on(async {
        let (status, why) = send(app.get("/v1/log?current=true&topic=bravo")).await;
        assert!(status == 503 && why.to_string().contains("is proven faulty"), "{status} {why}");
        assert!(app.metric("faulty_mirrors").await >= 2);
        assert_eq!(app.metric("unattested_reads_total").await, 1);
    });
    until("the gateway logs it", || logged(cluster).contains("is proven faulty"));
}

#[test]
fn a_payee_that_reads_period_after_period_is_told_to_discard() {
    let plot = Plot::new();
    let (cluster, shown) = (&plot.cluster, [payment("invoice", TOPIC, "1000")]);
    let mut payer = Writer::new(cluster, 0);
    let slot = payer.cheat(&[payment("invoice", TOPIC, "1")], &shown);
    payer.extend(&[payment("later", TOPIC, "2")]);
    plot.lie(&[4, 5], slot, &shown);
    plot.hold_honest_mirror(true);
    block_on(async {
        let (_gateway, app) = start_with(cluster, 1, &["--mirror", "mirror-4"]);
        let get =
            async |query: &str| send(app.get(&format!("/v1/log?topic={TOPIC}&{query}"))).await;
        let (_, page) = get("current=true").await;
        let next_period = format!("since={}", page["entries"][1]["time"].as_str().unwrap());
        plot.hold_honest_mirror(false);
        let next_page = format!("from={}&wait=60s", page["next"]);
        while get(&next_page).await.0 != 409 {}
        let (status, problem) = get(&next_period).await;
        assert!(status == 409 && problem["slot"].as_u64() <= Some(slot.0), "{problem}");
    });
}

#[test]
fn a_lying_payer_misleads_a_payee_only_with_as_many_mirrors_as_must_agree() {
    let plot = Plot::new();
    let (cluster, shown) = (&plot.cluster, [payment("invoice", TOPIC, "1000")]);
    let slot = Writer::new(cluster, 0).cheat(&[payment("invoice", TOPIC, "1")], &shown);
    let said = assert_reads(cluster, &[], &["1"]);
    assert!(
        said.contains("has signed a false topics root") && !said.contains("proven faulty"),
        "{said}"
    );

    plot.lie(&[4], slot, &shown);
    assert_reads(cluster, &["--mirror", "mirror-4"], &["1"]);

    plot.lie(&[4, 5], slot, &shown);
    let (data, succeeds, said) = read(cluster, &["--signers", "4,5,6"]);
    let blames_a_liar = said.contains("mirror-4 is proven faulty") && !said.contains("6 is proven");
    assert!(data.is_empty() && !succeeds && blames_a_liar, "{said}");
    assert!(cluster.ok(&["read", "--current"]).ends_with("/invoice 1\n"));
}

#[test]
fn a_payee_outlasts_one_dead_mirror_and_checks_whole_batches_while_two_are_dead() {
    let mut cluster = Cluster::mirrored(3);
    let mut payer = Writer::new(&cluster, 0);
    let mut follow = cluster.command(&["read", "--follow", "--topic", TOPIC]);
    follow.stdout(Stdio::piped()).stderr(File::create(cluster.path("follower.log")).unwrap());
    let mut follower = Process(follow.spawn().unwrap());
    let mut lines = BufReader::new(follower.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    payer.extend(&[payment("one", TOPIC, "1")]);
    assert!(lines.next().unwrap().ends_with("@payer-0/one 1"));

    cluster.kill(4);
    payer.extend(&[payment("two", TOPIC, "2")]);
    assert!(lines.next().unwrap().ends_with("@payer-0/two 2"));
    assert_reads(&cluster, &["--mirror", "mirror-4"], &["1", "2"]);

    cluster.kill(5);
    let now = || Timestamp::at(SystemTime::UNIX_EPOCH.elapsed().unwrap());
    let began = now();
    payer.extend(&[payment("three", TOPIC, "3")]);
    let names_both =
        |said: &str| said.contains("mirror-4 is missing") && said.contains("mirror-5 is missing");
    let said = assert_reads(&cluster, &[], &["1", "2", "3"]);
    assert!(names_both(&said) && said.contains("check whole batches"), "{said}");
    assert!(lines.next().unwrap().ends_with("@payer-0/three 3"));
    until("the follower says why it checks whole batches", || {
        names_both(&fs::read_to_string(cluster.path("follower.log")).unwrap())
    });
    // A statement's file must carry attestations, so it cannot fall back.
    let period = [format!("--since={began}"), format!("--until={}", now())];
    let said = cluster.refusal(&["statement", "--topic", TOPIC, &period[0], &period[1]]);
    assert!(names_both(&said) && said.contains("remedy: have the missing mirrors"), "{said}");
    let one_signer = ["--signers", "mirror-5,mirror-6", "--agree", "1"];
    assert!(!assert_reads(&cluster, &one_signer, &["1", "2", "3"]).contains("whole batches"));

    let (_gateway, app) = start_with(&cluster, 0, &[]);
    let reads_whole = || {
        block_on(async {
            let (status, page) = send(app.get("/v1/log?topic=bravo")).await;
            assert!(status == 200 && page.to_string().contains("three"), "{status} {page}");
            app.metric("reading_whole_batches").await == 1
        })
    };
    assert!(reads_whole());
    cluster.start(4);
    cluster.until_ready(4);
    until("the gateway takes attested pages again", || !reads_whole());
    payer.extend(&[payment("four", TOPIC, "4")]);
    assert!(lines.next().unwrap().ends_with("@payer-0/four 4"));

    (4..7).filter(|it| *it != 5).for_each(|mirror| cluster.kill(mirror));
    let (data, succeeds, said) = read(&cluster, &[]);
    assert!(data.is_empty() && !succeeds && said.contains("no mirror serves"), "{said}");
    assert!(said.contains("remedy: have a mirror started"), "{said}");
}

#[test]
fn mirrors_that_began_later_say_so_and_attest_from_there() {
    let mut cluster = Cluster::created_with_mirrors(4, 3);
    (0..5).for_each(|node| cluster.start(node));
    (0..5).for_each(|node| cluster.until_ready(node));
    let mut payer = Writer::new(&cluster, 0);
    payer.extend(&[payment("old", TOPIC, "1")]);
    let from = payer.extend(&[payment("new", TOPIC, "2")]).to_string();
    for node in [5, 6] {
        cluster.start_with(node, &["mirror", "--config", &cluster.config(node), "--from", &from]);
        cluster.until_ready(node);
    }
    assert_reads(&cluster, &["--from", &from, "--signers", "4,5,6"], &["2"]);
    let said = assert_reads(&cluster, &[], &["1", "2"]);
    assert!(
        said.matches("begins at slot").count() == 2 && said.contains("whole batches"),
        "{said}"
    );
    cluster.kill(4);
    let (data, succeeds, said) = read(&cluster, &[]);
    assert!(data.is_empty() && !succeeds && said.contains("begins at slot"), "{said}");
}

#[test]
fn validators_that_download_can_be_signers_and_a_wrong_choice_is_refused() {
    let cluster = Cluster::running(4);
    // Each fills a page.
    let (data, mut payer) = ("9".repeat(300_000), Writer::new(&cluster, 0));
    for key in ["one", "two", "three"] {
        payer.extend(&[payment(key, TOPIC, &data)]);
    }
    assert_reads(&cluster, &["--signers", "2,3"], &[&data[..]; 3]);

    let refusal = |flags: &[&str]| cluster.refusal(&[&READ, flags].concat());
    assert!(refusal(&["--signers", "2,nobody"]).contains("has no mirror or validator `nobody`"));
    assert!(refusal(&["--signers", "2,2"]).contains("is named twice"));
    assert!(refusal(&["--signers", "2,3", "--agree", "0"]).contains("must be from 1 to"));
    assert!(refusal(&["--mirror", "nobody"]).contains("no mirror is called nobody"));
    cluster.edit(".tidelog/cluster.toml", "\"node-1\"", "\"2\"");
    assert!(refusal(&["--signers", "2"]).contains("fits both nodes 1 and 2"));
}
