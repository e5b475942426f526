//! The end of day: reads by time, and statements (rules T8 and X20).

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::Value;
use tidelog_ceremony::charter::Proposal;
use tidelog_client::{Client, Reached};
use tidelog_core::{Charter, Minute, Protocol, Terms, Timestamp};
use tidelog_gateway::api::ReadRequest;

use crate::clocks::{Clocked, FAR_END, at, timestamp_at};
use crate::earlier_log::EarlierLog;
use crate::gateway::harness::{insist, send, start_with};
use crate::harness::Cluster;
use crate::signing::{Writer, block_on, payment};

/// Pays Bob under the keys `0900`, `0901`, `1200` and `1700` at those times, and Carol beside him. `at_noon` comes
/// after the third.
fn a_day(cluster: &Cluster, clocks: &Clocked, at_noon: impl Fn(&mut Writer)) {
    clocks.reach(cluster, "09:00");
    let mut acme = Writer::new(cluster, 0);
    for time in ["09:00", "09:01", "12:00", "17:00"] {
        clocks.reach(cluster, time);
        let key = time.replace(':', "");
        acme.extend(&[payment(&key, "bob", "10"), payment(&format!("c{key}"), "carol", "20")]);
        if time == "12:00" {
            at_noon(&mut acme);
        }
    }
}

/// The key and the time of day of each entry in this JSON.
fn listed<'a>(entries: impl IntoIterator<Item = &'a Value>) -> Vec<String> {
    let entry = |it: &Value| {
        Some(format!(
            "{} {}",
            it["key"].as_str()?,
            it["time"].as_str().map_or("-", |it| &it[11..16])
        ))
    };
    entries.into_iter().filter_map(entry).collect()
}

fn printed(cluster: &Cluster, args: &[&str]) -> Vec<String> {
    let text = cluster.ok(&[args, &["--json"]].concat());
    listed(&Vec::from_iter(text.lines().map(|line| serde_json::from_str(line).unwrap())))
}

fn statement(cluster: &Cluster, since: &str, until: &str) -> String {
    let text =
        cluster.ok(&["statement", "--topic", "bob", "--since", &at(since), "--until", &at(until)]);
    fs::write(cluster.path("statement"), &text).unwrap();
    text
}

/// Leaves `verify` with the founders' keys, no stored proof and no validator's address.
fn go_offline(cluster: &Cluster) {
    drop(fs::remove_dir_all(cluster.path("state")));
    let mut file = crate::gateway::harness::cluster_file(cluster);
    assert_eq!(file.epoch(), 0);
    file.addresses
        .iter_mut()
        .for_each(|it| it.client = format!("http://127.0.0.1:{}", cluster.spare_port()));
    fs::write(cluster.path("offline.toml"), file.to_toml()).unwrap();
}

const VERIFY: [&str; 4] = ["verify", "statement", "--cluster", "offline.toml"];

