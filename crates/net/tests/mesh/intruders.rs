use std::net::SocketAddr;

use tidelog_core::ValidatorId;
use tidelog_net::{Channel, MeshConfig};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use crate::pair::*;

/// Lets `caller` try several times, and checks that neither end took it for a connection.
async fn is_turned_away(caller: impl FnOnce(SocketAddr) -> MeshConfig) {
    let (socket, address) = listen().await;
    let mut listener = End::on(socket, config(LISTENER, address, GENEROUS));
    let (relay, relay_address) = listen().await;
    let mut caller = End::dialing(caller(relay_address)).await;
    for _ in 0..6 {
        let (mut near, _) = relay.accept().await.unwrap();
        let mut far = TcpStream::connect(address).await.unwrap();
        tokio::select! {
            _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
            event = listener.ordering.recv() => panic!("the listener was fooled: {event:?}"),
            event = caller.ordering.recv() => panic!("the caller was let in: {event:?}"),
        }
    }
}

#[tokio::test]
async fn a_key_from_outside_the_committee_is_turned_away() {
    is_turned_away(|address| MeshConfig { key: key(99), ..config(DIALER, address, GENEROUS) })
        .await;
}

#[tokio::test]
async fn a_member_of_another_cluster_is_turned_away() {
    is_turned_away(|address| MeshConfig { cluster: [2; 32], ..config(DIALER, address, GENEROUS) })
        .await;
}

#[tokio::test]
async fn one_validator_cannot_answer_for_another() {
    // The dialer looks for validator 2 at validator 1's address too.
    let (dialer, _listener) = pair(GENEROUS, GENEROUS).await;
    assert!(dialer.mesh.is_connected(LISTENER, Channel::Control));
    assert!(!dialer.mesh.is_connected(ValidatorId(2), Channel::Control));
    assert_eq!(dialer.mesh.traffic(Channel::Control).connections, 1);
}

#[tokio::test]
async fn strangers_who_hold_connections_open_displace_only_each_other() {
    let (socket, address) = listen().await;
    let mut listener = End::on(socket, config(LISTENER, address, GENEROUS));
    let mut first = TcpStream::connect(address).await.unwrap();
    let mut crowd = Vec::new();
    for _ in 0..300 {
        crowd.push(TcpStream::connect(address).await.unwrap());
        tokio::task::yield_now().await;
    }
    assert_eq!(first.read(&mut [0]).await.unwrap(), 0, "the oldest stranger is thrown out");
    let newest = crowd[299].try_read(&mut [0]).map_err(|error| error.kind());
    assert_eq!(newest, Err(std::io::ErrorKind::WouldBlock), "and not for being slow");

    let _dialer = End::dialing(config(DIALER, address, GENEROUS)).await;
    listener.connected().await;
}
