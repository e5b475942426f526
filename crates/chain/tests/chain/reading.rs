//! How quickly a copy reads what it has missed, in the model's time.

use std::collections::BTreeMap;

use tidelog_chain::Question;

use crate::copy::config;
use crate::log::{cluster_with_keys, signer};
use crate::world::{World, seconds};

#[test]
fn a_validator_that_answers_just_in_time_is_left_for_a_quicker_one() {
    let mut world = World::new();
    let (mut first, mut old) = (world.start(config(0)), world.start(config(0)));
    (0..1500).for_each(|key| _ = first.pay(world.now, &key.to_string(), "data"));
    world.run_until(&mut first, |it| it.payer.pending().is_empty());

    // Its home answers polls at once, and all else after a second.
    let (began, mut held) = (world.now, BTreeMap::new());
    while !old.is_saved("1499") {
        assert!(world.now < began + seconds(5), "it has read {} keys", old.index.len());
        if old.payer.slots_behind() > 0 {
            let at_home = old.questions.extract_if(.., |_, (validator, _)| validator.0 == 0);
            held.extend(at_home.map(|(call, asked)| (call, (world.now + seconds(1), asked))));
        }
        let due = held.extract_if(.., |_, (at, _)| *at <= world.now);
        old.questions.extend(due.map(|(call, (_, asked))| (call, asked)));
        world.tick(&mut [&mut old]);
    }
}

#[test]
fn a_batch_that_takes_long_from_every_validator_arrives_although_lists_come_at_once() {
    let mut world = World::new();
    let (mut first, mut old) = (world.start(config(0)), world.start(config(0)));
    (0..5).for_each(|key| _ = world.pay(&mut first, &key.to_string()));

    let (began, mut held) = (world.now, BTreeMap::new());
    while !old.is_saved("4") {
        assert!(world.now < began + seconds(120), "it has read {} keys", old.index.len());
        let batches = old.questions.extract_if(.., |_, (_, it)| matches!(it, Question::Batch(_)));
        held.extend(batches.map(|(call, asked)| (call, (world.now + seconds(5), asked))));
        let due = held.extract_if(.., |_, (at, _)| *at <= world.now);
        old.questions.extend(due.map(|(call, (_, asked))| (call, asked)));
        world.tick(&mut [&mut old]);
    }
}

#[test]
fn a_lone_copy_knows_its_last_batch_after_a_charter_has_dropped_the_key_that_signed_it() {
    let mut world = World::new();
    let mut copy = world.start(config(0));
    world.pay(&mut copy, "first");
    world.set_all(|it| it.proof_delay = seconds(1));
    copy.pay(world.now, "k", "data");
    while world.log.count("k") == 0 {
        world.tick(&mut [&mut copy]);
    }
    assert_eq!(copy.outcome("k"), None);
    (copy.config.cluster, copy.config.signer) = (cluster_with_keys(1..3), signer(1));
    copy.restart(world.now);
    world.run_until(&mut copy, |it| it.is_saved("k"));
    assert_eq!((copy.downloads, world.log.count("k")), (0, 1));
}
