//! `tidelog receipt` prints the verified receipt of any position, which `tidelog verify` judges.

use std::io::{self, Write};

use anyhow::Result;
use tidelog_client::Options;
use tidelog_core::Position;

use crate::access::{Access, with_remedy};
use crate::daemon::{WARNINGS, start_log};
use crate::mirror_choice::MirrorChoice;
use crate::offline_choice::OfflineChoice;
use crate::view_key_choice::ViewKeyChoice;

#[derive(clap::Args)]
pub struct Args {
    /// The position, as `tidelog read` prints it
    #[arg(value_name = "SLOT.INDEX")]
    position: Position,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    mirrors: MirrorChoice,
    #[command(flatten)]
    offline: OfflineChoice,
    #[command(flatten)]
    view_keys: ViewKeyChoice,
}

pub async fn run(Args { position, access, mirrors, offline, view_keys }: Args) -> Result<()> {
    start_log(WARNINGS, false)?;
    let options = view_keys.apply([&*access.cluster], Options::default())?;
    let client = offline.reader(&access, &mirrors, options, false).await?;
    let receipt = client.receipt(position).await.map_err(with_remedy)?;
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(&receipt)?)?)
}
