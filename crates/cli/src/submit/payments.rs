//! `submit --key` and `--topic`: paying through a gateway, so that each payment counts once.
//!
//! With `--lines`, the N-th line that is not blank has the key K/N. A line that has another number in another
//! run would so be paid again. Hence the lines are submitted in order, and none is paid behind a conflict.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidelog_client::check_key;
use tidelog_core::{Cluster, Digest, Envelope, Meaning, Position, Receipt, Slot, Timestamp};
use tidelog_gateway::api::{Outcome, Payment, Reason, State};
use tidelog_verdict::lines::describe;
use tokio::sync::Mutex;

use super::earlier_keys::EarlierKeys;
use super::gateway::{Address, Gateway, Submissions};
use super::input::{Groups, Input};
use super::output::Output;
use crate::state;

/// The [`weight`] of the lines that may be unanswered. At one save a second, that is 60,000 of 250 bytes.
const MOST_WEIGHT: usize = 32 << 20;
/// About what a line and a group take in memory beside their envelopes.
const LINE_WEIGHT: usize = 250;
const GROUP_WEIGHT: usize = 8 << 10;
/// How many receipts are fetched at once.
const MOST_LOOK_UPS: usize = 16;

#[derive(clap::Args)]
#[command(
    next_help_heading = "Payments, which go through a gateway and count once however often they are sent"
)]
pub struct Terms {
    /// Make it a payment with this idempotency key. The same command can then be run again safely. With --lines, each line is a
    /// payment under K/NUMBER, counting from 0
    #[arg(long, value_name = "K")]
    key: Option<String>,
    /// Make it a payment that `read --topic T` finds; up to 8 times. Without --key, each run is a new one
    #[arg(long = "topic", value_name = "T")]
    topics: Vec<String>,
    /// Make it count by this time or never, as in 2027-01-09T23:14:12.000Z. If the same key is sent with
    /// another deadline, the first to be ordered holds
    #[arg(long, value_name = "TIME", requires = "key", conflicts_with = "lines", value_parser = deadline)]
    not_after: Option<Timestamp>,
    #[command(flatten)]
    address: Address,
}

fn deadline(text: &str) -> Result<Timestamp> {
    let time = Timestamp::parse_deadline(text).ok().and_then(Timestamp::known);
    time.context("write a time after 1970 in RFC 3339, with its seconds and its zone")
}

impl Terms {
    pub(super) fn are_given(&self) -> Result<bool> {
        let are_given = self.key.is_some() || !self.topics.is_empty();
        ensure!(
            are_given || !self.address.is_named,
            "without --key or --topic this is no payment, and would not go through the gateway\n\
             remedy: add --key, or leave out the --gateway flags to send plain bytes to a validator"
        );
        Ok(are_given)
    }
}

pub(super) struct Payer {
    /// It grows when a receipt is of a later epoch.
    cluster: Mutex<Cluster>,
    cluster_id: Digest,
    gateway: Gateway,
    earlier: EarlierKeys,
    key: String,
    /// Whether the user chose the key, and so may have run this command before.
    is_repeatable: bool,
    topics: Vec<String>,
    not_after: Option<Timestamp>,
}

