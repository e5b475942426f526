//! `tidelog submit`: sends transactions, and waits for a receipt that verifies.
//!
//! Plain bytes go straight to the validators. Payments go through a gateway, which alone remembers keys.

mod earlier_keys;
mod gateway;
mod input;
mod movement;
mod output;
mod payments;
mod plain;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use tidelog_client::{Options, Receipts, Right};

pub use self::input::open;
use self::input::{Input, Source};
use self::output::Output;
use self::payments::{Payer, Terms};
use crate::access::Access;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Write the receipt to this file; with --lines, one on each line
    #[arg(long, value_name = "F")]
    receipt: Option<PathBuf>,
    /// For plain bytes, wait for a compact receipt, which is smaller and shows no other transaction,
    /// but waits for f + 1 downloads
    // Gains a receipt of about 4 KB, not 10, that shows nobody else's transactions. Off because it waits for
    // f + 1 downloads: on links slower than the log, 15,584 of 60,000 tx/s were saved. Turn it on for
    // receipts that are archived or shown to outsiders, while validators keep up. See
    // journal/decisions/reading/receipts.md and journal/decisions/reading/page-receipts.md.
    #[arg(long, conflicts_with_all = ["key", "topics"])]
    compact: bool,
    /// Keep to --node even when it is slow or down, so that only a retry beyond its retry cache
    /// can save plain bytes twice
    // Gains fewer repeats: none against 0.17% while a third of the links dropped, and failing over repeated
    // 0.44% in lost-home-16. Off because nothing is saved while that validator is down. Turn it on for plain
    // bytes that had better be late than saved twice. See journal/decisions/clients/failover.md.
    #[arg(long)]
    no_failover: bool,
    /// Give up after this long with nothing saved
    #[arg(long, default_value_t = 30, value_name = "SECONDS")]
    timeout: u32,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    terms: Terms,
}

pub async fn run(args: Args) -> Result<()> {
    let timeout = Duration::from_secs(args.timeout.into());
    let (cluster, input) = (args.access.load_undamaged().await?, args.source.read()?);
    // A file of page receipts would repeat some 10 KB of its batch for every transaction in it.
    // But where validators only vote, there are no others (rule U6).
    let is_bulky = matches!(input, Input::Lines(_)) && args.receipt.is_some();
    let compact = args.compact || (is_bulky && cluster.present_mirrors().agree().is_none());
    let output = Output::new(&cluster, args.receipt, args.access.json)?;
    if args.terms.are_given()? {
        return Payer::new(args.terms, cluster, timeout)?.pay(input, output).await;
    }
    let options = Options {
        failover: !args.no_failover,
        receipts: if compact { Receipts::Compact } else { Receipts::Pages },
        falls_back_to_pages: !args.compact,
        timeout,
        ..Options::default()
    };
    let client = args.access.client(&cluster, options, &[Right::Submit], false).await?;
    plain::submit(&cluster, &client, timeout, input, output).await
}
