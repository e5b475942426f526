//! From records on disk to the files that people and scripts read.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tidelog_lab::record::{
    BothWays, Group, Histogram, Reading, Reconnects, STRETCH_SLOTS, Scraped, Stretch, Sum, Ticks,
};
use tidelog_lab::report::publish;

use crate::made_up::MadeUp;

#[test]
fn the_folders_of_two_machines_become_one_report() {
    let run = MadeUp::with(
        "[[event]]\nat = 2\nfor = 3\nnodes = '0..2'\ndo = 'throttle'\nmbps = 10\n\
         [[expect]]\nmetric = 'saved_tx_per_s'\nmin = 41",
    );
    let dir = tempfile::tempdir().unwrap();
    let folders = ["a", "b"].map(|name| dir.path().join(name));
    for (record, folder) in run.records.iter().zip(&folders) {
        record.write(folder).unwrap();
    }
    assert!(!publish(&folders, dir.path()).unwrap());

    let read = |name| std::fs::read_to_string(dir.path().join(name)).unwrap();
    let report: Value = serde_json::from_str(&read("report.json")).unwrap();
    let promises = json!({
        "saved_stays": true, "prefix": true, "same_bytes": true, "no_stale_reads": true,
        "all_committed": true
    });
    let missed = json!([{
        "metric": "saved_tx_per_s", "value": 40.0, "held": false, "min": 41.0, "from": 0, "until": 10
    }]);
    assert_eq!(report["passed"], false);
    assert_eq!((&report["promises"], &report["expect"]), (&promises, &missed));
    let figures = ["saved_tx_per_s", "saved_p50_ms", "saved_p99_ms"].map(|key| &report[key]);
    assert_eq!(figures, [40.0, 100.0, 400.0]);

    let page = read("report.html");
    assert!(page.contains(&read("plots/throughput.svg")));
    assert!(read("plots/throughput.svg").contains("throttle"));
    assert!(page.contains("<code>throttle</code></td><td>at 0..2</td><td>10 Mbps"));
    assert!(!page.contains("src=") && !page.contains("href="), "the page needs another file");
}

/// The worst case is a machine with one validator, which is followed, among 128 unpaced lanes.
/// It makes 30 connections a second, and its clients use 16 links.
#[test]
fn three_minutes_at_the_target_take_under_400_kb_a_validator() {
    const STRETCHES: u64 = 180 * 128 * 6 / STRETCH_SLOTS;
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let sum =
        |rng: &mut ChaCha8Rng| Sum { count: rng.random_range(0..20_000), digest: rng.random() };
    let waits = |rng: &mut ChaCha8Rng, a_second| {
        let mut seconds = vec![Histogram::default(); 180];
        for second in &mut seconds {
            (0..a_second).for_each(|_| second.record(rng.random_range(500..5000)));
        }
        seconds
    };
    let reading = |rng: &mut ChaCha8Rng, every| {
        let stretch = |number| {
            let (order, content, at_receipts) = (rng.random(), sum(rng), Some(sum(rng)));
            (
                number,
                Stretch { slots: STRETCH_SLOTS, order, content, at_receipts, ..Stretch::default() },
            )
        };
        Reading {
            stretches: (0..STRETCHES).step_by(every).map(stretch).collect(),
            ..Reading::default()
        }
    };

    let [mut record, _] = MadeUp::with("").records;
    let seen = &mut record.seen;
    seen.groups =
        [15_000, 5].map(|rate| Group { latency: waits(rng, rate), ..Group::default() }).into();
    seen.arrivals = vec![Ticks((0..18_000).step_by(15).map(|tick| (tick, tick)).collect()); 2];
    seen.receipts = (0..STRETCHES).map(|number| (number, sum(rng))).collect();
    seen.readings =
        vec![Reading { readable: waits(rng, 150_000), ..reading(rng, 1) }, reading(rng, 27)];

    let series =
        |rng: &mut ChaCha8Rng| Vec::from_iter((0..180).map(|_| rng.random_range(0..1 << 24)));
    let both = |rng: &mut ChaCha8Rng| BothWays { up_bytes: series(rng), down_bytes: series(rng) };
    let reconnects = (0..30 * 180).map(|made| {
        let (peer, channel) = (rng.random_range(0..128), "bulk".into());
        Reconnects { second: made / 30, peer, channel, count: 1 }
    });
    let scraped = Scraped {
        reconnects: reconnects.collect(),
        votes: both(rng),
        chunks: both(rng),
        bulk: both(rng),
        useful_download_bytes: series(rng),
        receipts: series(rng),
        stage_ms: std::array::from_fn(|_| series(rng)),
    };
    seen.scraped = [(0, scraped)].into();
    seen.client_bytes = (0..16).map(|node| (node, both(rng))).collect();

    let dir = tempfile::tempdir().unwrap();
    let bytes = record.write(dir.path()).unwrap().metadata().unwrap().len();
    assert!(bytes < 400_000, "{bytes} bytes");
}
