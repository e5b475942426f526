//! The promise `counts_once`, and the metrics of the readers of payments.

use super::{Finding, Run, Window};
use crate::record::{Keys, Payee, Reading, STRETCH_SLOTS, Sum};
use crate::scenario::Node;
use crate::words::count;

/// Holds each stretch that a payee read whole against what the raw log says should count there. A payee
/// verifies, so this holds at a liar too. In the raw log, each key must count once and under its own payer.
pub(super) fn counts_once(run: &Run) -> Finding {
    let mut finding = Finding::default();
    let slots = |reading: &Reading| reading.stretches.values().map(|it| it.slots).sum::<u64>();
    let references = run.honest_readings().filter(|reading| reading.passed_over.is_some());
    let Some(reference) = references.max_by_key(|reading| slots(reading)) else { return finding };
    let mut compared = 0;
    for Payee { reader, node, from, next, counted, .. } in run.payees() {
        for number in from.0 / STRETCH_SLOTS..next.0.min(slots(reference)) / STRETCH_SLOTS {
            let due = reference.counted.get(reader).and_then(|sums| sums.get(&number));
            let [due, got] = [due, counted.get(&number)].map(|it| it.copied().unwrap_or_default());
            if got != due {
                finding.breach(format!(
                    "in {}, a payee at node {node} counted {} payments that are not the {} that count",
                    super::finding::slots(number),
                    got.count,
                    due.count
                ));
            }
            compared += due.count;
        }
    }
    let Keys { distinct, expired, doubled, misattributed } = reference.keys;
    for (found, what) in [(doubled, "a second time"), (misattributed, "under another payer")] {
        if let Some((slot, index)) = found.first {
            let keys = count(found.count);
            finding.breach(format!("{keys} keys count {what}, the first at {slot}.{index}"));
        }
    }
    let (mut saved, mut called_late) = (0, Sum::default());
    for group in run.groups(None).filter(|group| group.via_gateway) {
        saved += group.saved.iter().sum::<u64>();
        called_late += group.expired_keys;
    }
    // The raw read may end before the last payments that have expired, but it can hold no others.
    let has_others = expired.count >= called_late.count && expired != called_late;
    if called_late.count + expired.count > 0 && run.unsaved() == 0 {
        let paid = distinct.saturating_sub(expired.count);
        if has_others || paid > saved {
            finding.breach(format!(
                "the log has {} payments that count and {} that have expired, which are not the {} \
                 that were saved and the {} that were called late",
                count(paid),
                count(expired.count),
                count(saved),
                count(called_late.count)
            ));
        }
    }
    finding.tested = compared + distinct > 0;
    finding.covered = format!(
        "{} payments compared at {} payees; the log has {} copies that do not count",
        count(compared),
        run.payees().count(),
        count(reference.passed_over.unwrap_or_default())
    );
    if distinct > 0 {
        finding.covered += &format!(", and {} keys of applications", count(distinct));
    }
    if called_late.count > 0 {
        let [found, told] = [expired.count, called_late.count].map(count);
        finding.covered += &format!(", with {found} of the {told} that were called late");
    }
    finding
}

impl Run {
    fn payees(&self) -> impl Iterator<Item = &Payee> {
        self.records().iter().flat_map(|record| &record.seen.payees)
    }

    /// The highest value among the payees of `node`.
    fn worst_payee(&self, node: Node, value: impl Fn(&Payee) -> Option<f64>) -> Option<f64> {
        self.payees().filter(|payee| payee.node == node).filter_map(value).reduce(f64::max)
    }

    pub(super) fn payee_p99_ms(&self, node: Node, window: Window) -> Option<f64> {
        self.worst_payee(node, |payee| {
            window.merged([&payee.latency].into_iter()).quantile(0.99, window.total(&payee.due))
        })
    }

    pub(super) fn payee_bytes_ratio(&self, node: Node, window: Window) -> Option<f64> {
        self.worst_payee(node, |Payee { received_bytes, payment_bytes, .. }| {
            super::metrics::ratio(window.total(received_bytes), window.total(payment_bytes))
        })
    }
}
