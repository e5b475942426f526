//! `tidelog verify`: judges receipts with nothing but the cluster file.

use std::io::{self, BufReader, Write};
use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use serde_json::json;
use tidelog_core::{Digest, Receipt};

use crate::access::Access;
use crate::read::printable;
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
        anyhow!(
            "{name} is not a receipt: {problem}\n\
             remedy: name a file that `submit --receipt` wrote, or the `receipt` of an HTTP answer"
        )
    };
    let mut receipts = serde_json::Deserializer::from_reader(BufReader::new(open(&args.receipt)?))
        .into_iter::<Receipt>()
        .peekable();
    ensure!(receipts.peek().is_some(), not_a_receipt(&"it is empty"));

    for receipt in receipts {
        let receipt = receipt.map_err(|error| not_a_receipt(&error))?;
        let (position, acks) = (receipt.position(), receipt.acks().len());
        receipt.verify(&*cluster.committee).map_err(|error| {
            anyhow!(
                "{name} does not prove position {position}: {error}\n\
                 remedy: if {} is the right cluster, do not count this transaction as saved",
                args.access.cluster.display()
            )
        })?;
        let Receipt { slot, index, transaction, .. } = receipt;
        let line = if args.access.json {
            let id = Digest::of(&transaction);
            json!({"valid": true, "id": id, "slot": slot, "index": index, "acks": acks}).to_string()
        } else {
            let start = printable(&transaction);
            let more = if start.chars().count() > 60 { "…" } else { "" };
            format!("valid: saved at {position} with {acks} of {n} acks: {start:.60}{more}")
        };
        writeln!(io::stdout(), "{line}")?;
    }
    Ok(())
}
