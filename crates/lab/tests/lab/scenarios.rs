//! What a scenario file means, and what its author is told when it is wrong.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidelog_lab::scenario::{Fault, Link, Mistake, Place, Scenario};

const HEAD: &str = "nodes = 16\nseconds = 100\n";

pub fn public(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name)
}

fn parse(tables: &str) -> Result<Scenario, Mistake> {
    Scenario::parse(&format!("{HEAD}{tables}"), &public("speed/made-up.toml"))
}

fn at(second: u64) -> Duration {
    Duration::from_secs(second)
}

#[test]
fn every_public_scenario_is_accepted() {
    let folders = [
        "ablation",
        "costs",
        "faults",
        "gateways",
        "liars",
        "main-job",
        "many-machines",
        "membership",
        "mirrors",
        "more",
        "real",
        "scale",
        "speed",
        "storage",
    ];
    let entries = folders.iter().flat_map(|name| fs::read_dir(public(name)).unwrap());
    let mut files = Vec::from_iter(entries.map(|it| it.unwrap().path()));
    files.retain(|it| it.extension().is_some_and(|it| it == "toml"));
    assert!(files.len() >= 25);
    for file in files {
        Scenario::load(&file).unwrap_or_else(|mistake| panic!("{mistake}"));
    }
}

#[test]
fn the_example_in_the_manual_is_accepted() {
    let manual = fs::read_to_string("../../docs/internals/lab.md").unwrap();
    let example = manual.split("```toml").nth(1).unwrap().split("```").next().unwrap();
    assert_eq!(Scenario::parse(example, Path::new("lab.md")).unwrap().episodes.len(), 1);
}

#[test]
fn a_load_needs_only_a_name_and_a_rate() {
    let load = &parse("[[load]]\nname = 'a'\ntx_per_s = 5").unwrap().loads[0];
    assert_eq!(load.nodes, Vec::from_iter(0..16));
    assert_eq!((load.tx_bytes, load.zipf, load.clients_per_node), ((250, 250), 0.0, 1));
    assert_eq!((load.failover, load.remote, load.from, load.until), (true, false, at(0), at(100)));
}

#[test]
fn sets_of_nodes_are_lists_ranges_and_regions() {
    let nodes = |set: &str| {
        let network = "[network]\nregions = ['a', 'b', 'c']\nrtt_ms = [[1,1,1],[1,1,1],[1,1,1]]";
        parse(&format!("{network}\n[[reader]]\nnodes = '{set}'")).unwrap().readers[0].nodes.clone()
    };
    assert_eq!(nodes("3"), [3]);
    assert_eq!(nodes("8..12, 1,5,9"), [1, 5, 8, 9, 10, 11]);
    assert_eq!(nodes("region:c"), [2, 5, 8, 11, 14]);
    assert_eq!(nodes("random:5").len(), 5);
}

