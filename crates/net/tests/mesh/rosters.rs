//! Node ids, nodes without a seat, and peers and keys that change while the mesh runs (rule J2).

use std::net::SocketAddr;

use tidelog_core::{NodeId, ValidatorId};
use tidelog_net::{Channel, Event, MeshConfig, Peer, Roster};
use tokio::net::{TcpListener, TcpStream};

use crate::pair::*;

const NEWCOMER: NodeId = NodeId(40_000);

fn newcomer(address: SocketAddr) -> Peer {
    let founder = config(DIALER, address, GENEROUS).roster.seats.remove(0);
    Peer { id: NEWCOMER, key: key(40).verifying_key(), ..founder }
}

fn start_newcomer(socket: TcpListener, roster: &Roster) -> End {
    let config = config(NEWCOMER, socket.local_addr().unwrap(), GENEROUS);
    End::on(socket, MeshConfig { roster: Roster { key: key(40), ..roster.clone() }, ..config })
}

/// A connected dialer and listener, and the dialer's roster.
async fn founders() -> (End, End, Roster) {
    let (socket, address) = listen().await;
    let dialers = config(DIALER, address, GENEROUS);
    let roster = dialers.roster.clone();
    let mut listener = End::on(socket, config(LISTENER, address, GENEROUS));
    let mut dialer = End::dialing(dialers).await;
    tokio::join!(dialer.connected(), listener.connected());
    (dialer, listener, roster)
}

#[tokio::test]
async fn what_a_node_without_a_seat_sends_or_gets_never_reaches_ordering() {
    let (mut validator, _listener, mut roster) = founders().await;
    let (socket, address) = listen().await;
    roster.seatless.push(newcomer(address));
    let mut mirror = start_newcomer(socket, &roster);
    validator.mesh.set_roster(&roster).unwrap();

    for end in [&mut validator, &mut mirror] {
        let events = [end.seatless.recv().await, end.seatless.recv().await, end.bulk.recv().await];
        assert!(events.iter().all(|event| matches!(event, Event::Connected { .. })));
    }
    for channel in [Channel::Control, Channel::Chunks] {
        mirror.mesh.send(DIALER, channel, "vote".into());
        assert_eq!(next_message(&mut validator.seatless).await, "vote");
        validator.mesh.send(NEWCOMER, channel, "ack".into());
        assert_eq!(next_message(&mut mirror.seatless).await, "ack");
    }
    assert_eq!((validator.ordering.try_recv(), mirror.ordering.try_recv()), (None, None));
    assert_eq!(validator.mesh.seat_of(NEWCOMER), None);
    assert_eq!(validator.mesh.bandwidth().downlinks.len(), 3);
}

#[tokio::test]
async fn a_newcomer_takes_a_seat_under_its_own_id_and_other_peers_notice_nothing() {
    let (mut dialer, mut listener, mut roster) = founders().await;
    let (socket, address) = listen().await;
    roster.seats[2] = newcomer(address);
    let mut newcomer = start_newcomer(socket, &roster);
    dialer.mesh.set_roster(&roster).unwrap();
    tokio::join!(dialer.connected(), newcomer.connected());

    let seat = ValidatorId(2);
    assert_eq!([NEWCOMER, NodeId(2)].map(|id| dialer.mesh.seat_of(id)), [Some(seat), None]);
    dialer.mesh.send(seat, Channel::Control, "offer".into());
    assert_eq!(next_message(&mut newcomer.ordering).await, "offer");
    newcomer.mesh.send(DIALER, Channel::Control, "vote".into());
    assert_eq!(dialer.ordering.recv().await.peer(), NEWCOMER);
    dialer.mesh.send(LISTENER, Channel::Control, "vote".into());
    assert_eq!(next_message(&mut listener.ordering).await, "vote");
}

#[tokio::test]
async fn a_former_key_loses_its_connections_and_its_waiting_messages_and_the_new_key_connects() {
    for (changing, changes_its_key) in [(DIALER, 0), (LISTENER, 1)] {
        let (dialer, listener, mut roster) = founders().await;
        let (mut changer, mut other, others_id) = match changing {
            DIALER => (dialer, listener, LISTENER),
            _ => (listener, dialer, DIALER),
        };
        changer.mesh.send(others_id, Channel::Control, "stolen".into());
        until(|| other.mesh.traffic(Channel::Control).messages_received == 1).await;

        roster.seats[changes_its_key].key = key(99).verifying_key();
        other.mesh.set_roster(&Roster { key: key(others_id.0 as u8), ..roster.clone() }).unwrap();
        assert_eq!(other.ordering.try_recv(), None);
        assert_eq!(other.mesh.traffic(Channel::Control).messages_received, 1, "no total falls");
        let is_connected = |channel| changer.mesh.is_connected(others_id, channel);
        until(|| !Channel::ALL.into_iter().any(is_connected)).await;

        changer.mesh.set_roster(&Roster { key: key(99), ..roster }).unwrap();
        tokio::join!(changer.connected(), other.connected());
        changer.mesh.send(others_id, Channel::Control, "vote".into());
        assert_eq!(next_message(&mut other.ordering).await, "vote");
    }
}

#[tokio::test]
async fn a_handshake_that_began_under_a_former_key_leads_to_no_connection() {
    let [(socket, address), (relay, relay_address)] = [listen().await, listen().await];
    let mut listeners = config(LISTENER, address, GENEROUS);
    listeners.roster.seats.truncate(2);
    let mut roster = listeners.roster.clone();
    let mut listener = End::on(socket, listeners);
    let mut thiefs = config(DIALER, relay_address, GENEROUS);
    thiefs.roster.seats.truncate(2);
    // Its token is then false, so its handshake is a stranger's, which a new roster does not end.
    thiefs.roster.seats[1].id = NodeId(2);
    let _thief = End::dialing(thiefs).await;

    roster.seats[0].key = key(99).verifying_key();
    for is_under_way in [true, false] {
        let (mut near, _) = relay.accept().await.unwrap();
        let mut far = TcpStream::connect(address).await.unwrap();
        if is_under_way {
            let (mut from_thief, (mut from_listener, mut to_listener)) = (&mut near, far.split());
            let mut answer = [0];
            tokio::select! {
                _ = tokio::io::copy(&mut from_thief, &mut to_listener) => panic!("it hung up"),
                peeked = from_listener.peek(&mut answer) => assert_eq!(peeked.unwrap(), 1),
            }
            listener.mesh.set_roster(&roster).unwrap();
        }
        tokio::select! {
            _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
            event = listener.ordering.recv() => panic!("the former key was let in: {event:?}"),
        }
    }
}

#[tokio::test]
async fn a_peer_that_is_removed_is_hung_up_on_and_calls_about_it_do_nothing() {
    let (mut dialer, listener, mut roster) = founders().await;
    roster.seats.remove(1);
    dialer.mesh.set_roster(&roster).unwrap();
    dialer.mesh.send(LISTENER, Channel::Control, "vote".into());
    dialer.mesh.expect(LISTENER, 1000);
    until(|| !Channel::ALL.into_iter().any(|it| listener.mesh.is_connected(DIALER, it))).await;
    assert_eq!(listener.mesh.traffic(Channel::Control).messages_received, 0);
    assert_eq!((dialer.mesh.hello_of(LISTENER), dialer.ordering.try_recv()), (None, None));
}
