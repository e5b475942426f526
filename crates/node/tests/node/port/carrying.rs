//! Signed batches at the client port: carrying them (rule X6), listing chains (X9), one batch on demand (U7),
//! and plain submissions that look like payments (X17).

use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use tidelog_api::tidelog_client::TidelogClient;
use tidelog_api::{CarryRequest, HeadRequest, PAYING_HEADER, StatusRequest};
use tidelog_client::{Carrier, Chains, Credentials, Error, Options, State};
use tidelog_core::{
    Account, Batch, CarryEvent, ChainQuery, CountedBatch, Counting, Digest, DropReason, Envelope,
    OrderProof, PayerSigner, Payers, Payment, Placement, Rules, SignedBatch, Slot, SlotKind,
    Timestamp, ValidatorId, Validity,
};
use tidelog_node::Hooks;
use tidelog_node::found::AccountKeys;
use tidelog_node::port::{ClientEntry, PortConfig, Right};
use tidelog_protocol::retrieval::{Input, Step, Storage};
use tidelog_protocol::{Retriever, Retrieving, Setup};
use tokio::time::timeout;

use super::http::get;
use super::raw::{Caller, client, listing, small_port, soon};
use crate::cluster::{Cluster, LONG, eventually, own_address, pinned};

const ACCOUNT: Account = Account(0);

/// A cluster with one payer, and the end of the chain that this payer has signed.
struct Paying {
    cluster: Cluster,
    signer: PayerSigner,
    counter: u64,
    chain: Digest,
    height: u64,
}

impl Paying {
    async fn start() -> Self {
        Self::behind(PortConfig::default()).await
    }

    /// Validator 0 has this `port`.
    async fn behind(port: PortConfig) -> Self {
        let keys = AccountKeys::new(0, &mut rand::rng());
        let payer =
            tidelog_core::Payer { account: ACCOUNT, name: "acme".into(), keys: keys.public() };
        let rules = Rules { payers: Payers::new([payer]).unwrap(), ..Rules::for_size(4) };
        let first_client = port.clients.iter().flatten().next().map(|it| it.name.clone());
        let cluster = Cluster::start_with(rules, own_address(), port, None);
        let credentials = Credentials { token: first_client, ..Credentials::default() };
        let client = cluster.client(Options { credentials, ..pinned(0) });
        for id in (0..4).map(ValidatorId) {
            eventually(async || {
                client.status(id).await.ok().filter(|it| it.state() == State::Voting)
            })
            .await;
        }
        let signer = PayerSigner::new(&Counting::of(&*cluster.committee), keys.first()).unwrap();
        Self { cluster, signer, counter: 0, chain: Digest::ZERO, height: 0 }
    }

    fn counting(&self) -> Counting<'_> {
        Counting::of(&*self.cluster.committee)
    }

    fn chains(&self) -> Chains {
        self.cluster.roaming().chains()
    }

    fn carrier(&self, validator: u16) -> Carrier {
        self.chains().carry(ValidatorId(validator)).unwrap()
    }

    fn sign(&mut self, previous: Digest, batch: &Batch) -> SignedBatch {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap();
        let signed = self.signer.sign(
            &self.counting(),
            Placement {
                counter: self.counter,
                previous,
                elapsed: 0,
                timestamp: if self.height == 0 { Timestamp::NONE } else { Timestamp::at(now) },
                height: self.height,
            },
            batch,
        );
        self.chain = signed.header.chain_after(&self.counting(), &self.chain);
        self.height += 1;
        signed
    }

    fn takeover(&mut self) -> SignedBatch {
        (self.counter, self.height) = (self.counter + 1, 0);
        self.sign(Digest(rand::random()), &Batch::default())
    }

    /// The next batch of the chain, with one payment of `bytes`.
    fn payment(&mut self, bytes: usize) -> SignedBatch {
        let envelope = Envelope::payment(&self.chain.0, ["alice"], &vec![7; bytes]).unwrap();
        self.sign(self.chain, &Batch::of([envelope.bytes()]).unwrap())
    }

    /// A takeover, and `count` batches after it.
    fn chain(&mut self, count: usize) -> Vec<SignedBatch> {
        let takeover = self.takeover();
        [takeover].into_iter().chain((0..count).map(|_| self.payment(100))).collect()
    }
}

