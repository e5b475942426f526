//! What it takes to restore a lost disk, when no validator downloads the log (rule S7).

use tidelog_core::Slot;
use tidelog_protocol::wire::retrieval::Message;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Shape};
use tidelog_store::{Disk, Judged};

use crate::SECOND;
use crate::mirrors::{MISCODE, count, voters};

const BATCH_BYTES: usize = 100_000;

/// A cluster of this shape with small chunk stores, and a log of so many `batches`.
fn with_log(mut shape: Shape, batches: usize) -> Cluster {
    shape.rules.default_quota.unordered_bytes = 3 * BATCH_BYTES as u64;
    shape.rules.default_quota.batches_per_s = 10;
    let lanes = shape.n.min(20);
    let mut cluster = Cluster::of(shape.with_least_chunk_budget());
    for _ in 0..batches / lanes {
        let requests =
            Vec::from_iter((0..lanes as u16).map(|at| cluster.submit_any(at, BATCH_BYTES)));
        cluster.run_until("receipts", |cluster| requests.iter().all(|it| cluster.is_saved(*it)));
        cluster.run_for(SECOND / 5);
    }
    cluster.run_until_quiet().run_for(2 * SECOND);
    cluster
}

/// Starts validator 0 on the disk that it has been given. Returns the bytes of all the answers that it
/// gets until it is restored, blocks included, for each byte of the log.
fn share_fetched(cluster: &mut Cluster) -> f64 {
    let bytes = count(cluster, |packet| match packet.envelope().map(|it| &it.message) {
        Some(Message::Part(part)) if packet.to.0 == 0 => part.bytes.len(),
        _ => 0,
    });
    cluster.start(0).run_until("it to be restored", |cluster| cluster.is_restored(0));
    let store = cluster.stores(0).store();
    let mut log_bytes = 0;
    for slot in (0..cluster.summary(0).restore_to.0).map(Slot) {
        let header = *store.blocks().containing(slot).unwrap().unwrap().header(slot).unwrap();
        assert!(header.length == 0 || store.chunk(&header, slot).unwrap().is_some(), "slot {slot}");
        log_bytes += header.length as usize;
    }
    println!("{} bytes for a log of {log_bytes}", bytes.get());
    bytes.get() as f64 / log_bytes as f64
}

#[test]
fn with_a_mirror_it_fetches_little_more_than_a_kth_of_the_log() {
    let mut cluster = with_log(voters(16, 1, 0), 160);
    let share = share_fetched(cluster.wipe(0));
    assert!(share < 1.1 / 6.0, "{share}");
}

/// The paths of a chunk are a fifth of it here, since the batches are small.
#[test]
fn at_128_validators_that_is_about_a_44th() {
    let mut cluster = with_log(voters(128, 1, 0), 100);
    let share = share_fetched(cluster.wipe(0));
    assert!(share < 1.5 / 44.0, "{share}");
}

#[test]
fn mirrors_that_lie_beside_an_honest_one_cost_it_few_more_bytes() {
    let mut cluster = with_log(voters(16, 4, 3), 160);
    cluster.lie(17, [Lie::BadChunks]).lie(18, [Lie::Withhold]).lie(19, [Lie::Replay]);
    let share = share_fetched(cluster.wipe(0));
    assert!(share < 2.0 / 6.0, "{share}");
}

#[test]
fn a_validator_that_downloads_helps_as_a_mirror_does() {
    let mut shape = voters(16, 0, 0);
    shape.vote_only.pop();
    let share = share_fetched(with_log(shape, 160).wipe(0));
    assert!(share < 1.1 / 6.0, "{share}");
}

