//! Rule H11: what peers can make a validator believe of the slots that earlier programs have released.

use std::ops::Range;
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    Ack, BlockNumber, Checkpoint, Committee, Digest, FullBlock, Keyring, Protocol, Rules, Signer,
    Slot, ValidatorId, Verifier, deal,
};

use super::{ME, OneBlock};
use crate::retrieval::legacy::LegacyBounds;
use crate::retrieval::step::{Certified, Event, Step, Storage};
use crate::wire::retrieval::Legacy;

/// Validator 0 of seven. Its log has blocks of ten slots.
struct Learner {
    bounds: LegacyBounds,
    keys: Vec<Keyring>,
    stores: Stores,
}

struct Stores(Legacy);

impl Storage for Stores {
    fn block_of(&self, slot: Slot) -> Option<Arc<FullBlock>> {
        let mut full = (*OneBlock::of(10).block).clone();
        full.block.first_slot = Slot(slot.0 / 10 * 10);
        Some(Arc::new(full))
    }

    fn legacy(&self) -> Legacy {
        self.0
    }

    fn block(&self, _: BlockNumber) -> Option<Arc<FullBlock>> {
        None
    }

    fn first_gap(&self) -> Option<Range<BlockNumber>> {
        None
    }

    fn durable(&self) -> Slot {
        Slot(0)
    }

    fn first_damaged(&self) -> Option<Range<Slot>> {
        None
    }

    fn first_whole(&self) -> Slot {
        Slot(0)
    }

    fn root(&self, _: Slot) -> Option<Digest> {
        None
    }
}

impl Learner {
    fn new(end: Option<u64>) -> Self {
        Self::founded_with(Protocol::UNSIGNED, end)
    }

    fn founded_with(protocol: Protocol, end: Option<u64>) -> Self {
        let rules = Rules { protocol, ..Rules::for_size(7) };
        let (committee, secrets) = deal(7, rules, &mut ChaCha8Rng::seed_from_u64(0)).unwrap();
        let committee = Arc::new(committee);
        let keys = secrets.iter().map(|it| Keyring::new(committee.clone(), it).unwrap()).collect();
        let stores = Stores(Legacy { end: end.map(Slot), ..Legacy::default() });
        Self { bounds: LegacyBounds::new(ME, committee), keys, stores }
    }

    /// What it knows once `peers` have named this confirmed end, release and retrieved prefix.
    fn hear(
        &mut self,
        peers: Range<u16>,
        end: u64,
        released: u64,
        retrieved: u64,
    ) -> (Option<u64>, u64) {
        let legacy =
            Legacy { end: Some(Slot(end)), confirmed: Slot(end), released: Slot(released) };
        peers.for_each(|peer| self.bounds.handle_claim(ValidatorId(peer), legacy, Slot(retrieved)));
        let mut step = Step::default();
        self.bounds.poll(Slot(0), &self.stores, &mut step);
        if let Some(Event::Legacy(legacy)) = step.events.pop() {
            self.stores.0 = legacy;
        }
        (self.stores.0.end.map(|end| end.0), self.stores.0.released.0)
    }

    fn acks(&self, slots: u64, signers: &[usize]) -> Certified {
        let checkpoint = Checkpoint { slots: Slot(slots), root: Digest::ZERO };
        let ack = |key: &Keyring| Ack {
            epoch: 0,
            signer: key.id(),
            signature: key.sign(&checkpoint.statement()),
        };
        Certified { checkpoint, acks: signers.iter().map(|id| ack(&self.keys[*id])).collect() }
    }

    /// The release that it knows once validator 1 has shown this one on a new connection.
    fn show(&mut self, release: Certified) -> u64 {
        self.bounds.handle_connected(ValidatorId(1));
        self.bounds.handle_release(ValidatorId(1), release);
        self.hear(0..0, 0, 0, 0).1
    }
}

/// The two that never signed and two liars name an early end, and the true signers are slow to answer.
#[test]
fn a_new_disk_takes_no_end_that_all_honest_signers_of_a_release_may_be_beyond() {
    let mut learner = Learner::new(None);
    assert_eq!(learner.hear(1..5, 0, 0, 0).0, None);
    assert_eq!(learner.hear(5..6, 90, 0, 0).0, Some(90));
}

#[test]
fn f_liars_move_the_end_neither_up_nor_down() {
    for lie in [0, 1000] {
        let mut learner = Learner::new(Some(50));
        assert_eq!(learner.hear(1..3, lie, 0, 0).0, Some(50));
        assert_eq!(learner.hear(3..7, 50, 0, 0).0, Some(50));
    }
}

#[test]
fn an_own_end_that_is_only_a_guess_gives_way_to_that_of_the_cluster() {
    assert_eq!(Learner::new(Some(500)).hear(1..6, 50, 0, 0).0, Some(50));
    assert_eq!(Learner::new(Some(0)).hear(1..4, 50, 0, 0).0, Some(50));
}

