//! What a node writes beside its stores when the epoch changes: the copy of the proofs, and then its key file (rule H7).

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidelog_store::durable;
use tokio::task::spawn_blocking;

use super::known::{Known, Role};
use super::tracker::Epochs;
use crate::Config;
use crate::config::{KeyFile, coin_seed_file, proofs};
use crate::status::StatusBoard;

const RETRY: Duration = Duration::from_secs(5);

/// Runs for ever. A failure stops no vote, and is shown until it is mended.
pub(super) async fn run(epochs: Arc<Epochs>, board: Arc<StatusBoard>) {
    let (mut known, mut durable) = (epochs.watch_known(), epochs.durable());
    _ = known.wait_for(|known| known.epoch() > 0).await;
    loop {
        let writing = epochs.clone();
        let failure = spawn_blocking(move || write(&writing)).await.ok().and_then(Result::err);
        if !board.set_warning("epoch files", failure.as_ref().map(|it| it.0.into()))
            && let Some((warning, cause)) = &failure
        {
            tracing::warn!("{warning}: {cause}");
        }
        let warning = unremoved_mirror(&epochs.known());
        if !board.set_warning("mirrors", warning.clone())
            && let Some(warning) = warning
        {
            tracing::warn!("{warning}");
        }
        tokio::select! {
            _ = known.changed() => {}
            _ = durable.changed() => {}
            () = tokio::time::sleep(RETRY), if failure.is_some() => {}
        }
    }
}

/// `set-mirrors` cannot tell that a copy of the cluster file lacks the handovers, and so has no say any more.
fn unremoved_mirror(known: &Known) -> Option<String> {
    let mirror =
        known.mirrors.iter().find(|it| known.cluster.former_mirrors.contains(&it.node.id))?;
    let name = &mirror.node.operator.name;
    Some(format!(
        "{name} was taken off its cluster file, but is still served, since the charter lists it: use \
         `tidelog charter draft --remove-mirror {name}`"
    ))
}

/// A failure comes with a warning, which every client may see, and its cause.
fn write(epochs: &Epochs) -> Result<(), (&'static str, String)> {
    let (config, known) = (&epochs.config, epochs.known());
    proofs::write(config.data(), &known.cluster)
        .map_err(|error| ("it cannot write its copy of the handover proofs", error.to_string()))?;
    // A former key signs nothing once the next epoch is proven, but the orderer may still be on its way there.
    let has_entered = epochs.durable().borrow().number() == known.epoch();
    if has_entered && known.role == Role::Member && !config.me.is_mirror() {
        let warning =
            "it cannot bring its key file up to date, which may still hold a former secret";
        let settled = KeyFile::settle(config.key_path(), &known.cluster);
        if settled.map_err(|error| (warning, error.to_string()))? {
            tracing::info!(
                "deleted its former secrets from its key file: replace every backup of that"
            );
        }
    }
    (1..=known.epoch()).try_for_each(|epoch| {
        delete_coin_seed(config, epoch).map_err(|error| {
            let warning = "it cannot delete the secret of a past ceremony: delete the `coin-EPOCH` folder that its log names";
            (warning, format!("{}: {error}", coin_seed_file(epoch)))
        })
    })
}

/// The dealers' seeds together give the coin's secret, and no step of a ceremony is taken once its epoch has begun.
fn delete_coin_seed(config: &Config, epoch: u64) -> io::Result<()> {
    let seed = config.beside(&coin_seed_file(epoch));
    if seed.try_exists()? { durable::remove_file(&seed) } else { Ok(()) }
}
