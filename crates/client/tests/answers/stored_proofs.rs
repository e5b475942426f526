//! Clients whose folder of proofs takes no file, or has a damaged one.

use std::fs;
use std::time::Duration;

use tidelog_client::{Client, Credentials, Error, Options, ProofStore};
use tidelog_core::ValidatorId;
use tokio::time::timeout;

use crate::changing_cluster::{ChangingCluster, NOTE};

#[tokio::test]
async fn a_client_takes_no_answer_in_an_epoch_that_its_next_start_would_forget() {
    let (cluster, folder) = (ChangingCluster::start(2), tempfile::tempdir().unwrap());
    let path = folder.path().join("handovers");
    fs::write(&path, "in the way").unwrap();
    let options = Options { proofs: Some(ProofStore(path.clone())), ..Options::default() };
    let client = cluster.client(0, options.clone());
    for epoch in [2, 0, 2] {
        cluster.enter(epoch);
        let refusal = client.receipt(NOTE).await.map(drop);
        assert!(matches!(refusal, Err(Error::Unstored(_))), "{refusal:?}");
    }
    assert!(client.look_for(|it| it.epoch() == 2).await.is_err());
    // A cluster file that has the proofs does as well as the folder.
    cluster.client(2, options.clone()).receipt(NOTE).await.unwrap();

    fs::remove_file(path).unwrap();
    let stored = async { while client.receipt(NOTE).await.is_err() {} };
    timeout(Duration::from_secs(120), stored).await.expect("the proofs were never stored");
    cluster.enter(0);
    assert!(cluster.client(0, options).receipt(NOTE).await.is_err());
}

#[tokio::test]
async fn beside_a_damaged_proof_a_token_goes_only_to_a_node_that_is_known_to_have_stayed() {
    let (cluster, folder) = (ChangingCluster::start(1), tempfile::tempdir().unwrap());
    let start = |epoch: usize, home| {
        let credentials = Credentials { token: Some("secret".into()), ..Credentials::default() };
        let (home, proofs) = (ValidatorId(home), Some(ProofStore(folder.path().into())));
        Client::of(
            cluster.files[epoch].clone(),
            Options { home, credentials, proofs, ..Options::default() },
        )
    };
    drop(start(1, 0));
    let files = Vec::from_iter(fs::read_dir(folder.path()).unwrap().flatten());
    files.iter().for_each(|it| fs::write(it.path(), "damaged").unwrap());
    assert!(start(0, 0).is_err_and(|it| it.to_string().contains("which node the token is for")));
    assert!(start(0, 1).is_ok());
    let notes = files.iter().filter(|it| it.file_name().to_str().unwrap().starts_with('.'));
    notes.for_each(|it| fs::remove_file(it.path()).unwrap());
    assert!(start(0, 1).is_err());

    // A proof that cannot be written still gets its note.
    let proof = folder.path().join(format!("{}-1", cluster.files[0].committee.id()));
    fs::remove_file(&proof).and_then(|()| fs::create_dir(&proof)).unwrap();
    drop(start(1, 0));
    assert!(start(0, 0).is_err() && start(0, 1).is_ok());
}
