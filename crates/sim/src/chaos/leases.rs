//! Leavers' pieces whose leases end amid the ordinary faults and handovers (rules H14 and L5).
//!
//! A lease outlasts most histories. So before each phase, a member's piece is kept from its votes until the log is a
//! few blocks short of the lease's end.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Batch, Lease, NodeId};

use super::draw;
use super::topics::Topic;
use crate::{Cluster, Conditions, Shape, Signatures};

pub(super) fn shape(seed: u64, accounts: u16, rng: &mut ChaCha8Rng) -> Shape {
    let shape = draw::shape_with_payers(seed, accounts, rng);
    Shape { hands_over: rng.random(), signatures: Signatures::Modelled, ..shape }
}

pub(super) fn stall_a_piece(cluster: &mut Cluster, rng: &mut ChaCha8Rng) {
    let [member, busy] = cluster.world.honest().map(|it| it.id.0).sample(rng, 2)[..] else {
        unreachable!("most are honest")
    };
    cluster.set_conditions(Conditions::CALM).run_until_quiet();
    // The lane's opening may take blocks too.
    let last = cluster.newest_block().plus(Lease::LEAST_BLOCKS + 10);
    let piece = Batch::of([format!("a piece until block {last}")]).expect("it is small");
    cluster.hold(move |it| it.to.0 == member && Topic::of(it) == Topic::LaneVotes);
    cluster.lease(member, piece, Lease { leaver: NodeId(u16::MAX), last });
    cluster.world.audit.chains.note("stalled-piece");
    let end = last.minus(rng.random_range(0..16));
    cluster.run_until("a lease to near its end", |cluster| {
        // The pauses between these calls grow, so one barrier in each would be too few.
        (0..10).any(|_| {
            cluster.read_current(busy);
            cluster.run_for(Duration::from_millis(50)).newest_block() >= end
        })
    });
    cluster.release();
}
