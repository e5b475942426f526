//! What keeps a node from starting though its files can be read. A reload refuses the same.

use std::sync::Arc;

use tidelog_store::{Disk, Store};

use crate::{Config, Error, witnessing};

/// A start has no `store` yet, and checks what that says of its witnesses once it is open.
pub(crate) async fn check(
    config: &Config,
    disk: &Arc<dyn Disk>,
    store: Option<&Store>,
) -> Result<(), Error> {
    config.check_no_archive_is_left_behind(disk.clone())?;
    witnessing::check(config).await?;
    let archive = config.archive(disk.clone())?;
    store.map_or(Ok(()), |store| witnessing::check_former(config, Some(archive), store))
}
