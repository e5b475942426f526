//! Who can read a payment, as `docs/secrecy.md` says.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use tidelog_core::{
    Account, Envelope, Parties, Party, Timestamp, ViewKey, ViewKeyFile, ViewKeyring,
};
use tidelog_gateway::api;

use crate::gateway::harness::{
    App, OTHER_FIRM, cluster_file, insist, logged, position, send, start, start_in, start_with,
};
use crate::harness::Cluster;
use crate::signing::{Writer, payment};

const KEYS: [&str; 3] = [
    "--view-keys=.tidelog/payer-0/view.keys",
    "--view-keys=.tidelog/payer-1/view.keys",
    "--view-keys=.tidelog/payer-2/view.keys",
];

/// A payer, a payee and a rival. Commands find no keys unless they are told where.
fn three_firms() -> Cluster {
    let mut cluster = Cluster::empty(4);
    let port = cluster.client_port(0).to_string();
    cluster.ok(&["dev", "--no-run", "--payers=3", "--base-port", &port]);
    fs::remove_file(cluster.path(".tidelog/view.keys")).unwrap();
    cluster.start_all();
    cluster
}

async fn page(app: &App, query: &str) -> Value {
    let (status, page) = insist(app.get(&format!("/v1/log?current=true&{query}"))).await;
    assert_eq!(status, 200, "{page}");
    page
}

fn read(cluster: &Cluster, flags: &[&str]) -> String {
    cluster.ok(&[&["read", "--current"], flags].concat())
}

fn verify(cluster: &Cluster, text: &impl ToString, flags: &[&str]) -> String {
    cluster.piped(&[&["verify", "-"], flags].concat(), text.to_string().as_bytes())
}

fn time(answer: &Value) -> Timestamp {
    answer["time"].as_str().unwrap().parse().unwrap()
}