#[test]
fn it_takes_the_word_of_f_plus_one_for_a_release() {
    let mut learner = Learner::new(None);
    assert_eq!(learner.hear(1..3, 90, 80, 0).1, 0);
    assert_eq!(learner.hear(3..4, 90, 60, 0).1, 60);
}

#[test]
fn legacy_slots_that_q_have_retrieved_count_as_released_in_whole_blocks() {
    let mut learner = Learner::new(None);
    assert_eq!(learner.hear(1..5, 95, 0, 200).1, 0);
    assert_eq!(learner.hear(5..6, 95, 0, 47).1, 40);
    assert_eq!(learner.hear(5..6, 95, 0, 200).1, 90);
}

#[test]
fn only_q_true_acks_of_different_signers_on_the_end_of_a_block_show_a_release() {
    let mut learner = Learner::new(None);
    let on_another_prefix =
        Certified { acks: learner.acks(10, &[1, 2, 3, 4, 5]).acks, ..learner.acks(20, &[]) };
    for release in [
        learner.acks(20, &[1, 2, 3, 4]),
        learner.acks(20, &[1, 2, 3, 4, 4]),
        learner.acks(25, &[1, 2, 3, 4, 5]),
        on_another_prefix,
    ] {
        assert_eq!(learner.show(release), 0);
    }
    assert_eq!(learner.show(learner.acks(20, &[1, 2, 3, 4, 5])), 20);
}

/// Three honest validators of four, whose messages may be late. Each has retrieved all that it may need.
struct Trio(Vec<(LegacyBounds, Stores)>);

impl Trio {
    const LIAR: ValidatorId = ValidatorId(3);
    const RETRIEVED: Slot = Slot(1000);

    fn new(committee: &Arc<Committee>, ends: [u64; 3]) -> Self {
        let validator = |(id, end)| {
            let stores = Stores(Legacy { end: Some(Slot(end)), ..Legacy::default() });
            (LegacyBounds::new(ValidatorId(id), committee.clone()), stores)
        };
        Self((0..).zip(ends).map(validator).collect())
    }

    fn deliver(&mut self, from: usize, to: usize) {
        let legacy = self.0[from].1.0;
        self.0[to].0.handle_claim(ValidatorId(from as u16), legacy, Self::RETRIEVED);
    }

    fn lie(&mut self, to: usize, legacy: Legacy) {
        self.0[to].0.handle_claim(Self::LIAR, legacy, Self::RETRIEVED);
    }

    fn poll(&mut self, id: usize) {
        let ((bounds, stores), mut step) = (&mut self.0[id], Step::default());
        bounds.poll(Self::RETRIEVED, stores, &mut step);
        if let Some(Event::Legacy(legacy)) = step.events.pop() {
            stores.0 = legacy;
        }
    }
}

/// Otherwise a new disk would neither owe shares of the released slots nor retrieve them.
#[test]
fn whatever_a_liar_says_and_however_late_claims_come_k_honest_ends_cover_each_release() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let rules = Rules { protocol: Protocol::UNSIGNED, ..Rules::for_size(4) };
    let committee = Arc::new(deal(4, rules, &mut rng).unwrap().0);
    let mut longest = Slot(0);
    for run in 0..2000 {
        let mut trio = Trio::new(&committee, [100, 50, 0]);
        for _ in 0..100 {
            let (id, lie) = (rng.random_range(0..3), Slot(rng.random_range(0..2) * 500));
            match rng.random_range(0..3) {
                0 => trio.deliver((id + rng.random_range(1..3)) % 3, id),
                1 => trio.lie(id, Legacy { end: Some(lie), confirmed: lie, released: lie }),
                _ => trio.poll(id),
            }
            let known = Vec::from_iter(trio.0.iter().map(|(_, stores)| stores.0));
            let released = known.iter().map(|it| it.released).max();
            let covering = known.iter().filter(|it| it.end >= released).count();
            assert!(covering >= committee.thresholds().k, "run {run} ends with {known:?}");
            longest = longest.max(released.unwrap());
        }
    }
    assert_eq!(longest, Slot(100));
}

#[test]
fn an_end_that_k_have_named_never_falls_again() {
    let mut learner = Learner::new(Some(50));
    assert_eq!(learner.hear(1..4, 100, 0, 0).0, Some(100));
    assert_eq!(learner.hear(1..7, 50, 0, 0).0, Some(100));
}

#[test]
fn a_cluster_that_was_founded_with_signed_batches_has_no_legacy_slots_whatever_peers_say() {
    for guess in [None, Some(500)] {
        let mut learner = Learner::founded_with(Protocol::SIGNED, guess);
        assert_eq!(learner.hear(1..7, 100, 100, 100), (Some(0), 0));
    }
}
