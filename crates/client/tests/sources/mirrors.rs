//! Reads from mirrors, of which any number may lie, beside validators that may only vote.

use std::time::Duration;

use tidelog_client::sources::Failure::*;
use tidelog_client::sources::{Action, Plan, Role, Sources};
use tidelog_core::NodeId;

use crate::world::Conduct::{self, *};
use crate::world::{World, seconds};

/// A payee on 20 Mbps follows its topic for a minute, in a cluster of 128.
fn payee(mirrors: &[Conduct]) -> World {
    World {
        mirrors: mirrors.to_vec(),
        link_bytes_per_s: 2_500_000,
        slots: 600,
        slot_every: Some(Duration::from_millis(100)),
        ..World::of(&[Fails(VoteOnly); 128])
    }
}

#[test]
fn a_follower_stays_with_a_good_mirror_and_hardly_troubles_the_validators() {
    let world = payee(&[Honest; 3]);
    let outcome = world.read();
    assert!(outcome.slots.iter().all(|(source, _)| *source == 0));
    assert!(outcome.asked.iter().filter(|it| **it >= 3).count() <= 2, "{:?}", outcome.asked);
    assert!(outcome.bytes < world.slots * world.page_bytes * 105 / 100);
}

#[test]
fn a_follower_soon_leaves_two_mirrors_that_lag_or_withhold() {
    let slow = JustInTime(Duration::from_millis(300));
    for bad in [Lags(seconds(1)), Lags(seconds(10)), Hangs, slow, Trickles(5000), Fails(Denied)] {
        let outcome = payee(&[bad, bad, Honest]).read();
        let is_prompt =
            |(source, delay): &(usize, Duration)| *source == 2 && delay.as_millis() < 200;
        let last_late = outcome.slots.iter().rposition(|it| !is_prompt(it));
        println!("{bad:?}: late until slot {last_late:?}");
        assert!(last_late < Some(200), "{bad:?}: {last_late:?}");
    }
}

#[test]
fn a_validator_that_downloads_serves_a_read_that_no_mirror_does() {
    for bad in [Hangs, Trickles(5000), JustInTime(seconds(1)), Fails(Lied), Fails(NotFound)] {
        let world = World::of(&[Fails(VoteOnly), Fails(VoteOnly), Honest, Fails(VoteOnly)]);
        let world = World { mirrors: vec![bad; 3], slots: 1000, ..world };
        world.read().assert_complete(&world, world.ideal() + seconds(300));
    }
}

#[test]
fn a_slow_page_of_a_mirror_arrives_whatever_the_validators_lack() {
    for refusal in [Denied, Unavailable, VoteOnly] {
        let world = World { mirrors: vec![Honest], slots: 1, ..World::of(&[Fails(refusal); 4]) };
        let world = World { link_bytes_per_s: 1000, ..world };
        world.read().assert_complete(&world, world.ideal() + seconds(1));
    }
}

#[test]
fn a_mirror_that_answers_no_ping_is_still_asked_and_is_not_waited_for() {
    let [first, second] = [4, 5].map(NodeId);
    let sources = vec![(first, Role::Mirror), (second, Role::Mirror)];
    let plan =
        Plan { sources, liars: 1, retries: false, patience: Some(seconds(30)), deadline: None };
    let (mut read, now) = (Sources::new(&plan), Duration::ZERO);
    assert_eq!(read.poll(now), Action::Ask(first));
    read.handle_silence(now, first);
    assert_eq!(read.poll(now), Action::Ask(second));
    read.handle_end(now, second);
    assert_eq!(read.poll(now), Action::End);
    // Its first byte gives it its say again.
    read.handle_bytes(now, first, 1);
    assert!(matches!(read.poll(now), Action::Wait(_)));
}
