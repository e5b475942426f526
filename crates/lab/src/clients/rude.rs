//! A client that heeds neither windows nor refusals.
//!
//! It posts each transaction over HTTP when that is due, whatever became of those before. Nothing is
//! promised to such a client, so its transactions are in no count.

use tokio::task::JoinSet;

use super::Scene;
use super::traffic::Source;

/// As many requests as a port lets one client have open.
const MOST_OPEN: usize = 256;

/// Sends all that `source` has to send, and returns when the load ends.
pub async fn submit(scene: &Scene, source: Source) {
    let access = &scene.stage.accesses.clients[&source.client];
    let post = match access.post(source.node, "/v1/transactions") {
        Ok(post) => post,
        Err(error) => return scene.fail(format!("a rude client at node {}: {error}", source.node)),
    };
    let mut open = JoinSet::new();
    for arrival in source.arrivals(&scene.stage.scenario) {
        scene.sleep_until(arrival.label.due_ms).await;
        while open.try_join_next().is_some() {}
        if open.len() < MOST_OPEN {
            let post = post.try_clone().expect("it has no body yet");
            let post = post.body(scene.traffic.make(&[arrival]).remove(0));
            open.spawn(async move { post.send().await?.bytes().await });
        }
    }
}