/// Sends `batches`, and returns all news until each is answered.
async fn news(carrier: &mut Carrier, batches: &[SignedBatch]) -> Vec<CarryEvent> {
    batches.iter().for_each(|batch| carrier.send(batch.clone()));
    let is_answer =
        |it: &&CarryEvent| matches!(it, CarryEvent::Ordered(..) | CarryEvent::Dropped(..));
    let mut news = Vec::new();
    while news.iter().filter(is_answer).count() < batches.len() {
        news.push(timeout(LONG, carrier.next()).await.unwrap().unwrap());
    }
    news
}

/// The proofs of `batches`, by rising slot. None may be dropped.
async fn carry(carrier: &mut Carrier, batches: &[SignedBatch]) -> Vec<OrderProof> {
    let proof = |event| match event {
        CarryEvent::Ordered(_, proof) => Some(*proof),
        CarryEvent::Dropped(_, why) => panic!("{why}"),
        _ => None,
    };
    let mut proofs = Vec::from_iter(news(carrier, batches).await.into_iter().filter_map(proof));
    proofs.sort_by_key(|proof| proof.slot);
    proofs
}

fn counted(proofs: &[OrderProof]) -> Vec<CountedBatch> {
    proofs.iter().map(|proof| CountedBatch::of(proof).expect("it counts")).collect()
}

fn whole_chain() -> ChainQuery {
    ChainQuery { account: ACCOUNT, below: None, known: Digest::ZERO, limit: 512 }
}

fn known_as(cluster: &Cluster, token: &str) -> Chains {
    let credentials = Credentials { token: Some(token.into()), ..Credentials::default() };
    cluster.client(Options { credentials, ..pinned(0) }).chains()
}

#[tokio::test]
async fn a_chain_counts_in_order_and_its_upload_shows_progress() {
    let mut it = Paying::start().await;
    let mut batches = it.chain(40);
    batches.push(it.payment(900_000));
    let news = news(&mut it.carrier(0), &batches).await;

    let of =
        |wanted: fn(&CarryEvent) -> Option<Digest>| Vec::from_iter(news.iter().filter_map(wanted));
    let digests = Vec::from_iter(batches.iter().map(|batch| batch.header.digest(&it.counting())));
    assert_eq!(
        of(|it| if let CarryEvent::Dispersed(batch) = it { Some(*batch) } else { None }),
        digests
    );
    let mut marked = of(|it| match it {
        CarryEvent::Ordered(batch, proof) if proof.kind() == SlotKind::Counted(ACCOUNT) => {
            Some(*batch)
        }
        _ => None,
    });
    marked.sort_by_key(|batch| digests.iter().position(|it| it == batch));
    assert_eq!(marked, digests);
    let all_bytes = batches.iter().map(|batch| batch.bytes.len() as u64).sum();
    assert!(news.contains(&CarryEvent::Received(all_bytes)));
    let timed = r#"stage_seconds_count{stage="dispersal"} 41"#;
    let page = async || get(&it.cluster, "/metrics").await.text().await.ok();
    eventually(async || page().await.filter(|page| page.contains(timed))).await;
    assert!(
        news.iter().any(|it| matches!(it, CarryEvent::Advice(it) if it.bytes > 0 && it.count > 0))
    );
}

#[tokio::test]
async fn a_batch_that_has_counted_gets_the_same_proof_anywhere_and_after_a_restart() {
    let mut it = Paying::start().await;
    let batches = it.chain(31);
    let first = counted(&carry(&mut it.carrier(1), &batches).await);
    it.cluster.stop(1);
    it.cluster.run(1);
    it.cluster.wait_until_ready().await;
    for validator in [1, 2] {
        assert_eq!(counted(&carry(&mut it.carrier(validator), &batches).await), first);
    }
}

