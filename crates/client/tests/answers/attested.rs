//! What a payee makes of mirrors that lie or are missing (rules U5 and X15).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tidelog_api as api;
use tidelog_client::{Alerts, Client, Error, Options, Select};
use tidelog_core::{Batch, KeyNumber, Signers, Slot};

use crate::mirrors::*;
use crate::report::{Report, attester};
use crate::signed_log::{REPLAYED, SignedLog, TOPIC, envelope};

/// The data of a read's entries, up to its end or its error.
async fn read_with(client: &Client, select: Select) -> (Vec<String>, Option<Error>) {
    let (mut reader, mut data) =
        (client.entries(Select { topic: Some(TOPIC.into()), ..select }), Vec::new());
    loop {
        match reader.next().await {
            Some(Ok(page)) => data
                .extend(page.entries.iter().map(|it| String::from_utf8(it.data().into()).unwrap())),
            end => return (data, end.and_then(Result::err)),
        }
    }
}

pub async fn read(client: &Client) -> Vec<String> {
    let (data, error) = read_with(client, Select::default()).await;
    assert!(error.is_none(), "{error:?}");
    data
}

/// Reads two honest payments again and again, since a read can end before a liar is heard.
async fn read_until(client: &Client, is_found_out: fn(Alerts) -> bool) {
    for _ in 0..1000 {
        assert_eq!(read(client).await, ["1", "2"]);
        if is_found_out(client.alerts()) {
            return;
        }
    }
    panic!("the liar is never found out");
}

/// Why a read has failed before it gave anything.
async fn unattested(client: &Client, follow: bool) -> String {
    match read_with(client, Select { follow, ..Select::default() }).await {
        (data, Some(Error::Unattested(why))) if data.is_empty() => why,
        other => panic!("the read was not refused for lack of attestations: {other:?}"),
    }
}

/// Acme pays 1 to `payments`, each in the slot of that number.
pub fn honest_log(payments: usize) -> Arc<SignedLog> {
    let batches = (1..=payments).map(|it| batch(&format!("key-{it}"), TOPIC, &it.to_string()));
    log_of(batches.map(|it| (it.clone(), it)))
}

/// Acme pays Carol twice, and signs as if it paid the payee.
fn cheating_log() -> (Arc<SignedLog>, Batch) {
    let shown = batch("key", TOPIC, "1000");
    (log_of(["one", "two"].map(|key| (batch(key, "carol", "1"), shown.clone()))), shown)
}

/// Ways to misreport slot 1 of an honest log: hide its payment, invent one, change it, and call the batch invalid.
fn lies() -> [Option<Batch>; 4] {
    let invented = Batch::of([envelope("key-1", TOPIC, "1"), envelope("other", TOPIC, "9")]);
    [Some(batch("key-1", "carol", "1")), invented, Some(batch("key-1", TOPIC, "9")), None]
}

/// Attests that slot 1 lists nothing, and cannot lie about whole slots.
fn hiding_unsigned(log: &Arc<SignedLog>) -> Conduct {
    let (log, lying) = (log.clone(), reporting(&truth(log).lying(1, None)));
    Box::new(move |id, request| match request.attested || request.attestations {
        true => lying(id, request),
        false => futures::stream::iter([Ok(log.page(&request))]).boxed(),
    })
}

fn changing(conduct: Conduct, change: fn(&mut api::Page)) -> Conduct {
    Box::new(move |id, request| {
        conduct(id, request).map_ok(move |mut page| (change(&mut page), page).1).boxed()
    })
}

#[tokio::test]
async fn a_page_of_many_blocks_is_read_with_no_download_and_no_alert() {
    let log = honest_log(200);
    let (client, fetched) =
        client(&log, [(); 3].map(|()| reporting(&truth(&log))), Options::default());
    assert_eq!(read(&client).await, Vec::from_iter((1..=200).map(|it| it.to_string())));
    assert_eq!((client.alerts(), fetched.load(Relaxed)), (Alerts::default(), 0));
}

