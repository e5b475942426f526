//! `tidelog verify`: judges receipts and statements with nothing but the cluster file and its handover proofs.
//!
//! It asks the validators only for the proofs of an epoch that it does not know yet, to confirm what retired keys
//! could have forged, and with `--renew`.

use std::collections::BTreeSet;
use std::io::{self, BufReader, Read, Write};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tidelog_client::{Client, Error, Options, Reason, Right, ViewKeys, text};
use tidelog_core::{
    Account, Cluster, Digest, Effect, Envelope, Meaning, Receipt, Timestamp, decode_text,
};
use tidelog_store::durable::replace_file;

use crate::access::with_remedy;
use crate::mirror_choice::SignerChoice;
use crate::present_members::{Doubt, PresentMembers, unconfirmed};
use crate::read::{account_name, describe, describe_unsigned, one_word, printable};
use crate::strict_json::parse;
use crate::submit::open;
use crate::{statement, view_key_choice};

#[derive(clap::Args)]
pub struct Args {
    /// A file with one receipt, with several in a row, or with a statement; - is standard input
    receipt: PathBuf,
    /// Replace the acks of retired keys in the file by fresh ones, which shows that the receipts are not forged
    // Gains a verdict that does not rest on retired keys. Off because it needs the validators, and rewrites the
    // file. Turn it on for a stranger's receipt of a former epoch. See journal/clients-across-epochs.md.
    #[arg(long)]
    renew: bool,
    /// Judge sealed payments as the party with the keys in this file does. That opens those which
    /// lack a disclosure, and finds those which are broken for it. It can be repeated
    #[arg(long, env = "TIDELOG_VIEW_KEYS", value_name = "FILE")]
    view_keys: Vec<PathBuf>,
    /// Pass a file although it does not disclose a sealed payment, and show what everybody can see
    /// of that
    // Gains a verdict on a validator's receipt, or on a statement of another party's topic. Off because
    // anybody can take a disclosure out of a file, which would hide a payment or a cancellation from a
    // script that goes by the exit code. Turn it on to audit who has signed what, and when. See
    // journal/attacking-sealed-payments.md.
    #[arg(long)]
    sealed: bool,
    #[command(flatten)]
    members: PresentMembers,
    #[command(flatten)]
    signers: SignerChoice,
}

pub async fn run(args: Args) -> Result<()> {
    let cluster = Arc::new(args.members.access.load_undamaged().await?);
    let view_keys = view_key_choice::only_named(&cluster, &args.view_keys)?;
    let mut judge = Judge { cluster, args: &args, client: None, view_keys };
    let name = args.receipt.display();
    let not_a_receipt = |problem: &dyn std::fmt::Display| {
        // The parser quotes what it does not know, and a liar may have written that.
        let problem = text::reason(&problem.to_string());
        anyhow!(
            "{name} is not a receipt: {problem}\n\
             remedy: name a file that `submit --receipt` wrote, or the `receipt` of an HTTP answer"
        )
    };
    let (mut text, mut start) = (open(&args.receipt)?, Vec::new());
    text.by_ref().take(64).read_to_end(&mut start).map_err(|error| not_a_receipt(&error))?;
    let text = BufReader::new(decode_text(start.chain(text)));
    if statement::is_statement(&start) {
        ensure!(
            !args.renew,
            "--renew is for receipts\nremedy: make the statement again, which gives it fresh acks"
        );
        return statement::verify(
            &name.to_string(),
            text,
            Arc::unwrap_or_clone(judge.cluster),
            &args.signers,
            &args.members,
            (&judge.view_keys, args.sealed),
        )
        .await;
    }
    if args.renew {
        ensure!(
            args.receipt.is_file(),
            "--renew rewrites a file, and {name} is none\nremedy: save the receipts in one"
        );
        judge.present_client().await.context("cannot learn the present epoch")?;
    }
    let mut receipts =
        serde_json::Deserializer::from_reader(text).into_iter::<Box<RawValue>>().peekable();
    ensure!(receipts.peek().is_some(), not_a_receipt(&"it is empty"));

    let (mut rewritten, mut has_renewed) = (Vec::new(), false);
    let mut unconfirmed_epochs = BTreeSet::new();
    for receipt in receipts {
        let mut receipt =
            receipt.and_then(|it| parse(it.get())).map_err(|error| not_a_receipt(&error))?;
        let meaning = judge.verify(&receipt).await?;
        if args.renew {
            if receipt.epoch() < judge.cluster.epoch() {
                (receipt, has_renewed) = (judge.renew(receipt).await?, true);
            }
            writeln!(rewritten, "{}", serde_json::to_string(&receipt)?)?;
        } else if !judge.confirm(&receipt).await? {
            unconfirmed_epochs.insert(receipt.epoch());
        }
        writeln!(io::stdout(), "{}", judge.verdict(receipt, meaning)?)?;
    }
    if let Some(epoch) =
        unconfirmed_epochs.into_iter().find(|it| args.members.must_confirm(&judge.cluster, *it))
    {
        ensure!(
            args.receipt.is_file(),
            "{name} has receipts of epoch {epoch}, and only later ones in it have shown that those keys are retired\n\
             remedy: run `tidelog charter update` on the cluster file, and verify it again"
        );
        let text = BufReader::new(decode_text(open(&args.receipt)?));
        for receipt in serde_json::Deserializer::from_reader(text).into_iter() {
            judge.confirm(&receipt?).await?;
        }
    }
    if has_renewed {
        let replaced = args.receipt.canonicalize().and_then(|it| replace_file(&it, &rewritten));
        replaced.with_context(|| format!("cannot rewrite {name}"))?;
    }
    Ok(())
}

