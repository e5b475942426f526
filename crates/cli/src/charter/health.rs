//! Whether the cluster can bear a change just now (rule H2). What other validators say of
//! themselves only makes a warning.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use anyhow::{Result, bail};
use tidelog_ceremony::charter::Proposal;
use tidelog_client::{Overview, State, Status};
use tidelog_core::ValidatorId;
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

/// What speaks against `proposal`, by what a validator has heard from each seat.
pub fn warning(proposal: &Proposal, overview: Result<Overview>) -> Option<String> {
    let overview = match overview {
        Ok(overview) => overview,
        Err(error) => return Some(format!("the validators' health is unknown: {error:#}")),
    };
    let mut faults = Vec::from_iter(proposal.seats().filter_map(|(seat, old, new)| {
        let why = match overview.node(old.node.id.0.into()).and_then(|it| it.fresh_status()) {
            _ if old.keys != new.keys => "changes",
            None => "is not heard from",
            Some(status) => trouble(status, proposal)?,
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
    (faults.len() > f).then(|| {
        format!(
            "under this charter {} seats would count as faulty, and the log bears only f = {f}:{}\n\
             remedy: keep the approval to yourself until `tidelog status` shows them well",
            faults.len(),
            faults.concat()
        )
    })
}

fn trouble(status: &Status, proposal: &Proposal) -> Option<&'static str> {
    let troubles = [
        (status.state() != State::Voting || status.is_cut_off(), "does not vote"),
        (status.unrestored_slots > 0, "has not yet restored or checked its chunks"),
        (status.lacks_coin_share && !proposal.has_new_coin(), "has no share of the coin"),
        (
            status.newest_protocol < proposal.next.terms().protocol.0.into(),
            "runs a release that does not speak the charter's protocol",
        ),
    ];
    troubles.into_iter().find_map(|(holds, trouble)| holds.then_some(trouble))
}
