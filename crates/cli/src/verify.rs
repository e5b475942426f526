//! `tidelog verify`: judges receipts with nothing but the cluster file.

use std::io::{self, BufReader, Write};
use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use serde_json::json;
use serde_json::value::RawValue;
use tidelog_client::{Error, text};
use tidelog_core::{Account, Digest, Meaning, Receipt, Verifier};

use crate::access::Access;
use crate::read::{describe, describe_unsigned, one_word, printable};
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
    let text = BufReader::new(open(&args.receipt)?);
    let mut receipts =
        serde_json::Deserializer::from_reader(text).into_iter::<Box<RawValue>>().peekable();
    ensure!(receipts.peek().is_some(), not_a_receipt(&"it is empty"));

    let payers = &cluster.committee.rules().payers;
    let payer = |account: Account| payers.name(account).ok_or(Error::UnknownPayer(account));
    for receipt in receipts {
        let receipt =
            receipt.and_then(|it| parse(it.get())).map_err(|error| not_a_receipt(&error))?;
        let (position, acks) = (receipt.position(), receipt.acks().len());
        let meaning = receipt.verify(&*cluster.committee).and_then(|()| receipt.meaning());
        let meaning = meaning.map_err(|error| {
            anyhow!(
                "{name} does not prove position {position}: {error}\n\
                 remedy: if {} is the right cluster, do not count this transaction as saved",
                args.access.cluster.display()
            )
        })?;
        let Receipt { slot, index, transaction, .. } = receipt;
        let id = Digest::of(&transaction);
        let mut object =
            json!({"valid": true, "id": id, "slot": slot, "index": index, "acks": acks});
        let saved = format!("saved at {position} with {acks} of {n} acks");
        let sentence = match meaning {
            Meaning::Plain => format!("valid: {saved}: {}", start_of(&transaction)),
            Meaning::Payment(account, envelope) => {
                let (payer, key) = (payer(account)?, one_word(envelope.key()));
                describe(payer, &envelope, &mut object);
                let data = start_of(&envelope.data());
                format!("valid: paid by {payer} under the key {key}, {saved}: {data}")
            }
            Meaning::Cancellation(account, envelope) => {
                let (payer, key) = (payer(account)?, one_word(envelope.key()));
                describe(payer, &envelope, &mut object);
                object["cancelled"] = true.into();
                format!("cancelled: {payer} pays nothing under the key {key}, {saved}")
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
        let line = if args.access.json { object.to_string() } else { sentence };
        writeln!(io::stdout(), "{line}")?;
    }
    Ok(())
}

fn start_of(data: &[u8]) -> String {
    let text = printable(data);
    let more = if text.chars().count() > 60 { "…" } else { "" };
    format!("{text:.60}{more}")
}

/// Serde would also take an array of an object's values for that object, and a default for a field that
/// is absent. Rule F11 takes neither.
fn parse(text: &str) -> serde_json::Result<Receipt> {
    let receipt = serde_json::from_str(text)?;
    let again = serde_json::to_string(&receipt)?;
    // No string in a receipt has a brace or a colon.
    let differs = |mark| text.matches(mark).count() != again.matches(mark).count();
    let problems = [
        ('{', "it has an array in place of an object"),
        (':', "it has a field that must be absent"),
    ];
    match problems.into_iter().find(|(mark, _)| differs(*mark)) {
        Some((_, problem)) => Err(serde::de::Error::custom(problem)),
        None => Ok(receipt),
    }
}
