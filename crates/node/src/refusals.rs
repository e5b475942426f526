//! What keeps a node from starting though its files can be read. A reload refuses the same.

use std::sync::Arc;

use tidelog_store::Disk;

use crate::{Config, Error, witnessing};

pub(crate) async fn check(config: &Config, disk: &Arc<dyn Disk>) -> Result<(), Error> {
    config.check_no_archive_is_left_behind(disk.clone())?;
    witnessing::check(config).await?;
    Ok(config.archive(disk.clone()).map(drop)?)
}
