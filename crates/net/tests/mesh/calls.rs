//! Questions at the peer port, from nodes that need not be in the roster (rule M9).

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tidelog_core::NodeId;

use crate::pair::*;

/// It lists no node 2, or it would dial that at its own port, and take the turns of callers without a token.
async fn callee() -> (End, SocketAddr) {
    let (socket, address) = listen().await;
    let mut config = config(LISTENER, address, GENEROUS);
    config.roster.seats.pop();
    (End::on(socket, config), address)
}

#[tokio::test]
async fn only_a_known_key_is_answered_and_the_caller_learns_which_key_has_answered() {
    let (mut callee, address) = callee().await;
    // Node 2 dials nobody.
    let (id, caller) = (NodeId(2), End::dialing(config(NodeId(2), address, GENEROUS)).await);
    let known = [20, 21, 22].map(|number| (id, key(number).verifying_key()));
    callee.mesh.calls().set_keys(&key(11), &known[..2], &known[2..]).unwrap();
    let answering = callee.mesh.clone();
    tokio::spawn(async move {
        loop {
            let call = answering.calls().next().await;
            _ = call.answer.send([&call.key, &call.question[..]].concat().into());
        }
    });
    let ask = async |own: u8, largest| {
        // The callee allows only so many handshakes a second.
        tokio::time::sleep(Duration::from_millis(60)).await;
        let expected = (LISTENER, key(1).verifying_key());
        caller.mesh.calls().ask(&key(own), expected, &address.to_string(), b"?", largest).await
    };

    for own in [20, 22] {
        let (proven, answer) = ask(own, 33).await.unwrap();
        assert_eq!(proven, key(11).verifying_key().to_bytes());
        assert_eq!(answer, [key(own).verifying_key().as_bytes(), &b"?"[..]].concat());
    }
    assert!(ask(22, 32).await.is_err());
    assert!(ask(23, 33).await.is_err());
    assert_eq!((callee.ordering.try_recv(), callee.bulk.try_recv()), (None, None));
}

#[tokio::test]
async fn a_former_key_cannot_displace_a_call_of_the_present_one() {
    let (callee, address) = callee().await;
    let (id, former, present) = (NodeId(2), 20, 21);
    let known = [former, present].map(|number| (id, key(number).verifying_key()));
    callee.mesh.calls().set_keys(&key(1), &known[..1], &known[1..]).unwrap();
    let mut open = Vec::new();
    for own in [present, former] {
        let caller = End::dialing(config(id, address, GENEROUS)).await;
        let asking = tokio::spawn(async move {
            let expected = (LISTENER, key(1).verifying_key());
            caller.mesh.calls().ask(&key(own), expected, &address.to_string(), b"?", 1).await
        });
        open.push((asking, callee.mesh.calls().next().await));
        tokio::time::sleep(Duration::from_millis(60)).await;
    }
    for (asking, call) in open {
        _ = call.answer.send("!".into());
        assert_eq!(asking.await.unwrap().unwrap().1, "!");
    }
}

/// Twelve former keys put a `question` of so many bytes again and again, until each has been heard twice. Returns how many
/// were heard after the first, and in what time. A busy machine can only make that rate lower.
async fn throng(question: usize) -> (u32, Duration) {
    let (callee, address) = callee().await;
    let former = Vec::from_iter((20..32).map(|it| (NodeId(it.into()), key(it).verifying_key())));
    callee.mesh.calls().set_keys(&key(1), &former, &[]).unwrap();
    let (began, mut callers) = (Instant::now(), tokio::task::JoinSet::new());
    for &(id, _) in &former {
        let mut config = config(NodeId(2), address, GENEROUS);
        (config.me, config.roster.seats) = (id, Vec::new());
        let caller = End::dialing(config).await;
        callers.spawn(async move {
            let (own, expected) = (key(id.0 as u8), (LISTENER, key(1).verifying_key()));
            loop {
                let (address, question) = (address.to_string(), vec![0; question]);
                _ = caller.mesh.calls().ask(&own, expected, &address, &question, 1).await;
                // Sooner, it would count as a stranger, and share their budget.
                tokio::time::sleep(Duration::from_millis(60)).await;
            }
        });
    }
    let mut heard = Vec::new();
    while former.iter().any(|(_, key)| heard.iter().filter(|it| *it == key.as_bytes()).count() < 2)
    {
        heard.push(callee.mesh.calls().next().await.key);
    }
    (heard.len() as u32 - 1, began.elapsed())
}

#[tokio::test]
async fn all_former_keys_share_forty_handshakes_a_second_and_each_gets_its_turn() {
    let (calls, time) = throng(1).await;
    assert!(time >= calls * Duration::from_millis(25), "{calls} calls in {time:?}");
}

#[tokio::test]
async fn all_former_keys_share_half_a_megabyte_a_second_and_each_gets_its_turn() {
    let (calls, time) = throng(75_000).await;
    assert!(time >= calls * Duration::from_millis(150), "{calls} calls in {time:?}");
}
