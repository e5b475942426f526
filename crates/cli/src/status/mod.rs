//! `tidelog status`: a row for each validator, mirror and shard, with what it reports, which cannot be verified.
//!
//! A validator that does not answer this client may only be closed to it. Its row then has the figures
//! that it next sends to one that does answer. The command fails if there is no quorum.

mod epochs;
mod quorum;
mod table;

use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream};
use serde_json::json;
use tidelog_client::{Client, Error, Membership, Options, Status};
use tidelog_core::{Cluster, Node, Operator, ValidatorId};

use self::table::{NOT_ASKED, Row, shortened, table};
use crate::access::{Access, with_remedy};

/// Connections open at once, well within the usual limit of 1,024 descriptors.
const AT_ONCE: usize = 256;
/// Validators send each other their figures every two seconds, and after this one counts as silent.
const LONGEST_WAIT: Duration = Duration::from_secs(7);
const ASK_AGAIN: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
}

pub type Answer = (ValidatorId, Result<Status, Error>);

/// What the members of one epoch have said.
struct Survey {
    client: Client,
    answers: Vec<Answer>,
    /// Those that get a row, and the other validators that `client` may ask.
    shown: Vec<ValidatorId>,
    others: Vec<ValidatorId>,
}

async fn survey(access: &Access, cluster: &Cluster) -> Result<Survey> {
    let (thresholds, mirrors) = (cluster.thresholds(), cluster.present_mirrors());
    let mirrors = mirrors.iter().map(|it| tidelog_client::mirror_number(cluster, it.node.id));
    let nodes = thresholds.validators().chain(mirrors);
    let shown: Vec<_> = nodes.filter(|id| access.node.is_none_or(|node| node == id.0)).collect();
    // A leaver is asked too, since it says when it may be switched off.
    let only_that = Options { spares: Some(Vec::new()), ..Options::default() };
    let (client, asked, others) = match access.via(cluster, only_that, false).await? {
        Some((_, client)) => (client.clone(), vec![client.home()], Vec::new()),
        None => {
            let options =
                Options { home: ValidatorId(access.node.unwrap_or(0)), ..Options::default() };
            let others = thresholds.validators().filter(|id| !shown.contains(id)).collect();
            (access.client_of_all(cluster, options)?, shown.clone(), others)
        }
    };
    let answers = ask(&client, asked.into_iter()).await;
    Ok(Survey { client, answers, shown, others })
}

pub async fn run(Args { mut access }: Args) -> Result<()> {
    let mut cluster = access.load()?;
    let Survey { client, answers, shown, others } = loop {
        access = access.resolve(&mut cluster, None, &[], false).await?;
        let survey = survey(&access, &cluster).await?;
        if survey
            .answers
            .iter()
            .any(|(_, it)| it.as_ref().is_ok_and(|it| it.epoch > cluster.epoch()))
        {
            // The claim may be a liar's, who then has no proof.
            _ = survey.client.update().await;
        }
        if survey.client.cluster().epoch() <= cluster.epoch() {
            break survey;
        }
        cluster.catch_up_with(&survey.client.cluster());
    };
    if let [(_, Ok(status))] = &answers[..] {
        if let Some(leaver) = epochs::leaver_row(&cluster, status) {
            return print(&access, &cluster, &[leaver], &[], None);
        }
        if status.shard {
            return show_shard(&access, &cluster, status);
        }
        if status.membership() == Membership::Newcomer {
            bail!(
                "node {} has no seat, and knows nothing of the members: {}\nremedy: ask a member",
                status.validator,
                shortened(&status.detail)
            );
        }
    }
    let mut rows: Vec<_> = shown.into_iter().map(|id| row(&cluster, id, &answers)).collect();
    let (without_shards, mirrors) = (rows.len(), cluster.present_mirrors());
    let shards = mirrors.iter().flat_map(|it| &it.shards).filter(|_| access.node.is_none());
    rows.extend(shards.map(|it| shard_row(&it.node)));
    let witness = answers.iter().filter_map(|(id, answer)| Some((*id, answer.as_ref().ok()?)));
    let witness = witness
        .min_by_key(|(id, status)| {
            (!cluster.thresholds().contains(*id), std::cmp::Reverse(status.peers))
        })
        .map(|(id, _)| id);
    if let Some(witness) = witness.filter(|_| rows.iter().any(|row| row.status.is_err())) {
        fill_in(&mut rows, &client, witness).await;
    }

    let asks_all = answers.len() > 1;
    let mut shards = rows.split_off(without_shards);
    if witness.is_none() {
        // Nothing is known of the nodes that were not asked, so no row may say to call their firms.
        rows.retain(|row| answers.iter().any(|(id, _)| *id == row.id));
        shards.clear();
    }
    let leavers =
        if asks_all { epochs::ask_leavers(&access, &cluster, &rows).await } else { Vec::new() };
    let agree = mirrors.agree().filter(|_| access.node.is_none() && witness.is_some());
    print(&access, &cluster, &rows, &[shards, leavers].concat(), agree)?;
    match total_failure(answers) {
        Some(error) => Err(with_remedy(error)),
        None => quorum::require(&rows, others, &client, cluster.thresholds()).await,
    }
}

