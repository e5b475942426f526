use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidelog_core::{Digest, NodeId};
use tidelog_net::{Channel, Event, MeshConfig, WIRE_VERSIONS};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::pair::*;

/// Lets `caller` try several times, and checks that neither end took it for a connection.
async fn is_turned_away(caller: impl FnOnce(&mut MeshConfig)) {
    let (socket, address) = listen().await;
    let mut listener = End::on(socket, config(LISTENER, address, GENEROUS));
    let (relay, relay_address) = listen().await;
    let mut callers_config = config(DIALER, relay_address, GENEROUS);
    caller(&mut callers_config);
    let mut caller = End::dialing(callers_config).await;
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
    is_turned_away(|config| config.roster.key = key(99)).await;
}

#[tokio::test]
async fn a_member_of_another_cluster_is_turned_away() {
    is_turned_away(|config| config.hello.cluster = Digest([2; 32])).await;
}

#[tokio::test]
async fn a_member_with_no_wire_version_in_common_is_turned_away() {
    let (oldest, newest) = WIRE_VERSIONS.into_inner();
    is_turned_away(|config| config.hello.versions = 0..=oldest - 1).await;
    is_turned_away(|config| config.hello.versions = newest + 1..=newest + 2).await;
}

#[tokio::test]
async fn one_validator_cannot_answer_for_another() {
    // The dialer looks for validator 2 at validator 1's address too.
    let (dialer, _listener) = pair(GENEROUS, GENEROUS).await;
    assert!(dialer.mesh.is_connected(LISTENER, Channel::Control));
    assert!(!dialer.mesh.is_connected(NodeId(2), Channel::Control));
    assert_eq!(dialer.mesh.traffic(Channel::Control).connections, 1);
}

#[tokio::test]
async fn strangers_who_hold_connections_open_displace_only_each_other() {
    allow_many_sockets();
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

/// Holds a validator's handshake up, as a long round trip does, while a crowd from the same address
/// comes in. Each of them sends what `imitate` makes of the validator's first packet.
async fn a_slow_handshake_outlasts_a_crowd(imitate: fn(&[u8]) -> &[u8], clock_set_back: bool) {
    allow_many_sockets();
    let (socket, address) = listen().await;
    let mut listener = End::on(socket, config(LISTENER, address, GENEROUS));
    let (_dialer, mut near) = dialer_behind_a_relay().await;
    let mut first_packet = Vec::with_capacity(16 << 10);
    near.read_buf(&mut first_packet).await.unwrap();
    if clock_set_back {
        // The listener first meets the same validator with a later time in its tokens.
        let mut config = config(DIALER, address, GENEROUS);
        config.roster.seats.truncate(2);
        let _before_its_restart = End::dialing(config).await;
        listener.connected().await;
    }
    let mut far = TcpStream::connect(address).await.unwrap();
    far.write_all(&first_packet).await.unwrap();
    far.readable().await.unwrap();

    let mut crowd = Vec::new();
    for _ in 0..400 {
        let mut stranger = TcpStream::connect(address).await.unwrap();
        stranger.write_all(imitate(&first_packet)).await.unwrap();
        crowd.push(stranger);
        tokio::task::yield_now().await;
    }
    // Longer than a link waits before it lets a newer handshake replace the one in progress.
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;

    tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("it was thrown out"),
        event = listener.ordering.recv() => {
            assert_eq!(event, Event::Connected { peer: DIALER, channel: Channel::Control });
        }
    }
}

#[tokio::test]
async fn silent_strangers_cannot_displace_a_validators_handshake() {
    a_slow_handshake_outlasts_a_crowd(|_| &[], false).await;
}

#[tokio::test]
async fn strangers_who_replay_its_first_packet_cannot_either() {
    a_slow_handshake_outlasts_a_crowd(|packet| packet, false).await;
}

#[tokio::test]
async fn nor_can_they_keep_out_a_validator_whose_clock_was_set_back() {
    a_slow_handshake_outlasts_a_crowd(|packet| packet, true).await;
}

#[tokio::test]
async fn a_connection_that_is_given_up_leaves_nothing_in_the_kernel() {
    let (socket, address) = listen().await;
    let mut listener = End::on(socket, config(LISTENER, address, GENEROUS));
    let (_dialer, mut near) = dialer_behind_a_relay().await;
    let mut far = TcpStream::connect(address).await.unwrap();
    tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("it did not connect"),
        _ = listener.ordering.recv() => {}
    }
    listener.mesh.send(DIALER, Channel::Control, vec![0; GENEROUS.queued_bytes].into());
    let end = far.read_to_end(&mut Vec::new()).await.map_err(|error| error.kind());
    assert_eq!(end, Err(std::io::ErrorKind::ConnectionReset), "only a reset drops what is unsent");
}

/// A dialer, and its first connection. It can make no other.
async fn dialer_behind_a_relay() -> (End, TcpStream) {
    let (relay, relay_address) = listen().await;
    let mut config = config(DIALER, relay_address, GENEROUS);
    config.roster.seats.truncate(2);
    (End::dialing(config).await, relay.accept().await.unwrap().0)
}

/// The crowds of all tests together pass the customary soft limit.
fn allow_many_sockets() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}