struct Judge<'a> {
    args: &'a Args,
    cluster: Arc<Cluster>,
    client: Option<Client>,
    view_keys: ViewKeys,
}

impl Judge<'_> {
    async fn present_client(&mut self) -> Result<Client> {
        if let Some(client) = &self.client {
            return Ok(client.clone());
        }
        let client = self.args.members.client(&self.cluster, Options::default()).await?;
        self.cluster = client.cluster();
        Ok(self.client.insert(client).clone())
    }

    /// Has the present members confirm `receipt` if they must, and returns whether they had to.
    async fn confirm(&mut self, receipt: &Receipt) -> Result<bool> {
        let (name, epoch) = (self.args.receipt.display().to_string(), receipt.epoch());
        if !self.args.members.must_confirm(&self.cluster, epoch) {
            return Ok(false);
        }
        let confirm = async { Ok(self.present_client().await?.confirm(receipt).await?) };
        confirm.await.map(|()| true).map_err(|error| unconfirmed(&name, Doubt::Epoch(epoch), error))
    }

    async fn fetch_proofs_of(&mut self, epoch: u64) -> Result<()> {
        let access = &self.args.members.access;
        let client =
            access.client(&self.cluster, Options::default(), &[Right::Read], false).await?;
        self.cluster = client.look_for(|it| it.epoch() >= epoch).await.map_err(with_remedy)?;
        Ok(())
    }

    async fn verify(&mut self, receipt: &Receipt) -> Result<Meaning> {
        let (name, file) =
            (self.args.receipt.display(), self.args.members.access.cluster.display());
        let (position, epoch) = (receipt.position(), receipt.epoch());
        if epoch > self.cluster.epoch()
            && let Err(error) = self.fetch_proofs_of(epoch).await
        {
            let why = error.to_string();
            return Err(anyhow!(
                "{name} is of epoch {epoch}, which {file} does not reach, and the proofs cannot be fetched: {}\n\
                 remedy: run `tidelog charter update` on that file where a validator can be reached",
                why.lines().next().unwrap_or_default()
            ));
        }
        let id = self.cluster.committee.id();
        let meaning = self.cluster.verify(receipt).and_then(|()| receipt.disclosed(&id)).map_err(
            |error| {
                anyhow!(
                    "{name} does not prove position {position}: {error}\n\
                 remedy: if {file} is the right cluster, do not count this transaction as saved"
                )
            },
        )?;
        let Meaning::Sealed(account, sealed, effect) = receipt.meaning()? else {
            return Ok(meaning);
        };
        let opened = self.view_keys.opener(&self.cluster).judge(position, account, &sealed);
        match opened.map_err(with_remedy)? {
            Ok(opened) => Ok(effect.meaning(account, opened.envelope)),
            Err(Reason::Foreign) if self.args.sealed || receipt.disclosure.is_some() => Ok(meaning),
            Err(Reason::Foreign) => bail!(
                "sealed: {name} has no disclosure for position {position}, so it proves no payment\n\
                 remedy: get the receipt from its payer or payee, name their view.keys with --view-keys, \
                 or add --sealed to see who has signed it"
            ),
            Err(Reason::Broken) => bail!(
                "broken: the payment at {position} does not open with these view keys, though it is for their party\n\
                 remedy: do not count it as paid, and tell its payer"
            ),
        }
    }

    async fn renew(&mut self, receipt: Receipt) -> Result<Receipt> {
        let client = self.present_client().await?;
        let renewed = client.renew(receipt).await.map_err(with_remedy);
        self.cluster = client.cluster();
        renewed.with_context(|| {
            format!("cannot renew {}, which is unchanged", self.args.receipt.display())
        })
    }

    /// The line that says what a verified `receipt` proves.
    fn verdict(&self, receipt: Receipt, meaning: Meaning) -> Result<String> {
        let name = self.args.receipt.display();
        let n = self.cluster.charters()[receipt.epoch() as usize].terms().seats.len();
        let payers = self.cluster.payers();
        // It gives the account and the key as text shows them.
        let describe = |account: Account, envelope: &Envelope, object: &mut Value| {
            let payer = payers.name(account).ok_or(Error::UnknownPayer(account))?;
            describe(payer, account, envelope, object);
            anyhow::Ok((
                account_name(payers, payer, account),
                one_word(envelope.key()).into_owned(),
            ))
        };
        let (position, acks, epoch) = (receipt.position(), receipt.acks().len(), receipt.epoch());
        let time = receipt.time();
        let Receipt { slot, index, transaction, .. } = receipt;
        // A payment's id is that of its envelope, whether or not that was sealed.
        let envelope = match &meaning {
            Meaning::Payment(_, it) | Meaning::Cancellation(_, it) | Meaning::Expired(_, it) => {
                it.bytes()
            }
            _ => &transaction,
        };
        let (was_sealed, id) = (*envelope != transaction, Digest::of(envelope));
        let retired = epoch < self.cluster.epoch();
        let mut object = json!({
            "valid": true, "id": id, "slot": slot, "index": index, "acks": acks, "epoch": epoch, "retired": retired,
        });
        time.inspect(|time| object["time"] = time.to_string().into());
        let keys = match (epoch, retired) {
            (0, false) => String::new(),
            (_, false) => format!(" of epoch {epoch}"),
            (_, true) => {
                format!(" of epoch {epoch}, whose keys are retired (--renew gets fresh acks)")
            }
        };
        let saved = format!("saved at {position} with {acks} of {n} acks{keys}");
        let sentence = match meaning {
            Meaning::Plain => format!("valid: {saved}: {}", start_of(&transaction)),
            Meaning::Payment(account, envelope) => {
                let (payer, key) = describe(account, &envelope, &mut object)?;
                if was_sealed {
                    object["data"] = STANDARD.encode(envelope.data()).into();
                }
                let (times, data) =
                    (with_deadline(time, "by", &envelope), start_of(&envelope.data()));
                format!("valid: paid by {payer} under the key {key}{times}, {saved}: {data}")
            }
            Meaning::Cancellation(account, envelope) | Meaning::Expired(account, envelope) => {
                let (payer, key) = describe(account, &envelope, &mut object)?;
                let reason = if envelope.is_cancellation() { "cancellation" } else { "late" };
                (object["cancelled"], object["reason"]) = (true.into(), reason.into());
                // It pays nobody, and a payee's script may only look for its own topic.
                object["topics"] = json!([]);
                let times = with_deadline(time, "after", &envelope);
                format!("cancelled: {payer} pays nothing under the key {key}{times}, {saved}")
            }
            Meaning::Sealed(account, sealed, effect) => {
                let payer = payers.name(account).ok_or(Error::UnknownPayer(account))?;
                let topics = Vec::from_iter(sealed.topics().map(printable));
                object.as_object_mut().map(|it| it.remove("id"));
                // It may be broken for its payee, whose script may only look for its own topic.
                (object["sealed"], object["topics"]) = (true.into(), json!([]));
                (object["payer"], object["account"]) = (payer.into(), json!(account));
                object["sealed_topics"] = json!(topics);
                let what = match effect {
                    Effect::Pays => "an envelope",
                    Effect::Cancels => "a cancellation",
                    Effect::Expires => "an envelope that has missed its deadline",
                };
                let payer = account_name(payers, payer, account);
                format!("sealed: {payer} has signed {what}, {saved}; the receipt has no disclosure")
            }
            Meaning::Unsigned(payment) => {
                ensure!(
                    payment.validity().contains(slot),
                    "{name} proves a copy of a payment at {position}, where it is not valid and does not count\n\
                     remedy: do not take it as paid without the receipt of a valid copy"
                );
                describe_unsigned(&payment, &mut object);
                // It can have receipts at several positions, so its holder must go by the id.
                let data = start_of(&payment.data());
                format!("valid: payment {id}, which counts once, {saved}: {data}")
            }
        };
        Ok(if self.args.members.access.json { object.to_string() } else { sentence })
    }
}

/// How a payment's `time` stands to its deadline, if it has one.
fn with_deadline(time: Option<Timestamp>, relation: &str, envelope: &Envelope) -> String {
    let Some((time, not_after)) = time.zip(envelope.not_after()) else { return String::new() };
    format!(", ordered at {time}, {relation} its deadline of {not_after}")
}

fn start_of(data: &[u8]) -> String {
    let text = printable(data);
    let more = if text.chars().count() > 60 { "…" } else { "" };
    format!("{text:.60}{more}")
}
