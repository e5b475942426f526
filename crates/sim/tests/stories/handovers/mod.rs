//! Changing keys, members and rules while the log runs (rules H2 to H8 and H10).
//!
//! Every story also fails on a second handover of one epoch, on a vote beyond the last block, and on a double vote.

mod disks;
mod ending;
mod leavers;
mod members;
mod mirrors;
mod pauses;
mod payments;
mod resizes;
mod thieves;

use tidelog_core::{BlockNumber, FullBlock, Terms};
use tidelog_sim::{Cluster, Shape};

use crate::SECOND;

fn founded(shape: Shape) -> Cluster {
    Cluster::of(Shape { hands_over: true, ..shape })
}

/// Passes a charter that changes nothing.
#[track_caller]
fn renew(cluster: &mut Cluster, at: u16) -> &mut Cluster {
    let terms = cluster.draft();
    cluster.hand_over(at, &terms)
}

/// Gives `seat` to a newcomer and destroys the leaver's disk. The newcomer's operator gives it the proofs.
pub fn replace(cluster: &mut Cluster, seat: u16, at: u16) -> &mut Cluster {
    let mut terms = cluster.draft();
    cluster.enrol(seat, &mut terms).hand_over(at, &terms).run_for(SECOND);
    cluster.seat_newcomer(seat, &terms).start(seat);
    cluster.run_until("it to be restored", |it| it.show_handover(seat).is_restored(seat))
}

/// Changes the number of seats to `n`, and waits until the running ones have restored their shares.
#[track_caller]
pub fn resize(cluster: &mut Cluster, n: usize) -> &mut Cluster {
    let mut terms = cluster.draft();
    cluster.resize(n, &mut terms).hand_over(0, &terms).run_until_restored()
}

/// Has `terms` ordered, and gives the last block ample time to follow.
fn order<'a>(cluster: &'a mut Cluster, at: u16, terms: &Terms) -> &'a mut Cluster {
    let approved = cluster.approve(terms);
    cluster.propose(at, &approved).run_for(3 * SECOND)
}

/// Waits until each of the `validators` votes in the newest epoch, and has saved a transaction there.
#[track_caller]
fn all_save(cluster: &mut Cluster, validators: impl IntoIterator<Item = u16>) -> &mut Cluster {
    for at in validators {
        cluster.run_until("it to enter", |it| it.summary(at).epoch == it.epoch().number());
        let request = cluster.run_until_quiet().submit_any(at, 100);
        cluster.run_until("a receipt", |it| it.is_saved(request));
    }
    cluster
}

fn blocks(cluster: &Cluster, of: u16) -> Vec<FullBlock> {
    let block = |number| cluster.stores(of).store().blocks().get(BlockNumber(number)).unwrap();
    (1..).map_while(block).map(|it| FullBlock::clone(&it)).collect()
}