#[tokio::test]
async fn copies_that_race_in_two_lanes_are_both_answered_with_the_one_that_counts() {
    let mut it = Paying::start().await;
    let (batches, [mut one, mut other]) = (it.chain(20), [1, 2].map(|id| it.carrier(id)));
    let (one, other) = tokio::join!(carry(&mut one, &batches), carry(&mut other, &batches));
    assert_eq!(counted(&one), counted(&other));
}

#[tokio::test]
async fn an_early_batch_is_called_parked_and_is_proven_right_after_its_predecessor_in_another_lane()
{
    let mut it = Paying::start().await;
    let [mut one, mut other] = [1, 2].map(|id| it.carrier(id));
    counted(&carry(&mut one, &[it.takeover()]).await);
    // On a busy machine a view may fail or two beats pass, and the batch then has to leave the list.
    for _ in 0..20 {
        let (first, early) = (it.payment(100), it.payment(100));
        one.send(early.clone());
        let parked = CarryEvent::Parked(early.header.digest(&it.counting()));
        while timeout(LONG, one.next()).await.unwrap().unwrap() != parked {}
        let first = carry(&mut other, &[first]).await.remove(0);
        let proof = loop {
            if let CarryEvent::Ordered(_, proof) = timeout(LONG, one.next()).await.unwrap().unwrap()
            {
                break proof;
            }
        };
        if proof.kind() == SlotKind::Counted(ACCOUNT) {
            return assert_eq!((proof.block, proof.slot), (first.block, first.slot.next()));
        }
        counted(&carry(&mut one, &[early]).await);
    }
    panic!("no parked batch has counted");
}

#[tokio::test]
async fn a_batch_that_a_takeover_has_overtaken_is_ordered_without_a_mark() {
    let mut it = Paying::start().await;
    let (mut carrier, first) = (it.carrier(1), it.takeover());
    let end = it.chain;
    let late = it.payment(10);
    it.chain = end;
    counted(&carry(&mut carrier, &[first, it.takeover()]).await);
    assert_eq!(carry(&mut carrier, &[late]).await[0].kind(), SlotKind::Stale);
}

#[tokio::test]
async fn a_changed_batch_is_dropped_and_the_stream_goes_on() {
    let mut it = Paying::start().await;
    let (mut carrier, batches) = (it.carrier(1), it.chain(1));
    let changes: [fn(&mut SignedBatch); 4] = [
        |it| it.header.part.elapsed += 1,
        |it| it.header.part.account = Account(9),
        |it| it.bytes = [&it.bytes[..it.bytes.len() - 1], b"x"].concat().into(),
        |it| it.bytes = vec![0xff; it.bytes.len()].into(),
    ];
    for change in changes {
        let mut changed = batches[1].clone();
        change(&mut changed);
        let dropped =
            CarryEvent::Dropped(changed.header.digest(&it.counting()), DropReason::Invalid);
        assert_eq!(news(&mut carrier, &[changed]).await.pop(), Some(dropped));
    }
    counted(&carry(&mut carrier, &batches).await);
}

#[tokio::test]
async fn pieces_that_make_no_batch_end_the_stream_and_a_closed_stream_ends_once_it_is_answered() {
    let mut it = Paying::start().await;
    let address = format!("http://{}", it.cluster.addresses[1]);
    let ending = async |requests: Vec<CarryRequest>| {
        let mut stub = TidelogClient::connect(address.clone()).await.unwrap();
        let mut answers = stub.carry(stream::iter(requests)).await?.into_inner();
        let mut ordered = 0;
        while let Some(answer) = answers.message().await? {
            ordered +=
                matches!(answer.event, Some(tidelog_api::carry_response::Event::Ordered(_))) as u8;
        }
        Ok::<_, tonic::Status>(ordered)
    };
    let takeover = Vec::from_iter(CarryRequest::pieces(it.takeover()));
    let pieces = Vec::from_iter(CarryRequest::pieces(it.payment(40_000)));
    let [first, second] = [0, 1].map(|at| pieces[at].clone());
    let mut huge = first.clone();
    huge.header.iter_mut().for_each(|header| header.length = u32::MAX);
    let longer = CarryRequest { header: None, ..first.clone() };
    for wrong in [
        vec![second.clone()],
        vec![first.clone()],
        vec![first.clone(), first.clone()],
        vec![first.clone(), longer],
        vec![first, CarryRequest::default(), second],
        vec![huge],
    ] {
        let status = timeout(LONG, ending(wrong)).await.unwrap().unwrap_err();
        assert_eq!(status.code(), tonic::Code::InvalidArgument, "{status}");
    }
    assert_eq!(timeout(LONG, ending([takeover, pieces].concat())).await.unwrap().unwrap(), 2);
}

