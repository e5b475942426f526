//! How long a certificate waits for its block on four continents: the most that liars can make of
//! it, and how soon it is back to normal after a fault (rules V1 to V4).

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{BlockNumber, Height, ValidatorId};
use tidelog_protocol::wire::{Decision, DispersalMessage, LedgerMessage};
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Conditions, Shape};

use crate::listening::Listen;
use crate::{MOMENT, SECOND};

const N: u16 = 16;
pub const REGIONS: [[u64; 4]; 4] =
    [[6, 93, 220, 115], [93, 4, 160, 204], [220, 160, 4, 328], [115, 204, 328, 3]];
/// The longest round trip between honest validators, with jitter.
const ROUND_TRIP: Duration = Duration::from_millis(335);
/// The longest that liars can make the view timer.
const TIMEOUT: Duration = Duration::from_millis(3 * 335 + 350 + 2 * N as u64);
/// The first leader, and the validators that have the first turns of the rotation.
const FIRST_IN_ROTATION: [u16; 5] = [0, 1, 8, 15, 6];

fn on_four_continents(liars: &[u16]) -> Cluster {
    with_relays(liars, true)
}

/// Honest relays blunt some lies. Liars can be the relays too, so no bound may rest on them (rule V6).
fn with_relays(liars: &[u16], relays: bool) -> Cluster {
    let mut shape = liars.iter().copied().fold(Shape::of(N.into()), Shape::with_liar);
    shape.tuning.relays = Some(relays);
    let mut cluster = Cluster::starting(shape);
    cluster.set_conditions(Conditions { latency: MOMENT / 33, ..Conditions::CALM });
    cluster.set_regions(REGIONS).run_until_quiet().overhear();
    cluster
}

/// Keeps `owners` busy for `time`. Returns how long their certificates took from their announcement
/// to a block at their owner, shortest first. One that is still waiting counts as it stands.
fn delays(cluster: &mut Cluster, owners: &[u16], time: Duration) -> Vec<Duration> {
    let (mut announced, mut delays) = (BTreeMap::<(u16, Height), Duration>::new(), Vec::new());
    let end = cluster.now() + time;
    cluster.overhear();
    for owner in owners.iter().cycle() {
        cluster.submit_any(*owner, 100);
        let now = cluster.run_for(MOMENT / 5).now();
        for packet in cluster.overhear().iter().filter(|it| owners.contains(&it.from.0)) {
            if let Some(DispersalMessage::Certified(it)) = packet.lane()
                && it.header.lane == packet.from
            {
                announced.entry((packet.from.0, it.header.height)).or_insert(now);
            }
        }
        let over = announced.extract_if(.., |(owner, height), _| {
            now >= end || cluster.summary(*owner).height >= *height
        });
        delays.extend(over.map(|(_, since)| now - since));
        if now >= end {
            break;
        }
    }
    delays.sort_unstable();
    delays
}

fn all_but(others: &[u16]) -> Vec<u16> {
    (0..N).filter(|id| !others.contains(id)).collect()
}

/// The bound of `docs/internals/protocol.md`, for liars that are best placed and liars that are next in turn.
fn assert_bounded(lies: &[Lie]) {
    let places = [[0, 4, 8, 12, 1], FIRST_IN_ROTATION];
    for (liars, relays) in places.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, honest) = (with_relays(&liars, relays), all_but(&liars));
        liars.iter().for_each(|liar| _ = cluster.lie(*liar, lies.to_vec()));
        let delays = delays(&mut cluster, &honest, 40 * SECOND);
        let (median, longest) = (delays[delays.len() / 2], delays[delays.len() - 1]);
        let asynchronous_views = cluster.highest_view().0.saturating_sub(2);
        println!("{liars:?}: {median:?}, {longest:?}, {asynchronous_views} asynchronous views");
        assert!(median < TIMEOUT);
        assert!(longest < 5 * TIMEOUT + (1 + 8 * asynchronous_views) * ROUND_TRIP);
        assert!(lies.iter().all(|lie| cluster.lies_told().contains_key(lie.name())));
    }
}

#[test]
fn hidden_decisions_delay_no_certificate_beyond_the_bound() {
    assert_bounded(&[Lie::HideDecision]);
}

#[test]
fn slow_leaders_delay_no_certificate_beyond_the_bound() {
    assert_bounded(&[Lie::SlowLeader]);
}

#[test]
fn false_reports_delay_no_certificate_beyond_the_bound() {
    assert_bounded(&[Lie::FalseReports]);
}

#[test]
fn censors_that_lead_slowly_and_hide_decisions_delay_no_certificate_beyond_the_bound() {
    let censor = Lie::Censor { victims: vec![ValidatorId(14)] };
    assert_bounded(&[censor, Lie::SlowLeader, Lie::HideDecision]);
}