impl Payer {
    pub fn new(terms: Terms, cluster: Cluster, timeout: Duration) -> Result<Self> {
        let Terms { key, topics, not_after, address } = terms;
        Ok(Self {
            gateway: Gateway::new(address, &cluster, timeout)?,
            earlier: EarlierKeys::load(cluster.committee.id())?,
            is_repeatable: key.is_some(),
            key: key.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>())),
            cluster_id: cluster.committee.id(),
            cluster: Mutex::new(cluster),
            topics,
            not_after,
        })
    }

    pub async fn pay(self, input: Input, mut output: Output) -> Result<()> {
        match input {
            Input::One(data) => self.pay_one(&data, output).await,
            Input::Lines(groups) => {
                let outcome = self.pay_lines(groups, &mut output).await;
                output.finish(outcome)
            }
        }
    }

    async fn pay_one(&self, data: &[u8], output: Output) -> Result<()> {
        let envelope = self.envelope(&self.key, data).context("nothing was sent")?;
        if self.not_after.is_some() {
            self.gateway.require_deadlines().await.context("nothing was sent")?;
        }
        let mut submissions = Submissions::default();
        submissions.push(vec![self.request(&envelope)]);
        let outcomes = submissions.next(&self.gateway).await.map_err(|it| self.in_doubt(it))?;
        let Some(position) = position(&envelope, &outcomes[0])? else {
            return self.report_cancelled(&outcomes[0], output).await;
        };
        let receipt = self.receipt(&envelope, position).await?;
        let cluster = self.cluster.lock().await;
        // A retry may name fewer topics than the payment has.
        output.one(&receipt, |line| {
            if let Ok(Meaning::Payment(account, paid)) = receipt.disclosed(&self.cluster_id)
                && let Some(payer) = cluster.payers().name(account)
            {
                describe(payer, account, &paid, line);
                line["id"] = Digest::of(paid.bytes()).to_string().into();
                receipt.time().inspect(|time| line["time"] = time.to_string().into());
            }
        })
    }

    /// Fails with the reason why the only payment never counts, once its receipt has proven that.
    async fn report_cancelled(&self, outcome: &Outcome, output: Output) -> Result<()> {
        let (reason, why) = match outcome.reason() {
            Reason::Late => ("late", "has missed its deadline"),
            _ => ("cancellation", "is cancelled"),
        };
        let fetch = async {
            let receipt = self.verified_receipt(&self.key).await?;
            let is_unpaid = |it: &Receipt| {
                matches!(
                    it.disclosed(&self.cluster_id),
                    Ok(Meaning::Cancellation(..) | Meaning::Expired(..))
                )
            };
            ensure!(receipt.as_ref().is_none_or(is_unpaid), "its receipt is that of a payment");
            Ok(receipt)
        };
        let receipt =
            fetch.await.context("the gateway says it is cancelled, but gives no receipt")?;
        output.never(reason, receipt)?;
        bail!("the key {} {why}, and will never count\nremedy: pay under a new --key", self.key)
    }

    async fn pay_lines(&self, mut groups: Groups, output: &mut Output) -> Result<()> {
        let mut run = Run::default();
        let ending = loop {
            let group = tokio::select! {
                answers = run.submissions.next(&self.gateway), if !run.groups.is_empty() => {
                    self.report(run.pop(), answers, output).await?;
                    continue;
                }
                group = groups.recv(), if run.weight < MOST_WEIGHT => group,
            };
            let Some(group) = group else { break Ok(()) };
            match group.and_then(|it| self.envelopes(output.progress.sent, &it)) {
                Ok(group) => self.send(&mut run, group, output),
                Err(error) => break Err(error),
            }
        };
        self.drain(&mut run, output).await?;
        ending?;
        if output.progress.cancelled == 0 {
            return Ok(());
        }
        // A cancelled key fits any line. One that was paid at another place shows as a conflict there, unless that
        // place is beyond the end.
        let beyond = format!("{}/{}", self.key, output.progress.sent);
        ensure!(
            check_key(&beyond).is_err()
                || self.gateway.look_up(&beyond).await.map_err(|it| self.in_doubt(it))?.is_none(),
            "an earlier run had more lines, so one whose key is cancelled may have been paid under another\n\
             remedy: run it with the lines of earlier runs as they were"
        );
        bail!(
            "those that are cancelled will never count\nremedy: send them under a new --key; --json names them"
        )
    }

    fn send(&self, run: &mut Run, group: Vec<Envelope>, output: &mut Output) {
        if !group.is_empty() {
            output.progress.sent += group.len() as u64;
            run.submissions.push(group.iter().map(|envelope| self.request(envelope)).collect());
            run.weight += weight(&group);
            run.groups.push_back(group);
        }
    }

    async fn drain(&self, run: &mut Run, output: &mut Output) -> Result<()> {
        while !run.groups.is_empty() {
            let answers = run.submissions.next(&self.gateway).await;
            self.report(run.pop(), answers, output).await?;
        }
        Ok(())
    }

    async fn report(
        &self,
        group: Option<Vec<Envelope>>,
        answers: Result<Vec<Outcome>>,
        output: &mut Output,
    ) -> Result<()> {
        let outcomes = answers.map_err(|it| self.in_doubt(it))?;
        let (wants_receipts, wants_ids) = (output.wants_receipts(), output.wants_ids());
        // The first receipt of a run proves that the gateway pays in this cluster.
        let first_saved = outcomes.iter().position(|it| it.state() == State::Saved);
        let sample = first_saved.filter(|_| output.progress.saved == 0);
        let prove = async |(place, (envelope, outcome)): (usize, (Envelope, Outcome))| {
            let position = position(&envelope, &outcome)?;
            let is_needed =
                wants_receipts || sample == Some(place) || (wants_ids && outcome.differs);
            let receipt = match position.filter(|_| is_needed) {
                Some(position) => Some(self.receipt(&envelope, position).await?),
                None => None,
            };
            anyhow::Ok((envelope, position, receipt))
        };
        let lines = stream::iter(group.into_iter().flatten().zip(outcomes).enumerate());
        let mut lines = lines.map(prove).buffered(MOST_LOOK_UPS);
        while let Some((envelope, position, receipt)) = lines.try_next().await? {
            let number = output.progress.saved + output.progress.cancelled;
            match position {
                Some(position) => {
                    let paid = receipt.as_ref().and_then(|it| self.paid(it));
                    let saved = paid.map_or_else(|| envelope.bytes().clone(), |(bytes, _)| bytes);
                    output.saved(number, &saved, position, receipt)?;
                }
                None => output.cancelled(number)?,
            }
        }
        output.progress.show();
        output.flush()
    }

    /// The payments of `lines`, of which the `first` has that number.
    fn envelopes(&self, first: u64, lines: &[Bytes]) -> Result<Vec<Envelope>> {
        let envelope =
            |(number, line): (u64, &Bytes)| self.envelope(&format!("{}/{number}", self.key), line);
        (first..).zip(lines).map(envelope).collect()
    }

    fn envelope(&self, key: &str, data: &[u8]) -> Result<Envelope> {
        self.earlier.refuse(key)?;
        check_key(key)?;
        Ok(Envelope::payment_by(self.not_after, key.as_bytes(), &self.topics, data)?)
    }

    fn request(&self, envelope: &Envelope) -> Payment {
        Payment {
            to: Vec::new(),
            key: key(envelope).into(),
            data: envelope.data(),
            topics: self.topics.clone(),
            not_after_ms: envelope.not_after().map_or(0, Timestamp::millis),
        }
    }

    /// The verified receipt of a payment that the gateway has called saved.
    async fn receipt(&self, envelope: &Envelope, position: Position) -> Result<Receipt> {
        let fetch = async {
            let receipt = self.verified_receipt(key(envelope)).await?.context("it has none")?;
            // An imported key may be spelled otherwise there.
            let is_meant = self.paid(&receipt).is_some_and(|(_, data)| data == envelope.data());
            ensure!(is_meant, "its receipt is for another payment");
            ensure!(receipt.position() == position, "its receipt is for another position");
            Ok(receipt)
        };
        fetch.await.with_context(|| {
            format!("the gateway says it is saved at {position}, but gives no receipt")
        })
    }

    /// The envelope and the data of the payment that `receipt` shows, if it shows one.
    fn paid(&self, receipt: &Receipt) -> Option<(Bytes, Bytes)> {
        match receipt.disclosed(&self.cluster_id).ok()? {
            Meaning::Payment(_, it) => Some((it.bytes().clone(), it.data())),
            Meaning::Unsigned(it) => Some((receipt.transaction.clone(), it.data())),
            _ => None,
        }
    }

    /// The gateway's receipt for `key`. A key that an earlier release has cancelled has none.
    async fn verified_receipt(&self, key: &str) -> Result<Option<Receipt>> {
        let found = self.gateway.look_up(key).await?.context("it does not know the key")?;
        if found.receipt.is_empty() {
            return Ok(None);
        }
        let receipt: Receipt = serde_json::from_str(&found.receipt)?;
        self.verify(&receipt).await.context("is it a gateway of this --cluster?")?;
        Ok(Some(receipt))
    }

    async fn verify(&self, receipt: &Receipt) -> Result<()> {
        let mut cluster = self.cluster.lock().await;
        let mut asked_after = None;
        while receipt.epoch() > cluster.epoch()
            && asked_after.replace(cluster.epoch()) != asked_after
        {
            let text = cluster.to_toml() + &self.gateway.handovers(cluster.epoch()).await?;
            *cluster = Cluster::parse("the gateway's handovers".as_ref(), &text)?;
            // If they cannot be kept, the next run asks for them again.
            state::proofs(None).inspect(|store| drop(store.save(&cluster)));
        }
        Ok(cluster.verify(receipt)?)
    }

    fn in_doubt(&self, error: anyhow::Error) -> anyhow::Error {
        let advice = match self.is_repeatable {
            true => "run the same command again, and each payment counts at most once".into(),
            false => format!(
                "another run would pay again, so look for the key {} with `read --json`, and give --key next time",
                self.key
            ),
        };
        anyhow::anyhow!("{error}, so the outcome is unknown\nremedy: {advice}")
    }
}

