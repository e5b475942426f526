//! An envelope never changes once it is stamped, or a payment that was sent could count twice.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{MAX_TRANSACTION_BYTES, Payment};
use tidelog_gateway::outbox::{Draft, Limits, Outbox};

use crate::fixture::{Folder, HOUR, LIMITS, saved_at, validity};

fn draft(outbox: &Outbox, key: u64, topics: usize, bytes: usize) -> Option<Draft> {
    let topics = Vec::from_iter((0..topics).map(|it| it.to_string()));
    outbox.identity().draft(&format!("{key:05}"), &topics, &vec![7; bytes]).ok()
}

/// Some payments stay pending for long, so they are written again while their stamps are deleted.
#[test]
fn seals_and_salts_outlast_restarts_and_the_deleting_of_segments() {
    for seed in 0..10 {
        let (folder, mut rng) = (Folder::new(seed), ChaCha8Rng::seed_from_u64(seed));
        let (mut outbox, mut sent) = (folder.open(), Vec::new());
        for round in 0..150 {
            let now = round * HOUR;
            for key in 4 * round..4 * round + rng.random_range(1..=4) {
                let topics = rng.random_range(0..Payment::MAX_TOPICS);
                outbox.accept(&[draft(&outbox, key, topics, 1000).unwrap()], now).unwrap();
            }
            if rng.random_bool(0.7) {
                sent.extend(outbox.stamp(validity(round)).unwrap());
            }
            while sent.len() > 8 {
                let stuck = if round % 40 == 0 { 0 } else { 4 };
                let payment = sent.remove(rng.random_range(stuck..sent.len()));
                outbox.settle(saved_at(round, &payment), now).unwrap();
            }
            outbox.sync().unwrap();
            if rng.random_bool(0.2) {
                drop(outbox);
                folder.disk.power_cut();
                outbox = folder.open();
            }
            let unsettled = outbox.unsettled();
            assert!(unsettled.len() == sent.len() && sent.iter().all(|it| unsettled.contains(it)));
        }
        assert!(!folder.disk.files().contains_key("pending/0000000003"), "too little was deleted");
    }
}

#[test]
fn a_payment_without_room_for_a_seal_or_a_salt_is_sent_without() {
    let limits = Limits { pending_bytes: 1 << 30, disk_bytes: 1 << 30, ..LIMITS };
    let folder = Folder::new(0);
    let mut outbox = folder.open_with(limits).unwrap();
    let largest =
        (0..=MAX_TRANSACTION_BYTES).rfind(|it| draft(&outbox, 0, 0, *it).is_some()).unwrap();
    let mut sent = Vec::new();
    for spare in 0..64 {
        let draft = draft(&outbox, spare as u64, 0, largest - spare).unwrap();
        outbox.accept(&[draft], 0).unwrap();
        let stamped = outbox.stamp(validity(1)).unwrap();
        let payment = &stamped[0];
        assert_eq!(payment.data().len(), largest - spare);
        assert_eq!(payment.topics().count() > 1, spare >= 10, "a salt takes 10 bytes");
        assert_eq!(stamped.iter().flat_map(|it| outbox.sealer().seals(it)).count(), 1);
        sent.extend(stamped);
    }
    outbox.sync().unwrap();
    drop(outbox);
    assert!(folder.open_with(limits).unwrap().unsettled() == sent);
}