/// A leader verifies their certificates only when its votes are late, and waits long before it withdraws.
#[test]
fn owners_that_take_turns_at_false_claims_and_late_chunks_cost_few_views() {
    let liars = [3, 7, 10, 11, 14];
    let mut cluster = on_four_continents(&liars);
    let everybody = all_but(&[]);
    let calm = delays(&mut cluster, &everybody, 5 * SECOND);
    liars.iter().for_each(|liar| _ = cluster.lie(*liar, [Lie::Overclaim]));
    let mut waits = Vec::new();
    for owner in everybody.iter().cycle().take(3000) {
        let (request, now) = (cluster.submit_any(*owner, 100), cluster.now());
        waits.extend((!liars.contains(owner)).then_some((request, now, None)));
        let now = cluster.run_for(MOMENT / 5).now();
        let open = waits.iter_mut().filter(|it| it.2.is_none() && cluster.is_saved(it.0));
        open.for_each(|it| it.2 = Some(now - it.1));
    }
    let mut waits = Vec::from_iter(waits.iter().map(|it| it.2.unwrap_or(cluster.now() - it.1)));
    waits.sort_unstable();
    let [median, slow, longest] = [50, 90, 100].map(|it| waits[(waits.len() - 1) * it / 100]);
    assert!(cluster.lies_told()["overclaim"] > 30);
    assert!(slow < calm[calm.len() - 1] + 2 * ROUND_TRIP, "{median:?}, {slow:?}");
    assert!(longest < 2 * TIMEOUT && cluster.highest_view().0 <= 1, "{longest:?}");
}

/// With the liars' votes their leader needs none of the victims, who are too few to depose it. They
/// must get every proof, cut and header from others, among whom the liars claim each block (rule O4).
fn assert_victims_keep_up(relays: bool) {
    let (liars, victims) = ([0, 1, 2, 3, 4], [11, 12, 13, 14, 15]);
    let mut cluster = with_relays(&liars, relays);
    cluster.lose(move |it| {
        let is_answer = it.ledger().is_some_and(|it| !matches!(it, LedgerMessage::Newest(..)));
        let is_needed = it.agreement().is_some() || is_answer || it.is_bulk();
        liars.contains(&it.from.0) && victims.contains(&it.to.0) && is_needed
    });
    let delays = delays(&mut cluster, &all_but(&liars), 40 * SECOND);
    assert_eq!(leader(&cluster, 5, cluster.summary(5).block.0 - 1), 0);
    assert!(delays[delays.len() - 1] < 2 * TIMEOUT, "{:?}", delays.last());
}

#[test]
fn validators_that_a_leader_leaves_out_keep_up_with_its_blocks() {
    [false, true].into_iter().for_each(assert_victims_keep_up);
}

/// They report each other as near, and withhold their votes so that an honest leader is slow. Each of
/// them that has not been tried then seems a better leader (rule V4).
fn assert_liars_lose_the_lead(liars: [u16; 5], relays: bool) {
    let (mut cluster, honest) = (with_relays(&liars, relays), all_but(&liars));
    liars.iter().for_each(|liar| _ = cluster.lie(*liar, [Lie::HideDecision]));
    delays(&mut cluster, &honest, 40 * SECOND);
    let leaders: Vec<_> =
        (1..cluster.summary(5).block.0).map(|it| leader(&cluster, 5, it)).collect();
    let stints = leaders.chunk_by(|a, b| liars.contains(a) == liars.contains(b));
    let last = stints.last().unwrap();
    assert!(honest.contains(&last[0]) && last.len() > leaders.len() * 3 / 4, "{leaders:?}");
}

/// In the last case, the liars are the relays.
#[test]
fn liars_that_give_a_leader_no_votes_are_not_handed_the_lead_again() {
    assert_liars_lose_the_lead([0, 1, 2, 3, 4], false);
    assert_liars_lose_the_lead([0, 1, 2, 3, 4], true);
    assert_liars_lose_the_lead([0, 12, 13, 14, 15], true);
}

/// Whose proposal made a block, by the proof that validator `at` has.
fn leader(cluster: &Cluster, at: u16, number: u64) -> u16 {
    let block = cluster.stores(at).store().blocks().get(BlockNumber(number)).unwrap().unwrap();
    Decision::of(&block).unwrap().proof.ballot().proposer.0
}

/// How long payments take from submission to receipt, over `time`, shortest first. `spoiler` submits too.
fn waits(cluster: &mut Cluster, spoiler: u16, time: Duration) -> Vec<Duration> {
    let (mut open, mut waits, end) = (Vec::new(), Vec::new(), cluster.now() + time);
    for owner in all_but(&[spoiler]).into_iter().cycle() {
        cluster.submit_any(spoiler, 100);
        open.push((cluster.submit_any(owner, 100), cluster.now()));
        let now = cluster.run_for(MOMENT / 5).now();
        let over = open.extract_if(.., |(request, _)| now >= end || cluster.is_saved(*request));
        waits.extend(over.map(|(_, since)| now - since));
        if now >= end {
            break;
        }
    }
    waits.sort_unstable();
    waits
}