#[test]
fn with_no_honest_helper_it_fetches_the_log_once_and_keeps_a_kth() {
    for mirrors in [0, 1] {
        let mut cluster = with_log(voters(16, mirrors, mirrors), 160);
        (16..16 + mirrors).for_each(|mirror| _ = cluster.lie(mirror, [Lie::BadChunks]));
        let share = share_fetched(cluster.wipe(0));
        let on_disk: u64 = cluster.disk(0).files().values().sum();
        assert!((0.9..1.2).contains(&share), "{share}");
        assert!(on_disk < 160 * BATCH_BYTES as u64 / 4, "{on_disk}");
    }
}

#[test]
fn it_fetches_nothing_that_a_surviving_bucket_holds_and_uploads_none_of_it_again() {
    let mut cluster = with_log(voters(7, 1, 0), 210);
    let old = cluster.disk(0).snapshot();
    let spilled = |files: std::collections::BTreeMap<String, u64>| -> u64 {
        files.iter().filter(|(path, _)| path.starts_with("archive/spilled")).map(|it| it.1).sum()
    };
    cluster.wipe(0);
    for path in old.files().into_keys().filter(|path| path.starts_with("archive/")) {
        cluster.disk(0).write(&path, 0, &old.read(&path, 0, usize::MAX).unwrap()).unwrap();
    }
    let (log_bytes, survived) = (210.0 * BATCH_BYTES as f64, spilled(old.files()) as f64);
    let fetched = share_fetched(&mut cluster) * log_bytes;
    let (kept, needed) = (spilled(cluster.disk(0).files()) as f64, log_bytes / 3.0);
    println!("{survived} bytes survived, and it keeps {kept}");
    assert!(survived > 0.7 * needed, "{survived}");
    assert!(survived + fetched < 1.05 * needed && kept < 1.05 * needed, "{fetched}, {kept}");
}

#[test]
fn a_validator_that_downloads_is_restored_before_it_has_caught_up() {
    let mut shape = voters(7, 1, 0);
    shape.vote_only.remove(0);
    let mut cluster = with_log(shape, 70);
    // Its whole log takes nothing, as if its link were too thin ever to get anywhere.
    cluster.wipe(0).start(0).disk(0).fail_writes(Some("log/0"));
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.retrieved(0), Slot(0));
    assert!(cluster.is_restored(0), "{:?}", cluster.stores(0).store().health());
}

/// In the end no disk is left that ever voted for the old batches, and no mirror that has them.
#[test]
fn every_disk_is_replaced_in_turn_amid_unclean_batches_and_lying_mirrors() {
    for (seed, honest_mirrors) in [(0, 0), (1, 1), (2, 0), (3, 1)] {
        let shape = Shape { seed, ..voters(7, 2 + honest_mirrors, 2) }.with_liar(6);
        let mut cluster = Cluster::of(shape);
        let liars = [7 + honest_mirrors, 8 + honest_mirrors];
        cluster.lie(liars[0], [Lie::FalseBatches, Lie::Flood, Lie::Replay]);
        cluster.lie(liars[1], [Lie::BadChunks, Lie::Leech, Lie::FalseReports]);
        cluster.lie(6, [MISCODE, Lie::BadChunks, Lie::FalseReports]);
        let mut payments = Vec::new();
        for id in (0..6).chain(0..2) {
            let payment = cluster.submit_any(id, 5_000);
            cluster.run_until("a receipt", |cluster| cluster.is_saved(payment)).replace_disk(id);
            payments.push(payment);
        }

        (6..9 + honest_mirrors).for_each(|id| _ = cluster.kill(id));
        cluster.wipe(0).set_vote_only(0, false).start(0).run_until_quiet().read_everything();
        assert!(payments.iter().all(|payment| cluster.positions_of(*payment).len() == 1));
        let log = cluster.stores(0).store().log();
        let judged = Vec::from_iter((0..log.len().0).map(|it| log.judged(Slot(it)).unwrap()));
        for verdict in [Judged::Mended, Judged::Invalid] {
            let count = judged.iter().filter(|it| **it == Some(verdict)).count();
            assert!(count > 10, "seed {seed} has {count} batches that are {verdict:?}");
        }
    }
}
