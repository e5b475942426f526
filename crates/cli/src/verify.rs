//! `tidelog verify`: judges receipts and statements with nothing but the cluster file and its handover proofs.
//!
//! It asks the validators only for the proofs of an epoch that it does not know yet, to confirm what retired keys
//! could have forged, and with `--renew`.

use std::collections::BTreeSet;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_json::value::RawValue;
use tidelog_client::{Client, Error, Options, Right};
use tidelog_core::{Cluster, Signers, decode_text};
use tidelog_store::durable::replace_file;
use tidelog_verdict::{Judge, Surroundings, Terms, is_statement, parse};

use crate::access::{Access, with_remedy};
use crate::mirror_choice::SignerChoice;
use crate::submit::open;
use crate::view_key_choice;

#[derive(clap::Args)]
pub struct Args {
    /// A file with one receipt, with several in a row, or with a statement; - is standard input
    receipt: PathBuf,
    /// Replace the acks of retired keys in the file by fresh ones, which shows that the receipts are not forged
    // Gains a verdict that does not rest on retired keys. Off because it needs the validators, and rewrites the
    // file. Turn it on for a stranger's receipt of a former epoch. See
    // journal/decisions/members/clients-across-epochs.md.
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
    // journal/reviews/attacking-sealed-payments.md.
    #[arg(long)]
    sealed: bool,
    /// Trust a proof that retired keys of validators or mirrors could have forged, without asking the present members
    // Gains a verdict with no network. Off because whoever has collected those keys can forge such a proof. Turn
    // it on for files that you have kept yourself since before the keys were retired. See
    // journal/bugs/members/retired-keys-forge-a-receipt.md.
    #[arg(long)]
    accept_retired_keys: bool,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    signers: SignerChoice,
}

impl Surroundings for Args {
    async fn connect(&self, cluster: &Cluster) -> Result<Client> {
        self.access.client(cluster, Options::default(), &[Right::Read], false).await
    }

    fn signers(&self, cluster: &Cluster) -> Result<Option<Signers>> {
        self.signers.of(cluster)
    }

    fn explain(error: Error) -> anyhow::Error {
        with_remedy(error)
    }
}

pub async fn run(args: Args) -> Result<()> {
    let cluster = Arc::new(args.access.load_undamaged().await?);
    let name = &args.receipt.display().to_string();
    let terms = Terms {
        name,
        cluster_file: &args.access.cluster.display().to_string(),
        view_keys: &view_key_choice::only_named(&cluster, &args.view_keys)?,
        may_stay_sealed: args.sealed,
        accepts_retired_keys: args.accept_retired_keys,
        json: args.access.json,
    };
    let mut judge = Judge::new(cluster, terms, &args);
    let (mut text, mut start) = (open(&args.receipt)?, Vec::new());
    text.by_ref().take(64).read_to_end(&mut start).map_err(|error| terms.not_a_receipt(&error))?;
    let text = BufReader::new(decode_text(start.chain(text)));
    if is_statement(&start) {
        ensure!(
            !args.renew,
            "--renew is for receipts\nremedy: make the statement again, which gives it fresh acks"
        );
        return judge.statement(text, BufWriter::new(io::stdout())).await;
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
    ensure!(receipts.peek().is_some(), terms.not_a_receipt(&"it is empty"));

    let (mut rewritten, mut has_renewed) = (Vec::new(), false);
    let mut unconfirmed_epochs = BTreeSet::new();
    for receipt in receipts {
        let mut receipt =
            receipt.and_then(|it| parse(it.get())).map_err(|error| terms.not_a_receipt(&error))?;
        let meaning = judge.verify(&receipt).await?;
        if args.renew {
            if receipt.epoch() < judge.cluster.epoch() {
                let client = judge.present_client().await?;
                let renewed = client.renew(receipt).await.map_err(with_remedy);
                receipt =
                    renewed.with_context(|| format!("cannot renew {name}, which is unchanged"))?;
                (judge.cluster, has_renewed) = (client.cluster(), true);
            }
            writeln!(rewritten, "{}", serde_json::to_string(&receipt)?)?;
        } else if !judge.confirm(&receipt).await? {
            unconfirmed_epochs.insert(receipt.epoch());
        }
        writeln!(io::stdout(), "{}", judge.verdict(receipt, meaning)?)?;
    }
    if let Some(epoch) = unconfirmed_epochs.into_iter().find(|it| judge.must_confirm(*it)) {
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
        let replaced = replace_file(&args.receipt, &rewritten);
        replaced.with_context(|| format!("cannot rewrite {name}"))?;
    }
    Ok(())
}
