//! What operators do in a history with handovers, amid the ordinary faults.
//!
//! They approve charters at any moment, also rivals and also during a handover. A charter may change the window, the
//! leader views, the coin, the payers' keys and retention, the parties, and the keys or holders of up to f seats. A seat goes to a newcomer only
//! if its disk may be harmed in this phase, since it then counts among the f. The leaver's machine is destroyed
//! some time after the handover. Once the faults have ended, that waits until it has handed on what it accepted.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Account, Terms, ValidatorId};

use super::draw::{key_retention, one_of};
use super::nemesis::Nemesis;
use super::payers::ACCOUNTS;
use crate::world::Host;
use crate::{Cluster, payers};

/// One moment's deeds.
pub(super) fn act(nemesis: &mut Nemesis) {
    if nemesis.rng.random_ratio(1, 10) {
        let terms = draft(nemesis);
        let approved = nemesis.cluster.approve(&terms);
        let hosts = 0..nemesis.cluster.world.hosts.len() as u16;
        let count = one_of(nemesis.rng, [0, 1, 1, 3]);
        for at in hosts.sample(nemesis.rng, count) {
            tracing::info!(at = ?nemesis.cluster.now(), "host {at} is given a charter for epoch {}", terms.epoch);
            nemesis.cluster.propose(at, &approved);
        }
    }
    if nemesis.rng.random_ratio(1, 10) {
        seat_newcomers(nemesis.cluster, |_| true);
    }
}

fn draft(nemesis: &mut Nemesis) -> Terms {
    let replaceable = nemesis.counted_as_faulty();
    let (cluster, rng) = (&mut *nemesis.cluster, &mut *nemesis.rng);
    let (mut terms, thresholds) = (cluster.draft(), cluster.verifier().thresholds());
    let may_change = match cluster.world.shape.spares {
        0 => thresholds.f,
        _ => super::resizes::draft(cluster, &mut terms, rng),
    };
    terms.first_leader = ValidatorId(rng.random_range(0..terms.seats.len() as u16));
    if rng.random_ratio(1, 3) {
        (terms.window, terms.leader_views) =
            (one_of(rng, [1, 2, 3, 4, 8]), rng.random_range(0..=3));
    }
    if cluster.world.shape.has_payers() {
        change_payers(&mut terms, rng);
    }
    let changes = one_of(rng, [0, may_change.min(1), may_change]);
    for seat in (0..thresholds.n.min(terms.seats.len()) as u16).sample(rng, changes) {
        if replaceable.contains(&seat) && rng.random() {
            cluster.enrol(seat, &mut terms);
        } else if !has_left(cluster, seat) {
            cluster.rotate(seat, &mut terms);
        }
    }
    if rng.random_ratio(1, 4) {
        cluster.deal_coin(&mut terms);
    }
    terms
}

fn change_payers(terms: &mut Terms, rng: &mut ChaCha8Rng) {
    match rng.random_range(0..8) {
        0 => terms.amend(terms.protocol, |it| it.key_retention.seconds = key_retention(rng)),
        1 => payers::add_account(terms),
        2 => payers::strike_first_key(&mut terms.payers, Account(rng.random_range(0..ACCOUNTS))),
        3 | 4 => payers::change_parties(terms),
        _ => {}
    }
}

fn has_left(cluster: &Cluster, host: u16) -> bool {
    cluster.world.has_left(host.into())
}

