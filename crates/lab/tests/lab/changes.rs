//! Scenarios in which the committee changes.

use std::path::Path;
use std::time::Duration;

use tidelog_lab::record::Record;
use tidelog_lab::scenario::{Mistake, Scenario};

use crate::placed::Machines;
use crate::runs::{Bench, assert_passes, lab};

/// Two seats change hands in turn, of which one is a gateway's first validator. The second newcomer is read from slot 0.
const SCENARIO: &str = "nodes = 4
    spares = 2
    mirrors = 1
    seconds = 8
    load = [
        { name = 'plain', nodes = '0,2', tx_per_s = 200, place = 'member' },
        { name = 'paid', nodes = '3', tx_per_s = 200, topics = 2, place = 'member' },
    ]
    reader = [{ nodes = '4', verify = true }, { nodes = '6', mode = 'payee', topic = 1 }]
    event = [
        { at = 1, do = 'change', nodes = '3', join = '5' },
        { at = 3, do = 'change', rekey = '1' },
        { at = 5, do = 'change', nodes = '2', join = '4' },
    ]
    expect = [{ metric = 'changes_done', min = 3 }, { metric = 'leavers_gone', min = 2 }]";

fn parse(events: &str) -> Result<Scenario, Mistake> {
    let cluster = "nodes = 7\nspares = 3\nmirrors = 1\nseconds = 9";
    let text = format!("{cluster}\nload = [{{ name = 'a', tx_per_s = 1 }}]\nevent = [{events}]");
    Scenario::parse(&text, Path::new("a.toml"))
}

#[test]
fn newcomers_take_the_leavers_seats_in_order_and_are_then_drawn_in_their_place() {
    let scenario = parse(
        "{ at = 2, do = 'change', nodes = '5,9', join = '7,8' },
        { at = 1, do = 'change', nodes = '1', join = '9' },
        { at = 3, do = 'pause', nodes = 'random:7' }",
    )
    .unwrap();
    assert_eq!(scenario.membership.holders(Duration::from_secs(2)), [0, 8, 2, 3, 4, 7, 6]);
    assert_eq!(scenario.episodes[0].nodes, [0, 2, 3, 4, 6, 7, 8]);
    assert_eq!(scenario.loads[0].nodes, [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn mistakes_about_changes_say_what_was_expected() {
    for (keys, expected) in [
        ("nodes = '4,5,6'", "at most 2 of the 7 seats"),
        ("nodes = '1,2', join = '7'", "except at the last seats"),
        ("nodes = '1', join = '2'", "`spares` that have not joined"),
        ("nodes = '1', join = '10'", "`spares` that have not joined"),
        ("nodes = '8', join = '7'", "have a seat by then"),
        ("nodes = '1', join = '7', rekey = '1'", "keep their seats"),
        ("rekey = '0..3'", "at most 2 of the 7 seats"),
        ("for = 2", "made once"),
        ("mbps = 2", "only with do = \"throttle\""),
    ] {
        let mistake = parse(&format!("{{ at = 1, do = 'change', {keys} }}")).unwrap_err();
        assert!(mistake.to_string().contains(expected), "{mistake}");
    }
}

#[test]
fn seats_and_keys_change_under_load_and_the_leavers_are_deleted() {
    let bench = Bench::new();
    assert_passes(bench.run(&bench.scenario(SCENARIO), "out").spawn().unwrap());
    assert_eq!(bench.report("out")["untested"], serde_json::json!([]));
    let seen = Record::read_all(&bench.path("out")).unwrap().remove(0).seen;
    let read =
        |node| seen.readings.iter().any(|it| it.node == node && it.stretches.contains_key(&0));
    assert_eq!([2, 3, 4, 5].map(read), [false, false, true, true]);
}

#[test]
#[ignore = "needs root, iproute2, and a kernel with tbf and ifb"]
fn machines_on_real_links_make_the_same_charters() {
    let (bench, machines) = (Bench::new(), Machines::new(7));
    machines.run(&bench, &bench.scenario(SCENARIO)).into_iter().for_each(assert_passes);
    let outs = (0..7).map(|index| bench.path(&index.to_string()));
    assert_passes(lab().arg("report").args(outs).spawn().unwrap());
}
