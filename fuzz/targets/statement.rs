//! A statement whose lines are bent, repeated, moved or left out. If it still passes, it has exactly the payments of
//! the period that it then names.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/core/tests/core/epochs.rs"]
mod epochs;
#[allow(dead_code)]
#[path = "../../crates/core/tests/core/report.rs"]
mod report;
#[allow(dead_code)]
#[path = "../../crates/core/tests/core/signed_log.rs"]
mod signed_log;
#[allow(dead_code)]
#[path = "../../crates/core/tests/core/timed_log.rs"]
mod timed_log;

use std::sync::LazyLock;

use signed_log::SignedLog;
use tidelog_core::{Cluster, StatementLine};
use tidelog_fuzz::{Edit, bend_value};
use timed_log::{at, keys_in};

static TRUTH: LazyLock<(Cluster, Vec<StatementLine>)> = LazyLock::new(|| {
    let log = SignedLog::timed();
    let pages = |slots: std::ops::Range<_>| [log.checkpointed(slots.clone()), log.report().attested(slots, &[4, 5])];
    let pages = [5..15, 0..7, 5..10, 9..18].into_iter().flat_map(pages);
    (log.cluster(), [log.heading(1..4)].into_iter().chain(pages).collect())
});

libfuzzer_sys::fuzz_target!(|input: (Vec<Edit>, Vec<(u8, Vec<Edit>)>)| {
    let ((cluster, truth), (heading, rest)) = (&*TRUTH, input);
    let bent = |(at, edits): (u8, Vec<Edit>)| bend_value(&truth[usize::from(at) % truth.len()], &edits);
    let lines = Vec::from_iter([(0, heading)].into_iter().chain(rest).take(5).filter_map(bent));
    let (Ok(keys), [StatementLine::Statement(heading), ..]) = (keys_in(cluster, &lines), &lines[..]) else {
        return;
    };
    let paid = [(0, "untimed"), (0, "at-0"), (1, "at-1"), (2, "at-2"), (5, "at-5")];
    let paid = paid.iter().filter(|(minute, _)| (heading.since..heading.until).contains(&at(*minute).into()));
    let of_topic = |(_, key): &(u32, &str)| match &heading.topic[..] {
        b"bob" => Some(key.to_string()),
        b"carol" => Some(format!("{key}-other")),
        _ => None,
    };
    assert_eq!(keys, Vec::from_iter(paid.filter_map(of_topic)));
});
