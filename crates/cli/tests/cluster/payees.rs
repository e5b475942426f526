//! A payee learns the payer, the account and the key of each payment, in every interface (rule X14).

use std::fs;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use serde_json::{Value, json};
use tidelog_api::{Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_core::{Position, Slot, Timestamp};
use tidelog_gateway::api;
use tidelog_node::port::Tamper;

use crate::earlier_log::EarlierLog;
use crate::gateway::harness::{App, direct, insist, send, start, tampered};
use crate::harness::{Cluster, until};
use crate::signing::{Writer, block_on, cancellation, due, payment, unsigned};

const KEY: &str = "invoice 1/é";

/// Two payers pay the very same envelope. The first also cancels a key, and an outdated copy of it pays again.
struct Story {
    paid: [Slot; 2],
    stale: Slot,
}

impl Story {
    fn told(cluster: &Cluster) -> Self {
        let [mut acme, mut rival] = [0, 1].map(|number| Writer::new(cluster, number));
        let invoice = [payment(KEY, "bravo", "1000")];
        let first = acme.extend(&[invoice[0].clone(), cancellation("invoice-2")]);
        let stale = acme.fork(&invoice);
        Self { paid: [first, rival.extend(&invoice)], stale }
    }

    /// What a read has in JSON.
    fn entries(&self, cluster: &Cluster) -> Vec<Value> {
        let entry = |(account, &slot)| {
            let receipt =
                block_on(async { direct(cluster, 1).receipt(Position { slot, index: 0 }).await });
            let (payer, data) = (format!("payer-{account}"), STANDARD.encode("1000"));
            let mut entry = json!({"slot": slot, "index": 0, "payer": payer, "account": account, "key": KEY, "topics": ["bravo"], "data": data});
            receipt.unwrap().time().inspect(|time| entry["time"] = time.to_string().into());
            entry
        };
        self.paid.iter().enumerate().map(entry).collect()
    }
}

/// The entries that `read` prints, without the unreadable payments.
fn read(cluster: &Cluster, more: &[&str]) -> Vec<Value> {
    let read = cluster.ok(&[&["read", "--current", "--json"], more].concat());
    let lines = read.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.filter(|it| it["unreadable"].is_null()).collect()
}

/// The status and the body of the answer to a GET, at a validator or a gateway.
fn get(app: &App, path: &str) -> (u16, Value) {
    // A connection does not outlive its runtime.
    block_on(insist(App::at(app.address.clone()).get(path)))
}

fn over_http(app: &App, query: &str) -> Vec<Value> {
    let (status, mut page) = get(app, &format!("/v1/log?current=true&{query}"));
    assert_eq!(status, 200, "{page}");
    serde_json::from_value(page["entries"].take()).unwrap()
}

fn over_grpc(app: &App, request: api::ReadRequest) -> tonic::Result<Vec<api::Entry>> {
    block_on(async {
        let mut pages = app.grpc().read(api::ReadRequest { current: true, ..request }).await?;
        let mut entries = Vec::new();
        while let Some(page) = pages.get_mut().message().await? {
            entries.extend(page.entries);
        }
        Ok(entries)
    })
}

fn validator(cluster: &Cluster) -> App {
    App::at(format!("http://127.0.0.1:{}", cluster.client_port(1)))
}

#[test]
fn every_read_names_the_payer_and_the_key_and_passes_over_cancellations_and_stale_batches() {
    let cluster = Cluster::running(4);
    let story = Story::told(&cluster);
    assert_eq!(in_every_interface(&cluster), story.entries(&cluster));

    let copies = read(&cluster, &["--copies"]);
    let kinds = Vec::from_iter(copies.into_iter().map(|mut it| it["kind"].take()));
    assert_eq!(json!(kinds), json!([{"counted": 0}, {"counted": 0}, "stale", {"counted": 1}]));
}

/// The entries of the log and of the topic in JSON, which must be the same in every interface.
fn in_every_interface(cluster: &Cluster) -> Vec<Value> {
    let ((_gateway, app), entries) = (start(cluster, &[]), read(cluster, &[]));
    assert_eq!(read(cluster, &["--topic", "bravo"]), entries);
    for app in [&app, &validator(cluster)] {
        assert_eq!(over_http(app, "from=0"), entries);
        assert_eq!(over_http(app, "topic=bravo"), entries);
    }
    let sent = over_grpc(&app, api::ReadRequest::default()).unwrap().into_iter().map(|it| {
        let api::Entry { slot, index, data, topics, payer, key, time, account, not_after, disclosure } = it;
        let mut entry = json!({
            "slot": slot, "index": index, "data": STANDARD.encode(data), "topics": topics, "payer": payer,
            "key": key, "time": time, "account": account, "not_after": not_after, "disclosure": disclosure,
        });
        entry.as_object_mut().unwrap().retain(|_, value| value != "");
        entry
    });
    assert_eq!(Vec::from_iter(sent), entries);
    entries
}

/// What `verify` says of the receipt of a position.
fn verify(cluster: &Cluster, slot: Slot, index: u32, flags: &[&str]) -> String {
    let (status, receipt) = get(&validator(cluster), &format!("/v1/receipts/{slot}/{index}"));
    assert_eq!(status, 200, "{receipt}");
    cluster.piped(&[&["verify", "-"], flags].concat(), receipt.to_string().as_bytes())
}

#[test]
fn two_accounts_of_one_payer_that_use_one_key_are_told_apart_in_every_interface() {
    let mut cluster = Cluster::created(4);
    let account = |name| format!("account = 1\nname = \"{name}\"");
    cluster.edit(".tidelog/cluster.toml", &account("payer-1"), &account("payer-0"));
    cluster.start_all();
    let invoice = [payment("invoice-1", "bravo", "1000")];
    let [first, second] = [0, 1].map(|number| Writer::new(&cluster, number).extend(&invoice));
    let entries = in_every_interface(&cluster);
    let named = Vec::from_iter(entries.iter().map(|it| [&it["payer"], &it["account"]]));
    assert_eq!(json!(named), json!([["payer-0", 0], ["payer-0", 1]]));
    assert_eq!(
        cluster.log(1),
        [
            format!("{first}.0@payer-0/invoice-1 1000"),
            format!("{second}.0@payer-0#1/invoice-1 1000")
        ]
    );
    assert!(verify(&cluster, second, 0, &[]).starts_with("valid: paid by payer-0#1 under"));
    assert!(verify(&cluster, second, 0, &["--json"]).contains(r#""account":1"#));
}

#[test]
fn every_interface_shows_a_kept_deadline_and_none_calls_an_expired_payment_paid() {
    const PAST: &str = "2020-01-01T00:00:00.000Z";
    const DISTANT: &str = "2999-01-01T00:00:00.123Z";
    let cluster = Cluster::running(4);
    let [late, kept] = [due("late", "bravo", PAST), due("kept", "bravo", DISTANT)];
    let sealed = Bytes::from([&b"\xfftidekey\x03\x01\x05bravo"[..], &[0x5e; 69]].concat());
    let (mut acme, mut slot) = (Writer::new(&cluster, 0), Slot(0));
    // In an unchecked block it means nothing, and a gateway too would sign it again.
    until("it counts", || {
        slot = acme.extend(&[late.clone(), sealed.clone(), kept.clone()]);
        !read(&cluster, &[]).is_empty()
    });
    let [entry] = &in_every_interface(&cluster)[..] else { panic!("another has counted") };
    assert_eq!(json!([entry["key"], entry["not_after"]]), json!(["kept", DISTANT]));
    let time = entry["time"].as_str().unwrap();
    let line = format!("{time}<={DISTANT} {slot}.2@payer-0/kept 1\n");
    // The sealed one has no deadline, so it is in each batch that was tried.
    let read = |text: String| {
        let (broken, others): (Vec<_>, Vec<_>) =
            text.split_inclusive('\n').partition(|it| it.ends_with(".1!broken payer-0 bravo\n"));
        assert!(broken.contains(&&*format!("{time} {slot}.1!broken payer-0 bravo\n")), "{text}");
        others.concat()
    };
    assert_eq!(read(cluster.ok(&["read", "--current", "--times"])), line);
    let end = time.parse::<Timestamp>().unwrap().plus(Duration::from_millis(1)).to_string();
    let statement = cluster.ok(&["statement", "--topic=bravo", "--since", PAST, "--until", &end]);
    let said =
        read(cluster.piped(
            &["verify", "-", "--view-keys=.tidelog/payer-0/view.keys"],
            statement.as_bytes(),
        ));
    assert!(said.starts_with(&line) && said.contains("has 1 payment and "), "{said}");

    let said = verify(&cluster, slot, 2, &[]);
    assert!(said.contains(&format!("kept, ordered at {time}, by its deadline of {DISTANT}")));
    let said = verify(&cluster, slot, 0, &[]);
    let start =
        format!("cancelled: payer-0 pays nothing under the key late, ordered at {time}, after");
    assert!(said.starts_with(&start), "{said}");
    for (index, expected) in
        [(2, json!([null, null, DISTANT, ["bravo"]])), (0, json!([true, "late", PAST, []]))]
    {
        let said: Value =
            serde_json::from_str(&verify(&cluster, slot, index, &["--json"])).unwrap();
        assert_eq!(
            json!(["cancelled", "reason", "not_after", "topics"].map(|it| &said[it])),
            expected
        );
    }

    let port = validator(&cluster);
    assert!(
        verify(&cluster, slot, 1, &["--sealed"])
            .starts_with("sealed: payer-0 has signed an envelope")
    );
    for envelope in [kept, sealed] {
        let refusal = cluster.run(&["submit", "-"], &envelope).stderr;
        assert!(String::from_utf8_lossy(&refusal).contains("pay through a gateway"));
        let post = reqwest::Client::new().post(format!("{}/v1/transactions", port.address));
        let (status, problem) = block_on(send(post.body(envelope)));
        assert!(status == 400 && problem.to_string().contains("signed batch"), "{problem}");
    }
}

#[test]
fn a_plain_transaction_is_printed_too_and_cannot_pass_for_a_payment() {
    let cluster = Cluster::running(4);
    let slot = Writer::new(&cluster, 0).extend(&[payment(KEY, "bravo", "1000")]);
    let plain = cluster.submit(1, "@payer-0/invoice-2 1000");
    assert_eq!(cluster.log(2), [format!("{slot}.0@payer-0/invoice%201/%C3%A9 1000"), plain]);
    let imitation = cluster.run(&["submit", "-"], &payment(KEY, "bravo", "1000"));
    assert!(String::from_utf8_lossy(&imitation.stderr).contains("pay through a gateway"));
}

#[test]
fn verify_names_the_payer_and_says_what_a_cancellation_is_and_a_stale_batch_has_no_receipt() {
    let cluster = Cluster::running(4);
    let (story, port) = (Story::told(&cluster), validator(&cluster));
    let verify = |slot, index, flags: &[&str]| verify(&cluster, slot, index, flags);
    for (payer, slot) in story.paid.into_iter().enumerate() {
        let said = verify(slot, 0, &[]);
        let start = format!("valid: paid by payer-{payer} under the key invoice%201/%C3%A9, saved");
        assert!(said.starts_with(&start) && said.ends_with(": 1000\n"), "{said}");
        let said: Value = serde_json::from_str(&verify(slot, 0, &["--json"])).unwrap();
        assert_eq!(json!([said["payer"], said["key"]]), json!([format!("payer-{payer}"), KEY]));
    }
    let said = verify(story.paid[0], 1, &[]);
    assert!(said.starts_with("cancelled: payer-0 pays nothing under the key invoice-2"), "{said}");
    assert!(verify(story.paid[0], 1, &["--json"]).contains(r#""cancelled":true"#));

    let (status, problem) = get(&port, &format!("/v1/receipts/{}/0", story.stale));
    assert!(status == 404 && problem.to_string().contains("stale"), "{problem}");
    let (_, mut unmarked) = get(&port, &format!("/v1/receipts/{}/0", story.paid[0]));
    unmarked["proof"]["pages"]["order"].as_object_mut().unwrap().remove("before").unwrap();
    fs::write(cluster.path("unmarked.json"), unmarked.to_string()).unwrap();
    assert!(cluster.refusal(&["verify", "unmarked.json"]).contains("does not prove"));
}

#[test]
fn a_reader_with_another_list_of_payers_names_nobody_and_is_told_why() {
    let cluster = Cluster::running(4);
    let paid = Story::told(&cluster).paid[0];
    let (_, receipt) = get(&validator(&cluster), &format!("/v1/receipts/{paid}/0"));
    fs::write(cluster.path("r.json"), receipt.to_string()).unwrap();
    let file = fs::read_to_string(cluster.path(".tidelog/cluster.toml")).unwrap();
    for list in [
        &file.replace("\"payer-0\"", "\"another\""),
        file.rsplit_once("[[payer]]").unwrap().0,
        file.split_once("[[payer]]").unwrap().0,
    ] {
        fs::write(cluster.path("other.toml"), list).unwrap();
        for command in [
            &["read", "--current"][..],
            &["read", "--node", "1"],
            &["read", "--node", "1", "--topic", "bravo"],
            &["verify", "r.json"],
        ] {
            let refusal = cluster.refusal(&[command, &["--cluster", "other.toml"]].concat());
            assert!(refusal.contains("`[[payer]]` tables"), "{command:?}: {refusal}");
        }
    }
}

#[test]
fn a_read_that_begins_before_the_cut_over_is_refused_unless_it_takes_unsigned_entries() {
    let mut log = EarlierLog::new();
    for _copy in 0..2 {
        log.save([unsigned("old", "bravo", "1")]);
    }
    let cluster = log.running();
    let story = Story::told(&cluster);
    cluster.submit(1, "plain");
    let (_gateway, app) = start(&cluster, &[]);
    let port = validator(&cluster);

    assert!(cluster.refusal(&["read", "--topic", "bravo"]).contains("--unsigned"));
    for (app, query) in [(&app, "from=0"), (&app, "topic=bravo"), (&port, "topic=bravo")] {
        let (status, problem) = get(app, &format!("/v1/log?current=true&{query}"));
        assert!(status == 400 && problem.to_string().contains("unsigned=true"), "{problem}");
    }
    let refused = over_grpc(&app, api::ReadRequest::default()).unwrap_err();
    assert_eq!(refused.code(), tonic::Code::InvalidArgument);

    let payers = |entries: Vec<Value>| json!(Vec::from_iter(entries.iter().map(|it| &it["payer"])));
    let (of_topic, all) =
        (json!([null, "payer-0", "payer-1"]), json!([null, "payer-0", "payer-1", null]));
    assert_eq!(payers(read(&cluster, &["--topic", "bravo", "--unsigned"])), of_topic);
    assert_eq!(payers(over_http(&app, "topic=bravo&unsigned=true")), of_topic);
    assert_eq!(payers(read(&cluster, &[])), all);
    assert_eq!(payers(over_http(&app, "unsigned=true")), all);
    let request = api::ReadRequest { unsigned: true, ..api::ReadRequest::default() };
    assert_eq!(over_grpc(&app, request).unwrap().len(), 4);
    // A validator's own reads have every copy.
    assert_eq!(over_http(&port, "topic=bravo&unsigned=true").len(), 4);

    // The gateway has kept the cursors of those reads, and must not take them for this one's.
    let from = story.paid[0];
    let (_, page) = get(&app, "/v1/log?unsigned=true&limit=2&current=true");
    assert_eq!(over_http(&app, &format!("from={}", page["next"])), story.entries(&cluster)[1..]);
    assert_eq!(over_http(&app, &format!("from={from}")), story.entries(&cluster));
}

/// After a restart a validator has no index in memory. Only a batch that is large for its topics has an outline.
#[test]
fn a_validator_that_has_restarted_still_names_the_payers_of_a_topic() {
    let mut cluster = Cluster::running(4);
    for (number, bytes) in [(0, 1), (1, 100_000)] {
        let other = payment("other", "carol", &"7".repeat(bytes));
        Writer::new(&cluster, number).extend(&[other, payment(KEY, "bravo", "1000")]);
    }
    let of_topic = ["--topic", "bravo", "--node", "1"];
    let before = read(&cluster, &of_topic);
    assert_eq!(json!([before[0]["payer"], before[1]["payer"]]), json!(["payer-0", "payer-1"]));
    cluster.terminate(1);
    cluster.start(1);
    cluster.until_voting(1);
    assert_eq!(over_http(&validator(&cluster), "topic=bravo"), before);
    assert_eq!(read(&cluster, &of_topic), before);
}

/// Gives each payment to the other payer.
struct SwapsPayers;

impl Tamper for SwapsPayers {
    fn submission(&self, _: &mut SubmitRequest) {}

    fn answer(&self, _: &mut SubmitResponse) {}

    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, _: &ReadRequest, page: &mut Page) {
        for slot in page.topic.iter_mut().flat_map(|it| &mut it.slots) {
            slot.kind = match slot.kind {
                3 | 4 => 7 - slot.kind,
                other => other,
            };
        }
        let chains =
            page.slots.iter_mut().flat_map(|it| &mut it.proof).flat_map(|it| &mut it.chain);
        let marks = chains.flat_map(|it| &mut it.links).flat_map(|it| &mut it.marks);
        marks.for_each(|mark| mark.account ^= 1);
    }
}

#[test]
fn a_home_that_lies_about_payers_is_found_out_and_left() {
    let (cluster, _liar) = tampered(SwapsPayers);
    let story = Story::told(&cluster);
    let (_gateway, app) = start(&cluster, &[]);
    for (flags, query) in [(&[][..], "from=0"), (&["--topic", "bravo"], "topic=bravo")] {
        let refusal = cluster.refusal(&[&["read", "--current", "--node", "0"], flags].concat());
        assert!(refusal.contains("does not verify"), "{refusal}");
        assert_eq!(read(&cluster, flags), story.entries(&cluster));
        assert_eq!(over_http(&app, query), story.entries(&cluster));
    }
}

#[test]
fn validators_that_all_delete_their_pins_cannot_rename_a_payer() {
    let mut cluster = Cluster::running(4);
    Story::told(&cluster);
    (0..4).for_each(|node| drop(cluster.log(node)));
    (0..4).for_each(|node| cluster.kill(node));
    cluster.edit(".tidelog/cluster.toml", "\"payer-0\"", "\"another\"");
    for node in 0..4 {
        fs::remove_file(cluster.data(node).join("payers/pin")).unwrap();
        cluster.start(node);
        until("it refuses", || cluster.logged(node).contains("drops or renames a payer"));
        cluster.kill(node);
    }
    cluster.edit(".tidelog/cluster.toml", "\"another\"", "\"payer-0\"");
    cluster.start_all();
    assert_eq!(read(&cluster, &[])[0]["payer"], "payer-0");
}
