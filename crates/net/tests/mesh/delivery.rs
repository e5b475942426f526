use bytes::Bytes;
use tidelog_core::Digest;
use tidelog_net::{Channel, Event, Urgency};
use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::pair::*;

#[tokio::test]
async fn messages_of_every_size_arrive_whole_and_in_order() {
    let (dialer, mut listener) = pair(GENEROUS, GENEROUS).await;
    let sizes = [1, 100, 65_528, 65_532, 65_536, 1 << 20, 3];
    let messages = sizes.map(|size| (0..size).map(|i| (i % 251) as u8).collect::<Bytes>());
    for message in &messages {
        dialer.mesh.send(LISTENER, Channel::Bulk, message.clone());
    }
    for message in messages {
        let expected = Event::Message { peer: DIALER, channel: Channel::Bulk, bytes: message };
        assert!(listener.bulk.recv().await == expected);
    }
}

#[tokio::test]
async fn lazy_messages_share_a_write_with_the_next_prompt_one() {
    let (dialer, mut listener) = pair(GENEROUS, GENEROUS).await;
    dialer.mesh.outbox().send(LISTENER, Channel::Control, "ack".into(), Urgency::Lazy);
    tokio::task::yield_now().await;
    dialer.mesh.send(LISTENER, Channel::Control, "vote".into());

    assert_eq!(next_message(&mut listener.ordering).await, "ack");
    assert_eq!(next_message(&mut listener.ordering).await, "vote");
    let traffic = dialer.mesh.traffic(Channel::Control);
    assert_eq!((traffic.messages_sent, traffic.writes), (2, 1));
}

#[tokio::test]
async fn a_lazy_message_that_finds_no_company_leaves_alone() {
    let (mut dialer, listener) = pair(GENEROUS, GENEROUS).await;
    listener.mesh.outbox().send(DIALER, Channel::Control, "ack".into(), Urgency::Lazy);
    assert_eq!(next_message(&mut dialer.ordering).await, "ack");
}

#[tokio::test]
async fn a_restarted_peer_is_announced_again_on_every_channel() {
    let (socket, address) = listen().await;
    let mut listener = End::on(socket, config(LISTENER, address, GENEROUS));
    for _ in 0..3 {
        let mut dialer = End::dialing(config(DIALER, address, GENEROUS)).await;
        dialer.connected().await;
        listener.connected().await;
        dialer.mesh.send(LISTENER, Channel::Chunks, "chunk".into());
        assert_eq!(next_message(&mut listener.ordering).await, "chunk");
    }
}

#[tokio::test]
async fn connections_that_go_silent_without_closing_are_replaced() {
    let (socket, address) = listen().await;
    let mut listener = End::on(socket, config(LISTENER, address, GENEROUS));
    let (relay, relay_address) = listen().await;
    let (cut, _) = watch::channel(());
    let cuts = cut.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = relay.accept().await {
            let mut cut = cuts.subscribe();
            tokio::spawn(async move {
                let mut far = TcpStream::connect(address).await.unwrap();
                tokio::select! {
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                    _ = cut.changed() => std::future::pending().await,
                }
            });
        }
    });
    let mut dialer = End::dialing(config(DIALER, relay_address, GENEROUS)).await;
    dialer.connected().await;
    listener.connected().await;

    cut.send_replace(());

    dialer.connected().await;
    listener.connected().await;
}

#[tokio::test]
async fn an_idle_connection_outlives_the_silence_limit() {
    let (dialer, listener) = pair(GENEROUS, GENEROUS).await;
    // Four heartbeats of an idle connection take longer than the silence that is allowed.
    until(|| dialer.mesh.traffic(Channel::Control).writes >= 4).await;
    assert_eq!(listener.mesh.traffic(Channel::Control).connections, 1);
    assert_eq!(listener.mesh.traffic(Channel::Control).messages_received, 0);
}

#[tokio::test]
async fn the_newest_bulletin_is_kept_and_none_enters_the_inbox() {
    let (dialer, mut listener) = pair(GENEROUS, GENEROUS).await;
    for news in ["starting", "voting"] {
        dialer.mesh.post(news.into());
        dialer.mesh.send(LISTENER, Channel::Control, "vote".into());
        assert_eq!(next_message(&mut listener.ordering).await, "vote");
        assert_eq!(listener.mesh.bulletin(DIALER).unwrap().bytes, news);
    }
}

#[tokio::test]
async fn a_new_address_is_dialed_even_while_the_old_one_answers() {
    let (mut dialer, _old) = pair(GENEROUS, GENEROUS).await;
    let (socket, address) = listen().await;
    let mut moved = End::on(socket, config(LISTENER, address, GENEROUS));
    dialer.mesh.set_roster(&config(DIALER, address, GENEROUS).roster).unwrap();
    tokio::join!(dialer.connected(), moved.connected());

    dialer.mesh.set_roster(&config(DIALER, address, GENEROUS).roster).unwrap();
    tokio::task::yield_now().await;
    dialer.mesh.send(LISTENER, Channel::Control, "vote".into());
    assert_eq!(next_message(&mut moved.ordering).await, "vote", "the same address changes nothing");
}

#[tokio::test]
async fn peers_with_different_quotas_connect_and_both_know_of_it() {
    let (socket, address) = listen().await;
    let mut listener = End::on(socket, config(LISTENER, address, GENEROUS));
    for (quotas, odd) in [(Digest([1; 32]), 1), (Digest::ZERO, 0)] {
        let mut config = config(DIALER, address, GENEROUS);
        config.hello.quotas = quotas;
        let mut dialer = End::dialing(config).await;
        tokio::join!(dialer.connected(), listener.connected());
        assert_eq!([&dialer, &listener].map(|end| end.mesh.peers_with_another_quota()), [odd; 2]);
    }
}

#[tokio::test]
async fn a_new_connection_begins_with_the_last_bulletin() {
    let (mut dialer, _old) = pair(GENEROUS, GENEROUS).await;
    dialer.mesh.post("voting".into());
    dialer.mesh.send(LISTENER, Channel::Control, "vote".into());
    until(|| dialer.mesh.traffic_with(LISTENER, Channel::Control).messages_sent == 1).await;

    let (socket, address) = listen().await;
    let mut moved = End::on(socket, config(LISTENER, address, GENEROUS));
    dialer.mesh.set_roster(&config(DIALER, address, GENEROUS).roster).unwrap();
    tokio::join!(dialer.connected(), moved.connected());
    dialer.mesh.send(LISTENER, Channel::Control, "vote".into());
    assert_eq!(next_message(&mut moved.ordering).await, "vote");
    assert_eq!(moved.mesh.bulletin(DIALER).expect("no bulletin came").bytes, "voting");
}

#[tokio::test]
async fn a_bulletin_is_outdated_once_another_process_has_connected() {
    let (socket, address) = listen().await;
    let mut listener = End::on(socket, config(LISTENER, address, GENEROUS));
    for (news, is_outdated) in [(Some("voting"), false), (None, true), (Some("starting"), false)] {
        let mut dialer = End::dialing(config(DIALER, address, GENEROUS)).await;
        tokio::join!(dialer.connected(), listener.connected());
        news.into_iter().for_each(|news| dialer.mesh.post(news.into()));
        dialer.mesh.send(LISTENER, Channel::Control, "vote".into());
        assert_eq!(next_message(&mut listener.ordering).await, "vote");
        assert_eq!(listener.mesh.bulletin(DIALER).unwrap().is_outdated, is_outdated);
    }
}
