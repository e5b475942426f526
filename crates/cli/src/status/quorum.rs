//! Whether `tidelog status` succeeds. No validator's word alone decides that.
//!
//! The rows must show a quorum. But a liar writes its own row, and those that it is asked to fill in. So
//! f + 1 validators, of which one is honest, must say first-hand that they have a quorum. If fewer can be
//! asked, a barrier must be ordered. That costs the log a slot, and so is not the first choice.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::ready;
use futures::{StreamExt, stream};
use tidelog_client::{Client, State, Status};
use tidelog_core::{Thresholds, ValidatorId};
use tokio::time::timeout;

use super::table::Row;

/// Long enough to pass over a few validators that are silent.
const BARRIER_TIME: Duration = Duration::from_secs(10);

const TOO_MANY_RECOVER: &str = "too many are recovering at once. If this cluster has never run, give each \
    the `data` folder of its founding, which holds the genesis record. If their folders were \
    copied, or their witnesses are lost, see \"If it cannot recover\" in docs/runbooks/replacing-a-disk.md. Otherwise see \
    \"When more than f are lost\" in docs/runbooks/more-than-f-lost.md";

/// Judges `rows`. `others` are the validators that `client` may ask, and that have no row.
pub async fn require(
    rows: &[Row],
    others: Vec<ValidatorId>,
    client: &Client,
    thresholds: Thresholds,
) -> Result<()> {
    let first_hand = rows.iter().filter(|row| row.heard_by.is_none() && !row.is_mirror);
    let witnesses = first_hand.filter(|row| row.status.as_ref().is_ok_and(is_working)).count();
    let missing = (thresholds.f + 1).saturating_sub(witnesses);
    let is_proven = async || matches!(timeout(BARRIER_TIME, client.head()).await, Ok(Ok(_)));
    if let Err(error) = require_in_rows(rows, thresholds) {
        // The rows of validators that are closed to this client may be a liar's slander.
        let is_disputed = missing == 0 && rows.iter().any(|row| row.heard_by.is_some());
        return if is_disputed && is_proven().await { Ok(()) } else { Err(error) };
    }
    let answers = stream::iter(others).map(|id| client.status(id));
    let answers = answers.buffer_unordered(thresholds.f + missing);
    let more = answers.filter(|it| ready(it.as_ref().is_ok_and(is_working))).take(missing);
    ensure!(
        more.count().await == missing || is_proven().await,
        "no quorum is proven: too few validators confirm one first-hand, and this command could have \
         nothing ordered in {BARRIER_TIME:?}\n\
         remedy: if the validator that you have asked does not vote, mend that one, since the others \
         may be well. Otherwise do not rely on the rows above, and ask the operators of the others"
    );
    Ok(())
}

fn has_quorum(status: &Status) -> bool {
    !status.is_cut_off() && !status.is_stalled()
}

fn is_working(status: &Status) -> bool {
    has_quorum(status) && status.can_vote()
}

fn require_in_rows(rows: &[Row], Thresholds { n, f, q, .. }: Thresholds) -> Result<()> {
    let statuses =
        rows.iter().filter(|row| !row.is_mirror).filter_map(|row| row.status.as_ref().ok());
    if let [Row { id, status, is_mirror: true, .. }] = rows {
        ensure!(
            status.as_ref().is_ok_and(Status::is_ready_mirror),
            "mirror {id} does not keep up with the log\nremedy: see what its row says"
        );
        return Ok(());
    }
    if let [Row { id, status, .. }] = rows {
        ensure!(
            status.as_ref().is_ok_and(has_quorum),
            "validator {id} has no quorum, so it can save nothing\n\
             remedy: leave out --node to see whether it or the others are away"
        );
        return Ok(());
    }
    let voting = statuses.clone().filter(|it| it.can_vote()).count();
    let working = statuses.clone().filter(|it| is_working(it)).count();
    // A recovery needs q others that vote, so waiting mends nothing.
    let remedy = if statuses.clone().filter(|it| it.state() == State::Recovering).count() > f {
        TOO_MANY_RECOVER
    } else if statuses.clone().count() == n {
        "none is away, so see what their notes say"
    } else {
        "bring back those that are away, with their disks as they are"
    };
    ensure!(
        working >= q,
        "there is no quorum, so nothing can be saved: it takes {q} of the {n} validators, {voting} are seen \
         to vote, and {working} of those make progress\n\
         remedy: {remedy}"
    );
    // With f + 1 that believe their clocks, the others either follow those or go on by their counts.
    ensure!(
        statuses.filter(|it| it.can_vote() && !it.clock_in_doubt).count() > f,
        "too few validators believe their clocks, so the log's time may stand still, and saving with it\n\
         remedy: see \"TidelogClockInDoubt\" in docs/runbooks/clocks.md"
    );
    Ok(())
}
