//! Mirrors, honest and lying (rules U1 to U6). They are numbered after the validators.

use std::cell::Cell;
use std::rc::Rc;

use tidelog_core::{Slot, Thresholds, ValidatorId, codec};
use tidelog_protocol::Refusal;
use tidelog_protocol::retrieval::Entry;
use tidelog_protocol::wire::retrieval::{self, Form, Question, Request};
use tidelog_protocol::wire::{Message, MirrorMessage};
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Conditions, Packet, Shape};

use crate::{MOMENT, SECOND};

pub const MISCODE: Lie = Lie::Miscode { batches_per_s: 10.0, batch_bytes: 3000 };

/// `n` validators that only vote, and so many mirrors, of which the last `lying` may lie.
pub fn voters(n: u16, mirrors: u16, lying: u16) -> Shape {
    Shape {
        vote_only: (0..n).map(ValidatorId).collect(),
        mirrors: mirrors.into(),
        lying_mirrors: (n + mirrors - lying..n + mirrors).map(ValidatorId).collect(),
        ..Shape::of(n.into())
    }
}

/// Adds up `weight` over all packets from now on.
pub fn count(
    cluster: &mut Cluster,
    weight: impl Fn(&Packet) -> usize + 'static,
) -> Rc<Cell<usize>> {
    let total = Rc::new(Cell::new(0));
    let counted = total.clone();
    cluster.hold(move |packet| {
        counted.set(counted.get() + weight(packet));
        false
    });
    total
}

/// How many batches `packet` asks for in a form that `is_meant`.
fn asked(packet: &Packet, is_meant: impl Fn(Form) -> bool) -> usize {
    match packet.envelope().map(|it| &it.message) {
        Some(retrieval::Message::Request(Request {
            question: Question::Batches { form, slots, .. },
            ..
        })) if is_meant(*form) => slots.len(),
        _ => 0,
    }
}

#[track_caller]
fn read_current(cluster: &mut Cluster, mirror: u16) {
    let read = cluster.read_current(mirror);
    cluster.run_until("a current read", |cluster| cluster.is_saved(read));
}

#[test]
fn a_mirror_reads_what_no_validator_downloads_and_takes_no_transactions() {
    let mut cluster = Cluster::of(voters(4, 1, 0));
    let (payment, stray) = (cluster.submit(2, b"pay alice 10"), cluster.submit(4, b"pay bob 5"));
    cluster.run_until_quiet();
    assert_eq!(cluster.positions_of(payment).len(), 1);
    assert_eq!(cluster.outcome(stray).refused, Some(Refusal::Mirror));
    assert_eq!((cluster.retrieved(0), cluster.retrieved(4)), (Slot(0), cluster.ordered()));
}

#[test]
fn a_mirror_that_is_cut_off_passes_no_barrier_and_then_fills_its_gap() {
    let mut cluster = Cluster::of(voters(4, 1, 0));
    cluster.cut_off(4).run_for_blocks(0, 100);
    let read = cluster.read_current(4);
    assert!(!cluster.run_for(20 * SECOND).is_saved(read));
    cluster.release().run_until("the read", |cluster| cluster.is_saved(read));
    cluster.run_until_quiet().read_everything();
}

#[test]
fn a_mirror_takes_no_old_slot_for_a_barrier() {
    // Mirror 4 asks validator 0 first.
    let mut cluster = Cluster::of(voters(4, 1, 0).with_liar(0));
    cluster.run_for_blocks(1, 3).run_until_quiet().lie(0, [Lie::Replay]).run_for(SECOND);
    let asked = count(&mut cluster, |packet| {
        matches!(packet.message(), Some(Message::Mirror(MirrorMessage::WantBarrier(_)))).into()
    });
    read_current(&mut cluster, 4);
    assert!(asked.get() > 1, "it turns to other validators");
}

#[test]
fn a_mirror_follows_validators_that_are_far_apart() {
    let mut cluster = Cluster::of(voters(4, 1, 0));
    // It hears each validator's acks on other blocks than the others', unless it asks.
    let asked = count(&mut cluster, |packet| {
        matches!(packet.message(), Some(Message::Mirror(MirrorMessage::WantAck(_)))).into()
    });
    cluster.lose(move |packet| match packet.message() {
        Some(Message::Mirror(MirrorMessage::Ack(number, ..))) => {
            asked.get() == 0 && number.0 % 4 != u64::from(packet.from.0)
        }
        _ => false,
    });
    cluster.run_for_blocks(0, 20).run_until_quiet();
}