/// The lines that are sent and not yet answered.
#[derive(Default)]
struct Run {
    submissions: Submissions,
    groups: VecDeque<Vec<Envelope>>,
    weight: usize,
}

impl Run {
    fn pop(&mut self) -> Option<Vec<Envelope>> {
        self.groups.pop_front().inspect(|group| self.weight -= weight(group))
    }
}

fn weight(group: &[Envelope]) -> usize {
    GROUP_WEIGHT + group.iter().map(|it| LINE_WEIGHT + it.bytes().len()).sum::<usize>()
}

fn key(envelope: &Envelope) -> &str {
    str::from_utf8(envelope.key()).expect("it was made from text")
}

/// Where the payment is saved, or `None` if it never will be.
fn position(envelope: &Envelope, outcome: &Outcome) -> Result<Option<Position>> {
    match outcome.state() {
        State::Saved => Ok(Some(Position { slot: Slot(outcome.slot), index: outcome.index })),
        State::Cancelled => Ok(None),
        State::Conflict => bail!(
            "the key {} was used for other data or topics, so this was not paid\n\
             remedy: give a new payment a new --key; keep the lines of earlier runs as they were, and add new ones at the end",
            key(envelope)
        ),
        _ => bail!("the gateway refuses the key {}: {}", key(envelope), outcome.detail),
    }
}
