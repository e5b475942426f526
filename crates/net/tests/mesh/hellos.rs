//! Peers whose hellos differ: in their wire versions (rule J3), or in their payers (rule M8).

use tidelog_core::Digest;
use tidelog_net::{Channel, Event, Hello, Pin};

use crate::pair::*;

/// A connected dialer and listener, whose hellos have been changed.
async fn pair_saying(dialer: impl Fn(&mut Hello), listener: impl Fn(&mut Hello)) -> (End, End) {
    let (socket, address) = listen().await;
    let [mut dialers, mut listeners] = [DIALER, LISTENER].map(|me| config(me, address, GENEROUS));
    dialer(&mut dialers.hello);
    listener(&mut listeners.hello);
    let (mut dialer, mut listener) = (End::dialing(dialers).await, End::on(socket, listeners));
    tokio::join!(dialer.connected(), listener.connected());
    (dialer, listener)
}

/// Sends a vote from the dialer, and returns what the listener's ordering gets of it.
async fn vote(dialer: &End, listener: &mut End) -> Option<Event> {
    let received = || listener.mesh.traffic(Channel::Control).messages_received;
    let before = received();
    dialer.mesh.send(LISTENER, Channel::Control, "vote".into());
    until(|| received() > before).await;
    listener.ordering.try_recv()
}

#[tokio::test]
async fn peers_with_different_ranges_use_the_highest_wire_version_that_both_have() {
    for (dialers, listeners, common) in [(6..=7, 6..=6, 6), (6..=8, 7..=9, 8), (7..=9, 6..=7, 7)] {
        let (dialer, mut listener) =
            pair_saying(|it| it.versions = dialers.clone(), |it| it.versions = listeners.clone())
                .await;
        assert_eq!(dialer.mesh.wire_version(LISTENER), Some(common));
        assert_eq!(listener.mesh.wire_version(DIALER), Some(common));
        assert!(matches!(vote(&dialer, &mut listener).await, Some(Event::Message { .. })));
    }
}

#[tokio::test]
async fn a_peer_with_other_payers_is_not_heard_by_ordering_but_can_download() {
    let other = Digest([1; 32]);
    let (dialer, mut listener) = pair_saying(|it| it.payers = other, |_| {}).await;
    assert_eq!(listener.mesh.hello_of(DIALER).unwrap().payers, other);
    assert_eq!(vote(&dialer, &mut listener).await, None);
    dialer.mesh.send(LISTENER, Channel::Bulk, "request".into());
    assert_eq!(next_message(&mut listener.bulk).await, "request");
}

#[tokio::test]
async fn ordering_hears_nothing_until_the_payers_are_in_force_and_then_both_ends_resend() {
    let (mut dialer, mut listener) = pair_saying(|_| {}, |it| it.pin = Pin::Listed).await;
    assert_eq!(vote(&dialer, &mut listener).await, None);

    listener.mesh.raise_pin(Pin::Pinned);
    while dialer.mesh.hello_of(LISTENER).unwrap().pin != Pin::Pinned {
        dialer.mesh.new_hello().await;
    }
    assert_eq!(vote(&dialer, &mut listener).await, None);
    assert_eq!(dialer.ordering.try_recv(), None);

    listener.mesh.raise_pin(Pin::InForce);
    let connected = |peer| Event::Connected { peer, channel: Channel::Control };
    assert_eq!(dialer.ordering.recv().await, connected(LISTENER));
    assert_eq!(listener.ordering.recv().await, connected(DIALER));
    assert!(matches!(vote(&dialer, &mut listener).await, Some(Event::Message { .. })));
    assert_eq!(listener.mesh.traffic(Channel::Control).connections, 1);
}