/// Leavers may go once f + 1 other honest validators have the new epoch's first block on their disks.
fn seat_newcomers(cluster: &mut Cluster, may_go: fn(&Host) -> bool) {
    let (epoch, f) = (cluster.epoch().clone(), cluster.verifier().thresholds().f);
    let has_entered = |id| cluster.world.truth.reached(id) >= epoch.first_block.block.number;
    let stayers =
        cluster.world.honest().filter(|it| has_entered(it.id) && !has_left(cluster, it.id.0));
    let stayers = Vec::from_iter(stayers);
    if stayers.len() <= f {
        return;
    }
    // A seat has one machine here, and its leaver cannot hand on while the log stands for want of its
    // newcomer. The liars then vote truly in its place, and fall silent once the leaver has gone.
    let stands = |it: &&Host| it.summary().is_some_and(|it| it.stalled > Duration::from_secs(60));
    let is_needed = stayers.len() < cluster.verifier().thresholds().q && stayers.iter().all(stands);
    let liars = Vec::from_iter(cluster.world.shape.liars.iter().map(|it| it.0));
    for host in 0..cluster.world.hosts.len() as u16 {
        let it = &cluster.world.hosts[usize::from(host)];
        if !epoch.verifier.thresholds().contains(it.id) || !has_left(cluster, host) {
            continue;
        }
        if may_go(it) {
            tracing::info!(at = ?cluster.now(), "host {host} is replaced by a newcomer");
            cluster.seat_newcomer(host, epoch.charter.terms()).start(host);
            cluster.world.audit.chains.note("newcomer");
            if std::mem::take(&mut cluster.has_stand_ins) {
                liars.iter().for_each(|liar| _ = cluster.cut_power(*liar));
            }
        } else if is_needed && !std::mem::replace(&mut cluster.has_stand_ins, true) {
            tracing::info!(at = ?cluster.now(), "the liars vote in place of host {host}'s newcomer");
            liars.iter().for_each(|liar| _ = cluster.lie(*liar, []).kill(*liar).start(*liar));
            cluster.world.audit.chains.note("stand-in");
        }
    }
}

/// Once the faults have ended, every honest validator must come into the newest epoch. Its operator helps only if it
/// can connect to nobody who is ahead of it.
pub(super) fn finish(cluster: &mut Cluster) {
    cluster.operators = Some(|cluster| {
        seat_newcomers(cluster, |it| it.misbehaviour.is_some() || it.has_handed_on());
        super::mirrors::help_the_stranded(cluster);
        if cluster.world.shape.has_wrong_clocks {
            super::time::confirm_clocks(cluster);
        }
        let world = &cluster.world;
        let stranded = world.honest().filter(|host| {
            let mut others = world.honest().filter(|it| it.id != host.id);
            !others.any(|it| it.can_connect_to(host) && it.epoch_number() > host.epoch_number())
                && host.epoch_number() + 1 < cluster.epoch().number()
        });
        for id in Vec::from_iter(stranded.map(|it| it.id.0)) {
            cluster.show_handover(id).world.audit.chains.note("operator's-proof");
        }
    });
    // A last charter cancels all that are still on their way.
    let terms = cluster.draft();
    let approved = cluster.approve(&terms);
    cluster.run_until("a last handover", |cluster| {
        for id in Vec::from_iter(cluster.world.honest().map(|it| it.id.0)) {
            if cluster.world.hosts[usize::from(id)].epoch_number() + 1 == terms.epoch {
                cluster.propose(id, &approved);
            }
        }
        cluster
            .run_for(Duration::from_millis(100))
            .world
            .honest()
            .all(|it| it.epoch_number() >= terms.epoch)
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Shape;

    /// Few seeds draw this history.
    #[test]
    fn a_leaver_hands_on_its_batch_though_its_seat_is_back_and_the_liar_is_silent() {
        let shape = Shape { hands_over: true, spares: 1, ..Shape::of(4).with_liar(3) };
        let mut cluster = Cluster::of(shape);
        let resize = |cluster: &mut Cluster, n| {
            let mut terms = cluster.draft();
            cluster.resize(n, &mut terms).hand_over(0, &terms).run_for(Duration::from_secs(10));
        };
        resize(&mut cluster, 5);
        let request = cluster.run_until_quiet().cut_off(4).submit_any(4, 100);
        [4, 5].into_iter().for_each(|n| resize(&mut cluster, n));
        finish(cluster.cut_power(3).release());
        assert_eq!(cluster.world.audit.chains.seen["stand-in"], 1);
        assert!(cluster.world.audit.chains.seen["handed-on"] > 0);
        assert!(!cluster.run_until_quiet().positions_of(request).is_empty());
        assert!(!cluster.world.hosts[3].is_running(), "the liar is silent again");
    }
}
