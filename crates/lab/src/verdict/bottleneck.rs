//! Signs that a figure says more about the lab or the machine than about Tidelog.
//!
//! None of them fails a run. They are printed beside the figures, so that a miss is not blamed on
//! the protocol, nor a pass credited to a load that was never really offered.

use super::Run;
use crate::record::Record;

/// A sign is reported once it shows in more than one in this many seconds of the load.
const ONE_IN: usize = 20;

struct Sign {
    series: fn(&Record) -> &[u32],
    above: u32,
    unit: &'static str,
    meaning: &'static str,
}

const SIGNS: [Sign; 5] = [
    Sign {
        series: |record| &record.outside.machine.busy_percent,
        above: 90,
        unit: "%",
        meaning: "the machine's cores were saturated",
    },
    Sign {
        series: |record| &record.outside.machine.steal_percent,
        above: 10,
        unit: "%",
        meaning: "a hypervisor took the machine's cores away",
    },
    Sign {
        series: |record| &record.outside.machine.io_wait_percent,
        above: 20,
        unit: "%",
        meaning: "the machine was waiting for its disk",
    },
    Sign {
        series: |record| &record.seen.load_late_ms,
        above: 100,
        unit: " ms",
        meaning: "the lab sent its load late",
    },
    Sign {
        series: |record| &record.outside.machine.links_late_ms,
        above: 50,
        unit: " ms",
        meaning: "the lab's links delivered late",
    },
];

/// One sentence for each sign that showed, with the figures of the machine where it showed longest.
pub fn find(run: &Run) -> Vec<String> {
    let window = run.whole_load();
    let describe = |sign: &Sign| {
        let series = |record| window.of((sign.series)(record)).iter();
        let seconds = |record| series(record).filter(|&&value| value > sign.above).count();
        let worst = run.records().iter().max_by_key(|record| seconds(record))?;
        let peak = series(worst).max()?;
        let Sign { above, unit, meaning, .. } = sign;
        let shows = |record| seconds(record) * ONE_IN > window.until;
        let showing = run.records().iter().filter(|record| shows(record)).count();
        let place = match (showing, run.records().len()) {
            (_, 1) => String::new(),
            (1, _) => format!(" on machine {}", worst.machine),
            (_, all) => {
                format!(" on {showing} of {all} machines, most on machine {}", worst.machine)
            }
        };
        shows(worst).then(|| {
            format!(
                "{meaning}{place}: over {above}{unit} in {} of {} seconds, at worst {peak}{unit}",
                seconds(worst),
                window.until
            )
        })
    };
    SIGNS.iter().filter_map(describe).chain(lost_packets(run)).collect()
}

/// A loss slows its connection for many seconds, so even one is reported.
fn lost_packets(run: &Run) -> Option<String> {
    let machines = run.records().iter().map(|record| &record.outside.machine);
    let lost = machines.flat_map(|machine| run.whole_load().of(&machine.links_lost_packets));
    let lost: u64 = lost.copied().map(u64::from).sum();
    (lost > 0).then(|| format!("the lab's links could not keep up, and lost {lost} packets"))
}