#[test]
fn liars_among_validators_and_mirrors_cost_an_honest_mirror_only_time() {
    for seed in 0..6 {
        let mut shape = Shape { seed, ..voters(7, 4, 3) }.with_liar(5).with_liar(6);
        shape.log_budget = Some(20_000);
        let mut cluster = Cluster::of(shape);
        cluster.set_conditions(Conditions { stragglers: 0.05, ..Conditions::CALM });
        cluster.lie(5, [Lie::Replay, MISCODE]).lie(6, [Lie::Replay, Lie::BadChunks]);
        cluster.lie(8, [Lie::Flood, Lie::FalseBatches]).lie(9, [Lie::Flood, Lie::BadChunks]);
        cluster.lie(10, [Lie::Flood, Lie::Leech, Lie::FalseReports, Lie::Withhold]);
        for round in 0..8 {
            cluster.run_for_blocks(round % 5, 3).run_for(3 * MOMENT);
            read_current(&mut cluster, 7);
            cluster.ask_for_proofs(7, Slot(round.into()));
            match round {
                3 => cluster.restart(7),
                5 => cluster.wipe(7).start(7),
                _ => &mut cluster,
            };
        }
        cluster.lie(5, [Lie::Replay]).run_until_quiet().read_everything();

        // Also from its archive, every slot comes with what proves it to a reader. None needs a checkpoint.
        let stores = cluster.stores(7);
        assert!(stores.store().log().thinned_below() > Slot(0));
        let entries = (0..cluster.retrieved(7).0).map(|slot| stores.read(Slot(slot)).unwrap());
        let entries = Vec::from_iter(entries);
        let is_proven = |entry: &Entry| {
            entry.body().judge(Thresholds::of(7), &entry.header) == Ok(entry.batch.clone())
        };
        assert!(entries.iter().all(is_proven), "seed {seed}");
        assert!(entries.iter().any(|entry| entry.evidence.is_some()), "seed {seed}");
    }
}

#[test]
fn a_validator_that_is_behind_takes_whole_batches_from_a_mirror_and_chunks_if_that_fails() {
    let mut shape = voters(4, 1, 1);
    shape.vote_only.remove(0);
    let mut cluster = Cluster::of(shape);
    let chunks =
        count(
            &mut cluster,
            |it| if it.from.0 == 0 { asked(it, |form| form != Form::Whole) } else { 0 },
        );
    let whole = count(&mut cluster, |it| if it.to.0 == 4 { asked(it, |_| true) } else { 0 });
    cluster.kill(0).run_for_blocks(1, 60).run_for(2 * SECOND).start(0).run_until_quiet();
    assert!(whole.get() >= 50 && chunks.get() < 10, "{whole:?} whole, and {chunks:?} chunks");

    for lie in [Lie::Withhold, Lie::BadChunks, Lie::FalseBatches] {
        cluster.kill(0).run_for_blocks(1, 60).run_for(2 * SECOND).lie(4, [lie.clone()]);
        cluster.start(0).run_until_quiet().lie(4, []);
        assert!(cluster.lies_told().contains_key(lie.name()), "{lie:?} was not told");
    }
}

#[test]
fn all_mirrors_together_get_one_budget_of_answers_and_one_barrier_at_a_time() {
    let mut cluster = Cluster::of(voters(4, 12, 11));
    cluster.run_for_blocks(0, 10);
    (5..16).for_each(|mirror| _ = cluster.lie(mirror, [Lie::Leech]));
    let answers = count(&mut cluster, |packet| match packet.message() {
        Some(it @ Message::Mirror(MirrorMessage::Block(_))) if packet.from.0 == 0 => {
            codec::encode(it).len()
        }
        _ => 0,
    });
    let (start, before) = (cluster.now(), cluster.ordered());
    cluster.run_for(5 * SECOND);
    read_current(&mut cluster, 4);
    let seconds = (cluster.now() - start).as_secs() as usize + 1;
    // Each request is charged a kilobyte besides its answer, which is more than a block here.
    assert!(answers.get() < 128_000 * (seconds + 2), "{answers:?}");
    assert!((cluster.ordered().0 - before.0) as usize <= 4 * 10 * seconds);
}
