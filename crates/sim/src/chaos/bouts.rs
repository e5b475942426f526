//! A phase in which one validator has all the [ailments](super::ailments) at once, again and again.

use rand::RngExt;

use super::draw;
use super::fault::Fault;
use super::nemesis::Nemesis;
use crate::lies::Lie;

pub(super) fn fall_sick(nemesis: &mut Nemesis, pass_a_moment: impl Fn(&mut Nemesis)) {
    let Some(patient) = nemesis.any_harmable() else { return };
    let pass_up_to = |nemesis: &mut Nemesis, most: usize| {
        (0..nemesis.rng.random_range(0..=most)).for_each(|_| pass_a_moment(nemesis));
    };
    pass_up_to(nemesis, 80);
    // One that only votes has few tasks, but it alone depends on its spilled chunks.
    if nemesis.rng.random() {
        nemesis.cluster.set_vote_only(patient, false).start(patient);
    }
    for _ in 0..nemesis.rng.random_range(2..=5) {
        nemesis.liars().into_iter().for_each(|liar| _ = nemesis.cluster.lie(liar, []));
        // A restart gives it something to catch up with, and makes it forget who has lied to it.
        if nemesis.rng.random_ratio(2, 3) {
            nemesis.cluster.kill(patient);
            pass_up_to(nemesis, 15);
            nemesis.cluster.start(patient);
        }
        let damage = |nemesis: &mut Nemesis| {
            let fault = draw::one_of(nemesis.rng, [Fault::Rot, Fault::CutFiles, Fault::CutFiles]);
            nemesis.afflict(patient, fault);
            pass_up_to(nemesis, 10);
        };
        damage(nemesis);
        for liar in nemesis.liars() {
            let lies = match nemesis.rng.random_ratio(3, 4) {
                true => vec![Lie::FalseBatches],
                false => draw::lies(&nemesis.cluster.world.shape, nemesis.rng),
            };
            nemesis.cluster.lie(liar, lies);
        }
        nemesis.afflict(patient, Fault::LateTasks);
        pass_up_to(nemesis, 30);
        (0..nemesis.rng.random_range(0..=2)).for_each(|_| damage(nemesis));
        pass_up_to(nemesis, 60);
    }
}