#[tokio::test]
async fn a_mirror_that_misreports_a_batch_is_proven_faulty_by_one_download() {
    let log = honest_log(2);
    let honest = || reporting(&truth(&log));
    for (lie, attests_to_it) in lies().into_iter().flat_map(|it| [(it.clone(), true), (it, false)])
    {
        let lying = || reporting(&truth(&log).lying(1, lie.clone()));
        let liar = two_faced(lying(), if attests_to_it { lying() } else { honest() });
        let (client, fetched) = client(&log, [liar, honest(), honest()], Options::default());
        read_until(&client, |it| !it.faulty.is_empty()).await;
        assert_eq!(read(&client).await, ["1", "2"]);
        assert_eq!((client.alerts().faulty, fetched.load(Relaxed)), (vec!["mirror-4".into()], 1));
    }
}

#[tokio::test]
async fn one_mirror_that_is_missing_or_sends_nonsense_stops_nobody() {
    let log = honest_log(2);
    let honest = || reporting(&truth(&log));
    let troubles = [
        dead(),
        silent(),
        changing(honest(), |page| page.attestations.reverse()),
        changing(honest(), |page| {
            page.attestations.iter_mut().for_each(|it| it.topics.truncate(3))
        }),
        changing(honest(), |page| page.attested.iter_mut().for_each(|it| it.acks.truncate(1))),
        changing(honest(), |page| page.attested.iter_mut().for_each(|it| _ = it.parts.remove(1))),
    ];
    for trouble in troubles {
        let (client, _) = client(&log, [trouble, honest(), honest()], Options::default());
        assert_eq!(read(&client).await, ["1", "2"]);
    }
}

#[tokio::test]
async fn a_false_attestation_costs_one_block_and_gets_no_honest_mirror_dropped() {
    let log = honest_log(2);
    let honest = || reporting(&truth(&log));
    let liar = two_faced(honest(), reporting(&truth(&log).lying(1, None).lying(2, None)));
    let (client, fetched) = client(&log, [honest(), liar, honest()], Options::default());
    read_until(&client, |it| !it.faulty.is_empty()).await;
    assert_eq!(read(&client).await, ["1", "2"]);
    assert_eq!(client.alerts(), Alerts { faulty: vec!["mirror-5".into()], ..Alerts::default() });
    assert_eq!(fetched.load(Relaxed), 1);
}

#[tokio::test]
async fn all_mirrors_together_cannot_misreport_an_honest_payer() {
    let log = honest_log(2);
    for (lie, follow) in lies().into_iter().zip([false, true].into_iter().cycle()) {
        let report = truth(&log).lying(1, lie);
        let (client, fetched) =
            client(&log, [(); 3].map(|()| reporting(&report)), Options::default());
        let why = unattested(&client, follow).await;
        assert!(why.matches("is proven faulty").count() >= 2, "{why}");
        assert_eq!(fetched.load(Relaxed), 1);
    }
}

#[tokio::test]
async fn all_mirrors_together_cannot_make_a_stale_batch_pay() {
    let log = Arc::new(SignedLog::new());
    let report = truth(&log).lying(REPLAYED, Some(log.batches[REPLAYED].clone()));
    let (client, _) = client(&log, [(); 3].map(|()| reporting(&report)), Options::default());
    let (data, error) =
        read_with(&client, Select { from: Slot(REPLAYED as u64), ..Select::default() }).await;
    assert!(
        data.is_empty() && error.is_some_and(|it| it.to_string().contains("does not count there"))
    );
}

#[tokio::test]
async fn all_mirrors_together_cannot_hide_an_unsigned_payment() {
    let log = Arc::new(SignedLog::new());
    let hiding = || hiding_unsigned(&log);
    let (client, _) = client(&log, [hiding(), hiding(), hiding()], Options::default());
    assert!(matches!(read_with(&client, Select::default()).await.1, Some(Error::BeforeSigning)));
    let (data, error) = read_with(&client, Select { unsigned: true, ..Select::default() }).await;
    assert!(error.is_none(), "{error:?}");
    assert_eq!(data, ["old", "1000", "1000"]);
}

/// Acme pays the payee and signs as if it paid Carol. The report hides that payment too.
fn hidden_payment() -> (Arc<SignedLog>, Report) {
    let shown = batch("key", "carol", "1");
    let log = log_of([(batch("key", TOPIC, "1"), shown.clone())]);
    let hiding = truth(&log).lying(1, Some(shown));
    (log, hiding)
}

