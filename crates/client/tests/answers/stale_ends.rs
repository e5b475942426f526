//! Reads that must neither end early nor wait in silence.

use tidelog_client::{Client, Error, Options, ProofStore, Select};

use crate::attested::read;
use crate::changing_cluster::ChangingCluster;
use crate::mirrors::{batch, client, client_without_batches, log_of, reporting, truth};
use crate::signed_log::TOPIC;

#[tokio::test]
async fn a_read_by_topic_does_not_end_at_signers_that_lag_behind_a_proven_block() {
    let log = |payments| {
        let batches = (0..payments).map(|it| batch(&format!("key-{it}"), TOPIC, "1"));
        log_of(batches.map(|it| (it.clone(), it)))
    };
    let mirrors = || [2, 1, 1].map(|payments| reporting(&truth(&log(payments))));
    assert_eq!(read(&client(&log(2), mirrors(), Options::default()).0).await, ["1", "1"]);

    let client = client_without_batches(mirrors(), 10);
    let mut reader = client.entries(Select { topic: Some(TOPIC.into()), ..Select::default() });
    let error = loop {
        if let Err(error) = reader.next().await.expect("it has ended without the second payment") {
            break error;
        }
    };
    assert!(matches!(&error, Error::Unattested(why) if why.contains("mirror-5")), "{error}");
}

#[tokio::test]
async fn a_folder_of_proofs_that_cannot_be_read_is_not_taken_for_an_empty_one() {
    let (cluster, folder) = (ChangingCluster::start(0), tempfile::tempdir().unwrap());
    // Unlike a mode, a link to itself also keeps root out.
    let path = folder.path().join("handovers");
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let options = Options { proofs: Some(ProofStore(path)), ..Options::default() };
    let refusal = Client::of(cluster.files[0].clone(), options).err().expect("it has started");
    assert!(refusal.to_string().contains("cannot read the handover proofs"), "{refusal}");
}