/// Again and again it is prompt for a second, and then shows what it has only to the leader (rule V5).
fn assert_spoiler_costs_few_views(relays: bool) {
    const SPOILER: u16 = 5;
    let mut cluster = with_relays(&[], relays);
    let calm = waits(&mut cluster, SPOILER, 5 * SECOND);
    let view = if relays { 4 * MOMENT } else { 5 * MOMENT };
    let (mut all, mut slow_rounds) = (Vec::new(), 0);
    for _ in 0..20 {
        all.extend(waits(cluster.release(), SPOILER, SECOND));
        cluster.hold(|it| it.from.0 == SPOILER && it.to.0 != 0 && it.lane().is_some());
        let spoilt = waits(&mut cluster, SPOILER, 2 * SECOND);
        slow_rounds += usize::from(spoilt[spoilt.len() - 1] > calm[calm.len() - 1] + view);
        all.extend(spoilt);
    }
    all.sort_unstable();
    assert!((1..=3).contains(&slow_rounds), "{slow_rounds} with relays: {relays}");
    assert!(all[all.len() / 2] < calm[calm.len() / 2] + ROUND_TRIP);
    assert_eq!(cluster.highest_view().0, 1);
}

#[test]
fn an_owner_that_spoils_early_proposals_costs_a_view_ever_more_rarely() {
    [false, true].into_iter().for_each(assert_spoiler_costs_few_views);
}

#[test]
fn dead_leaders_in_a_row_cost_no_timeout_each() {
    let (mut cluster, dead) = (on_four_continents(&[]), [0, 1]);
    cluster.run_for(SECOND).kill(0).kill(1).run_for(2 * SECOND);
    let delays = delays(&mut cluster, &all_but(&dead), 5 * SECOND);
    assert!(delays[delays.len() - 1] < TIMEOUT, "{delays:?}");
}

/// The liars of `scenarios/liars/floods-16.toml` lag like this, since their messages wait behind their floods.
#[test]
fn a_later_leader_that_answers_every_ping_two_seconds_late_costs_no_timeout() {
    // Validator 2 has the rotation's turn for instances 56 to 63.
    let (mut cluster, owners) = (on_four_continents(&[]), all_but(&[0, 2]));
    cluster.set_lag(2, SECOND);
    while cluster.summary(0).block.0 < 56 {
        delays(&mut cluster, &owners, 2 * MOMENT);
    }
    let delays = delays(cluster.kill(0), &owners, 5 * SECOND);
    assert!(delays[delays.len() - 1] < 2 * SECOND, "{:?}", delays.last());
}

/// The view timer alone would let a certificate wait for 1½ timeouts before anybody complains.
#[test]
fn the_loss_of_the_leaders_region_delays_no_certificate_by_two_seconds() {
    let (mut cluster, dead) = (on_four_continents(&[]), [0, 4, 8, 12]);
    delays(&mut cluster, &all_but(&dead), 3 * SECOND);
    dead.iter().for_each(|id| _ = cluster.kill(*id));
    let delays = delays(&mut cluster, &all_but(&dead), 5 * SECOND);
    assert!(delays[delays.len() - 1] < 2 * SECOND, "{:?}", delays.last());
}

#[test]
fn ten_seconds_after_a_fault_certificates_wait_as_long_as_before_it() {
    const BEST_PLACED: [u16; 4] = [0, 4, 8, 12];
    type Fault = fn(&mut Cluster, u16) -> &mut Cluster;
    let faults: [(&str, Fault, Fault); 3] = [
        ("a dead region", Cluster::kill, Cluster::start),
        ("a partition", |it, id| it.cut_off(id).cut_off(id + 1), |it, _| it.release()),
        ("lies", |it, id| it.lie(id, [Lie::HideDecision]), |it, id| it.lie(id, [])),
    ];
    for (what, begin, end) in faults {
        let (mut cluster, owners) = (on_four_continents(&BEST_PLACED[..2]), all_but(&BEST_PLACED));
        let struck = &BEST_PLACED[..if what == "lies" { 2 } else { 4 }];
        let mut median = |time, first: &dyn Fn(&mut Cluster)| {
            first(&mut cluster);
            let delays = delays(&mut cluster, &owners, time * SECOND);
            delays[delays.len() / 2]
        };
        median(3, &|_| {});
        let before = median(3, &|_| {});
        let during = median(20, &|it| struck.iter().for_each(|id| _ = begin(it, *id)));
        median(10, &|it| struck.iter().for_each(|id| _ = end(it, *id)));
        let after = median(3, &|_| {});
        println!("{what}: {before:?}, {during:?}, {after:?}");
        assert!(after < before * 11 / 10, "{what}");
    }
}

#[test]
fn a_liar_that_leads_well_and_names_itself_gives_way_to_the_rotation_in_each_term() {
    let mut cluster = Cluster::of(Shape::of(4).with_liar(0));
    cluster.lie(0, [Lie::Censor { victims: Vec::new() }]).run_for_blocks(2, 2054);
    cluster.run_until_quiet();
    let leader = |number| leader(&cluster, 2, number);
    assert!((1..2048).all(|number| leader(number) == 0), "the first term was its own turn");
    assert_eq!([2048, 2049, 2050, 2051].map(leader), [3; 4]);
}
