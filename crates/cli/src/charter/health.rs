//! Whether the cluster can bear a change just now (rule H2). What other validators say of
//! themselves can hold back the move of a seat. Of any other change it only makes a warning, so that no
//! liar can keep a leaked key in force.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use anyhow::{Result, bail, ensure};
use tidelog_ceremony::charter::Proposal;
use tidelog_client::{Overview, Status};
use tidelog_core::{Cluster, ValidatorId};
use tidelog_node::config::NodeFile;

/// The URL of a node's client port on its own machine, unless that port has TLS.
pub fn plain_port(settings: &NodeFile) -> Option<String> {
    let mut address = settings.listen.clients;
    match address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    settings.port.certificate.is_none().then(|| format!("http://{address}"))
}

/// Refuses `proposal` if it must wait for shares that the holder of `seat` may owe (rule H12). Only that validator's own
/// `overview` counts, so no liar can bring an approval about or hold one back.
pub fn require_shares(
    proposal: &Proposal,
    seat: ValidatorId,
    overview: &Result<Overview>,
) -> Result<()> {
    if !proposal.waits_for_shares_of(seat) {
        return Ok(());
    }
    let present = proposal.present.terms();
    let id: u32 = present.seats[seat.index()].node.id.0.into();
    let why = match overview.as_ref().map(|it| it.own_status().filter(|_| it.validator == id)) {
        Err(error) => format!("could not be asked: {error:#}"),
        Ok(None) => "is not the one that has answered".into(),
        // The pass that follows each start looks only for damage that nothing points to.
        Ok(Some(it))
            if it.first_pass
                && Status { unrestored_slots: 0, ..it.clone() }.is_restored_in(present.epoch) =>
        {
            return Ok(());
        }
        Ok(Some(it)) if it.is_restored_in(present.epoch) => return Ok(()),
        Ok(Some(_)) => "has yet to restore them".into(),
    };
    bail!(
        "nothing is approved. Since the number of seats has changed, a validator approves another change of seats \
         only while it has its chunks of all old batches, and this one {why}\n\
         remedy: repeat this beside your running validator, once `tidelog status` shows it voting with no chunks to restore"
    )
}

/// Refuses the first charter if its drafter's file lacks mirrors that the validator of `overview` has.
/// No charter lists those yet, so the draft would remove them unasked.
pub fn require_known_mirrors(
    cluster: &Cluster,
    agree: Option<u8>,
    overview: &Overview,
) -> Result<()> {
    let known = cluster.mirrors.nodes().map(|it| &it.0.id).chain(&cluster.former_mirrors);
    let known = Vec::from_iter(known.map(|id| u32::from(id.0)));
    let listed = overview.mirrors.iter().flat_map(|it| [it].into_iter().chain(&it.shards));
    let unknown = listed.filter(|it| !known.contains(&it.id)).map(|it| format!("{:?}", it.name));
    let mut lacks = Vec::from_iter(unknown.map(|name| format!("the mirror or shard {name}")));
    let differs = cluster.mirrors.agree().unwrap_or(0) != overview.agree as usize;
    lacks.extend((differs && agree.is_none()).then(|| format!("`agree = {}`", overview.agree)));
    ensure!(
        lacks.is_empty() || cluster.epoch() > 0,
        "nothing is drafted, since the cluster file lacks what validator {} has: {}\n\
         remedy: draft from a validator's cluster file. If that validator's file is the wrong one, ask \
         another with --node",
        overview.validator,
        lacks.join(", ")
    );
    Ok(())
}

/// What speaks against `proposal`, by what a validator has heard from each seat. It fails if the log
/// would stop with a seat that works today and is to move.
pub fn judge(proposal: &Proposal, overview: &Result<Overview>) -> Result<Option<String>> {
    let mut moves_a_sound_seat = false;
    let mut faults = Vec::from_iter(proposal.seats().filter_map(|(seat, old, new)| {
        let heard = overview.as_ref().ok().map(|it| it.node(old.node.id.0.into())?.fresh_status());
        let why = match heard {
            _ if old.keys != new.keys => "changes",
            Some(None) => "is not heard from",
            // The first charter has its drafter's addresses, and each node keeps to its own.
            _ if old.node.addresses.peer != new.node.addresses.peer
                && proposal.present.terms().epoch > 0 =>
            {
                moves_a_sound_seat = true;
                "moves"
            }
            _ => trouble(heard??, proposal)?,
        };
        Some(format!("\n  seat {seat} ({}) {why}", old.node.operator.name))
    }));
    // Today's seats must end this epoch, and together with the added ones begin the next.
    let mut f = proposal.thresholds().f.min(proposal.next_thresholds().f);
    if faults.len() <= f {
        let added = proposal.added_seats();
        faults.extend(
            added.map(|(seat, it)| format!("\n  seat {seat} ({}) is added", it.node.operator.name)),
        );
        f = proposal.next_thresholds().f;
    }
    let too_many = (faults.len() > f).then(|| {
        let (count, list) = (faults.len(), faults.concat());
        format!(
            "under this charter {count} seats would count as faulty, and the log bears only f = {f}:{list}"
        )
    });
    match (too_many, overview) {
        (Some(problem), _) if moves_a_sound_seat => bail!(
            "the charter is refused, since {problem}\n\
             remedy: move fewer seats at once, when `tidelog status` shows the others well"
        ),
        (_, Err(error)) => Ok(Some(format!("the validators' health is unknown: {error:#}"))),
        (too_many, Ok(_)) => Ok(too_many.map(|problem| {
            format!("{problem}\nremedy: keep the approval to yourself until `tidelog status` shows them well")
        })),
    }
}