/// This is the assumption of G14: no answer in this history differs from one in which Acme has
/// honestly paid Carol.
#[tokio::test]
async fn a_lying_payer_hides_a_payment_from_a_read_that_hears_no_honest_mirror() {
    let (log, hiding) = hidden_payment();
    let (client, fetched) = client(&log, [&hiding; 3].map(reporting), Options::default());
    assert!(read(&client).await.is_empty());
    assert_eq!((client.alerts(), fetched.load(Relaxed)), (Alerts::default(), 0));
}

#[tokio::test]
async fn a_read_that_has_heard_an_honest_mirror_takes_nothing_from_two_that_lie_with_a_payer() {
    let (log, hiding) = hidden_payment();
    let (gate, second_liar) = gated(reporting(&hiding));
    let honest = two_faced(dead(), reporting(&truth(&log)));
    let (client, fetched) =
        client(&log, [reporting(&hiding), second_liar, honest], Options::default());
    let open_once_heard = async {
        while client.alerts() == Alerts::default() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        gate.send_replace(true);
    };
    let (why, ()) = tokio::join!(unattested(&client, false), open_once_heard);
    assert!(why.contains("mirror-4 is proven faulty"), "{why}");
    assert_eq!(fetched.load(Relaxed), 1);
}

#[tokio::test]
async fn a_follower_that_hears_an_honest_mirror_late_says_what_to_discard() {
    let (log, hiding) = hidden_payment();
    let (gate, honest) = gated(two_faced(dead(), reporting(&truth(&log))));
    let mirrors = [reporting(&hiding), reporting(&hiding), honest];
    let (client, _) = client(&log, mirrors, Options::default());
    let mut reader =
        client.entries(Select { topic: Some(TOPIC.into()), follow: true, ..Select::default() });
    assert_eq!(reader.next().await.unwrap().unwrap().next, Slot(2));
    gate.send_replace(true);
    let error = reader.next().await.unwrap().unwrap_err().to_string();
    assert!(error.contains("discard what this read has given from slot 1 on"), "{error}");
    assert_eq!(client.alerts().faulty, ["mirror-4", "mirror-5"]);
}

#[tokio::test]
async fn a_read_fails_at_its_end_if_its_last_page_has_been_refuted_meanwhile() {
    let (log, hiding) = hidden_payment();
    let (gate, honest) = gated(two_faced(dead(), reporting(&truth(&log))));
    let (client, _) =
        client(&log, [reporting(&hiding), reporting(&hiding), honest], Options::default());
    let mut reader = client.entries(Select { topic: Some(TOPIC.into()), ..Select::default() });
    assert_eq!(reader.next().await.unwrap().unwrap().next, Slot(2));
    // Another read of this client hears the honest mirror, while the first one is not polled.
    gate.send_replace(true);
    read_with(&client, Select { follow: true, ..Select::default() }).await;
    assert!(matches!(reader.next().await, Some(Err(Error::Misled(Slot(1))))));
}

#[tokio::test]
async fn a_lying_payer_costs_one_download_however_often_it_lies() {
    let (log, _) = cheating_log();
    let (client, fetched) =
        client(&log, [(); 3].map(|()| reporting(&truth(&log))), Options::default());
    let reads = futures::future::join_all([(); 3].map(|()| read(&client))).await;
    assert!(reads.concat().is_empty());
    assert_eq!(
        client.alerts(),
        Alerts { lying_keys: vec![(ACME, KeyNumber(0))], ..Alerts::default() }
    );
    assert_eq!(fetched.load(Relaxed), 1);
}

#[tokio::test]
async fn a_lying_payer_needs_as_many_mirrors_as_must_agree() {
    let (log, shown) = cheating_log();
    let (honest, lying) = (truth(&log), truth(&log).lying(1, Some(shown)));
    let (with_one, _) = client(&log, [&lying, &honest, &honest].map(reporting), Options::default());
    assert!(read(&with_one).await.is_empty());

    // This is the assumption of G14, which a payee can tighten by needing all three.
    let unheard = [reporting(&lying), reporting(&lying), dead()];
    assert_eq!(read(&client(&log, unheard, Options::default()).0).await, ["1000"]);
    let mirrors = [reporting(&lying), reporting(&lying), two_faced(dead(), reporting(&honest))];
    let signers = Signers::new([4, 5, 6].map(attester).into(), 3).ok();
    let (strict, _) = client(&log, mirrors, Options { signers, ..Options::default() });
    let why = unattested(&strict, false).await;
    assert!(why.contains("mirror-4 is proven faulty") && !why.contains("6 is proven"), "{why}");
}

