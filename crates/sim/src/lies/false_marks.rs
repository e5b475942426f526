//! The false marks and tables that liars give to those who catch up (rules O5 and R7).

use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Accounts, Digest, FullBlock, codec};

/// Changes a mark or the table of `full`, which has one, and leaves the part that is signed alone.
pub(super) fn falsify_marks(full: &mut FullBlock, rng: &mut ChaCha8Rng) {
    let signed = (0..).zip(&full.headers).filter(|(_, header)| header.payer().is_some());
    match (signed.map(|(at, _)| at).choose(rng), rng.random_range(0..4)) {
        (Some(at), 0) => _ = full.counted.insert(at, Digest(rng.random())),
        (Some(at), 1) if full.counted.contains_key(&at) => _ = full.counted.remove(&at),
        (_, 2) => full.accounts = Accounts::default(),
        _ => {
            let mut table = codec::encode(&full.accounts).to_vec();
            *table.last_mut().expect("it has a row") ^= 1;
            full.accounts = codec::decode(&table).expect("it ends with a chain hash");
        }
    }
}
