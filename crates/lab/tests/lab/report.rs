//! From records on disk to the files that people and scripts read.

use serde_json::{Value, json};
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
    assert!(page.contains("throttle 0..2 10 Mbps"));
    assert!(!page.contains("src=") && !page.contains("href="), "the page needs another file");
}
