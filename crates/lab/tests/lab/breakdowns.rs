//! Where bytes and time went: on records whose answers are known, and in real runs.

use serde_json::{Value, json};
use tidelog_lab::record::{BothWays, Record};

use crate::made_up::MadeUp;
use crate::runs::{Bench, assert_passes};

/// Ten seconds at these rates.
fn bytes(mbps: u64) -> Vec<u64> {
    vec![mbps * 125_000; 10]
}

fn both_ways(up_mbps: u64, down_mbps: u64) -> BothWays {
    BothWays { up_bytes: bytes(up_mbps), down_bytes: bytes(down_mbps) }
}

fn report(run: &MadeUp) -> Value {
    serde_json::to_value(run.verdict()).unwrap()
}

#[test]
fn a_links_parts_and_its_rest_add_up_to_what_the_link_counted() {
    let mut run = MadeUp::with("");
    let scraped = run.scraped(0);
    (scraped.votes, scraped.chunks) = (both_ways(1, 2), both_ways(10, 20));
    (scraped.bulk, scraped.useful_download_bytes) = (both_ways(30, 40), bytes(30));
    // What is retrieved after the load, when the caps have lifted, is no part of it.
    scraped.useful_download_bytes.push(1 << 30);
    run.seen_at(0).client_bytes.insert(0, both_ways(3, 1));
    run.seen_at(1).client_bytes.insert(0, both_ways(4, 2));
    (run.process(0).up_kbps, run.process(0).down_kbps) = (vec![50_000; 10], vec![70_000; 10]);

    let report = report(&run);
    let node = &report["breakdown_by_node"]["0"];
    let up = json!({
        "total": 50.0, "votes": 1.0, "chunks": 10.0, "serving_downloads": 30.0, "clients": 7.0,
        "rest": 2.0
    });
    let down = json!({
        "total": 70.0, "votes": 2.0, "chunks": 20.0, "useful_download": 30.0,
        "wasted_download": 10.0, "clients": 3.0, "rest": 5.0
    });
    assert_eq!((&node["up_mbps"], &node["down_mbps"]), (&up, &down));
    assert_eq!(report["breakdown"]["wasted_download_share"], 0.25);
    assert_eq!(report["breakdown"]["down_mbps"]["chunks"], 5.0, "the mean of four");
    assert_eq!(report["breakdown_by_node"]["1"]["up_mbps"]["rest"], json!(null), "no link counted");
}

#[test]
fn stages_are_weighted_by_transaction_and_the_rest_is_what_clients_waited_beyond_them() {
    let mut run = MadeUp::with("[[event]]\nat = 1\nnodes = '3'\ndo = 'lie'\nhow = 'stall'");
    for (node, receipts, stage_ms) in [(0, 300, 10), (1, 100, 50), (3, 1000, 0)] {
        let scraped = run.scraped(node);
        // They left during settling, which counts too.
        let late = |value| [vec![0; 12], vec![value]].concat();
        scraped.receipts = late(receipts);
        scraped.stage_ms = [1, 2, 3, 1, 1].map(|factor| late(receipts * stage_ms * factor));
    }
    let time = json!({
        "total": 250.0, "batching": 20.0, "dispersal": 40.0, "agreement": 60.0, "acks": 20.0,
        "receipt": 20.0, "rest": 90.0
    });
    assert_eq!(report(&run)["breakdown"]["time_ms"], time);
}

/// Only identities and lower bounds that hold at any speed are asserted.
#[test]
fn a_real_run_accounts_for_its_bytes_its_time_and_its_connections() {
    let bench = Bench::new();
    let file = bench.scenario(
        "nodes = 4
        seconds = 12
        network = { regions = ['a', 'b'], rtt_ms = [[20, 60], [60, 20]] }
        link = [{ mbps = 100 }]
        reader = [{ nodes = '0', verify = true }, { nodes = '1', mode = 'current', verify = true }]
        event = [{ at = 0, for = 4, nodes = '3', do = 'kill' }]
        expect = [
            { metric = 'home_share', load = 'outside', min = 1 },
            { metric = 'home_share', load = 'homeless', max = 0.999 },
            { metric = 'receipt_bytes_per_tx', load = 'outside', min = 1 },
            { metric = 'readable_p99_ms', nodes = '0', min = 60, max = 1e9 },
            { metric = 'reconnects', nodes = '0', min = 0 },
        ]
        [[load]]
        name = 'outside'
        nodes = '0'
        tx_per_s = 1000
        place = 'outside'
        failover = false
        [[load]]
        name = 'at home'
        nodes = '1'
        tx_per_s = 500
        place = 'member'
        failover = false
        [[load]]
        name = 'homeless'
        nodes = '3'
        tx_per_s = 200
        place = 'member'
        until = 3",
    );
    assert_passes(bench.run(&file, "out").spawn().unwrap());
    let report = bench.report("out");
    let at = |pointer: &str| report.pointer(pointer).and_then(Value::as_f64).expect(pointer);
    assert_eq!(report["untested"], json!([]));

    let clients = |node, way| at(&format!("/breakdown_by_node/{node}/{way}_mbps/clients"));
    assert!(clients(0, "down") > 0.0 && clients(3, "up") > 0.0);
    assert!(clients(0, "up") > 0.0, "receipts cross the link too");
    for part in ["votes", "chunks", "useful_download", "wasted_download", "rest"] {
        assert!(at(&format!("/breakdown/down_mbps/{part}")) > 0.0, "{part}");
    }
    // A certificate takes a round trip to the other region, and so does agreement.
    assert!(
        at("/breakdown/time_ms/dispersal") >= 60.0 && at("/breakdown/time_ms/agreement") >= 60.0
    );
    assert!(at("/breakdown_by_node/1/timed_transactions") > 5000.0);

    let record = Record::read_all(&bench.path("out")).unwrap().remove(0);
    let made = &record.seen.scraped[&0].reconnects;
    assert!(made.iter().any(|it| it.peer == 3 && it.second >= 3), "{made:?}");
    assert!(at("/expect/4/value") < made.iter().map(|it| it.count).sum::<u64>() as f64);
}

#[test]
fn each_machine_and_each_link_has_its_own_fitness() {
    let mut run = MadeUp::with("");
    run.records[0].outside.machine.steal_percent = vec![2; 10];
    // What happens after the load does not count.
    run.records[1].outside.machine.steal_percent = [vec![30; 5], vec![0; 5], vec![99; 5]].concat();
    run.process(3).retransmissions = vec![100, 0, 50];
    let verdict = run.verdict();
    let steal = verdict.fitness.steal_percent.unwrap();
    assert_eq!((steal.each, steal.highest_at), ([(0, 2.0), (1, 15.0)].into(), 1));
    assert_eq!(verdict.fitness.retransmissions_per_s.unwrap().each, [(3, 15.0)].into());
    assert!(verdict.fitness.tcp_timeouts_per_s.is_none());
    assert!(
        verdict.bottlenecks[0]
            .starts_with("a hypervisor took the machine's cores away on machine 1")
    );
}
