//! Questions at the peer port, from nodes that need not be in the roster (rule M9).

use std::net::SocketAddr;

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
    callee.mesh.calls().set_keys(&key(11), &known).unwrap();
    let answering = callee.mesh.clone();
    tokio::spawn(async move {
        loop {
            let call = answering.calls().next().await;
            _ = call.answer.send([&call.key, &call.question[..]].concat().into());
        }
    });
    let ask = async |own: u8, largest| {
        // The callee allows only so many handshakes a second.
        tokio::time::sleep(std::time::Duration::from_millis(60)).await;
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
    callee.mesh.calls().set_keys(&key(1), &known).unwrap();
    let mut open = Vec::new();
    for own in [present, former] {
        let caller = End::dialing(config(id, address, GENEROUS)).await;
        let asking = tokio::spawn(async move {
            let expected = (LISTENER, key(1).verifying_key());
            caller.mesh.calls().ask(&key(own), expected, &address.to_string(), b"?", 1).await
        });
        open.push((asking, callee.mesh.calls().next().await));
        tokio::time::sleep(std::time::Duration::from_millis(60)).await;
    }
    for (asking, call) in open {
        _ = call.answer.send("!".into());
        assert_eq!(asking.await.unwrap().unwrap().1, "!");
    }
}