#[test]
fn a_mistake_gets_its_line_and_what_was_expected() {
    let event = "[[event]]\nat = 1\nnodes = '0'\n";
    let expect = "[[expect]]\nmetric = 'saved_p99_ms'\n";
    for (tables, line, expected) in [
        ("colour = 'red'".into(), 3, "unknown field `colour`, expected one of `about`"),
        ("[[load]]\nname = 'a'".into(), 3, "missing field `tx_per_s`"),
        ("[[load]]\nname = 'a'\ntx_per_s = -1".into(), 5, "a number from 0"),
        ("[[load]]\nname = 'a'\ntx_per_s = 1\ntx_bytes = [9, 3]".into(), 6, "the smaller first"),
        ("[[load]]\nname = 'a'\ntx_per_s = 1\ntx_bytes = 'x'".into(), 6, "or [min, max]"),
        ("[[load]]\nname = 'a'\ntx_per_s = 1\nfrom = 100".into(), 6, "`from` before `until`"),
        ("[[reader]]\nnodes = '0..17'".into(), 4, "nodes from 0 to 15"),
        ("[[reader]]\nnodes = 'region:asia'".into(), 4, "a [network] table"),
        ("vote_only = 'all'".into(), 3, "an honest node that downloads"),
        ("vote_only = '3'\n[[reader]]\nnodes = '0..4'".into(), 5, "no node that is `vote_only`"),
        ("[[link]]\nnodes = 'all'".into(), 3, "`mbps`"),
        ("[[link]]\ntrace = 'none.csv'".into(), 4, "a trace at"),
        ("[network]\nregions = ['a', 'b']\nrtt_ms = [[1, 2]]".into(), 5, "2 rows of 2"),
        ("[network]\nregions = ['a']".into(), 4, "`rtt_ms` with this"),
        ("[network]\nloss_percent = 101".into(), 4, "from 0 to 100"),
        ("[limits]\nlane_mb_per_s = 0".into(), 4, "a rate above 0"),
        ("[[load]]\nname = 'a'\ntx_per_s = 1\nplace = 'moon'".into(), 6, "one of `anywhere`"),
        ("[[load]]\nname = 'a'\ntx_per_s = 1\nmbps = 0".into(), 6, "a rate above 0"),
        (format!("{event}do = 'explode'"), 6, "expected one of `throttle`"),
        (format!("{event}do = 'delay'"), 6, "expected `ms`"),
        (format!("{event}do = 'kill'\nmbps = 3"), 7, "only with do = \"throttle\""),
        (format!("{event}do = 'roll-back'\nto = 2"), 7, "no later than `at`"),
        (format!("{event}do = 'lie'\nhow = ['stall', 'fib']"), 7, "one of `bad-encoding`"),
        (format!("{event}do = 'lie'\nhow = 'censor'"), 6, "`victims`"),
        (expect.to_string(), 3, "`min` or `max`"),
        (format!("{expect}max = 1\nload = 'b'"), 6, "one of the loads"),
        (format!("{expect}max = 1\nnodes = '0'"), 6, "a client metric"),
    ] {
        let message = parse(&tables).unwrap_err().to_string();
        assert!(message.contains(&format!("made-up.toml, line {line}:")), "{message}");
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_mistake_in_a_trace_gets_the_line_of_the_trace() {
    let folder = tempfile::tempdir().unwrap();
    let rows = "second,node,up_mbps,down_mbps,extra_delay_ms\n0,0,1,1,0\n5,0,fast,1,0\n";
    fs::write(folder.path().join("t.csv"), rows).unwrap();
    let text = format!("{HEAD}[[link]]\ntrace = 't.csv'");
    let mistake = Scenario::parse(&text, &folder.path().join("s.toml")).unwrap_err();
    assert!(mistake.to_string().contains("t.csv, line 3: expected five numbers"), "{mistake}");
}

#[test]
fn a_row_of_a_trace_holds_until_the_next_and_a_later_entry_overrides_it() {
    let links =
        "[[link]]\ntrace = '../traces/tidewater-16.csv'\n[[link]]\nnodes = '2'\nup_mbps = 7";
    let scenario = parse(links).unwrap();
    assert_eq!(scenario.link_at(1, at(4)).up_mbps, Some(221.0));
    assert_eq!(scenario.link_at(1, at(5)).up_mbps, Some(137.0));
    assert_eq!(scenario.link_at(1, at(5)).extra_delay, Duration::from_millis(15));
    assert_eq!(scenario.link_at(2, at(5)).up_mbps, Some(7.0));
    assert_eq!(scenario.link_at(2, at(5)).down_mbps, Some(544.0));
    assert_eq!(scenario.link_at(2, at(100)), Link::default(), "caps lift when the load ends");
}

#[test]
fn a_queue_is_the_last_entrys_or_else_the_networks() {
    let ms = Duration::from_millis;
    let plain = parse("").unwrap();
    assert_eq!((plain.queue_of(0), plain.loss()), (ms(100), 0.0));
    let scenario = parse(
        "network = { queue_ms = 30, loss_percent = 0.5 }
        link = [
            { nodes = '1,2', trace = '../traces/tidewater-16.csv', queue_ms = 200 },
            { nodes = '1', queue_ms = 400 },
            { nodes = '2', mbps = 5 },
        ]",
    )
    .unwrap();
    assert_eq!([0, 1, 2].map(|node| scenario.queue_of(node)), [ms(30), ms(400), ms(200)]);
    assert_eq!((scenario.default_queue(), scenario.loss()), (ms(30), 0.005));
    let link = scenario.link_at(1, at(5));
    assert_eq!((link.up_mbps, link.extra_delay), (Some(137.0), ms(15)), "the trace still holds");
}

#[test]
fn a_place_overrules_remote_and_only_an_outside_client_has_a_link() {
    let scenario = parse(
        "load = [
            { name = 'a', tx_per_s = 1, remote = true },
            { name = 'b', tx_per_s = 1, place = 'member', remote = true, mbps = 5 },
            { name = 'c', tx_per_s = 1, place = 'outside' },
            { name = 'd', tx_per_s = 1, place = 'outside', mbps = 5 },
        ]",
    )
    .unwrap();
    let places: Vec<_> = scenario.loads.iter().map(|load| (load.place, load.remote)).collect();
    let outside = |mbps| (Place::Outside { mbps }, false);
    let expected = [(Place::Anywhere, true), (Place::Member, false), outside(100.0), outside(5.0)];
    assert_eq!(places, expected);
    assert_eq!(scenario.remarks.len(), 2, "{:?}", scenario.remarks);
}

#[test]
fn of_overlapping_events_the_lowest_cap_wins_and_delays_add() {
    let scenario = parse(
        "link = [{ mbps = 50 }]
        event = [
            { at = 10, for = 20, nodes = '0', do = 'throttle', up_mbps = 10, down_mbps = 90 },
            { at = 20, for = 20, nodes = '0', do = 'throttle', up_mbps = 30 },
            { at = 10, nodes = '0', do = 'delay', ms = 5 },
            { at = 20, nodes = '0', do = 'delay', ms = 7 },
        ]",
    )
    .unwrap();
    let extra_delay = Duration::from_millis(12);
    let link = |up| Link { up_mbps: Some(up), down_mbps: Some(50.0), extra_delay };
    assert_eq!(scenario.link_at(0, at(25)), link(10.0));
    assert_eq!(scenario.link_at(0, at(30)), link(30.0));
    assert_eq!(scenario.link_at(0, at(40)), link(50.0));
}

#[test]
fn a_one_way_cut_loses_only_what_its_nodes_send() {
    let event = "[[event]]\nat = 0\nnodes = '0,1'\ndo = 'cut'\none_way = true";
    let scenario = parse(event).unwrap();
    let weather = scenario.weather(Some(at(0)));
    assert!(weather.reaches(Some(0), Some(1)) && weather.reaches(Some(2), Some(0)));
    assert!(!weather.reaches(Some(0), Some(2)) && !weather.reaches(Some(0), None));
    assert!(scenario.weather(None).reaches(Some(0), Some(2)));
}

#[test]
fn a_link_with_no_rate_goes_down_only_when_the_load_starts() {
    let scenario = parse("link = [{ nodes = '3', mbps = 0 }]").unwrap();
    assert!(scenario.weather(None).reaches(Some(0), Some(3)));
    assert_eq!(scenario.weather_changes(), [at(0), at(100)]);
    assert!(!scenario.weather(Some(at(0))).reaches(Some(0), Some(3)));
}

#[test]
fn random_sets_avoid_liars_and_held_nodes_and_a_repeat_without_enough_is_skipped() {
    let events = "event = [
        { at = 0, for = 5, every = 10, nodes = 'random:2', do = 'kill' },
        { at = 90, nodes = '0..5', do = 'lie', how = 'stall' },
        { at = 0, nodes = '5..12', do = 'pause' },
        { at = 50, for = 10, nodes = '12..15', do = 'cut' },
    ]";
    let scenario = parse(events).unwrap();
    let kills: Vec<_> = scenario.episodes.iter().filter(|e| e.fault == Fault::Kill).collect();
    let starts: Vec<_> = kills.iter().map(|kill| kill.from.as_secs()).collect();
    assert_eq!(starts, [0, 10, 20, 30, 40, 60, 70, 80, 90]);
    assert!(kills.iter().all(|kill| kill.nodes.len() == 2 && kill.nodes[0] >= 12));
    assert!(kills.iter().any(|kill| kill.nodes != kills[0].nodes), "each repeat draws afresh");
    assert_eq!(scenario.remarks, ["`kill` at 50 s was skipped: too few nodes to draw"]);
    assert_eq!(scenario.episodes, parse(events).unwrap().episodes, "the seed fixes every draw");
}

#[test]
fn a_starved_node_is_frozen_for_the_rest_of_each_period_until_the_event_ends() {
    let event = "[[event]]\nat = 1\nfor = 0.4\nnodes = '2'\ndo = 'starve'\n";
    let freezes = parse(&format!("{event}share = 0.4")).unwrap().episodes[0].freezes(0.2);
    let ms = |time: Duration| (time.as_secs_f64() * 1e3).round();
    let freezes = Vec::from_iter(freezes.iter().map(|it| [ms(it.start), ms(it.end)]));
    assert_eq!(freezes, [[1030.0, 1120.0], [1180.0, 1270.0], [1330.0, 1400.0]]);
    for share in ["", "share = 1"] {
        let mistake = parse(&format!("{event}{share}")).unwrap_err().to_string();
        assert!(mistake.contains("a `share` below 1"), "{mistake}");
    }
}

#[test]
fn random_liars_never_outnumber_f() {
    let event =
        "[[event]]\nat = 0\nfor = 5\nevery = 10\nnodes = 'random:2'\ndo = 'lie'\nhow = 'flood'";
    assert_eq!(parse(event).unwrap().liars.len(), 4);
}
