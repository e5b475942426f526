//! Whether the cluster can bear a change just now (rule H2). This rests on what validators say of
//! themselves, so it only warns.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use anyhow::Result;
use tidelog_ceremony::charter::Proposal;
use tidelog_client::{Client, State, Status};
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

/// What speaks against `proposal`, by what the home of `client` has heard from each seat.
pub async fn warning(proposal: &Proposal, client: Result<Client>) -> Option<String> {
    let asked = async {
        let client = client?;
        anyhow::Ok(client.overview(client.home()).await?)
    };
    let overview = match asked.await {
        Ok(overview) => overview,
        Err(error) => return Some(format!("the validators' health is unknown: {error:#}")),
    };
    let faults = Vec::from_iter(proposal.seats().filter_map(|(seat, old, new)| {
        let why = match overview.node(old.node.id.0.into()).and_then(|it| it.fresh_status()) {
            _ if old.keys != new.keys => "changes",
            None => "is not heard from",
            Some(status) => trouble(status, proposal)?,
        };
        Some(format!("\n  seat {seat} ({}) {why}", old.node.operator.name))
    }));
    let f = proposal.thresholds().f.min(proposal.next_thresholds().f);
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
