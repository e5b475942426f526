//! Rules C2 to C5: which collections are opened, and the bounds on all that waits.

use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Checkpoint, Digest, Keyring, Rules, Signer, Slot, ValidatorId, deal};

use super::{INTERVALS, OneBlock, at};
use crate::retrieval::checkpoints::Checkpoints;
use crate::retrieval::proofs::Proofs;
use crate::retrieval::signer::CheckpointSigner;
use crate::retrieval::step::{Event, Step};
use crate::wire::retrieval::Message;

struct Collector {
    checkpoints: Checkpoints,
    keys: Vec<Arc<Keyring>>,
    second: u32,
}

impl Collector {
    fn new() -> Self {
        let (committee, secrets) =
            deal(4, Rules::for_size(4), &mut ChaCha8Rng::seed_from_u64(0)).unwrap();
        let committee = Arc::new(committee);
        let keys = secrets.iter().map(|it| Arc::new(Keyring::new(committee.clone(), it).unwrap()));
        Self {
            keys: keys.collect(),
            checkpoints: Checkpoints::new(committee, INTERVALS),
            second: 0,
        }
    }

    /// A second after the last time. Says whether that made it ask anybody.
    fn collect(&mut self, slots: u64) -> bool {
        let mut step = Step::default();
        self.second += 1;
        self.checkpoints.collect(Slot(slots), &mut at(self.second), &mut step);
        !step.sends.is_empty()
    }

    fn ack(&mut self, signers: &[usize], slots: u64) {
        let checkpoint = Checkpoint { slots: Slot(slots), root: Digest::ZERO };
        for key in signers.iter().map(|id| &self.keys[*id]) {
            let signature = key.sign(&checkpoint.statement());
            self.checkpoints.handle_ack(key.id(), checkpoint, signature);
        }
    }

    fn poll(&mut self, retrieved: u64) -> Vec<Event> {
        let mut step = Step::default();
        self.checkpoints.poll(Slot(retrieved), &mut at(self.second), &mut step);
        step.events
    }

    /// The open collections, as validator 3 hears of them. It never signs.
    fn open(&self) -> Vec<u64> {
        let mut step = Step::default();
        self.checkpoints.handle_connected(ValidatorId(3), &mut step);
        let slots = |message| match message {
            Message::WantAck { slots, .. } => slots.0,
            other => panic!("{other:?}"),
        };
        step.sends.into_iter().map(|(_, envelope)| slots(envelope.message)).collect()
    }
}

#[test]
fn a_prefix_is_collected_once_and_until_f_plus_one_have_signed() {
    let mut it = Collector::new();
    assert_eq!([it.collect(5), it.collect(5)], [true, false]);
    it.ack(&[0], 5);
    assert_eq!(it.open(), [5]);
    it.ack(&[1], 5);
    assert!(it.open().is_empty() && !it.collect(5));

    assert!(matches!(it.poll(5)[..], [Event::Certified(_)]));
    assert_eq!(it.checkpoints.announced(), Slot(5));
    assert_eq!([4, 5, 6].map(|slots| it.collect(slots)), [false, false, true]);
    it.second -= 1;
    assert!(!it.collect(7), "collections are spaced out");
}

#[test]
fn of_sixteen_collections_the_longest_makes_way_for_a_shorter() {
    let mut it = Collector::new();
    assert!((11..=26).all(|slots| it.collect(slots)));
    assert_eq!([it.collect(27), it.collect(10)], [false, true]);
    assert_eq!(it.open(), Vec::from_iter(10..=25));
}

#[test]
fn of_too_many_checkpoints_beyond_the_prefix_the_nearest_and_the_newest_are_kept() {
    let mut it = Collector::new();
    for slots in 1..=65 {
        it.collect(slots);
        it.ack(&[0, 1], slots);
    }
    let covering = |slot| it.checkpoints.covering(Slot(slot)).unwrap().checkpoint.slots.0;
    assert_eq!(Vec::from_iter((1..=65).filter(|slots| covering(slots - 1) != *slots)), [33]);
}

#[test]
fn a_proof_is_collected_at_the_end_of_its_block_and_at_most_512_wait() {
    let (mut it, mut proofs) = (Collector::new(), Proofs::default());
    (0..600).rev().for_each(|slot| proofs.want(Slot(slot)));
    proofs.cover(Slot(600), &OneBlock::new(), &it.checkpoints);
    proofs.collect(&mut it.checkpoints, &mut at(0), &mut Step::default());
    assert_eq!(it.open(), [3]);

    it.collect(600);
    it.ack(&[0, 1], 600);
    proofs.cover(Slot(600), &OneBlock::new(), &it.checkpoints);
    assert!(proofs.leaves().map(|(slot, ..)| slot.0).eq(0..512));
}

#[test]
fn an_asker_gets_acks_on_the_shortest_32_prefixes_that_it_still_wants() {
    let mut signer = CheckpointSigner::new(Collector::new().keys.remove(0));
    for (slots, oldest) in (1..=4).zip([1; 4]).chain((5..50).zip([3; 45])) {
        signer.handle_request(ValidatorId(1).into(), Slot(slots), Slot(oldest));
    }
    let acks = signer.poll(Slot(50), &OneBlock::new(), &mut at(1));
    assert!(acks.iter().map(|(_, checkpoint, _)| checkpoint.slots.0).eq(3..35));
}