#[tokio::test]
async fn with_two_mirrors_dead_a_read_names_them_and_takes_nothing_from_the_third() {
    let log = honest_log(2);
    let client = client_without_batches([reporting(&truth(&log)), dead(), dead()], 600);
    let why = unattested(&client, false).await;
    let causes = "; mirror-5 is missing (it is down); mirror-6 is missing (it is down); \
                  whole batches cannot be read (";
    assert!(why.contains(causes), "{why}");
    assert_eq!(client.alerts().unattested_reads, 1);
}

#[tokio::test]
async fn with_two_mirrors_dead_a_read_checks_whole_batches_and_the_third_cannot_mislead_it() {
    let (log, shown) = cheating_log();
    let lying = reporting(&truth(&log).lying(1, Some(shown)));
    let (cheated, _) = client(&log, [lying, dead(), dead()], Options::default());
    assert!(read(&cheated).await.is_empty());

    let log = honest_log(2);
    let (client, _) = client(&log, [reporting(&truth(&log)), dead(), dead()], Options::default());
    assert_eq!(read(&client).await, ["1", "2"]);
    let why = client.alerts().reading_whole.unwrap();
    assert!(why.ends_with("mirror-5 is missing (it is down); mirror-6 is missing (it is down)"));
}

#[tokio::test]
async fn a_follower_says_whom_it_waits_for_and_goes_on_when_a_second_mirror_attests() {
    let (log, is_back) = (honest_log(2), Arc::new(AtomicBool::new(false)));
    let (honest, switch) = (reporting(&truth(&log)), is_back.clone());
    let returning: Conduct = Box::new(move |id, request| match switch.load(Relaxed) {
        true => honest(id, request),
        false => dead()(id, request),
    });
    // The third passes the first mirror's attestations off as its own.
    let copy = reporting(&truth(&log));
    let parrot: Conduct = Box::new(move |_, request| copy(4, request));
    let client = client_without_batches([reporting(&truth(&log)), returning, parrot], 600);
    let mut reader =
        client.entries(Select { topic: Some(TOPIC.into()), follow: true, ..Select::default() });
    let names_both =
        |why: String| why.contains("mirror-5 is missing") && why.contains("mirror-6 is missing");
    while !client.alerts().waiting.is_some_and(names_both) {
        assert!(tokio::time::timeout(Duration::from_millis(100), reader.next()).await.is_err());
    }
    is_back.store(true, Relaxed);
    assert_eq!(reader.next().await.unwrap().unwrap().entries.len(), 2);
    assert_eq!(client.alerts(), Alerts::default());
}

#[tokio::test]
async fn a_follower_that_checks_whole_batches_names_the_mirrors_that_are_missing_now() {
    let (log, has_changed) = (honest_log(2), Arc::new(AtomicBool::new(false)));
    let up_while = |is_changed: bool| -> Conduct {
        let (honest, switch) = (reporting(&truth(&log)), has_changed.clone());
        Box::new(move |id, request| match switch.load(Relaxed) == is_changed {
            true => honest(id, request),
            false => dead()(id, request),
        })
    };
    let (client, _) = client(&log, [up_while(false), up_while(true), dead()], Options::default());
    let mut reader =
        client.entries(Select { topic: Some(TOPIC.into()), follow: true, ..Select::default() });
    for missing in ["mirror-5 is missing (it is down)", "mirror-4 is missing (it is down)"] {
        while !client.alerts().reading_whole.is_some_and(|why| why.contains(missing)) {
            drop(tokio::time::timeout(Duration::from_millis(100), reader.next()).await);
        }
        has_changed.store(true, Relaxed);
    }
}

#[tokio::test]
async fn the_search_of_an_old_outbox_takes_no_mirrors_word() {
    let log = Arc::new(SignedLog::new());
    let hiding = || hiding_unsigned(&log);
    let (client, _) = client(&log, [(); 3].map(|()| hiding()), Options::default());
    let page = client.scan(TOPIC.as_bytes(), Slot(0)..Slot(2)).next().await.unwrap().unwrap();
    assert!(page.entries().any(|(position, _)| position.slot == Slot(1)));
}