/// A shard hears too few nodes to speak for the cluster.
fn show_shard(access: &Access, cluster: &Cluster, status: &Status) -> Result<()> {
    let (mirrors, id) = (cluster.present_mirrors(), status.validator);
    let Some((node, _)) = mirrors.nodes().find(|it| u32::from(it.0.id.0) == id) else {
        bail!(
            "no charter lists the shard {id}: {}\nremedy: ask a member",
            shortened(&status.detail)
        );
    };
    let row = Row { status: Ok(status.clone()), ..shard_row(node) };
    print(access, cluster, &[], &[row], None)?;
    ensure!(status.is_ready_mirror(), "shard {id} is not ready\nremedy: see what its row says");
    Ok(())
}

fn print(
    access: &Access,
    cluster: &Cluster,
    rows: &[Row],
    others: &[Row],
    agree: Option<usize>,
) -> Result<()> {
    let all = [rows, others].concat();
    let text = match access.json {
        true => json!(all.iter().map(as_json).collect::<Vec<_>>()).to_string(),
        false => format!("{}\n{}", table(&all, cluster, agree), epochs::summary(cluster, rows)),
    };
    Ok(writeln!(io::stdout(), "{text}")?)
}

pub async fn ask(client: &Client, validators: impl Iterator<Item = ValidatorId>) -> Vec<Answer> {
    let ask = |id| async move { (id, client.status(id).await) };
    stream::iter(validators).map(ask).buffered(AT_ONCE).collect().await
}

/// The first error, if there is nothing else.
pub fn total_failure(answers: Vec<Answer>) -> Option<Error> {
    let errors: Option<Vec<_>> = answers.into_iter().map(|(_, answer)| answer.err()).collect();
    errors?.into_iter().next()
}

fn row(cluster: &Cluster, id: ValidatorId, answers: &[Answer]) -> Row {
    let own = answers.iter().find(|answer| answer.0 == id).map(|answer| answer.1.clone());
    let status = own.map_or(Err(NOT_ASKED.into()), |it| it.map_err(|error| error.to_string()));
    let statuses = answers.iter().filter_map(|(id, answer)| Some((*id, answer.as_ref().ok()?)));
    let statuses = statuses
        .filter(|(from, it)| cluster.thresholds().contains(*from) && it.epoch == cluster.epoch());
    // A liar can understate its own lane and overstate another's, but cannot move the median far.
    let is_alone = statuses.clone().all(|(from, _)| from == id);
    let views = statuses.filter(|(from, _)| *from != id || is_alone);
    let mut views: Vec<_> =
        views.filter_map(|(_, it)| it.quota_used_percent.get(id.index()).copied()).collect();
    views.sort_unstable();
    let quota_percent = views.get(views.len() / 2).copied();
    let (charter, mirrors) = (cluster.charter(), cluster.present_mirrors());
    let mirror = mirrors.iter().find(|it| tidelog_client::mirror_number(cluster, it.node.id) == id);
    Row {
        id,
        is_mirror: mirror.is_some(),
        node: cluster
            .locate(mirror.map_or_else(|| &charter.terms().seats[id.index()].node, |it| &it.node)),
        status,
        heard_by: None,
        quota_percent,
    }
}

/// A shard's port may be closed to all but payees, so its row has what a validator has heard.
fn shard_row(node: &Node) -> Row {
    let (id, status) = (ValidatorId(node.id.0), Err(NOT_ASKED.into()));
    Row { id, is_mirror: true, node: node.clone(), status, heard_by: None, quota_percent: None }
}

/// Puts in the rows that have no status what `witness` has heard since this began. Anything older
/// may be from before a validator was stopped, and an operator would take it for the cue to stop the next.
async fn fill_in(rows: &mut [Row], client: &Client, witness: ValidatorId) {
    let began = Instant::now();
    let mut awaited: Vec<_> = rows.iter_mut().filter(|row| row.status.is_err()).collect();
    loop {
        let waited = began.elapsed();
        let Ok(overview) = client.overview(witness).await else { return };
        let role = overview.own_status().map_or("validator", Status::role);
        awaited.retain_mut(|row| {
            let Some(member) = overview.node(row.node.id.0.into()) else { return false };
            let news =
                member.fresh_status().filter(|_| Duration::from_millis(member.age_ms) <= waited);
            row.heard_by = news.map(|_| witness);
            row.status = news.cloned().ok_or_else(|| {
                let what =
                    if member.connected { "hears nothing from" } else { "has no connection to" };
                format!("{role} {witness} {what} it")
            });
            news.is_none() && member.fresh_status().is_some()
        });
        if awaited.is_empty() || waited >= LONGEST_WAIT {
            return;
        }
        tokio::time::sleep(ASK_AGAIN).await;
    }
}

fn as_json(row: &Row) -> serde_json::Value {
    let mut object = match &row.status {
        Ok(status) => json!(status),
        Err(why) => json!({"state": row.silence(), "detail": why}),
    };
    let Operator { name, contact } = &row.node.operator;
    object["validator"] = json!(row.id);
    object["node"] = json!(row.node.id);
    object["mirror"] = json!(row.is_mirror);
    object["name"] = json!(name);
    object["contact"] = json!(contact);
    object["heard_by"] = json!(row.heard_by);
    object["quota_percent"] = json!(row.quota_percent);
    object
}
