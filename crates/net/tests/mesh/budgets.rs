use bytes::Bytes;
use tidelog_net::{Channel, Event, Limits, MeshConfig, Offence};

use crate::pair::*;

#[tokio::test]
async fn an_oversized_message_costs_the_sender_its_connection() {
    let strict = Limits { message_bytes: 10, ..GENEROUS };
    let (dialer, mut listener) = pair(GENEROUS, strict).await;
    dialer.mesh.send(LISTENER, Channel::Bulk, vec![0; 11].into());
    let again = Event::Connected { peer: DIALER, channel: Channel::Bulk };
    assert_eq!(listener.bulk.recv().await, again);
}

#[tokio::test]
async fn a_full_send_queue_resets_the_connection_so_that_the_protocol_resends() {
    let small = Limits { queued_bytes: 10_000, ..GENEROUS };
    let (mut dialer, _listener) = pair(small, GENEROUS).await;
    for _ in 0..100 {
        dialer.mesh.send(LISTENER, Channel::Bulk, vec![0; 1000].into());
        assert!(dialer.mesh.queued(LISTENER, Channel::Bulk) <= 10_000);
    }
    let again = Event::Connected { peer: LISTENER, channel: Channel::Bulk };
    assert_eq!(dialer.bulk.recv().await, again);
}

#[tokio::test]
async fn when_all_send_queues_together_are_full_only_a_long_one_is_reset() {
    let (socket, address) = listen().await;
    let mut listener = End::on(socket, config(LISTENER, address, GENEROUS));
    let small = MeshConfig { queued_bytes: 30_000, ..config(DIALER, address, GENEROUS) };
    let mut dialer = End::dialing(small).await;
    tokio::join!(listener.connected(), dialer.connected());

    // Nothing is written meanwhile, since this is the only thread.
    let send = |channel, count| {
        (0..count).for_each(|_| dialer.mesh.send(LISTENER, channel, vec![0; 1000].into()));
        dialer.mesh.is_connected(LISTENER, channel)
    };
    assert!(send(Channel::Bulk, 25), "there is room for more than its share");
    assert!(send(Channel::Control, 5), "there is no room, but this one is short");
    assert!(!send(Channel::Bulk, 1));
}

#[tokio::test]
async fn a_flood_of_chunks_waits_outside_and_a_vote_overtakes_it() {
    let tight = Limits { unprocessed_bytes: 12_000, ..GENEROUS };
    let (dialer, mut listener) = pair(GENEROUS, tight).await;
    let received = |channel| listener.mesh.traffic(channel).messages_received;
    let chunk = Bytes::from(vec![0; 1000]);
    for _ in 0..1000 {
        dialer.mesh.send(LISTENER, Channel::Chunks, chunk.clone());
    }
    until(|| received(Channel::Chunks) >= 10).await;
    dialer.mesh.send(LISTENER, Channel::Control, "vote".into());
    until(|| received(Channel::Control) == 1).await;
    assert_eq!(received(Channel::Chunks), 10);

    assert_eq!(next_message(&mut listener.ordering).await, "vote");
    assert_eq!(next_message(&mut listener.ordering).await, chunk);
    for _ in 1..1000 {
        assert_eq!(next_message(&mut listener.ordering).await, chunk);
    }
}

#[tokio::test]
async fn a_peer_over_its_rate_is_paused_on_that_channel_alone() {
    let slow = Limits { bytes_per_second: 10, ..GENEROUS };
    let (dialer, mut listener) = pair(GENEROUS, slow).await;
    dialer.mesh.send(LISTENER, Channel::Chunks, vec![0; 100_000].into());
    dialer.mesh.send(LISTENER, Channel::Chunks, "hours later".into());
    assert_eq!(next_message(&mut listener.ordering).await.len(), 100_000);

    dialer.mesh.send(LISTENER, Channel::Control, "vote".into());
    assert_eq!(next_message(&mut listener.ordering).await, "vote");
    assert_eq!(listener.ordering.try_recv(), None);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_kernel_takes_little_more_of_a_flood_than_the_peers_rate_allows() {
    const BURST: usize = 40_000_000;
    let roomy = Limits { queued_bytes: 2 * BURST, unprocessed_bytes: 100_000_000, ..GENEROUS };
    let slow = Limits { bytes_per_second: 400_000, burst_bytes: BURST, ..roomy };
    for channel in [Channel::Control, Channel::Chunks] {
        let (dialer, listener) = pair(roomy, slow).await;
        // It is read quickly at first, which would make the kernel's buffer grow.
        let message = Bytes::from(vec![0; 100_000]);
        (0..600).for_each(|_| dialer.mesh.send(LISTENER, channel, message.clone()));
        let read = || listener.mesh.traffic(channel).bytes_received;
        until(|| read() > BURST as u64 + 1_500_000).await;
        let unread = dialer.mesh.traffic(channel).bytes_sent - read();
        assert!(unread < 800_000, "{unread} bytes wait in the kernel");
    }
}

#[tokio::test]
async fn a_shunned_peer_loses_what_it_has_sent_and_has_no_connection_for_twenty_seconds() {
    let shuns = async |is_dialer: bool| {
        let (dialer, listener) = pair(GENEROUS, GENEROUS).await;
        let ((mut victim, me), (liar, peer)) = match is_dialer {
            true => ((dialer, DIALER), (listener, LISTENER)),
            false => ((listener, LISTENER), (dialer, DIALER)),
        };
        liar.mesh.send(me, Channel::Control, "garbage".into());
        until(|| victim.mesh.traffic(Channel::Control).messages_received == 1).await;
        let shunned_at = std::time::Instant::now();
        victim.mesh.shun(peer, Offence::Garbage);
        assert!(Channel::ALL.iter().all(|it| !victim.mesh.is_connected(peer, *it)));
        assert!(matches!(victim.ordering.recv().await, Event::Connected { .. }));
        assert!(shunned_at.elapsed().as_secs() >= 20);
    };
    tokio::join!(shuns(true), shuns(false));
}