#[tokio::test]
async fn a_chain_is_listed_backwards_page_by_page_down_to_what_is_known() {
    let mut it = Paying::start().await;
    let (chains, at) = (it.chains(), ValidatorId(1));
    assert_eq!(chains.list(at, whole_chain()).await.unwrap(), None);
    let mut all = Vec::new();
    for count in [5, 0, 9] {
        all.extend(counted(&carry(&mut it.carrier(1), &it.chain(count)).await));
        it.cluster.pinned(1).submit(format!("between {count}").into()).await.unwrap();
    }
    all.reverse();

    let (mut query, mut listed) = (ChainQuery { limit: 4, ..whole_chain() }, Vec::new());
    while let Some(page) = chains.list(at, query).await.unwrap() {
        listed.extend(page.batches());
        query.below = listed.last().map(|batch| batch.slot);
    }
    assert_eq!(listed, all);
    let known = |known| ChainQuery { known, ..whole_chain() };
    let page = chains.list(at, known(all[0].before)).await.unwrap().unwrap();
    assert_eq!(Vec::from_iter(page.batches()), all[..1]);
    assert_eq!(chains.list(at, known(it.chain)).await.unwrap(), None);
    assert_eq!(
        chains.list(at, ChainQuery { account: Account(1), ..whole_chain() }).await.unwrap(),
        None
    );
}

/// Never hears of a block, and so downloads nothing by itself.
struct Lagging(Retriever);

impl Retrieving for Lagging {
    fn handle(&mut self, now: Duration, input: Input) {
        if !matches!(input, Input::Block(_)) {
            self.0.handle(now, input);
        }
    }

    fn poll(&mut self, now: Duration, storage: &dyn Storage) -> Step {
        self.0.poll(now, storage)
    }

    fn deadline(&self) -> Duration {
        self.0.deadline()
    }

    fn retrieved(&self) -> Slot {
        self.0.retrieved()
    }

    fn behind_since(&self) -> Option<Duration> {
        self.0.behind_since()
    }
}

#[tokio::test]
async fn validators_that_lag_or_only_vote_prove_a_batch_and_rebuild_it_on_demand() {
    let mut it = Paying::start().await;
    it.cluster.restart_as(2, true);
    it.cluster.stop(3);
    let lagging = |honest, _: Option<&Setup>| -> Box<dyn Retrieving> { Box::new(Lagging(honest)) };
    it.cluster.run_with(3, Hooks { retrieval: Some(Box::new(lagging)), ..Hooks::default() });
    it.cluster.wait_until_ready().await;
    let (chains, batches) = (it.chains(), it.chain(2));
    let proofs = carry(&mut it.carrier(3), &batches).await;

    for at in [1, 2, 3].map(ValidatorId) {
        for (proof, batch) in proofs.iter().zip(&batches) {
            assert_eq!(chains.order(at, proof.slot).await.unwrap().before, proof.before);
            let judged = chains.batch(at, proof.slot).await.unwrap();
            assert_eq!(judged.batch.unwrap().bytes(), &batch.bytes);
        }
        assert_eq!(
            chains.list(at, whole_chain()).await.unwrap().unwrap().newest.slot,
            proofs[2].slot
        );
    }
    let laggard = it.cluster.roaming().status(ValidatorId(3)).await.unwrap();
    assert!(laggard.retrieved <= proofs[0].slot.0);
}

