//! The signed batches that [`Lie::ForgeBatches`](super::Lie::ForgeBatches) puts into the liar's lane.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tidelog_core::{
    Account, Batch, Counting, Digest, Encoding, KeyNumber, PayerHeader, PayerSigner, SignedBatch,
};

use super::liar::Context;
use super::miscoding::{Flaws, Miscoding, misframe};

/// A payer's header, and how to code the batch that goes with it.
pub(super) struct Forged {
    pub header: PayerHeader,
    pub batch: Batch,
    /// If the chunks are not simply those of the batch.
    pub miscoding: Option<Miscoding>,
}

/// A thief's batch, or an overheard one in any order, as it is or with one field changed. `junk` is any batch.
pub(super) fn forge(cx: &mut Context, junk: &Batch) -> Option<Forged> {
    let (stolen, known) = {
        let pool = cx.pool.lock();
        // The newest race with their originals.
        let among = if cx.rng.random() { 3 } else { usize::MAX };
        let known = pool.signed_batches.iter().take(among).choose(&mut cx.rng).cloned();
        (pool.stolen.choose(&mut cx.rng).cloned(), known)
    };
    if let Some(signer) = stolen.filter(|_| cx.rng.random()) {
        return Some(steal(cx, &signer, junk));
    }
    let SignedBatch { mut header, bytes } = known?;
    let (mut batch, part) = (Batch::parse(bytes)?, &mut header.part);
    match cx.rng.random_range(0..18) {
        0 => part.account = Account(part.account.0 ^ 1),
        1 => part.term.key = KeyNumber(part.term.key.0 ^ 1),
        2 => part.term.counter += 1,
        3 => part.previous = cx.accounts.get(part.account).map_or(Digest::ZERO, |row| row.chain),
        4 => part.elapsed ^= 1,
        5 => part.topics = Digest::of(&part.topics.0),
        6 => part.signature.0[cx.rng.random_range(0..64)] ^= 1,
        7 => header.count = header.count.saturating_sub(1),
        8 => {
            let commitment = Encoding::of(cx.thresholds, junk.bytes()).commitment();
            let (length, count) = (junk.bytes().len() as u32, junk.count());
            header = PayerHeader {
                length,
                count,
                root: commitment.root,
                prints: commitment.prints,
                ..header
            };
            batch = junk.clone();
        }
        _ => {}
    }
    Some(Forged { header, batch, miscoding: None })
}

/// A takeover, or the next batch of the chain as far as the liar knows it: clean, mended or invalid.
fn steal(cx: &mut Context, signer: &PayerSigner, junk: &Batch) -> Forged {
    let (counting, row) = (Counting::of(&*cx.setup.verifier), cx.accounts.get(signer.account()));
    let Some(row) = row.filter(|_| cx.rng.random_ratio(3, 4)) else {
        let (counter, batch) = (row.map_or(0, |it| it.term.counter) + 1, Batch::default());
        let header = signer.sign(&counting, counter, Digest(cx.rng.random()), 0, &batch).header;
        return Forged { header, batch, miscoding: None };
    };
    let true_header = signer.sign(&counting, row.term.counter, row.chain, 0, junk).header;
    let batch = if cx.rng.random_ratio(1, 3) { misframe(junk, &mut cx.rng) } else { junk.clone() };
    let miscoding = Miscoding::of(cx.thresholds, &batch, &Flaws::draw(cx.thresholds, &mut cx.rng));
    let (commitment, length, count) =
        (miscoding.commitment(), batch.bytes().len() as u32, batch.count());
    let header = PayerHeader {
        length,
        count,
        root: commitment.root,
        prints: commitment.prints,
        ..true_header
    };
    Forged { header: signer.sign_header(&counting, header), batch, miscoding: Some(miscoding) }
}
