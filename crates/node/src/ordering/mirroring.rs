//! Joining the two ends of mirroring to their stores (rule U1).

use std::sync::Arc;

use tidelog_core::{Epoch, FullBlock, Keychain, NodeId};
use tidelog_protocol::{Feed, Follower, Ordering, Setup, Unreadable};
use tidelog_store::{AtHand, Store};

use super::stored::{Stored, unreadable};

/// Has a validator's `orderer`, which is in `epoch`, answer mirrors too.
pub fn feed(
    orderer: Box<dyn Ordering>,
    epoch: Option<Epoch>,
    store: &Arc<Store>,
    setup: &Setup,
) -> Box<dyn Ordering> {
    Box::new(Feed::new(
        orderer,
        epoch,
        setup.signer.clone(),
        Box::new(Stored(AtHand::of(store))),
        setup.seed,
    ))
}

/// What mirror `me` runs in place of an orderer, and the newest block for retrieval. It has promised
/// nothing, so any `store` will do, however old or empty. After an error, reopen that and try again.
pub fn follow(
    store: &Arc<Store>,
    keys: Arc<dyn Keychain>,
    epoch: Epoch,
    me: NodeId,
) -> Result<(Follower, Option<Arc<FullBlock>>), Unreadable> {
    let newest = store.blocks().newest().map_err(unreadable)?;
    Ok((
        Follower::new(keys, epoch, me, Box::new(Stored(AtHand::of(store))), newest.clone()),
        newest,
    ))
}
