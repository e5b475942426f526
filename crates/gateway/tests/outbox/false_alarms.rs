//! No power cut makes a sound outbox refuse to start, take itself for an old one, or forget a young key.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Payment, Slot, Validity};
use tidelog_gateway::Refusal;
use tidelog_gateway::outbox::{Limits, Outbox, Sighting, Standing};

use crate::fixture::{Folder, HOUR, LIMITS, data_of, saved_at, validity};

/// So small that segments of both kinds are deleted every few commits.
const SMALL: Limits = Limits { disk_bytes: 64 << 10, ..LIMITS };

/// What has been seen after a sync.
#[derive(Default)]
struct World {
    /// Unlike the outbox's time, it does not go back at a restart.
    uptime: u64,
    head: u64,
    keys: u64,
    /// Every seal that was sent, and the slots into which it was put, also by a stranger who repeats it.
    seals: Vec<(Slot, Sighting)>,
    envelopes: BTreeMap<Vec<u8>, Payment>,
    settled_at: BTreeMap<String, u64>,
}

/// One group commit. `None` if the power was cut.
fn round(outbox: &mut Outbox, world: &mut World, rng: &mut ChaCha8Rng) -> Option<()> {
    // Most commits come too soon after the last for their progress to be written down.
    let seconds = if rng.random_ratio(1, 4) { HOUR / 4 } else { 1 };
    let now = outbox.time() + seconds;
    world.uptime += seconds;
    world.head += rng.random_range(1..u64::from(Validity::LONGEST) / 4);
    for _ in 0..2 {
        world.keys += 1;
        let key = world.keys.to_string();
        let topics = Vec::from_iter((0..rng.random_range(4..8)).map(|it| format!("{it}")));
        let draft = outbox.identity().draft(&key, &topics, &data_of(&key)).unwrap();
        if let Err(Refusal::Halted(_)) = outbox.accept(&[draft], now) {
            return None;
        }
    }
    let mut settled = Vec::new();
    // The first one stays pending for long.
    for payment in outbox.unsettled().iter().skip(usize::from(rng.random_ratio(9, 10))) {
        outbox.settle(saved_at(1, payment), now).ok()?;
        // The key of a lone seal is no text.
        settled.extend(String::from_utf8(payment.key().to_vec()).map(|key| (key, world.uptime)));
    }
    if rng.random() {
        let unread = outbox.unread().unwrap_or_default();
        let seals = Vec::from_iter(world.seals.iter().copied().filter(|it| it.0 >= unread));
        outbox.inspect(&seals, Slot(world.head)).ok()?;
    }
    // A head can be some seconds old.
    outbox.stamp(validity(world.head.saturating_sub(rng.random_range(0..5000)))).ok()?;
    outbox.sync().ok()?;

    assert_eq!(outbox.usage().standing, Standing::AtHome);
    world.settled_at.extend(settled);
    let repeated = world.seals.choose(rng).map(|(_, seal)| *seal);
    let sent = outbox.unsettled();
    let seals = sent.iter().flat_map(|payment| outbox.sealer().seals(payment));
    world.seals.extend(seals.chain(repeated).map(|seal| (Slot(world.head), seal)));
    for payment in sent {
        let first = world.envelopes.entry(payment.key().to_vec()).or_insert(payment.clone());
        assert_eq!(*first, payment, "a second envelope");
    }
    for (key, _) in world.settled_at.iter().filter(|(_, time)| world.uptime < **time + HOUR) {
        assert!(outbox.status(key).unwrap().is_some(), "{key} is forgotten early");
    }
    Some(())
}

#[test]
fn a_sound_outbox_goes_on_after_a_power_cut_at_any_write() {
    for seed in 0..20 {
        let (folder, mut rng) = (Folder::new(seed), ChaCha8Rng::seed_from_u64(seed));
        let mut world = World::default();
        for _ in 0..20 {
            let mut outbox = folder.open_with(SMALL).unwrap();
            folder.disk.cut_power_after(rng.random_range(0..150));
            while round(&mut outbox, &mut world, &mut rng).is_some() {}
            folder.disk.power_cut();
        }
        let (oldest, _) = world.settled_at.iter().min_by_key(|(_, time)| **time).unwrap();
        let mut outbox = folder.open_with(SMALL).unwrap();
        assert!(outbox.status(oldest).unwrap().is_none(), "it never forgot a key");
    }
}