#[test]
fn commands_and_a_gateway_read_exactly_the_entries_of_a_period() {
    let cluster = Cluster::created(4);
    let clocks = Clocked::start(&cluster);
    a_day(&cluster, &clocks, |_| ());
    let (since, until, tomorrow) = (&at("09:01")[..], &at("17:00")[..], "2027-01-09");
    let read = |flags: &[&str]| printed(&cluster, &[&["read"], flags].concat());
    let bob = |flags: &[&str]| read(&[&["--topic", "bob"], flags].concat());
    let within = ["0901 09:01", "1200 12:00"];
    assert_eq!(bob(&["--since", since, "--until", until]), within);
    assert_eq!(bob(&["--since", since, "--until", until, "--follow"]), within);
    assert_eq!(read(&["--since", "2027-01-08", "--until", since]), ["0900 09:00", "c0900 09:00"]);
    assert_eq!(bob(&["--since", &at("12:01"), "--until", FAR_END, "--current"]), ["1700 17:00"]);
    assert_eq!([read(&["--since", tomorrow]), read(&["--until", "2027-01-08"])], [[""; 0]; 2]);
    assert!(
        cluster
            .ok(&["read", "--since", since, "--until", until, "--times"])
            .starts_with(&since[..17])
    );
    assert!(
        cluster
            .refusal(&["read", "--since", until, "--until", since])
            .contains("remedy: give a later")
    );

    let (_gateway, app) = start_with(&cluster, 0, &[]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut follower = runtime.block_on(async {
        let path =
            format!("/v1/log?topic=bob&since=2027-01-08T10:01:00+01:00&until={until}&limit=1");
        let first = insist(app.get(&path)).await.1;
        let second = insist(app.get(&format!("{path}&from={}", first["next"]))).await.1;
        assert_eq!(
            listed(
                [&first, &second].map(|it| it["entries"].as_array().unwrap()).into_iter().flatten()
            ),
            within
        );
        assert_eq!([&first["retrieved"], &second["retrieved"]], [&second["next"]; 2]);
        assert_eq!(send(app.get("/v1/log?since=noon")).await.0, 400);

        let (topic, since, until) = ("bob".into(), at("17:01"), at("18:00"));
        let request = ReadRequest { topic, since, until, follow: true, ..ReadRequest::default() };
        let mut pages = app.grpc().read(request).await.unwrap().into_inner();
        assert_eq!(pages.message().await.unwrap().unwrap().entries, []);
        pages
    });
    let mut bolt = Writer::new(&cluster, 1);
    for time in ["17:00", "17:30", "18:00"] {
        clocks.reach(&cluster, time);
        bolt.extend(&[payment(time, "bob", "30")]);
    }
    let mut followed = Vec::new();
    while let Some(page) = runtime.block_on(follower.message()).unwrap() {
        followed.extend(page.entries.into_iter().map(|it| (it.key, it.time[..17].to_owned())));
    }
    assert_eq!(followed, [("17:30".into(), at("17:30")[..17].into())]);
}

/// A gateway keeps the reader of each request for the next. Python's current read begins with this one.
#[test]
fn a_gateway_names_the_end_of_a_period_that_was_open_when_it_was_last_asked() {
    let cluster = Cluster::created(4);
    let clocks = Clocked::start(&cluster);
    clocks.reach(&cluster, "09:00");
    let (_gateway, app) = start_with(&cluster, 0, &[]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let end = |from: u64| {
        let path = format!("/v1/log?from={from}&until={FAR_END}&current=true");
        runtime.block_on(insist(app.get(&path))).1["retrieved"].as_u64().unwrap()
    };
    end(1 << 50);
    clocks.pass_far_end(&cluster);
    assert_eq!(end(1 << 50), end(0));
}

#[test]
fn a_statement_across_a_handover_verifies_offline_and_not_without_any_of_its_lines() {
    let cluster = Cluster::created(4);
    let clocks = Clocked::start(&cluster);
    a_day(&cluster, &clocks, |_| cluster.change_charter(&[]));
    let open = ["statement", "--topic", "bob", "--since", "2027-01-08", "--until", "2027-01-09"];
    assert!(
        cluster.refusal(&open).contains(&format!("the log's time is only {}", &at("17:00")[..17]))
    );

    statement(&cluster, "06:00", "07:00");
    assert!(cluster.ok(&["verify", "statement"]).contains("has 0 payments"), "before the founding");

    let text = statement(&cluster, "08:00", "17:00");
    go_offline(&cluster);
    assert_eq!(printed(&cluster, &VERIFY), ["0900 09:00", "0901 09:01", "1200 12:00"]);
    let verdict = cluster.ok(&VERIFY);
    assert!(verdict.ends_with(&format!(
        "bob has 3 payments from {} until {}\n",
        at("08:00"),
        at("17:00")
    )));
    fs::write(cluster.path("statement"), format!("\u{feff}{}\r\n", text.replace('\n', "\r\n")))
        .unwrap();
    assert_eq!(cluster.ok(&VERIFY), verdict);

    let without_a_line = text.lines().map(|line| text.replace(line, ""));
    for forged in
        without_a_line.chain([text[..text.len() - 9].into(), text.replacen("Ym9i", "Ym9j", 1)])
    {
        fs::write(cluster.path("statement"), forged).unwrap();
        assert!(cluster.refusal(&VERIFY).contains("remedy:"));
    }
}

#[test]
fn a_statement_rests_on_mirrors_and_has_the_payment_that_a_payer_tried_to_hide() {
    let mut cluster = Cluster::created_with_mirrors(4, 2);
    let clocks = Clocked::start(&cluster);
    (4..6).for_each(|node| cluster.start(node));
    a_day(&cluster, &clocks, |acme| {
        acme.cheat(&[payment("hidden", "bob", "1")], &[payment("hidden", "carol", "1")]);
        cluster.change_charter(&[]);
    });
    (4..6).for_each(|node| cluster.until_ready(node));
    let text = statement(&cluster, "09:01", "17:00");
    assert!(text.contains(r#"{"attested":"#) && text.contains(r#"{"faulty":"#));
    let within = ["0901 09:01", "1200 12:00", "hidden 12:00"];
    let read = ["read", "--topic", "bob", "--since", &at("09:01"), "--until", &at("17:00")];
    assert_eq!(printed(&cluster, &read), within);
    go_offline(&cluster);
    assert_eq!(printed(&cluster, &VERIFY), within);
    assert!(
        cluster
            .refusal(&[&VERIFY[..], &["--signers", "0"]].concat())
            .contains("too few of the signers")
    );
}

#[test]
fn a_statement_from_before_the_first_charter_verifies_with_a_file_that_lacks_its_mirrors() {
    let mut cluster = Cluster::created_with_mirrors(4, 3);
    let clocks = Clocked::start(&cluster);
    (4..6).for_each(|node| cluster.start(node));
    a_day(&cluster, &clocks, |_| ());
    (4..6).for_each(|node| cluster.until_ready(node));
    // The payee's file lacks a mirror that the running nodes list.
    cluster.ok(&["found", "set-mirrors", ".tidelog/cluster.toml", "--remove=mirror-6"]);
    statement(&cluster, "09:01", "17:00");
    go_offline(&cluster);
    let removals = ["--agree=0", "--remove=mirror-4", "--remove=mirror-5"];
    cluster.ok(&[&["found", "set-mirrors", "offline.toml"], &removals[..]].concat());
    assert_eq!(printed(&cluster, &VERIFY), ["0901 09:01", "1200 12:00"]);
}

#[test]
fn a_payee_whose_file_has_another_agree_than_the_founders_gets_its_statement() {
    for agree in ["--agree=3", "--agree=0"] {
        let mut cluster = Cluster::created_with_mirrors(4, 3);
        cluster.ok(&["found", "set-mirrors", ".tidelog/cluster.toml", agree]);
        let clocks = Clocked::start(&cluster);
        (4..7).for_each(|node| cluster.start(node));
        a_day(&cluster, &clocks, |_| ());
        (4..7).for_each(|node| cluster.until_ready(node));
        cluster.ok(&["found", "set-mirrors", ".tidelog/cluster.toml", "--agree=1"]);
        (0..10).for_each(|_| _ = statement(&cluster, "09:01", "17:00"));
        go_offline(&cluster);
        assert_eq!(printed(&cluster, &VERIFY), ["0901 09:01", "1200 12:00"]);
    }
}

#[test]
fn a_statement_has_exact_bounds_and_waits_for_no_minute_to_end() {
    let mut cluster = Cluster::created_with_mirrors(4, 2);
    let clocks = Clocked::start(&cluster);
    (4..6).for_each(|node| cluster.start(node));
    (4..6).for_each(|node| cluster.until_ready(node));
    let mut acme = Writer::new(&cluster, 0);
    for (key, time) in [("one", "09:01"), ("two", "09:02")] {
        clocks.reach(&cluster, time);
        acme.extend(&[payment(key, "bob", "10")]);
    }
    let read = cluster.ok(&["read", "--current", "--times"]);
    let times = Vec::from_iter(read.lines().map(|it| it[..24].parse::<Timestamp>().unwrap()));
    let later = |time: Timestamp| time.plus(Duration::from_millis(1));
    // The clocks stand still from here on, in the middle of a minute that the log has yet to see.
    let now = timestamp_at("09:03").plus(Duration::from_millis(30_123));
    clocks.set(now);
    go_offline(&cluster);
    for (period, expected) in [
        (later(times[0])..now, &["two 09:02"][..]),
        (times[0]..times[1], &["one 09:01"]),
        (times[0]..later(times[1]), &["one 09:01", "two 09:02"]),
    ] {
        let (since, until) = (period.start.to_string(), period.end.to_string());
        let selection = ["--topic", "bob", "--since", &since, "--until", &until];
        let text = cluster.ok(&[&["statement"], &selection[..]].concat());
        fs::write(cluster.path("statement"), text).unwrap();
        assert_eq!(printed(&cluster, &VERIFY), expected);
        assert_eq!(printed(&cluster, &[&["read"], &selection[..]].concat()), expected);
    }
}

#[test]
fn no_run_of_empty_blocks_keeps_a_period_from_being_proven() {
    let cluster = Cluster::created(4);
    let clocks = Clocked::start(&cluster);
    let mut acme = Writer::new(&cluster, 0);
    acme.extend(&[payment("before", "bob", "10")]);
    clocks.set(timestamp_at("09:01"));
    clocks.flood(400);
    acme.extend(&[payment("after", "bob", "10")]);
    clocks.reach(&cluster, "09:02");
    assert_eq!(printed(&cluster, &["read", "--until", &at("09:01")]), ["before 09:00"]);
    statement(&cluster, "09:01", "09:02");
    assert_eq!(printed(&cluster, &["verify", "statement"]), ["after 09:01"]);
}

#[test]
fn without_leader_views_a_period_that_is_over_waits_for_no_tick() {
    let cluster = Cluster::running(4);
    let founded = crate::gateway::harness::cluster_file(&cluster);
    let present = founded.charter().clone();
    let next = Charter::new(Terms { leader_views: 0, ..present.draft_next() }).unwrap();
    let draft = Proposal { cluster: founded.clone(), present, next }.text();
    fs::write(cluster.path("next.charter"), draft).unwrap();
    for seat in 0..4 {
        cluster.charter(&["approve", "next.charter", "--config", &cluster.config(seat)]);
    }
    assert!(cluster.submit_charter().0.wait().unwrap().success());
    for _ in 0..3 {
        let time = Timestamp::at(UNIX_EPOCH.elapsed().unwrap());
        let find = async { Client::of(founded.clone(), Default::default())?.find_time(time).await };
        assert!(matches!(block_on(find).unwrap(), Reached::At(_)));
    }
}

#[test]
fn a_period_can_span_the_cut_over_and_an_old_slot_has_the_start_of_its_minute() {
    let mut log = EarlierLog::under(Protocol::TIMED);
    log.pay(&[]);
    for time in ["08:58", "08:59"] {
        log.tick(Minute::at(timestamp_at(time).unix_time()));
        log.pay(&[payment(time, "bob", "10")]);
    }
    let cluster = log.cut_over();
    let clocks = Clocked::start(&cluster);
    clocks.reach(&cluster, "09:00");
    Writer::new(&cluster, 0).extend(&[payment("new", "bob", "10")]);
    clocks.reach(&cluster, "09:01");
    let read = cluster.ok(&["read", "--current", "--times"]);
    assert!(read.starts_with(&at("08:58")), "{read}");
    for (since, expected) in [
        ("2027-01-08", &["08:58 08:58", "08:59 08:59", "new 09:00"][..]),
        ("2027-01-08T08:59:00.000Z", &["08:59 08:59", "new 09:00"]),
        ("2027-01-08T08:59:00.001Z", &["new 09:00"]),
    ] {
        let selection = ["--topic", "bob", "--since", since, "--until", &at("09:01")];
        assert_eq!(printed(&cluster, &[&["read"], &selection[..]].concat()), expected);
        let text = cluster.ok(&[&["statement"], &selection[..]].concat());
        fs::write(cluster.path("statement"), text).unwrap();
        assert_eq!(printed(&cluster, &["verify", "statement"]), expected);
    }
}

#[test]
fn a_period_from_before_a_log_had_time_is_refused_with_a_remedy_that_works() {
    let mut log = EarlierLog::under(Protocol::SIGNED);
    log.pay(&[]);
    log.pay(&[payment("before", "bob", "10")]);
    let cluster = log.cut_over();
    let clocks = Clocked::start(&cluster);
    ["09:00", "09:01"].into_iter().for_each(|time| clocks.reach(&cluster, time));
    Writer::new(&cluster, 0).extend(&[payment("after", "bob", "10")]);
    clocks.reach(&cluster, "09:02");
    let (_gateway, app) = start_with(&cluster, 0, &[]);
    let (status, problem) = block_on(send(app.get("/v1/log?since=2027-01-08")));
    assert_eq!(status, 400);
    for refusal in [
        problem.to_string(),
        cluster.refusal(&["read", "--until", "2027-01-08", "--follow"]),
        cluster.refusal(&[
            "statement",
            "--topic=bob",
            "--since=2027-01-08",
            "--until",
            &at("09:02"),
        ]),
    ] {
        let has_remedy = refusal.contains("give only later times than that");
        assert!(
            has_remedy && refusal.contains("has a time only from 2027-01-08T09:00"),
            "{refusal}"
        );
    }
    assert_eq!(printed(&cluster, &["read", "--current"]), ["before -", "after 09:01"]);
    statement(&cluster, "09:01", "09:02");
    assert_eq!(printed(&cluster, &["verify", "statement"]), ["after 09:01"]);
}
