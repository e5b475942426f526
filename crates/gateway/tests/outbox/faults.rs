//! Whatever the disk does, what was once synced stays as it was: a key, its envelope and its outcome.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::Payment;
use tidelog_gateway::outbox::{Answer, Known, Limits, Outbox, Outcome, Settlement};

use crate::fixture::{Folder, LIMITS, offer, saved_at, validity};

/// What has been seen of a key after a sync, and so may have been acted on.
#[derive(Default)]
struct Seen {
    envelope: Option<Payment>,
    outcome: Option<Outcome>,
}

type World = BTreeMap<String, Seen>;

fn key_of(payment: &Payment) -> String {
    String::from_utf8(payment.key().to_vec()).unwrap()
}

/// One group commit. `None` if the disk failed.
fn round(outbox: &mut Outbox, world: &mut World, rng: &mut ChaCha8Rng) -> Option<()> {
    let newest = world.len();
    let keys = [(); 4].map(|()| rng.random_range(newest.saturating_sub(4)..newest + 4).to_string());
    let mut answers = Vec::new();
    for key in keys {
        answers.push((offer(outbox, &key, 0).ok()?, key));
    }
    let mut sent = outbox.unsettled();
    for payment in sent.iter().filter(|_| rng.random()).collect::<Vec<_>>() {
        let settlement = match rng.random_range(0..1000) {
            0..100 => Settlement::expired(vec![payment.bytes().clone()]),
            slot => saved_at(slot, payment),
        };
        outbox.settle(settlement, 0).ok()?;
    }
    if rng.random() {
        sent.extend(outbox.stamp(validity(rng.random_range(0..1000))).ok()?);
    }
    outbox.sync().ok()?;

    for (answer, key) in answers {
        let is_new = matches!(answer, Answer::Pending { new: true, .. });
        assert!(!(is_new && world.contains_key(&key)), "{key} was taken twice");
        assert!(!matches!(answer, Answer::Conflict));
        world.entry(key).or_default();
    }
    for payment in sent {
        let seen = world.entry(key_of(&payment)).or_default();
        assert_eq!(seen.envelope.get_or_insert(payment.clone()), &payment, "a second envelope");
    }
    let unsettled = outbox.unsettled();
    for (key, seen) in world {
        match outbox.status(key).unwrap().unwrap_or_else(|| panic!("{key} is lost")) {
            Known::Settled(settlement, offset) => {
                let outcome = settlement.outcome(offset);
                assert_eq!(*seen.outcome.get_or_insert(outcome), outcome, "a second outcome");
            }
            Known::Pending => {
                assert_eq!(seen.outcome, None, "the outcome of {key} is lost");
                assert!(seen.envelope.as_ref().is_none_or(|it| unsettled.contains(it)));
            }
        }
    }
    Some(())
}

fn history(seed: u64) -> World {
    let (folder, mut rng, mut world) =
        (Folder::new(seed), ChaCha8Rng::seed_from_u64(seed), World::new());
    // The same small segments, but no key is old enough to forget.
    let limits = Limits { keep: std::time::Duration::MAX, ..LIMITS };
    for _ in 0..12 {
        let fault = rng.random_range(0..4);
        match fault {
            0 => folder.disk.cut_power_after(rng.random_range(0..60)),
            1 => folder.disk.fail_sync_after(rng.random_range(0..12)),
            _ => {}
        }
        if let Ok(mut outbox) = folder.open_with(limits) {
            for _ in 0..4 {
                folder.disk.set_full(fault == 2 && rng.random());
                if round(&mut outbox, &mut world, &mut rng).is_none() {
                    break;
                }
            }
        }
        folder.disk.set_full(false);
        if fault == 0 || rng.random() {
            folder.disk.power_cut();
        }
    }
    world
}

#[test]
fn power_cuts_failed_syncs_and_a_full_disk_lose_and_double_nothing() {
    let worlds: Vec<_> = std::thread::scope(|scope| {
        let histories = |first| move || Vec::from_iter((first..160).step_by(8).map(history));
        let threads: Vec<_> = (0..8).map(|first| scope.spawn(histories(first))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let outcomes = worlds.iter().flat_map(World::values).filter_map(|seen| seen.outcome);
    assert!(outcomes.count() > 4000);
}
