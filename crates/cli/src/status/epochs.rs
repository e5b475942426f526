//! What `tidelog status` says of the epoch, the versions, and the nodes that the charter does not list.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tidelog_client::{Options, Status, Via};
use tidelog_core::{Cluster, Node, ValidatorId};
use tokio::time::timeout;

use super::table::{Row, shortened};
use crate::access::Access;

/// A leaver that has been switched off must not hold the command up for long.
const LEAVER_TIME: Duration = Duration::from_secs(2);

/// The lines under the table: the epoch, which is proven, and what the `rows` say of their releases.
pub fn summary(cluster: &Cluster, rows: &[Row]) -> String {
    let (charter, statuses) =
        (cluster.charter(), rows.iter().filter_map(|it| it.status.as_ref().ok()));
    let protocol = charter.terms().protocol.0;
    let mut text =
        format!("Epoch {}, protocol {protocol}, charter {}.", cluster.epoch(), charter.hash());
    let (mut protocols, mut releases) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
    for Status { newest_protocol, release, .. } in statuses {
        *protocols.entry(newest_protocol).or_default() += 1;
        *releases.entry(release.as_str()).or_default() += 1;
    }
    let nodes = rows.len();
    for (newest, count) in protocols {
        text += &format!("\nProtocol {newest} is the newest that {count} of {nodes} nodes speak.");
    }
    // Peers do not tell each other the release's name.
    let unnamed = releases.remove("");
    for (release, count) in releases {
        text += &format!("\nRelease {} runs at {count} of {nodes}.", shortened(release));
    }
    if let Some(count) = unnamed {
        text +=
            &format!(" The release of {count} is unknown, since only a direct answer names it.");
    }
    text
}

/// The former holders of seats, each with the epoch that it left at, the latest first.
fn leavers(cluster: &Cluster) -> Vec<(ValidatorId, Node, u64)> {
    let mut leavers = Vec::new();
    for [before, after] in cluster.charters().array_windows().rev() {
        let seats = (0..).map(ValidatorId).zip(&before.terms().seats);
        let changed = seats.filter(|(seat, old)| {
            after.terms().seats.get(seat.index()).is_none_or(|new| new.node.id != old.node.id)
        });
        leavers.extend(
            changed.map(|(seat, old)| (seat, cluster.locate(&old.node), after.terms().epoch)),
        );
    }
    leavers
}

/// The row of the leaver whose `status` this is, if it is one's.
pub fn leaver_row(cluster: &Cluster, status: &Status) -> Option<Row> {
    let (seat, node, _) =
        leavers(cluster).into_iter().find(|it| u32::from(it.1.id.0) == status.validator)?;
    Some(Row {
        id: seat,
        node,
        is_mirror: false,
        status: Ok(status.clone()),
        heard_by: None,
        quota_percent: None,
    })
}

/// A row for each leaver that answers, if it has only just left or its seat's row shows something to restore.
pub async fn ask_leavers(access: &Access, cluster: &Cluster, rows: &[Row]) -> Vec<Row> {
    let is_restored = |seat: ValidatorId| {
        // Every seat that stays succeeds one that is removed.
        let seats = &rows[..cluster.thresholds().n];
        let successors = seats.get(seat.index()).map_or(seats, std::slice::from_ref);
        successors.iter().all(|row| {
            row.status.as_ref().is_ok_and(|it| it.state().is_at_work() && it.unrestored_slots == 0)
        })
    };
    let ask = async |(_, node, _): (_, Node, _)| {
        let options = Options { via: Some(Via::Url(node.addresses.client)), ..Options::default() };
        let client = access.client_of_all(cluster, options).ok()?;
        let status = timeout(LEAVER_TIME, client.status(ValidatorId(0))).await.ok()?.ok()?;
        leaver_row(cluster, &status).filter(|row| row.node.id == node.id)
    };
    let recent =
        leavers(cluster).into_iter().filter(|it| it.2 == cluster.epoch() || !is_restored(it.0));
    join_all(recent.map(ask)).await.into_iter().flatten().collect()
}