#[tokio::test]
async fn carrying_needs_the_right_to_submit_and_a_body_the_right_to_read() {
    let only = |name, right| ClientEntry { rights: vec![right], ..client(name) };
    let mut it =
        Paying::behind(listing([only("payer", Right::Submit), only("payee", Right::Read)])).await;
    let ([payer, payee], at) =
        (["payer", "payee"].map(|name| known_as(&it.cluster, name)), ValidatorId(0));
    let slot = carry(&mut payer.carry(at).unwrap(), &it.chain(1)).await[1].slot;
    for chains in [&payer, &payee] {
        assert!(chains.list(at, whole_chain()).await.unwrap().is_some());
        chains.order(at, slot).await.unwrap();
    }
    assert!(matches!(payer.batch(at, slot).await, Err(Error::Denied { .. })));
    assert!(matches!(payee.carry(at).unwrap().next().await, Err(Error::Denied { .. })));
    payee.batch(at, slot).await.unwrap();
}

#[tokio::test]
async fn neither_an_envelope_nor_an_unsigned_payment_is_taken_as_plain_bytes() {
    let mut it = Paying::start().await;
    let url = format!("http://{}/v1/transactions", it.cluster.addresses[1]);
    let post = async |bytes: &Bytes| {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let answer = http.post(&url).body(bytes.clone()).send().await.unwrap();
        (answer.status().as_u16(), answer.text().await.unwrap().contains("--payer-key"))
    };
    assert_eq!(post(&"first".into()).await, (200, false));
    let validity = Validity::after(Slot(0), Validity::LONGEST);
    let unsigned =
        |key: &[u8]| Payment::new(validity, key, ["alice"], b"10").unwrap().bytes().clone();
    let envelope = Envelope::payment(b"key", ["alice"], b"10").unwrap().bytes().clone();
    assert_eq!(
        [post(&envelope).await, post(&unsigned(b"before")).await],
        [(400, true), (400, true)]
    );

    carry(&mut it.carrier(1), &it.chain(0)).await;
    assert_eq!(post(&unsigned(b"after")).await, (400, true));
    it.cluster.stop(1);
    it.cluster.run(1);
    it.cluster.wait_until_ready().await;
    assert_eq!(
        [post(&unsigned(b"later")).await, post(&"plain".into()).await],
        [(400, true), (200, false)]
    );

    let transactions = vec![envelope, "plain too".into(), unsigned(b"streamed")];
    let request = tidelog_api::SubmitRequest { transactions, ..Default::default() };
    let mut stub =
        TidelogClient::connect(format!("http://{}", it.cluster.addresses[1])).await.unwrap();
    let (mut answers, mut refused) =
        (stub.submit(stream::iter([request])).await.unwrap().into_inner(), Vec::new());
    while let Some(answer) = timeout(LONG, answers.message()).await.unwrap().unwrap() {
        if let Some(tidelog_api::submit_response::Outcome::Refused(it)) = answer.outcome {
            assert!(it.reason.contains("--payer-key"), "{it:?}");
            refused.extend(it.numbers.unwrap().range());
        }
    }
    assert_eq!(refused, [0, 2]);
}

