//! How quickly a copy reads what it has missed, in the model's time.

use std::collections::BTreeMap;

use crate::copy::config;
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
