//! Proof of a lie names the key that signed it, and never the next holder of its seat (G12).

use std::sync::Arc;

use tidelog_core::{Generation, Header, ValidatorId, codec};
use tidelog_protocol::retrieval::Evidence;
use tidelog_store::{Accused, FolderArchive, FolderDisk, Store};

use super::consortium::Consortium;
use crate::cluster::{payments, save};

/// Restarts validator 0 with `proof` in the file of the founder of seat 3.
fn plant(cluster: &mut Consortium, proof: &[u8]) {
    cluster.nodes.stop(0);
    let disk = Arc::new(FolderDisk::open(cluster.nodes.data_folder(0)).unwrap());
    let (archive, opening) = (FolderArchive::new(disk.clone()), cluster.config(0).store_opening());
    let (store, _) = Store::open(disk, Arc::new(archive), opening).unwrap();
    store.keep_evidence(Accused::founder(3), proof).unwrap();
    drop(store);
    cluster.nodes.run(0);
}

#[tokio::test]
async fn a_proof_that_0_3_0_kept_by_seat_goes_on_accusing_the_key_that_signed_it() {
    let mut cluster = Consortium::start().await;
    cluster.replace(3, false).await;
    cluster.save_at(0).await;
    let slot = save(&cluster.client(0), &payments(1000..1001)).await[0].position.slot;
    let header = Header::opening(ValidatorId(3), Generation(1));
    plant(&mut cluster, &codec::encode(&Evidence { slot, header, chunks: Vec::new() }));
    assert_eq!(cluster.wait_until_sound(0).await.accused, [3]);
}

#[tokio::test]
async fn a_newcomer_is_not_accused_of_its_leavers_lies() {
    let mut cluster = Consortium::start().await;
    plant(&mut cluster, b"an unclean batch");
    cluster.pass(cluster.draft()).await;
    assert_eq!(cluster.wait_until_sound(0).await.accused, [3]);
    cluster.replace(3, false).await;
    assert!(cluster.wait_until_sound(0).await.accused.is_empty());
    cluster.nodes.stop(0);
    cluster.nodes.run(0);
    assert!(cluster.wait_until_sound(0).await.accused.is_empty());
}
