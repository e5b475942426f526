//! Confirming receipts whose keys are retired (rule H9).
//!
//! A node fetches fresh acks for only 20 old blocks a second, so none are asked for. A block is
//! proven by its descendants, hundreds with one answer. A compact receipt has no block, and is
//! compared with its batch, which is fetched once for all receipts of that slot.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::{Proof, Receipt, Slot, SlotKind, SlotTime};

use crate::Error;
use crate::chains::{Chains, ProvenBlocks};
use crate::validators::Validators;

/// About how much memory the remembered batches take.
const REMEMBERED_BYTES: usize = 64 << 20;

/// What the present members have proven. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Confirmed {
    blocks: ProvenBlocks,
    slots: Arc<Mutex<Slots>>,
}

#[derive(Default)]
struct Slots {
    /// By the epoch that has proven them.
    known: BTreeMap<(u64, Slot), Arc<Contents>>,
    bytes: usize,
}

/// All that a receipt can say of a slot. A forger could give a true transaction another payer or time.
struct Contents {
    kind: SlotKind,
    time: SlotTime,
    transactions: Vec<Bytes>,
}

impl Confirmed {
    /// Succeeds if the keys of the newest epoch prove all that `receipt` says.
    pub async fn confirm(&self, validators: &Validators, receipt: &Receipt) -> Result<(), Error> {
        let chains = Chains::sharing(validators.clone(), self.blocks.clone());
        let is_in_the_log = match &receipt.proof {
            Proof::Pages { order, .. } | Proof::Whole { order, .. } => {
                chains.confirms(order).await?
            }
            Proof::Compact { .. } => {
                let truth =
                    self.contents(&chains, validators.epochs.newest(), receipt.slot).await?;
                truth.transactions.get(receipt.index as usize) == Some(&receipt.transaction)
                    && (truth.kind, truth.time) == (receipt.kind(), receipt.slot_time())
            }
        };
        let holds = is_in_the_log && validators.epochs.members().cluster.verify(receipt).is_ok();
        holds.then_some(()).ok_or(Error::Forged(receipt.position()))
    }

    async fn contents(
        &self,
        chains: &Chains,
        epoch: u64,
        slot: Slot,
    ) -> Result<Arc<Contents>, Error> {
        if let Some(known) = self.slots.lock().known.get(&(epoch, slot)) {
            return Ok(known.clone());
        }
        let judged = chains.fetch_batch_among_many(slot).await?;
        let (order, batch) = (judged.order, judged.batch.unwrap_or_default());
        let transactions =
            Vec::from_iter(batch.transactions().map(|it| batch.bytes().slice_ref(it)));
        let bytes = size_of::<Contents>() + batch.bytes().len() + size_of_val(&*transactions);
        let contents = Contents { kind: order.kind(), time: order.block.slot_time(), transactions };
        let mut slots = self.slots.lock();
        if slots.bytes + bytes > REMEMBERED_BYTES {
            *slots = Slots::default();
        }
        slots.bytes += bytes;
        Ok(slots.known.entry((epoch, slot)).or_insert(Arc::new(contents)).clone())
    }
}