#[tokio::test]
async fn a_clients_readers_use_up_neither_the_requests_nor_the_connections_that_it_pays_with() {
    let gateway = ClientEntry { requests: Some(4), ..client("gateway") };
    let mut it = Paying::behind(listing([gateway])).await;
    let address = it.cluster.addresses[0].parse().unwrap();
    let mut readers = Vec::new();
    while readers.last().is_none_or(|(answer, _): &(hyper::Response<_>, _)| answer.status() != 429)
    {
        let reader = Caller::stalled(address, "gateway").await;
        readers.push((reader.open("/v1/status").await, reader));
    }
    let (chains, at) = (known_as(&it.cluster, "gateway"), ValidatorId(0));
    let mut carrier = chains.carry(at).unwrap();
    let slot = carry(&mut carrier, &it.chain(1)).await[1].slot;
    chains.list(at, whole_chain()).await.unwrap().unwrap();
    chains.batch(at, slot).await.unwrap();
    assert_eq!(chains.end(ACCOUNT).await.unwrap(), slot.next());
    assert!(chains.head().await.unwrap() > slot);
    let lease = chains.lease();
    timeout(LONG, lease.cover(lease.now())).await.unwrap();
    assert_eq!(Caller::new(address, "gateway").await.get("/v1/status").await, 429);
    let reader = Caller::stalled(address, "gateway").await;
    let (refused, _request) = reader.begin("POST", "/tidelog.v1.Tidelog/GetHead").await;
    let exhausted = (tonic::Code::ResourceExhausted as i32).to_string();
    assert_eq!(soon(refused).await.unwrap().headers()["grpc-status"], exhausted);
}

#[tokio::test]
async fn a_head_for_paying_is_still_awaited_when_a_later_one_for_reading_is_given_up() {
    let mut it = Paying::start().await;
    (2..4).for_each(|id| it.cluster.stop(id));
    let mut stub =
        TidelogClient::connect(format!("http://{}", it.cluster.addresses[0])).await.unwrap();
    let (mut payer, mut request) = (stub.clone(), tonic::Request::new(HeadRequest::default()));
    request.metadata_mut().insert(PAYING_HEADER, "true".parse().unwrap());
    let resume = async {
        stub.get_status(StatusRequest::default()).await.unwrap();
        let refusal = stub.get_head(HeadRequest::default()).await.unwrap_err();
        assert_eq!(refusal.code(), tonic::Code::Unavailable);
        (2..4).for_each(|id| it.cluster.run(id));
    };
    let (head, ()) = tokio::join!(timeout(LONG, payer.get_head(request)), resume);
    assert!(head.unwrap().unwrap().into_inner().order.is_some());
}

#[tokio::test]
async fn a_call_for_paying_takes_the_place_of_a_readers_connection_and_not_of_another_such_call() {
    let port = small_port(&listing([client("gateway"), client("other")])).await.unwrap();
    // Each stays open, since the answer is never taken or the request never ends.
    let open = async |method, path| {
        let caller = Caller::stalled(port.address(), "gateway").await;
        let (answer, request) = caller.begin(method, path).await;
        (caller, answer, request)
    };
    let mut readers = Vec::new();
    loop {
        let (caller, answer, _) = open("GET", "/v1/status").await;
        let answer = soon(answer).await.unwrap();
        if answer.status() == 429 {
            break;
        }
        readers.push((caller, answer));
    }
    let mut payers = Vec::new();
    for _ in 0..readers.len() {
        payers.push(open("POST", "/tidelog.v1.Tidelog/GetChain").await);
    }
    for (reader, _) in &mut readers {
        reader.until_closed().await;
    }
    let (_caller, refused, _request) = open("POST", "/tidelog.v1.Tidelog/GetChain").await;
    let exhausted = (tonic::Code::ResourceExhausted as i32).to_string();
    assert_eq!(soon(refused).await.unwrap().headers()["grpc-status"], exhausted);
}

#[tokio::test]
async fn a_validator_on_an_empty_disk_does_not_say_that_a_chain_is_empty() {
    let mut it = Paying::start().await;
    carry(&mut it.carrier(1), &it.chain(1)).await;
    (0..4).for_each(|id| it.cluster.stop(id));
    std::fs::remove_dir_all(it.cluster.data_folder(0)).unwrap();
    std::fs::create_dir(it.cluster.data_folder(0)).unwrap();
    it.cluster.run(0);
    let (chains, at) = (it.chains(), ValidatorId(0));
    eventually(async || chains.carry(at).unwrap().next().await.ok()).await;
    assert!(matches!(chains.list(at, whole_chain()).await, Err(Error::Unavailable { .. })));
}
