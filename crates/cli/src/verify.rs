//! `tidelog verify`: judges receipts with nothing but the cluster file.

use std::io::{self, BufReader, Write};
use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use serde_json::json;
use serde_json::value::RawValue;
use tidelog_client::text;
use tidelog_core::{Digest, Payment, Receipt};

use crate::access::Access;
use crate::read::{describe, printable};
use crate::submit::open;

#[derive(clap::Args)]
pub struct Args {
    /// A file with one receipt, or with several in a row; - is standard input
    receipt: PathBuf,
    #[command(flatten)]
    access: Access,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = args.access.load()?;
    let (name, n) = (args.receipt.display(), cluster.addresses.len());
    let not_a_receipt = |problem: &dyn std::fmt::Display| {
        // The parser quotes what it does not know, and a liar may have written that.
        let problem = text::reason(&problem.to_string());
        anyhow!(
            "{name} is not a receipt: {problem}\n\
             remedy: name a file that `submit --receipt` wrote, or the `receipt` of an HTTP answer"
        )
    };
    let mut receipts = serde_json::Deserializer::from_reader(BufReader::new(open(&args.receipt)?))
        .into_iter::<Box<RawValue>>()
        .peekable();
    ensure!(receipts.peek().is_some(), not_a_receipt(&"it is empty"));

    for receipt in receipts {
        let receipt =
            receipt.and_then(|it| parse(it.get())).map_err(|error| not_a_receipt(&error))?;
        let (position, acks) = (receipt.position(), receipt.acks().len());
        receipt.verify(&*cluster.committee).map_err(|error| {
            anyhow!(
                "{name} does not prove position {position}: {error}\n\
                 remedy: if {} is the right cluster, do not count this transaction as saved",
                args.access.cluster.display()
            )
        })?;
        let Receipt { slot, index, transaction, .. } = receipt;
        let (id, payment) = (Digest::of(&transaction), Payment::parse(transaction.clone()));
        ensure!(
            payment.as_ref().is_none_or(|payment| payment.validity().contains(slot)),
            "{name} proves a copy of a payment at {position}, where it is not valid and does not count\n\
             remedy: do not take it as paid without the receipt of a valid copy"
        );
        let line = if args.access.json {
            let mut line =
                json!({"valid": true, "id": id, "slot": slot, "index": index, "acks": acks});
            payment.iter().for_each(|payment| describe(payment, &mut line));
            line.to_string()
        } else {
            let data = payment.as_ref().map_or(transaction, Payment::data);
            let start = printable(&data);
            let more = if start.chars().count() > 60 { "…" } else { "" };
            // One payment can have receipts at several positions, so its holder must go by the id.
            let what = payment.map(|_| format!("payment {id}, which counts once, "));
            let what = what.unwrap_or_default();
            format!("valid: {what}saved at {position} with {acks} of {n} acks: {start:.60}{more}")
        };
        writeln!(io::stdout(), "{line}")?;
    }
    Ok(())
}

/// Serde would also take an array of an object's values for that object, which rule F11 does not.
fn parse(text: &str) -> serde_json::Result<Receipt> {
    let receipt = serde_json::from_str(text)?;
    // No string in a receipt has a brace.
    let objects = |json: &str| json.matches('{').count();
    if objects(text) != objects(&serde_json::to_string(&receipt)?) {
        return Err(serde::de::Error::custom("it has an array in place of an object"));
    }
    Ok(receipt)
}
