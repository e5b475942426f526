//! An order proof without acks, whose block is proven by the hashes of later ones (rule X9).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidelog_api::{BatchRequest, OrderedBatch};
use tidelog_client::{Chains, Client, Error};
use tidelog_core::{
    Ack, Block, Body, Digest, OrderProof, Proof, Receipt, Slot, SlotProof, ValidatorId, WholeBatch,
};

use crate::assert_false;
use crate::log::acks;
use crate::signed_log::{LOG, PAID, REPLAYED};
use crate::validator::Script;

/// A validator that spares all acks, and counts the requests for descendants.
fn sparing(
    forge_order: fn(&mut OrderProof),
    forge_descendants: fn(&mut Vec<Block>, &mut Vec<Ack>),
) -> (Client, Arc<AtomicUsize>) {
    let asked = Arc::new(AtomicUsize::new(0));
    let counter = asked.clone();
    let answer = move |request: BatchRequest| {
        if request.descendants {
            counter.fetch_add(1, Relaxed);
            let mut blocks = Vec::from_iter(LOG.blocks[1..].iter().map(|it| it.block));
            let mut acks = acks(blocks[1].statement());
            forge_descendants(&mut blocks, &mut acks);
            return OrderedBatch::of_descendants(&blocks, &acks);
        }
        let mut order = OrderProof { acks: Vec::new(), ..LOG.order(request.slot as usize) };
        forge_order(&mut order);
        let body = Body::Batch(LOG.batches[request.slot as usize].bytes().clone());
        let body = Some((&SlotProof { chain: None, header: order.header, body }).into());
        OrderedBatch { order: Some((&order).into()), body, ..OrderedBatch::default() }
    };
    (Script::Batch(Box::new(answer)).client(false), asked)
}

async fn fetch(chains: &Chains, slot: usize) -> Result<(), Error> {
    let judged = chains.batch_among_many(ValidatorId(0), Slot(slot as u64)).await?;
    assert_eq!(judged.batch.as_ref(), Some(&LOG.batches[slot]));
    Ok(())
}

#[tokio::test]
async fn one_set_of_acks_proves_the_batches_of_many_blocks_but_makes_no_receipt() {
    let (client, asked) = sparing(|_| (), |_, _| ());
    let chains = client.chains();
    for slot in [PAID, REPLAYED, LOG.batches.len() - 1] {
        fetch(&chains, slot).await.unwrap();
    }
    assert_eq!(asked.load(Relaxed), 1);
    assert_false(chains.batch(ValidatorId(0), Slot(PAID as u64)).await, "0 acks");
}

#[tokio::test]
async fn a_forged_block_or_mark_is_refused_however_its_descendants_are_bent() {
    let forge_block = |order: &mut OrderProof| order.block.cut = Digest::of(b"forged");
    for (validator, why) in [
        (sparing(|order| order.before = None, |_, _| ()), "path"),
        (sparing(forge_block, |_, _| ()), "chain"),
        (sparing(forge_block, |blocks, _| blocks[0].cut = Digest::of(b"forged")), "chain"),
        (sparing(forge_block, |blocks, _| _ = blocks.remove(0)), "chain"),
        (sparing(|_| (), |blocks, _| blocks.clear()), "chain"),
        (sparing(|_| (), |blocks, _| _ = blocks.pop()), "ack"),
        (sparing(|_| (), |_, acks| _ = acks.pop()), "acks"),
    ] {
        assert_false(fetch(&validator.0.chains(), PAID).await, why);
    }
}

/// The receipt of the first transaction of `slot`.
fn receipt(slot: usize) -> Receipt {
    let (order, batch) = (LOG.order(slot), &LOG.batches[slot]);
    let transaction = batch.bytes().slice_ref(batch.transactions().next().unwrap());
    let proof = Proof::Whole { order, body: WholeBatch::Batch(batch.bytes().clone()) };
    Receipt { slot: Slot(slot as u64), index: 0, transaction, proof, disclosure: None }
}

#[tokio::test]
async fn one_answer_confirms_the_receipts_of_many_blocks_and_no_forged_one() {
    let (client, asked) = sparing(|_| (), |_, _| ());
    for slot in [PAID, LOG.batches.len() - 1, PAID] {
        client.confirm(&receipt(slot)).await.unwrap();
    }
    let mut other_block = receipt(PAID);
    let Proof::Whole { order, .. } = &mut other_block.proof else { unreachable!() };
    order.block.cut = Digest::of(b"forged");
    order.acks = acks(order.block.statement());
    for forged in [other_block, Receipt { transaction: "more".into(), ..receipt(PAID) }] {
        assert!(matches!(client.confirm(&forged).await, Err(Error::Forged(_))));
    }
    assert_eq!(asked.load(Relaxed), 1);

    let (client, _) = sparing(|_| (), |blocks, _| _ = blocks.remove(0));
    assert_false(client.confirm(&receipt(PAID)).await, "chain");
}
