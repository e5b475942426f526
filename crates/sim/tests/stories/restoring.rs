//! What a validator with a new disk fetches, and from whom (rules H10 and S7).

use std::cell::Cell;
use std::rc::Rc;

use tidelog_core::{Slot, ValidatorId};
use tidelog_protocol::retrieval::Storage;
use tidelog_protocol::wire::retrieval::Message;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Shape};
use tidelog_store::MemoryDisk;

use crate::SECOND;

const BATCHES: usize = 60;
const BATCH_BYTES: usize = 100_000;

/// Saves `count` transactions of so many `bytes`, each in a batch of its own.
pub fn fill(cluster: &mut Cluster, count: usize, bytes: usize) {
    for at in (0..4).cycle().take(count) {
        let request = cluster.submit_any(at, bytes);
        cluster.run_until("a receipt", |cluster| cluster.is_saved(request));
    }
}

pub fn bytes_in(disk: &MemoryDisk, folder: &str) -> u64 {
    let files = disk.files().into_iter();
    files.filter(|(path, _)| path.starts_with(folder)).map(|(_, size)| size).sum()
}

/// Has a validator read the whole log out of its peers' shares.
#[track_caller]
pub fn read_with_a_new_disk(cluster: &mut Cluster, id: u16) {
    cluster.wipe(id).set_vote_only(id, false).start(id).run_until_quiet().read_everything();
    assert_eq!(cluster.retrieved(id), cluster.ordered());
}

/// Sixteen validators with a log of 6 MB, of which the last few download and may be `liars`.
fn with_helpers(helpers: u16, liars: u16) -> Cluster {
    let vote_only = (0..16 - helpers).map(ValidatorId).collect();
    let shape = (16 - helpers..).take(liars.into()).fold(Shape::of(16), Shape::with_liar);
    let mut cluster = Cluster::of(Shape { vote_only, ..shape });
    fill(&mut cluster, BATCHES, BATCH_BYTES);
    cluster.run_until_quiet().run_for(5 * SECOND);
    cluster
}

/// Replaces the disk of validator 0. Returns what it has fetched and what it keeps, as parts of the log.
pub fn fetched_and_kept(cluster: &mut Cluster) -> (f64, f64) {
    let fetched = Rc::new(Cell::new(0));
    let counter = fetched.clone();
    cluster.hold(move |packet| {
        if let Some(Message::Part(part)) = packet.envelope().map(|it| &it.message) {
            counter.set(counter.get() + if packet.to.0 == 0 { part.bytes.len() } else { 0 });
        }
        false
    });
    assert_eq!(cluster.replace_disk(0).retrieved(0), Slot(0));
    let (log, kept) = ((BATCHES * BATCH_BYTES) as f64, bytes_in(cluster.disk(0), "archive"));
    println!("it has fetched {} bytes and keeps {kept}, of {log}", fetched.get());
    (fetched.get() as f64 / log, kept as f64 / log)
}

/// k is 6, so a chunk is 0.167 of its batch.
#[test]
fn with_one_helper_it_fetches_only_its_own_chunks() {
    let (fetched, kept) = fetched_and_kept(&mut with_helpers(1, 0));
    assert!(fetched < 0.19 && (0.16..0.19).contains(&kept), "{fetched} and {kept}");
}

#[test]
fn without_a_helper_it_rebuilds_each_batch_once_and_keeps_only_its_chunk() {
    let (fetched, kept) = fetched_and_kept(&mut with_helpers(0, 0));
    assert!((1.0..1.15).contains(&fetched) && kept < 0.19, "{fetched} and {kept}");
}

#[test]
fn lying_helpers_neither_plant_a_false_share_nor_make_it_rebuild_the_log() {
    for lie in [Lie::BadChunks, Lie::FalseVerdicts, Lie::Withhold] {
        let mut cluster = with_helpers(5, 4);
        (11..15).for_each(|liar| _ = cluster.lie(liar, [lie.clone()]));
        let (fetched, kept) = fetched_and_kept(&mut cluster);
        assert!(fetched < 0.6 && kept < 0.19, "{lie:?}: {fetched} and {kept}");
    }
}

#[test]
fn if_every_helper_lies_it_rebuilds() {
    let mut cluster = with_helpers(4, 4);
    (12..16).for_each(|liar| _ = cluster.lie(liar, [Lie::BadChunks]));
    assert!(fetched_and_kept(&mut cluster).1 < 0.19);
}

/// Rule H11.
#[test]
fn a_new_disk_takes_nothing_that_it_has_lost_for_a_legacy_slot_however_soon_it_votes() {
    let vote_only = (0..7).map(ValidatorId).collect();
    let mut cluster = Cluster::of(Shape { vote_only, ..Shape::of(7) });
    fill(cluster.set_regions([[1]]), 8, 5000);
    cluster.wipe(6).start(6);
    // Blocks follow each other so fast that it votes before its retriever's next inspection.
    for _ in 0..BATCHES {
        fill(&mut cluster, 1, 5000);
        assert_eq!(cluster.stores(6).download_end(), Slot(0));
    }
    cluster.run_until("it to be restored", |cluster| cluster.is_restored(6));
    assert_eq!(cluster.retrieved(6), Slot(0));
}

/// Some of the liar's batches are unclean, and some are clean under false fingerprints.
#[test]
fn every_disk_is_replaced_three_times_while_nobody_downloads_and_every_slot_still_reads() {
    let vote_only = (0..7).map(ValidatorId).collect();
    let mut cluster = Cluster::of(Shape { vote_only, ..Shape::of(7).with_liar(6) });
    for _ in 0..3 {
        cluster.lie(6, [Lie::Miscode { batches_per_s: 10.0, batch_bytes: 3000 }]).start(6);
        fill(cluster.run_for(3 * SECOND), 8, 5000);
        cluster.lie(6, [Lie::BadChunks]);
        (0..6).for_each(|id| assert_eq!(cluster.replace_disk(id).retrieved(id), Slot(0)));
    }
    read_with_a_new_disk(cluster.kill(6), 0);
    assert!(cluster.invalid_slots().len() > 10 && cluster.proven_in_mended() > 0);
}

#[test]
fn a_restoration_that_power_cuts_interrupt_goes_on_where_it_was() {
    let mut cluster = with_helpers(0, 0);
    cluster.wipe(0).start(0);
    for tenths in 1.. {
        if cluster.run_for(tenths * SECOND / 10).is_restored(0) {
            break;
        }
        cluster.restart(0);
    }
    assert!(bytes_in(cluster.disk(0), "archive") < (BATCHES * BATCH_BYTES / 5) as u64);
}