/// The receipt of `answer`'s position as a validator gives it, which has no disclosure.
fn bare_receipt(cluster: &Cluster, answer: &Value) -> Value {
    let path = format!("/v1/receipts/{}/{}", answer["slot"], answer["index"]);
    let mut answer = (0, String::new());
    crate::harness::until("it has the slot", || {
        answer = cluster.get(1, &path);
        answer.0 == 200
    });
    serde_json::from_str(&answer.1).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payee_and_its_supervisor_read_a_payment_that_a_rival_and_a_validator_only_list() {
    let cluster = three_firms();
    let (_payer, payer) = start(&cluster, &[]);
    let (_payee, payee) = start_in(&cluster, "payee", 1, &OTHER_FIRM);
    let (_rival, rival) =
        start_in(&cluster, "rival", 2, &["--payer-key", ".tidelog/payer-2/payer.key"]);
    let paid = payer.pay("invoice", "?to=payer-1", "1000").await;
    let (at, disclosure) = (position(&paid), &paid["receipt"]["disclosure"]);

    let own = page(&payee, "topic=payer-1").await;
    assert_eq!(json!([own["entries"][0]["key"], own["unreadable"]]), json!(["invoice", []]));
    assert!(disclosure.is_string() && own["entries"][0]["disclosure"] == *disclosure);
    assert_eq!(page(&payer, "").await["entries"], own["entries"]);
    let mut listed = json!({
        "slot": at.slot, "index": 0, "payer": "payer-0", "account": 0, "topics": ["payer-1"], "reason": "foreign",
    });
    let validator = App::at(format!("http://127.0.0.1:{}", cluster.client_port(1)));
    let seen = page(&validator, "topic=payer-1").await;
    assert_eq!(json!([seen["entries"], seen["unreadable"]]), json!([[], [listed]]));
    listed["time"] = paid["time"].clone();
    for query in ["", "topic=payer-1"] {
        let seen = page(&rival, query).await;
        assert_eq!(json!([seen["entries"], seen["unreadable"]]), json!([[], [listed]]));
    }
    let request = api::ReadRequest { current: true, ..Default::default() };
    let (mut pages, mut reasons) = (rival.grpc().read(request).await.unwrap(), Vec::new());
    while let Some(page) = pages.get_mut().message().await.unwrap() {
        assert_eq!(page.entries, []);
        reasons.extend(page.unreadable.into_iter().map(|it| (it.slot, it.payer, it.reason)));
    }
    assert_eq!(reasons, [(at.slot.0, "payer-0".into(), "foreign".into())]);

    let (opened, closed) =
        (format!("{at}@payer-0/invoice 1000\n"), format!("{at}!foreign payer-0 payer-1\n"));
    assert_eq!(read(&cluster, &["--topic=payer-1", KEYS[1]]), opened);
    assert_eq!(read(&cluster, &[KEYS[2], KEYS[1]]), opened);
    for flags in [&[][..], &["--topic=payer-1", KEYS[2]], &["--topic=payer-1", "--sealed"]] {
        assert_eq!(read(&cluster, flags), closed);
    }
    assert!(cluster.refusal(&["read", "--current", "--topic=payer-1"]).contains("--sealed"));
    let (_keyless, keyless) = start_with(&cluster, 3, &[]);
    let (status, problem) = send(keyless.get("/v1/log?current=true&topic=payer-1")).await;
    assert!(status == 503 && problem.to_string().contains("no view key"), "{problem}");

    fs::copy(cluster.path(".tidelog/payer-1/view.keys"), cluster.path("misfiled.keys")).unwrap();
    cluster.edit("misfiled.keys", "payer-1", "payer-7");
    assert!(
        cluster.refusal(&["read", "--view-keys=misfiled.keys"]).contains("lists it for payer-1")
    );
    assert!(cluster.refusal(&["read", "--view-keys=missing.keys"]).contains("missing.keys"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_and_a_statement_disclose_their_own_payments_and_no_neighbour() {
    let cluster = three_firms();
    let (_payer, payer) = start(&cluster, &[]);
    let mut paid = Vec::<Value>::new();
    // The first and the last three times differ, so that the period lies between two payments.
    while paid.len() < 3 {
        let answer =
            payer.pay(&format!("{:x}", rand::random::<u64>()), "?to=payer-1", "1000").await;
        paid.pop_if(|last| time(last) == time(&answer));
        paid.push(answer);
    }
    let (receipt, bare) = (&paid[1]["receipt"], bare_receipt(&cluster, &paid[1]));
    assert!(verify(&cluster, receipt, &[]).starts_with("valid: paid by payer-0"));
    assert!(verify(&cluster, receipt, &["--json"]).contains(r#""data":"MTAwMA==""#));
    // Anybody can take a disclosure out of a file, so a script must not pass one without it.
    let assert_refused = |text: &dyn ToString, flags: &[&str]| {
        let input = text.to_string().into_bytes();
        let output = cluster.run(&[&["verify", "-", "--json"], flags].concat(), &input);
        assert_eq!((output.status.code(), &output.stdout[..]), (Some(1), &b""[..]));
        assert!(String::from_utf8(output.stderr).unwrap().contains("sealed: "));
    };
    for flags in [&[][..], &[KEYS[2]]] {
        assert_refused(&bare, flags);
        let said = verify(&cluster, &bare, &[flags, &["--sealed"]].concat());
        assert!(said.starts_with("sealed: payer-0") && !said.contains("paid"), "{said}");
    }
    let said: Value =
        serde_json::from_str(&verify(&cluster, &bare, &["--json", "--sealed"])).unwrap();
    assert_eq!(json!([said["sealed"], said["topics"], said["key"]]), json!([true, [], null]));
    assert!(verify(&cluster, &bare, &[KEYS[1]]).starts_with("valid: paid by payer-0"));
    let mut false_one = bare.clone();
    false_one["disclosure"] = paid[0]["receipt"]["disclosure"].clone();
    fs::write(cluster.path("false.json"), false_one.to_string()).unwrap();
    assert!(cluster.refusal(&["verify", "false.json"]).contains("disclosure does not open"));

    let since = format!("--since={}", time(&paid[1]));
    let until = format!("--until={}", time(&paid[1]).plus(Duration::from_millis(1)));
    let command = ["statement", "--topic=payer-1", &since, &until];
    let statement = cluster.ok(&[&command[..], &[KEYS[1]]].concat());
    let has = |it: &Value| statement.contains(it["receipt"]["disclosure"].as_str().unwrap());
    assert_eq!(Vec::from_iter(paid.iter().map(has)), [false, true, false]);
    let said = verify(&cluster, &statement, &[]);
    assert!(said.contains(" 1000\n") && !said.contains("sealed"), "{said}");

    assert!(cluster.refusal(&command).contains("--sealed"));
    let closed = cluster.ok(&[&command[..], &["--sealed"]].concat());
    let count = said.lines().count() - 1;
    assert_refused(&closed, &[]);
    assert_refused(&closed, &[KEYS[2]]);
    assert!(
        verify(&cluster, &closed, &["--sealed"])
            .contains(&format!("has 0 payments and {count} still sealed"))
    );
    assert_eq!(verify(&cluster, &closed, &[KEYS[1]]), said);
}

#[test]
fn a_payment_that_is_broken_for_one_payee_stops_no_reader_and_its_receipt_does_not_fool_that_payee()
{
    let cluster = three_firms();
    let file = cluster_file(&cluster);
    let own = ViewKeyFile::read(&cluster.path(".tidelog/payer-0/view.keys")).unwrap().keys;
    // The payer wraps the disclosure for its second reader under a key that is not that party's.
    let view_key = ViewKey { party: String::new(), secret: [7; 32] }.public();
    let parties = file.party_lists().newest().iter().cloned();
    let parties =
        parties.map(|it| if it.name == "payer-2" { Party { view_key, ..it } } else { it });
    let (parties, keyring) =
        (Parties::new(parties, false).unwrap(), ViewKeyring::new(file.committee.id(), own));
    let envelope = Envelope::payment(b"lie", ["payer-1", "payer-2"], b"1000").unwrap();
    let sealed = keyring.seal(&parties, "payer-0", Account(0), &envelope).unwrap();
    let slot =
        Writer::new(&cluster, 0).extend(&[sealed.bytes().clone(), payment("next", "payer-2", "1")]);

    let next = format!("{slot}.1@payer-0/next 1\n");
    for keys in &KEYS[..2] {
        assert_eq!(read(&cluster, &[keys]), format!("{slot}.0@payer-0/lie 1000\n{next}"));
    }
    let output = cluster.run(&["read", "--current", "--topic=payer-2", KEYS[2]], b"");
    assert_eq!(
        output.stdout,
        format!("{slot}.0!broken payer-0 payer-1 payer-2\n{next}").as_bytes()
    );
    assert!(
        output.status.success() && String::from_utf8_lossy(&output.stderr).contains("is broken")
    );

    let mut receipt = bare_receipt(&cluster, &json!({"slot": slot, "index": 0}));
    receipt["disclosure"] =
        json!(keyring.open(&parties, "payer-0", Account(0), &sealed).unwrap().disclosure);
    assert!(verify(&cluster, &receipt, &[]).starts_with("valid: paid"));
    fs::write(cluster.path("r.json"), receipt.to_string()).unwrap();
    assert!(cluster.refusal(&["verify", "r.json", KEYS[2]]).contains("broken: the payment at"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_broken_payments_is_listed_once_across_pages_and_hides_no_true_payment() {
    const FLOOD: u32 = 100_000;
    let cluster = three_firms();
    let (file, (_payee, payee)) =
        (cluster_file(&cluster), start_in(&cluster, "payee", 1, &OTHER_FIRM));
    let own = ViewKeyFile::read(&cluster.path(".tidelog/payer-0/view.keys")).unwrap().keys;
    let envelope = Envelope::payment(b"true", ["payer-1"], b"1").unwrap();
    let sealed = ViewKeyring::new(file.committee.id(), own)
        .seal(file.party_lists().newest(), "payer-0", Account(0), &envelope)
        .unwrap();
    let mut batch = vec![sealed.bytes().slice(..20); FLOOD as usize];
    batch[FLOOD as usize - 2] = sealed.bytes().clone();
    let slot = tokio::task::block_in_place(|| Writer::new(&cluster, 0).extend(&batch));

    let topic = "payer-1".into();
    let request = api::ReadRequest { topic, current: true, parts: true, ..Default::default() };
    let mut pages = payee.grpc().read(request).await.unwrap();
    let (mut paid, mut broken, mut full_pages) = (Vec::new(), Vec::new(), 0);
    while let Some(page) = pages.get_mut().message().await.unwrap() {
        full_pages += usize::from(!page.unreadable.is_empty());
        assert!(page.unreadable.iter().all(|it| it.slot == slot.0 && it.reason == "broken"));
        broken.extend(page.unreadable.iter().map(|it| it.index));
        paid.extend(page.entries.into_iter().map(|it| (it.index, it.key)));
    }
    assert_eq!(paid, [(FLOOD - 2, "true".into())]);
    assert!(full_pages > 1 && broken.into_iter().eq((0..FLOOD).filter(|it| *it != FLOOD - 2)));
    assert_eq!(logged(&cluster).matches("is broken").count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_outlasts_a_file_of_view_keys_that_is_half_written() {
    use std::io::{BufRead, BufReader};
    let cluster = three_firms();
    let (_payer, payer) = start(&cluster, &[]);
    let path = cluster.path(".tidelog/payer-1/view.keys");
    let mut follow =
        cluster.command(&["read", "--follow", "--view-keys=.tidelog/payer-1/view.keys"]);
    let log = fs::File::create(cluster.path("follower.log")).unwrap();
    let follow = follow.stdout(std::process::Stdio::piped()).stderr(log);
    let mut follower = crate::harness::Process(follow.spawn().unwrap());
    let mut lines = BufReader::new(follower.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    payer.pay("first", "?to=payer-1", "1").await;
    assert!(lines.next().unwrap().ends_with("first 1"));

    let keys = fs::read(&path).unwrap();
    fs::write(&path, "").unwrap();
    payer.pay("foreign", "?to=payer-2", "2").await;
    let said = || fs::read_to_string(cluster.path("follower.log")).unwrap();
    crate::harness::until("it has met the empty file", || said().contains("not a file of keys"));
    fs::write(&path, keys).unwrap();
    payer.pay("last", "?to=payer-1", "3").await;
    assert!(lines.any(|it| it.ends_with("last 3")), "{}", said());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_needs_no_restart_and_a_reader_without_the_new_key_names_it() {
    let cluster = three_firms();
    let (_payer, payer) = start(&cluster, &[]);
    let (_payee, payee) = start_in(&cluster, "payee", 1, &OTHER_FIRM);
    let before = position(&payer.pay("before", "?to=payer-1", "1").await);
    let copy =
        || fs::copy(cluster.path(".tidelog/payer-1/view.keys"), cluster.path("copy.keys")).unwrap();
    copy();
    let (_supervisor, supervisor) = start_with(&cluster, 2, &["--view-keys=copy.keys"]);

    let made =
        cluster.run(&["view-key", "new", "payer-1", "--dir=.tidelog/payer-1", "--topic=DE*"], b"");
    let key = String::from_utf8(made.stderr).unwrap().lines().last().unwrap().to_owned();
    cluster.change_charter(&["--party=payer-1.party"]);
    let shown = String::from_utf8(cluster.charter(&["show", "next.charter"])).unwrap();
    assert!(shown.contains(&format!("payer-1 gets the new view key {key}")), "{shown}");
    assert!(shown.contains("payer-1 will read what is paid to \"DE*\""), "{shown}");
    let after = position(&payer.pay("after", "?topic=DEFF", "2").await);
    assert_eq!(position(&payer.pay("before", "?to=payer-1", "1").await), before);

    let both = [(before, "1".into()), (after, "2".into())];
    assert_eq!(payee.log(0, "").await, both);
    let missing = format!("the view key {key} of payer-1 is missing");
    assert!(cluster.refusal(&["read", "--current", "--view-keys=copy.keys"]).contains(&missing));
    // It may answer for the handover first.
    loop {
        let (status, problem) = send(supervisor.get("/v1/log?current=true")).await;
        assert_eq!(status, 503, "{problem}");
        if problem.to_string().contains(&missing) {
            break;
        }
    }
    copy();
    assert_eq!(supervisor.log(0, "").await, both);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_half_copied_at_a_handover_stops_no_payment_whose_key_was_read_before() {
    let cluster = three_firms();
    let (_payer, payer) = start(&cluster, &[]);
    let (_payee, payee) = start_in(&cluster, "payee", 1, &OTHER_FIRM);
    let (_rival, rival) =
        start_in(&cluster, "rival", 2, &["--payer-key", ".tidelog/payer-2/payer.key"]);
    for firm in 0..3 {
        let path = cluster.path(&format!(".tidelog/payer-{firm}/view.keys"));
        let text = fs::read(&path).unwrap();
        fs::write(path, &text[..text.len() - 20]).unwrap();
    }
    cluster.change_charter(&["--refuse-other-topics", "true"]);
    let paid = position(&payer.pay("invoice", "?to=payer-1", "1").await);
    assert_eq!(payee.log(0, "&topic=payer-1").await, [(paid, "1".into())]);
    // The lost half may hold the key to a payment that does not open.
    loop {
        let (status, problem) = send(rival.get("/v1/log?current=true")).await;
        assert_eq!(status, 503, "{problem}");
        if problem.to_string().contains("payer-2/view.keys") {
            break;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_has_paid_in_the_clear_seals_from_the_charter_that_lists_all_its_payers() {
    let mut cluster = Cluster::created(4);
    let text = fs::read_to_string(cluster.path(".tidelog/cluster.toml")).unwrap();
    fs::write(cluster.path(".tidelog/cluster.toml"), text.split("[[party]]").next().unwrap())
        .unwrap();
    for keys in ["view.keys", "payer-0/view.keys", "payer-1/view.keys"] {
        fs::remove_file(cluster.path(&format!(".tidelog/{keys}"))).unwrap();
    }
    cluster.start_all();
    let (_payer, payer) = start(&cluster, &[]);
    let clear = position(&payer.pay("clear", "?topic=bob", "1").await);
    for (name, topic) in [("payer-0", "DE*"), ("payer-1", "FR*"), ("carol", "bob")] {
        cluster.ok(&["view-key", "new", name, &format!("--dir=.tidelog/{name}"), "--topic", topic]);
    }
    let refusal = cluster.refusal(&["charter", "draft", "--party", "payer-0.party", "carol.party"]);
    assert!(refusal.contains("payer payer-1 is no party"), "{refusal}");
    cluster.change_charter(&["--party", "payer-0.party", "payer-1.party", "carol.party"]);

    let paid = payer.pay("sealed", "?topic=bob", "2").await;
    assert_eq!(paid["readers"], json!(["carol"]));
    assert_eq!(insist(payer.post("lost", "?topic=dave", "3")).await.0, 400);
    let (first, at) = (format!("{clear}@payer-0/clear 1\n"), position(&paid));
    assert_eq!(read(&cluster, &[]), format!("{first}{at}!foreign payer-0 bob\n"));
    let carol = ["--topic=bob", "--view-keys=.tidelog/carol/view.keys"];
    assert_eq!(read(&cluster, &carol), format!("{first}{at}@payer-0/sealed 2\n"));
}
