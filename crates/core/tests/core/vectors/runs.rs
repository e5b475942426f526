//! One proof for many transactions, as a stream is sent it (rule P8).

use std::ops::Range;

use serde_json::{Value, json};

use super::log::{LARGE, Log};
use super::{Base, Cases, base64, flip_base64, increment, list, pop, repeat_first};

/// Indices 61 and 332 also have receipts of their own, which must equal those cut out of these runs.
const RUNS: [Range<u32>; 3] = [5..9, 61..71, 330..333];

pub fn all(log: &Log, cases: &mut Cases) {
    let indices = || RUNS.into_iter().flatten();
    let run = |indices: Range<u32>| {
        let transactions = indices.clone().map(|index| base64(log.transaction(LARGE, index)));
        json!({ "index": indices.start, "transactions": Value::from_iter(transactions) })
    };

    let pages = log.pages(LARGE, indices());
    let value = json!({ "order": log.order(LARGE), "pages": pages, "runs": RUNS.map(run) });
    let mut base =
        cases.valid("runs", "runs with a page proof", value, log.entries(LARGE, indices()));
    forge_runs(&mut base);
    base.forged("only f acks", "/order/acks", pop);
    base.forged("a run left out", "/runs", |it| drop(list(it).remove(1)));
    base.forged_path("its pages", "/pages/path");
    base.forged_bytes("its fingerprints", "/pages/fingerprints");

    let tree = log.slots[LARGE].batch.tree();
    let with_path = |indices: Range<u32>| {
        let mut value = run(indices.clone());
        value["path"] = json!(tree.range_path(indices.start as usize..indices.end as usize));
        value
    };
    let value = json!({ "log": log.checkpointed(LARGE), "runs": RUNS.map(with_path) });
    let mut base =
        cases.valid("runs", "runs under a checkpoint", value, log.entries(LARGE, indices()));
    forge_runs(&mut base);
    base.forged("only f acks", "/log/acks", pop);
    base.forged_path("a run", "/runs/1/path");
}

fn forge_runs(base: &mut Base) {
    base.harmless("a run that was sent twice", "/runs", repeat_first);
    base.forged("a run moved by one", "/runs/1/index", increment);
    base.forged("a false transaction inside a run", "/runs/1/transactions/4", flip_base64);
    base.forged("two transactions exchanged", "/runs/1/transactions", |it| list(it).swap(8, 9));
    base.forged("a run beyond the batch", "/runs/2/transactions", repeat_first);
    for (why, false_one) in [("before", 0), ("after", RUNS.len())] {
        base.forged(
            &format!("other bytes at the same index, {why} the true ones"),
            "/runs",
            |it| {
                repeat_first(it);
                flip_base64(&mut it[false_one]["transactions"][0]);
            },
        );
    }
}
