//! Retries of transactions in old blocks, whose acks a validator has to ask of its peers.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tidelog_core::Position;

use crate::cluster::{Cluster, payments, positions, save};

/// The port asks about 20 old blocks a second, which is half of what a peer answers.
const TURN: Duration = Duration::from_millis(50);
/// Acks on the newest blocks take no turn.
const RECENT_BLOCKS: usize = 10;

/// Saves each transaction in a block of its own, and has validator 0 forget the acks.
async fn old_transactions(count: usize) -> (Cluster, Vec<Bytes>, Vec<Position>) {
    let mut cluster = Cluster::start();
    let (client, transactions, mut saved) = (cluster.pinned(0), payments(0..count), Vec::new());
    for transaction in &transactions {
        saved.push(client.submit(transaction.clone()).await.unwrap().position);
    }
    cluster.stop(0);
    cluster.run(0);
    cluster.wait_until_ready().await;
    (cluster, transactions, saved)
}

#[tokio::test]
async fn retries_from_more_blocks_than_the_orderer_tracks_take_turns_and_all_get_receipts() {
    let (cluster, transactions, saved) = old_transactions(300).await;
    let began = Instant::now();
    assert_eq!(positions(&save(&cluster.pinned(0), &transactions).await), saved);
    // A tick that is a little late shortens the next wait, so the bound is a tenth lower.
    let least = TURN * (saved.len() - RECENT_BLOCKS) as u32 * 9 / 10;
    assert!(began.elapsed() >= least, "they took no turns: {:?}", began.elapsed());
}
