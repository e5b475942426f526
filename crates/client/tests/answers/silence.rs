//! What a payee makes of dead connections and silent mirrors, and what its waiting costs the others.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use tidelog_client::{Client, Options, Select};
use tidelog_core::{Slot, ValidatorId};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::attested::honest_log;
use crate::log::COMMITTEE;
use crate::mirrors::*;
use crate::signed_log::TOPIC;
use crate::validator::Script;

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// A firewall in front of `far`, which forgets its connections at each change of the result.
async fn firewall(far: String) -> (String, watch::Sender<()>, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, failovers) = (listener.local_addr().unwrap(), watch::Sender::new(()));
    let (shared, connections) = (failovers.clone(), Arc::<AtomicUsize>::default());
    let count = connections.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (mut far, mut failover) =
                (TcpStream::connect(&far).await.unwrap(), shared.subscribe());
            count.fetch_add(1, Relaxed);
            tokio::spawn(async move {
                tokio::select! {
                    _ = copy_bidirectional(&mut near, &mut far) => {}
                    _ = failover.changed() => std::future::pending().await,
                }
            });
        }
    });
    (address.to_string(), failovers, connections)
}

#[tokio::test]
async fn a_client_replaces_a_connection_that_a_firewall_has_forgotten_even_while_it_is_idle() {
    let (address, failovers, connections) =
        firewall(Script::NoReceipt(tonic::Code::NotFound).serve()).await;
    let options = Options { failover: false, ..Options::default() };
    let client = Client::new(COMMITTEE.clone(), vec![address; 4], options).unwrap();
    client.status(ValidatorId(0)).await.unwrap();
    failovers.send_replace(());
    let noticed = async {
        while connections.load(Relaxed) == 1 {
            sleep(LOOK_EVERY).await;
        }
        while client.status(ValidatorId(0)).await.is_err() {}
    };
    timeout(Duration::from_secs(120), noticed).await.unwrap();
}

/// Counts the requests that `conduct` gets.
fn counting(count: &Arc<AtomicUsize>, conduct: Conduct) -> Conduct {
    let count = count.clone();
    Box::new(move |id, request| (count.fetch_add(1, Relaxed), conduct(id, request)).1)
}

#[tokio::test]
async fn a_second_source_that_answers_only_after_the_poll_has_ended_is_still_heard() {
    let (short, long, asked) = (truth(&honest_log(1)), honest_log(2), Arc::default());
    let (gate, late) = gated(reporting(&truth(&long)));
    let attests = || reporting(&truth(&long));
    let mirrors = [
        two_faced(reporting(&short), attests()),
        two_faced(counting(&asked, late), attests()),
        two_faced(dead(), attests()),
    ];
    let client = client_without_batches(mirrors, 600);
    let mut reader = client.entries(Select { topic: Some(TOPIC.into()), ..Select::default() });
    // A busy machine can make the first poll ask it too.
    for is_first in [true, false] {
        asked.store(0, Relaxed);
        while {
            reader.resume(false, false);
            while reader.next().await.transpose().unwrap().is_some() {}
            !is_first && asked.load(Relaxed) == 0
        } {
            sleep(LOOK_EVERY).await;
        }
    }
    gate.send_replace(true);
    let heard = async {
        while reader.proven_length() < Slot(3) {
            sleep(LOOK_EVERY).await;
        }
    };
    timeout(Duration::from_secs(120), heard).await.unwrap();
}

#[tokio::test]
async fn followers_of_one_client_share_their_requests_for_attestations() {
    let (log, asked) = (honest_log(2), Arc::default());
    let mirror = || two_faced(reporting(&truth(&log)), counting(&asked, reporting(&truth(&log))));
    let (client, _) = client(&log, [mirror(), mirror(), mirror()], Options::default());
    let select = Select { topic: Some(TOPIC.into()), follow: true, ..Select::default() };
    let mut followers = Vec::from_iter((0..50).map(|_| client.separate().entries(select.clone())));
    let pages = join_all(followers.iter_mut().map(|it| it.next())).await;
    assert!(pages.into_iter().all(|it| it.unwrap().unwrap().entries.len() == 2));
    assert!(asked.load(Relaxed) < 20, "{asked:?} requests");
}