fn trouble(status: &Status, proposal: &Proposal) -> Option<&'static str> {
    let troubles = [
        (!status.can_vote() || status.is_cut_off(), "does not vote"),
        (status.unrestored_slots > 0, "has not yet restored or checked its chunks"),
        (status.lacks_coin_share && !proposal.has_new_coin(), "has no share of the coin"),
    ];
    troubles.into_iter().find_map(|(holds, trouble)| holds.then_some(trouble))
}

#[cfg(test)]
mod tests {
    use tidelog_api::{Member, State};
    use tidelog_core::{Addresses, Charter, Rules};
    use tidelog_node::found::Dealt;

    use super::*;

    fn cluster(n: usize) -> Cluster {
        let at =
            |id| Addresses { peer: format!("host-{id}:1"), client: format!("http://host-{id}:2") };
        Dealt::new((0..n).map(at).collect(), Rules::for_size(n), [1; 32]).unwrap().cluster
    }

    /// The warning about adding a fifth seat, if validator 0 says this of itself and the others are well.
    fn warning_beside(first: Option<Status>) -> Option<String> {
        let (present, five) = (cluster(4).charter(), cluster(5).charter());
        let mut terms = present.draft_next();
        let mut seats = five.terms().seats.iter().cloned();
        let keys = seats.find(|new| terms.seats.iter().all(|it| it.keys != new.keys)).unwrap().keys;
        terms.seats.push(tidelog_core::Seat { keys, ..five.terms().seats[4].clone() });
        (terms.coin_key, terms.last_node) = (five.terms().coin_key.clone(), five.terms().last_node);
        let proposal =
            Proposal { cluster: cluster(4), present, next: Charter::new(terms).unwrap() };
        let member = |(id, status)| Member { id, connected: true, status, ..Member::default() };
        let members = (0..).zip([first, well(), well(), well()]).map(member).collect();
        judge(&proposal, &Ok(Overview { members, ..Overview::default() })).unwrap()
    }

    #[test]
    fn a_move_is_refused_if_and_only_if_it_takes_a_sound_seat_beyond_f() {
        let present = Charter::new(cluster(4).charter().draft_next()).unwrap();
        let present = std::sync::Arc::new(present);
        for (moved, dead) in (0..16_u32).flat_map(|moved| (0..16).map(move |dead| (moved, dead))) {
            let mut terms = present.draft_next();
            for seat in (0..4).filter(|seat| moved >> seat & 1 == 1) {
                terms.seats[seat].node.addresses.peer = format!("elsewhere:{}", seat + 1);
            }
            let next = Charter::new(terms).unwrap();
            let proposal = Proposal { cluster: cluster(4), present: present.clone(), next };
            let member = |id: u32| {
                let status = well().filter(|_| dead >> id & 1 == 0);
                Member { id, connected: true, status, ..Member::default() }
            };
            let overview =
                Overview { members: (0..4).map(member).collect(), ..Overview::default() };
            let is_too_much = (moved | dead).count_ones() > 1;
            match judge(&proposal, &Ok(overview)) {
                Err(why) => {
                    assert!(is_too_much && moved & !dead != 0 && why.to_string().contains("moves"));
                }
                Ok(warning) => {
                    assert!(!is_too_much || moved & !dead == 0);
                    assert_eq!(warning.is_some(), is_too_much);
                }
            }
            let unasked = judge(&proposal, &Err(anyhow::anyhow!("no answer")));
            assert_eq!(unasked.is_err(), moved.count_ones() > 1);
        }
    }

    fn well() -> Option<Status> {
        Some(Status { state: State::Voting.into(), ..Status::default() })
    }

    #[test]
    fn an_added_seat_beside_one_that_is_dead_or_has_a_full_chunk_store_gets_a_warning() {
        assert_eq!(warning_beside(well()), None);
        assert!(warning_beside(None).unwrap().contains("seat 4 (node-4) is added"));
        let full = well().map(|it| Status { chunk_store_full: true, ..it });
        assert!(warning_beside(full).unwrap().contains("seat 0 (node-0) does not vote"));
    }
}
