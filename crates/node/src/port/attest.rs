//! This node's word on what blocks hold, for readers that name it as a signer (rule E8).

use std::sync::Arc;
use std::time::Duration;

use tidelog_core::merkle::Tree;
use tidelog_core::{Attestation, Block, Signer, Slot, Statement};
use tidelog_store::Store;
use tokio::time::timeout;

use super::order_proofs::{CHAIN_BLOCKS, CHAIN_SLOTS};
use super::permit::Permit;
use super::rejection::Rejection;
use super::shared::Services;
use super::storage::{off_runtime, require_log, wait_until_retrieved};

/// How long a request waits for its first block to be retrieved.
const TIMEOUT: Duration = Duration::from_secs(10);
/// What a slot's leaf counts as against a client's rate of reading, since it is read from the disk.
const LEAF_BYTES: usize = 128;

/// Attestations of the block that holds `from`, once that is retrieved, and of those after it that have slots
/// and are retrieved too. They reach about as far as a chain does.
pub async fn attestations(
    services: &Services,
    permit: &Permit,
    from: Slot,
) -> Result<Vec<Attestation>, Rejection> {
    require_log(&services.log)?;
    let behind =
        |_| Rejection::Unavailable(format!("the block of slot {from} is not retrieved here"));
    let retrieved = timeout(TIMEOUT, whole_block(services, from)).await.map_err(behind)??;
    let _charge = permit.answers().charge(CHAIN_BLOCKS * size_of::<Attestation>()).await;
    let (store, signer) = (services.order.store.clone(), services.signer.clone());
    let (signed, end) = off_runtime(move || sign(&store, &*signer, from, retrieved)).await?;
    permit.pace_read(LEAF_BYTES * (end.0 - from.0) as usize).await;
    if signed.is_empty() { Err(unreadable()) } else { Ok(signed) }
}

/// The attestations, and the slot after them.
fn sign(
    store: &Store,
    signer: &dyn Signer,
    from: Slot,
    retrieved: Slot,
) -> (Vec<Attestation>, Slot) {
    let (mut signed, mut next) = (Vec::new(), from);
    while signed.len() < CHAIN_BLOCKS
        && next < from.plus(CHAIN_SLOTS)
        && let Some(block) = block_of(store, next).filter(|block| block.end_slot() <= retrieved)
        && let Some(leaves) = leaves(store, &block)
    {
        next = block.end_slot();
        let (block, root) = (block.hash(), leaves.root());
        let signature = signer.sign(&Statement::Leaves { block, root });
        signed.push(Attestation { block, root, signature });
    }
    (signed, next)
}

/// Waits until all of the block that holds `slot` is retrieved. It returns the end of the last such block.
pub async fn whole_block(services: &Services, slot: Slot) -> Result<Slot, Rejection> {
    let mut wanted = slot;
    loop {
        let retrieved = wait_until_retrieved(&services.log, wanted).await?;
        let store = Arc::clone(&services.order.store);
        let last = off_runtime(move || block_of(&store, retrieved.minus(1))).await?;
        let last = last.ok_or_else(unreadable)?;
        match last.end_slot() == retrieved {
            true => return Ok(retrieved),
            false if last.first_slot > slot => return Ok(last.first_slot),
            false => wanted = last.end_slot().minus(1),
        }
    }
}

pub fn block_of(store: &Store, slot: Slot) -> Option<Block> {
    Some(store.blocks().containing(slot).ok()??.block)
}

/// The tree over the leaves of `block`, if all of them are retrieved and can be read.
pub fn leaves(store: &Store, block: &Block) -> Option<Tree> {
    let hash = |slot| Some(store.log().leaf(Slot(slot)).ok()??.hash());
    Some(Tree::new((block.first_slot.0..block.end_slot().0).map(hash).collect::<Option<_>>()?))
}

pub fn unreadable() -> Rejection {
    Rejection::Unavailable("the log's blocks or leaves cannot be read here just now".into())
}
