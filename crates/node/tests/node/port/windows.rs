//! What a stream of submissions is told about how much to send (rule D5).

use bytes::Bytes;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use tidelog_api::submit_response::Outcome;
use tidelog_api::tidelog_client::TidelogClient;
use tidelog_api::{SubmitRequest, SubmitResponse, Window};
use tidelog_core::{Rules, ValidatorId};
use tidelog_node::port::ClientEntry;
use tonic::{Request, Streaming};

use super::raw::{client, listing, soon};
use crate::cluster::{Cluster, eventually, own_address, payments};

/// A stream to validator 0.
struct Stream {
    requests: UnboundedSender<SubmitRequest>,
    answers: Streaming<SubmitResponse>,
}

impl Stream {
    async fn open(cluster: &Cluster) -> Self {
        let attempt = async || {
            let address = format!("http://{}", cluster.addresses[0]);
            let (requests, feed) = unbounded();
            let mut request = Request::new(feed);
            request.metadata_mut().insert("authorization", "Bearer teller".parse().unwrap());
            let answers = TidelogClient::connect(address).await.ok()?.submit(request).await.ok()?;
            Some(Self { requests, answers: answers.into_inner() })
        };
        eventually(attempt).await
    }

    fn send(&self, first: u64, transactions: Vec<Bytes>) {
        let request = SubmitRequest { first, transactions, ..SubmitRequest::default() };
        self.requests.unbounded_send(request).unwrap();
    }

    /// The next window that is as `wanted`.
    async fn window(&mut self, wanted: impl Fn(Window) -> bool) -> Window {
        let search = async {
            loop {
                match self.answers.message().await.unwrap().unwrap().outcome {
                    Some(Outcome::Window(window)) if wanted(window) => return window,
                    _ => {}
                }
            }
        };
        soon(search).await
    }
}

#[tokio::test]
async fn a_validator_with_no_quorum_goes_on_sending_windows_but_has_no_room_to_spare() {
    let mut cluster = Cluster::start();
    let mut stream = Stream::open(&cluster).await;
    stream.window(|it| it.bytes > it.spare_bytes && it.spare_bytes > 0).await;
    (1..3).for_each(|id| cluster.stop(id));
    stream.window(|it| it.bytes > 0 && it.spare_bytes == 0).await;
}

#[tokio::test]
async fn two_busy_streams_share_the_queue() {
    let cluster = Cluster::start();
    let mut streams = [Stream::open(&cluster).await, Stream::open(&cluster).await];
    let (client, mut numbers) = (cluster.pinned(0), (0..).step_by(10));
    let halved = async {
        loop {
            for (stream, first) in streams.iter().zip(&mut numbers) {
                stream.send(first as u64, payments(first..first + 10));
            }
            streams[1].window(|_| true).await;
            let window = streams[0].window(|it| it.bytes > 0).await;
            if window.bytes < client.status(ValidatorId(0)).await.unwrap().queue_limit_bytes / 2 {
                return;
            }
        }
    };
    soon(halved).await;
}

#[tokio::test]
async fn a_window_is_no_wider_than_its_client_may_send() {
    let teller = ClientEntry { submit_bytes_per_s: Some(1000), ..client("teller") };
    let cluster = Cluster::start_at(own_address(), listing([teller]), None);
    let window = Stream::open(&cluster).await.window(|it| it.spare_bytes > 0).await;
    assert_eq!((window.bytes, window.spare_bytes), (500, 500));
}

#[tokio::test]
async fn a_client_that_names_no_rates_still_has_them() {
    let limits: [fn(&mut Rules); 2] = [
        |rules| rules.default_quota.transactions_per_s = 4,
        |rules| rules.default_quota.bytes_per_s = 1000,
    ];
    for limit in limits {
        let mut rules = Rules::for_size(4);
        limit(&mut rules);
        let cluster = Cluster::start_with(rules, own_address(), listing([client("teller")]), None);
        let mut stream = Stream::open(&cluster).await;
        // A minute's worth at either rate.
        stream.send(0, (0..200).map(|number| vec![number; 250].into()).collect());
        let is_for_its_rate = |answer: SubmitResponse| matches!(answer.outcome, Some(Outcome::Refused(it)) if it.reason.contains("above its rate"));
        soon(async { while !is_for_its_rate(stream.answers.message().await.unwrap().unwrap()) {} })
            .await;
    }
}
