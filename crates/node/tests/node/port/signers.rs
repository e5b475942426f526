//! Readers that name the signers whose word they take (rules E8 and E9).

use std::sync::Arc;
use std::time::Duration;

use tidelog_api::{Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_client::{Client, Error, Options, Outcome, Select, Signer, Signers};
use tidelog_core::{Payment, Slot, ValidatorId, Validity};
use tidelog_node::port::{PortConfig, Tamper};

use super::payments::counted;
use super::topics::{of_topic, pay};
use crate::cluster::{Cluster, own_address, pinned};

fn signer(cluster: &Cluster, id: usize) -> Signer {
    let key = cluster.committee.charter().members[id].signing_key;
    Signer { id: ValidatorId(id as u16), key, address: cluster.addresses[id].clone() }
}

fn trusting(cluster: &Cluster, signers: Vec<Signer>, agree: usize, options: Options) -> Client {
    cluster.client(Options { signers: Some(Signers::new(signers, agree).unwrap()), ..options })
}

fn impatient() -> Options {
    Options { timeout: Duration::from_secs(4), ..pinned(0) }
}

#[tokio::test]
async fn one_validator_that_downloads_is_enough_for_whoever_names_it_and_the_others_are_told() {
    let mut cluster = Cluster::start();
    (1..4).for_each(|id| cluster.restart_as(id, true));
    let payer = cluster.pinned(2);
    let validity = Validity::after(payer.head().await.unwrap(), 1);
    let unsent = Payment::new(validity, b"unsent", ["5"], b"10").unwrap();
    let mut due = Vec::new();
    for _ in 0..5 {
        due.extend(of_topic(&pay(&payer, 300, 100).await, 5));
    }
    let payee = trusting(&cluster, vec![signer(&cluster, 0)], 1, pinned(0));
    assert_eq!(counted(&payee, Slot(0), Some("5")).await.unwrap(), due);
    assert_eq!(payee.outcomes(&[unsent]).await.unwrap(), [Outcome::Never]);

    let told = async |client: Client| match counted(&client, Slot(0), Some("5")).await {
        Err(error @ Error::Unsigned(_)) => error.to_string(),
        other => panic!("{other:?}"),
    };
    let both = vec![signer(&cluster, 0), signer(&cluster, 3)];
    let impostor = Signer { address: cluster.addresses[0].clone(), ..signer(&cluster, 3) };
    let (default, both, impostor) = tokio::join!(
        told(cluster.client(impatient())),
        told(trusting(&cluster, both, 2, impatient())),
        told(trusting(&cluster, vec![signer(&cluster, 0), impostor], 2, impatient())),
    );
    assert!(default.contains("--signers"), "{default}");
    assert!(both.contains("1 of the 2") && both.contains("3 only votes"), "{both}");
    assert!(impostor.contains("not signed with its key"), "{impostor}");
}

#[tokio::test]
async fn a_follower_outlasts_the_signers_that_it_can_spare_and_being_cancelled() {
    let mut cluster = Cluster::start();
    let signers = Vec::from_iter((1..4).map(|id| signer(&cluster, id)));
    let select = Select { topic: Some("5".into()), follow: true, ..Select::default() };
    let mut reader = trusting(&cluster, signers, 2, pinned(0)).entries(select);
    for away in 1..4 {
        cluster.stop(away);
        let (due, mut seen) = (of_topic(&pay(&cluster.pinned(0), 300, 100).await, 5), Vec::new());
        let mut patience = Duration::ZERO;
        while seen.len() < due.len() {
            patience += Duration::from_micros(200);
            let Ok(page) = tokio::time::timeout(patience, reader.next()).await else { continue };
            seen.extend(page.unwrap().unwrap().entries.iter().map(|entry| entry.position));
        }
        assert_eq!(seen, due);
        cluster.run(away);
    }
}

/// Serves every batch as an invalid one, which has no payments.
struct Hide;

impl Tamper for Hide {
    fn submission(&self, _: &mut SubmitRequest) {}
    fn answer(&self, _: &mut SubmitResponse) {}
    fn read(&self, _: &mut ReadRequest) {}
    fn page(&self, _: &ReadRequest, page: &mut Page) {
        page.attested.iter_mut().flat_map(|it| &mut it.slots).for_each(|slot| slot.topic = None);
    }
}

#[tokio::test]
async fn a_server_that_hides_a_payment_is_caught_by_the_signers() {
    let cluster = Cluster::start_at(own_address(), PortConfig::default(), Some(Arc::new(Hide)));
    let due = of_topic(&pay(&cluster.pinned(1), 300, 100).await, 5);
    let signers = vec![signer(&cluster, 1), signer(&cluster, 2)];
    let read = async |options| {
        counted(&trusting(&cluster, signers.clone(), 1, options), Slot(0), Some("5")).await
    };
    let caught = read(pinned(0)).await;
    assert!(matches!(caught, Err(Error::FalseAnswer { .. })), "{caught:?}");
    assert_eq!(read(Options { failover: true, ..pinned(0) }).await.unwrap(), due);
}

#[test]
fn a_signer_cannot_be_counted_twice_and_somebody_must_agree() {
    let signer = |id| Signer { id: ValidatorId(id), key: [7; 32], address: String::new() };
    assert!(Signers::new(vec![signer(0), signer(1)], 2).is_err());
    let possible = [0, 1, 2].map(|agree| Signers::new(vec![signer(0)], agree).is_ok());
    assert_eq!(possible, [false, true, false]);
}
