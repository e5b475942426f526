//! Rule R10: a task that was handed out before the whole log was cut back, and ends after that.

use tidelog_core::Slot;
use tidelog_protocol::retrieval::Job;
use tidelog_protocol::wire::retrieval::{Answer, Holding};
use tidelog_store::{Accused, Disk, Judged};

use crate::cluster::{Cluster, seconds};
use crate::validator::{Manner, call_all_invalid};

const VICTIM: usize = 0;
const LIAR: usize = 3;

fn replace_whole(answer: &mut Answer, by: fn(&[u8]) -> Holding) {
    let Answer::Holdings(holdings) = answer else { return };
    for holding in holdings {
        if let Holding::Whole(bytes) = holding {
            *holding = by(bytes);
        }
    }
}

fn finish(cluster: &mut Cluster, index: usize, jobs: impl IntoIterator<Item = Job>) {
    let now = cluster.now;
    jobs.into_iter().for_each(|job| cluster[index].perform(now, job));
}

/// The liar owns a clean batch, and sends the victim false bytes for it. While those wait to be
/// judged, the victim loses its log and gathers true chunks. Returns the slot once all have read it.
fn read_across_a_cut_back(false_prints: bool) -> (Cluster, Slot) {
    let mut cluster = Cluster::new(4);
    cluster.grow(1, 3_000).run_for(seconds(2));
    (0..LIAR).for_each(|index| cluster[index].stuck_appends = Some(Vec::new()));
    cluster.grow(1, 3_000).run_for(seconds(2));

    cluster[VICTIM].stuck_judging = Some(Vec::new());
    cluster[LIAR].manner = Manner::Lying(|answer| {
        replace_whole(answer, |bytes| Holding::Whole(bytes.iter().map(|byte| !byte).collect()));
    });
    let slot = cluster.disperse_small(LIAR, false_prints);
    cluster.order();
    cluster.run_for(seconds(2));
    let stale = cluster[VICTIM].stuck_judging.replace(Vec::new()).unwrap();
    assert_eq!(stale.len(), 1);

    // An append fails, and the log finds its files gone when it reopens them.
    cluster[LIAR].manner = Manner::Lying(|answer| replace_whole(answer, |_| Holding::Missing));
    let (disk, appends) = (cluster[VICTIM].disk.clone(), cluster[VICTIM].stuck_appends.take());
    disk.set_full(true);
    finish(&mut cluster, VICTIM, appends.unwrap());
    disk.set_full(false);
    for path in disk.files().into_keys().filter(|path| path.starts_with("log/")) {
        disk.remove(&path).unwrap();
    }
    assert_eq!(cluster.run_for(seconds(5))[VICTIM].retrieved(), Slot(0));

    let fresh = cluster[VICTIM].stuck_judging.take().unwrap();
    finish(&mut cluster, VICTIM, stale.into_iter().chain(fresh));
    for index in 1..LIAR {
        let appends = cluster[index].stuck_appends.take().unwrap();
        finish(&mut cluster, index, appends);
    }
    cluster.run_for(seconds(10));
    (cluster, slot)
}

#[test]
fn an_old_failure_does_not_split_honest_validators_on_a_clean_batch() {
    let (cluster, slot) = read_across_a_cut_back(true);
    let judged = [0, 1, 2].map(|index| cluster[index].store().log().judged(slot).unwrap());
    assert_eq!(judged, [Some(Judged::Clean); 3]);
}

#[test]
fn an_old_failure_does_not_accuse_the_owner_of_a_batch_that_is_coded_by_the_rules() {
    let (cluster, _) = read_across_a_cut_back(false);
    cluster.assert_has_log(VICTIM);
    assert_eq!(cluster[VICTIM].store().accused(), Vec::<Accused>::new());
}

/// The liar's word and that of a misled validator would be f + 1 (rule R6).
#[test]
fn an_old_failure_does_not_spread_to_a_validator_that_reads_later() {
    let (mut cluster, slot) = read_across_a_cut_back(true);
    cluster[LIAR].manner = Manner::Lying(call_all_invalid);
    // Validator 1 is slow for a while, and 2 reads the log again.
    cluster[1].manner = Manner::Silent;
    cluster[2].wipe();
    cluster.bring_back(2).run_for(seconds(20));
    cluster[1].manner = Manner::Honest;
    cluster.run_for(seconds(60));
    assert_eq!(cluster[2].store().log().judged(slot).unwrap(), Some(Judged::Clean));
}
